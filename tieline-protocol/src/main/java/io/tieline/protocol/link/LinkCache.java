package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.SleepDetector;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The subscribing end of one process: its tables of copies, its connections to publishers, and its
 * subscriptions by address. Use it on its event loop, except where a method says otherwise.
 */
public abstract class LinkCache implements RowTables, ViewSource {
  /** The period of heartbeats and timeout checks. Ticks fall on its multiples. */
  static final long TICK_NS = 50_000_000L;

  private static final long NODE_SILENCE_TIMEOUT_NS = 200_000_000L;
  private static final long CLIENT_SILENCE_TIMEOUT_NS = 300_000_000L;

  /** A client whose routes all work visits its tables this often, instead of on each tick. */
  private static final long SETTLED_CLIENT_CHECK_INTERVAL_NS = 250_000_000L;

  /** A leader whose partition has stopped publishes no rows. */
  private static final long SYNCHRONIZATION_TIMEOUT_NS = 1_000_000_000L;

  final EventLoop loop;
  final Directory directory;
  final RoutePolicy policy;
  final OwnedTables ownedTables;
  final String nodeName;
  final long silenceTimeoutNs;
  final ActorTrackers trackers;
  final FallbackReader fallbackReader;
  final RowDecoder rowDecoder = new RowDecoder();
  final OverloadDetector overloadDetector = new OverloadDetector();

  /** Null on a node. */
  final @Nullable SleepDetector sleepDetector;

  private final CachedReads reads;
  private final Timer tickTimer;
  private final Map<Integer, CopyTable> tables = new LinkedHashMap<>();
  private final Map<String, SubscriberConnection> connections = new LinkedHashMap<>();
  private final Map<Integer, List<ActorAddress>> pinnedViews = new HashMap<>();
  private final Map<String, Integer> pinnedViewCountsByType = new HashMap<>();
  private @Nullable ClusterMap pinnedViewsMap;
  private int partitionCount;

  /** When the scheduled tick is due; 0 if none is. A cache without links has no ticks. */
  private long tickDueNs;

  private Predicate<String> failedLeaderCheck = peerName -> false;
  private long nextTableCheckNs;
  private long sleptNs;
  private boolean closed;
  private long synchronizationDeadlineNs = Long.MAX_VALUE;

  /** Null once reads are answered. */
  private @Nullable BooleanSupplier readinessCheck;

  /** Creates the cache of the node {@code nodeName}, or of a client if the name is empty. */
  protected LinkCache(
      EventLoop loop,
      Directory directory,
      String nodeName,
      RoutePolicy policy,
      OwnedTables ownedTables) {
    this.loop = loop;
    this.directory = directory;
    this.nodeName = nodeName;
    this.policy = policy;
    this.ownedTables = ownedTables;
    silenceTimeoutNs = nodeName.isEmpty() ? CLIENT_SILENCE_TIMEOUT_NS : NODE_SILENCE_TIMEOUT_NS;
    sleepDetector = nodeName.isEmpty() ? loop.getSleepDetector() : null;
    trackers = new ActorTrackers(this);
    fallbackReader = new FallbackReader(this);
    reads = new CachedReads(loop, trackers);
    tickTimer = loop.createTimer(this::runTick);
    ownedTables.addOwnershipListener(partitionId -> {
      CopyTable table = tables.get(partitionId);
      if (table != null) {
        table.routeSelector.onOwnershipChanged();
      }
    });
  }

  @Override
  public RowTable getTable(int partitionId) {
    CopyTable table = openTable(partitionId);
    table.permanent = true;
    return table;
  }

  @Override
  public ViewSubscription subscribe(ActorAddress address, ViewSubscription.Listener listener) {
    return trackers.subscribe(address, listener);
  }

  @Override
  public void read(ActorAddress address, long minVersion, Consumer<ReadResult> callback) {
    reads.read(address, minVersion, callback);
  }

  @Override
  public void releaseRead(ActorAddress address) {
    reads.release(address);
  }

  @Override
  public @Nullable ViewSnapshot findCached(ActorAddress address) {
    return reads.findCached(address);
  }

  /**
   * Keeps a copy of the actor until {@link #unpinCopy}. While nobody reads the copy, it is updated
   * only a few times a second.
   */
  public Copy pinCopy(int partitionId, ActorAddress address) {
    return openTable(partitionId).acquireCopy(address, true);
  }

