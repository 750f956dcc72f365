package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The actors that this process follows by address. Locates them in batches, until they are found.
 */
final class ActorTrackers {
  private static final long RETRY_INTERVAL_NS = 250_000_000L;

  /** A topology change also changes the map, which repeats every look-up at once. */
  private static final long NOT_FOUND_RETRY_INTERVAL_NS = 5_000_000_000L;

  /** The time from a topology change to {@link #checkMoves}, and between its repetitions. */
  private static final long MOVE_CHECK_DELAY_NS = 500_000_000L;

  /** The age of a proof from which its owner may be withholding the row, rather than be late. */
  private static final long WITHHELD_AGE_NS = 5_000_000_000L;

  private static final int MAX_LOCATE_BATCH = 4_096;

  private final LinkCache cache;
  private final Timer workTimer;
  private final Timer moveCheckTimer;
  private final RetryQueue unreachableTrackers;
  private final RetryQueue notFoundTrackers;
  private final Map<ActorAddress, ActorTracker> trackers = new LinkedHashMap<>();
  private final Set<ActorTracker> trackersToRefresh = new LinkedHashSet<>();
  private final Set<ActorTracker> trackersToLocate = new LinkedHashSet<>();

  private final Set<ActorTracker> trackersInLookup = new LinkedHashSet<>();
  private final Set<Subscription> newSubscriptions = new LinkedHashSet<>();

  /** Those whose copy has had no proof from after {@link #topologyChangeNs}. */
  private final Set<ActorTracker> unprovenTrackers = new LinkedHashSet<>();

  private List<Long> stableVersions = List.of();
  private long topologyChangeNs;

  ActorTrackers(LinkCache cache) {
    this.cache = cache;
    workTimer = cache.loop.createTimer(this::runWork);
    unreachableTrackers = new RetryQueue(RETRY_INTERVAL_NS);
    notFoundTrackers = new RetryQueue(NOT_FOUND_RETRY_INTERVAL_NS);
    moveCheckTimer = cache.loop.createTimer(this::checkMoves);
    cache.directory.addMapListener(this::detectTopologyChange);
  }

  private void detectTopologyChange() {
    List<Long> versions =
        cache.getMap().getSites().stream().map(SiteMap::getStableVersion).toList();
    if (!versions.equals(stableVersions) && !trackers.isEmpty()) {
      topologyChangeNs = cache.loop.getNowNs();
      unprovenTrackers.addAll(trackers.values());
      moveCheckTimer.cancel();
      moveCheckTimer.scheduleBy(topologyChangeNs + MOVE_CHECK_DELAY_NS);
    }
    stableVersions = versions;
  }

  /**
   * An owner says that an actor has left, unless it is cut off or withholds its rows. So an actor
   * without a proof from after the change is looked up once, as soon as either is likely. A proof
   * that is only late causes no look-up, which would add to the load that delays it.
   */
  private void checkMoves() {
    unprovenTrackers.removeIf(this::tryCompleteMoveCheck);
    if (!unprovenTrackers.isEmpty() && !cache.isClosed()) {
      moveCheckTimer.scheduleBy(cache.loop.getNowNs() + MOVE_CHECK_DELAY_NS);
    }
  }

  private boolean tryCompleteMoveCheck(ActorTracker tracker) {
    Copy copy = tracker.copy;
    ProofGroup group = copy == null ? null : copy.getGroup();
    if (copy == null || (group != null && group.proof.timeNs() >= topologyChangeNs)) {
      return true;
    }
    PinnedView pinnedView = cache.getMap().findPinnedView(tracker.address);
    boolean mayBeWithheld =
        (pinnedView == null || pinnedView.partitionId() != copy.table.partitionId)
            && (group == null || group.proof.timeNs() < cache.loop.getNowNs() - WITHHELD_AGE_NS);
    if (!mayBeWithheld && !copy.table.getPath().isEmpty()) {
      return false;
    }
    tracker.mayHaveMoved = true;
    requestLocation(tracker);
    return true;
  }

  ActorTracker addObserver(ActorAddress address, ActorTracker.Observer observer) {
    ActorTracker tracker = trackers.computeIfAbsent(address, key -> new ActorTracker(this, key));
    tracker.addObserver(observer);
    if (tracker.needsLocation()) {
      requestLocation(tracker);
    }
    return tracker;
  }

  void removeObserver(ActorTracker tracker, ActorTracker.Observer observer) {
    if (tracker.removeObserver(observer) && tracker.observers.isEmpty()) {
      trackers.remove(tracker.address);
      unreachableTrackers.waiting.remove(tracker);
      notFoundTrackers.waiting.remove(tracker);
      tracker.moveToTable(null);
    }
  }

  ViewSubscription subscribe(ActorAddress address, ViewSubscription.Listener listener) {
    Subscription subscription = new Subscription(address, listener);
    newSubscriptions.add(subscription);
    scheduleRefresh(subscription.tracker);
    return subscription;
  }

  void scheduleRefresh(ActorTracker tracker) {
    trackersToRefresh.add(tracker);
    workTimer.scheduleBy(0);
  }

  void requestLocation(ActorTracker tracker) {
    if (!trackersInLookup.contains(tracker) && !unreachableTrackers.waiting.contains(tracker)) {
      trackersToLocate.add(tracker);
      workTimer.scheduleBy(0);
    }
  }

  private static <T> List<T> removeAll(Set<T> elements) {
    List<T> result = List.copyOf(elements);
    elements.clear();
    return result;
  }