  public void setFallbackSource(FallbackSource source) {
    fallbackReader.source = source;
  }

  /** Passes each present copy of {@code address} as a fallback row, with its partition id. */
  public void forEachCopy(ActorAddress address, ObjIntConsumer<FallbackRows> consumer) {
    for (CopyTable table : tables.values()) {
      Copy copy = table.findCopy(address);
      if (copy != null && copy.state == RowTable.State.PRESENT) {
        consumer.accept(FallbackRows.encodeCopy(copy, loop.getNowNs()), table.partitionId);
      }
    }
  }

  public void unpinCopy(Copy copy) {
    copy.table.releaseCopy(copy, true);
  }

  /** Returns the nodes from this process to the partition's owner; empty if it is unreachable. */
  public List<String> getPath(int partitionId) {
    CopyTable table = tables.get(partitionId);
    return table == null ? List.of() : List.copyOf(table.getPath());
  }

  /** Returns the number of actors that have a link to this process. */
  public int getCopyCount() {
    return tables.values().stream().mapToInt(CopyTable::getCopyCount).sum();
  }

  /** Returns the addresses of the partition's pinned views in the newest map. */
  public List<ActorAddress> listPinnedViews(int partitionId) {
    indexPinnedViews();
    return pinnedViews.getOrDefault(partitionId, List.of());
  }

  /**
   * Returns whether the row's lag spans two commits: it is a partial, or of a pinned type with
   * fewer views than the cluster has partitions, whose views must therefore link partials.
   */
  boolean isUrgent(ActorAddress address) {
    if (nodeName.isEmpty()) {
      return false;
    }
    indexPinnedViews();
    return PartialAddress.isPartial(address)
        || pinnedViewCountsByType.getOrDefault(address.type(), Integer.MAX_VALUE) < partitionCount;
  }

  private void indexPinnedViews() {
    ClusterMap map = directory.getMap();
    if (map != null && map != pinnedViewsMap) {
      pinnedViewsMap = map;
      pinnedViews.clear();
      pinnedViewCountsByType.clear();
      partitionCount = 0;
      for (SiteMap site : map.getSites()) {
        partitionCount += site.partitions().size();
        for (PinnedView view : site.pinnedViews()) {
          pinnedViewCountsByType.merge(view.address().type(), 1, Integer::sum);
          pinnedViews
              .computeIfAbsent(view.partitionId(), id -> new ArrayList<>())
              .add(view.address());
        }
      }
    }
  }

  /** Returns how many of its partition's pinned views {@code table} has. */
  int countPinnedCopies(CopyTable table) {
    return (int)
        listPinnedViews(table.partitionId).stream()
            .filter(address -> table.findState(address) == RowTable.State.PRESENT)
            .count();
  }

  /** Closes every connection. Existing snapshots stay readable and turn stale. */
  public void close() {
    closed = true;
    tickTimer.cancel();
    tables.values().forEach(table -> table.routeSelector.close());
    connections.values().forEach(SubscriberConnection::close);
    connections.clear();
  }

  /** Sets the test for nodes that have just failed as a leader. They rank last as relays. */
  public void setFailedLeaderCheck(Predicate<String> check) {
    failedLeaderCheck = check;
  }

  /** Answers no client until {@code check} has returned true once. */
  public void setReadinessCheck(BooleanSupplier check) {
    readinessCheck = check;
    scheduleTick();
  }

  /**
   * A restarted node can get a lagging peer's rows, which are older than those that it served
   * before. So it also waits for the rows of each leader that its replicas follow.
   */
  boolean isAnsweringReads() {
    if (readinessCheck != null && readinessCheck.getAsBoolean()) {
      synchronizationDeadlineNs =
          Math.min(synchronizationDeadlineNs, loop.getNowNs() + SYNCHRONIZATION_TIMEOUT_NS);
      if (loop.getNowNs() >= synchronizationDeadlineNs
          || tables.values().stream().noneMatch(this::isBehindLeader)) {
        readinessCheck = null;
        trackers.retryUnreachableLookups();
      }
    }
    return readinessCheck == null;
  }

  private boolean isBehindLeader(CopyTable table) {
    return table.isInUse()
        && !table.isSynchronized()
        && !ownedTables.getOwnerHint(table.partitionId).isEmpty();
  }