  private void runWork() {
    if (cache.isClosed()) {
      return;
    }
    cache.detectSleep();
    locateActors();
    for (ActorTracker tracker : removeAll(trackersToRefresh)) {
      if (tracker.refreshSnapshot()) {
        tracker.notifyReaders();
      }
    }
    for (Subscription subscription : removeAll(newSubscriptions)) {
      if (!subscription.notified && subscription.getState() != ViewSubscription.State.PENDING) {
        subscription.onSnapshotChanged();
      }
    }
  }

  void retryUnreachableLookups() {
    unreachableTrackers.retryLookups();
  }

  private void locateActors() {
    boolean answeringReads = cache.isAnsweringReads();
    ClusterMap map = cache.directory.getMap();
    Map<Integer, List<ActorTracker>> batches = new TreeMap<>();
    for (ActorTracker tracker : removeAll(trackersToLocate)) {
      if (!tracker.needsLocation()) {
        continue;
      }
      if (map == null || !answeringReads) {
        unreachableTrackers.addTracker(tracker);
        continue;
      }
      int typeIndex = map.getSettings().findTypeIndex(tracker.address.type());
      if (typeIndex < 0 || tracker.address.id().length() > LinkFormat.MAX_ID_LENGTH) {
        notFoundTrackers.addTracker(tracker);
        tracker.markNotFound();
        continue;
      }
      tracker.schema = map.getSettings().schemas().get(typeIndex);
      // The map locates pinned views, also while their home site is unreachable.
      PinnedView pinnedView = map.findPinnedView(tracker.address);
      if (pinnedView != null && tracker.copy == null) {
        tracker.moveToTable(cache.openTable(pinnedView.partitionId()));
      } else if (!tryFollowDestination(tracker, map)) {
        trackersInLookup.add(tracker);
        cache.fallbackReader.addTracker(tracker);
        batches.computeIfAbsent(typeIndex, key -> new ArrayList<>()).add(tracker);
      }
    }
    batches.forEach(this::sendLookups);
  }

  /** Saves the search of all sites, which asks every partition while the topology is changing. */
  private boolean tryFollowDestination(ActorTracker tracker, ClusterMap map) {
    Copy copy = tracker.copy;
    if (tracker.forwarded
        || copy == null
        || copy.state != RowTable.State.GONE
        || copy.destinationId < 0
        || map.findPartition(copy.destinationId) == null) {
      return false;
    }
    tracker.forwarded = true;
    tracker.mayHaveMoved = false;
    tracker.moveToTable(cache.openTable(copy.destinationId));
    return true;
  }

  private void sendLookups(int typeIndex, List<ActorTracker> all) {
    for (int start = 0; start < all.size(); start += MAX_LOCATE_BATCH) {
      List<ActorTracker> batch = all.subList(start, Math.min(all.size(), start + MAX_LOCATE_BATCH));
      List<String> ids = batch.stream().map(tracker -> tracker.address.id()).toList();
      cache.directory.locateForReading(
          typeIndex, ids, (index, location) -> onLocation(batch.get(index), location));
    }
  }

  private void onLocation(ActorTracker tracker, long location) {
    trackersInLookup.remove(tracker);
    if (!tracker.needsLocation()) {
      return;
    }
    tracker.mayHaveMoved = false;
    int partitionId = Directory.getPartitionId(location);
    if (location >= 0 && (tracker.copy == null || tracker.copy.table.partitionId != partitionId)) {
      tracker.moveToTable(cache.openTable(partitionId));
      return;
    }
    if (!tracker.needsLocation()) {
      return;
    }
    if (location == Directory.UNKNOWN) {
      notFoundTrackers.addTracker(tracker);
      tracker.markNotFound();
    } else {
      unreachableTrackers.addTracker(tracker);
    }
  }

  /** Trackers whose look-up is repeated after an interval, or when the map changes. */
  private final class RetryQueue {
    private final Set<ActorTracker> waiting = new LinkedHashSet<>();
    private final long intervalNs;
    private final Timer timer;

    RetryQueue(long intervalNs) {
      this.intervalNs = intervalNs;
      timer = cache.loop.createTimer(this::retryLookups);
      cache.directory.addMapListener(this::retryLookups);
    }

    void addTracker(ActorTracker tracker) {
      waiting.add(tracker);
      timer.scheduleBy(cache.loop.getNowNs() + intervalNs);
    }

    private void retryLookups() {
      removeAll(waiting).forEach(ActorTrackers.this::requestLocation);
    }
  }

  private final class Subscription implements ViewSubscription, ActorTracker.Observer {
    private final Listener listener;
    private final ActorTracker tracker;
    private boolean notified;
    private boolean closed;

    Subscription(ActorAddress address, Listener listener) {
      this.listener = listener;
      tracker = addObserver(address, this);
      tracker.readerCount++;
    }

    @Override
    public void onSnapshotChanged() {
      if (!closed) {
        notified = true;
        listener.onUpdate(this);
      }
    }

    @Override
    public ActorAddress getAddress() {
      return tracker.address;
    }

    @Override
    public State getState() {
      if (tracker.getSnapshot() != null) {
        return State.PRESENT;
      }
      return tracker.isNotFoundFor(this) ? State.NOT_FOUND : State.PENDING;
    }

    @Override
    public @Nullable ViewSnapshot getSnapshot() {
      return tracker.getSnapshot();
    }

    @Override
    public @Nullable String getError() {
      return tracker.isRefused() ? LinkBudget.REFUSAL : null;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        if (--tracker.readerCount == 0) {
          tracker.clearSnapshot();
        }
        removeObserver(tracker, this);
      }
    }
  }
}