  /** Returns the map. A connection exists only after one has arrived. */
  ClusterMap getMap() {
    return Objects.requireNonNull(directory.getMap());
  }

  /** Returns the partition's table. It is dropped at the next tick unless it is then in use. */
  CopyTable openTable(int partitionId) {
    scheduleTick();
    return tables.computeIfAbsent(partitionId, id -> new CopyTable(this, id));
  }

  SubscriberConnection openConnection(String publisherName) {
    return connections.computeIfAbsent(publisherName, name -> new SubscriberConnection(this, name));
  }

  SubscriberChannel openChannel(String publisherName, CopyTable table) {
    return openConnection(publisherName).openChannel(table);
  }

  /** Returns whether links or replication have recently found {@code peerName} slow or silent. */
  boolean isNodeSlow(String peerName) {
    SubscriberConnection connection = connections.get(peerName);
    return (connection != null && connection.hopMonitor.isSlow(loop.getNowNs()))
        || failedLeaderCheck.test(peerName);
  }

  /** Returns the shortest round trip of an open connection; {@link Long#MAX_VALUE} without one. */
  long findMinRoundTripNs() {
    return connections.values().stream()
        .filter(connection -> connection.dialer.isConnected())
        .mapToLong(connection -> connection.dialer.getRoundTripNs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  String getPresumedOwner(int partitionId) {
    String hint = ownedTables.getOwnerHint(partitionId);
    NodeInfo guess = directory.findOwner(partitionId);
    return hint.isEmpty() && guess != null ? guess.name() : hint;
  }

  /** Returns how far the clock of tokens is ahead of the monotonic clock. */
  long getSleptNs() {
    return sleptNs;
  }

  /**
   * On a client, ages every proof by the sleep since the last call. Publishers extrapolate tokens,
   * so a frame that was buffered during sleep would otherwise look new.
   */
  void detectSleep() {
    if (sleepDetector == null) {
      return;
    }
    long durationNs = sleepDetector.getSleptNs(loop.getNowNs(), loop.getWallClockMs()) - sleptNs;
    if (durationNs > 0) {
      sleptNs += durationNs;
      List.copyOf(tables.values()).forEach(table -> table.ageProofs(durationNs));
      connections.values().forEach(connection -> connection.sendCredit(0));
    }
  }

  void scheduleTick() {
    if (!closed && tickDueNs == 0) {
      tickDueNs = (loop.getNowNs() / TICK_NS + 1) * TICK_NS;
      tickTimer.scheduleBy(tickDueNs);
    }
  }

  private void runTick() {
    long nowNs = loop.getNowNs();
    long latenessNs = nowNs - tickDueNs;
    long pauseNs = latenessNs - TICK_NS;
    overloadDetector.recordTick(nowNs, latenessNs);
    if (!nodeName.isEmpty()) {
      overloadDetector.recordBusyTime(nowNs, loop.getCpuNs());
    }
    tickDueNs = 0;
    detectSleep();
    for (SubscriberConnection connection : List.copyOf(connections.values())) {
      if (connection.isExpired(nowNs)) {
        connections.remove(connection.nodeName);
        connection.close();
      } else {
        connection.dialer.extendTimeout(Math.max(0, pauseNs));
        connection.checkConnection();
      }
    }
    SubscriberConnection.sampleDelays(connections.values(), nowNs);
    if (nowNs >= nextTableCheckNs
        || !connections.values().stream().allMatch(connection -> connection.isHealthy(nowNs))) {
      checkTables(nowNs);
    }
    if (!isAnsweringReads() || !tables.isEmpty() || !connections.isEmpty()) {
      scheduleTick();
    }
  }

  private void checkTables(long nowNs) {
    nextTableCheckNs = nodeName.isEmpty() ? nowNs + SETTLED_CLIENT_CHECK_INTERVAL_NS : 0;
    for (CopyTable table : List.copyOf(tables.values())) {
      table.runMaintenance(nowNs);
      table.routeSelector.checkUpstream(nowNs);
      table.heldVersions.sendReports(nowNs, table.routeSelector::reportHeldVersion);
      if (!table.isInUse() && !table.permanent) {
        table.routeSelector.close();
        tables.remove(table.partitionId);
      }
    }
  }

  /** Makes the next tick visit every table. */
  void requestTableCheck() {
    nextTableCheckNs = 0;
  }

  boolean isClosed() {
    return closed;
  }
}
