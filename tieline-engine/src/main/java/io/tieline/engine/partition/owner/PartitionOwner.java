package io.tieline.engine.partition.owner;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.GraphObserver;
import io.tieline.engine.partition.state.StatusSweep;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.ingest.Departures;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.protocol.ingest.FeedPresence;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTarget.Callback;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.RowTables;
import io.tieline.protocol.link.StaleReason;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a partition for one term of leadership.
 *
 * <p>Its first entry is a tick that accounts for the time without an owner. Until that is applied
 * the rows may show sources as active that are long silent, so the owner is not {@link #isReady}.
 * After each run of applied entries it publishes the views, and only then renews their proofs.
 */
public final class PartitionOwner implements IngestTarget {
  /** How often feeds and remote inputs are checked for expiry. */
  private static final long CHECK_PERIOD_NS = 100_000_000;

  /** The time without an entry after which a tick is logged, while a source can become silent. */
  public static final int ACTIVE_TICK_INTERVAL_NS = 150_000_000;

  /** The same otherwise, when ticks only keep the logged wall-clock time recent. */
  private static final long IDLE_TICK_INTERVAL_NS = 950_000_000;

  /** How far the proof may be ahead of the logged time, on which silence is decided. */
  private static final long MAX_PROOF_LEAD_NS = 500_000_000;

  /**
   * While the replica has a backlog, most views will change again at once, so publishing waits for
   * it, up to this long.
   */
  private static final int MAX_PUBLISH_INTERVAL_NS = 150_000_000;

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final ChangeState change;
  private final OwnerLog log;
  private final long startTimeMs;

  private final FeedMonitor feeds;
  private final FeedRemovals feedRemovals;
  private final RemoteInputs inputs;
  private final ProofGroups groups;
  private NewLinkMonitor newLinks;
  private final OwnedRowTable table;
  private final Timer checkTimer;
  private final Timer progressTimer;
  private final BatchProposer batches;
  private final WireWriter tickRecords = new WireWriter();

  /** The index of the latest tick; 0 before the first is proposed. */
  private long tickIndex;

  private boolean ready;

  /** Whether the log has an edit that changes the indexes of views and partials. */
  private boolean editProposed;

  private boolean replaced;

  /**
   * When publishing stops waiting for the backlog; {@link Long#MAX_VALUE} while it does not wait.
   */
  private long publishDeadlineNs = Long.MAX_VALUE;

  /** What an edit of the views leaves valid, because it refers only to sources and feeds. */
  private record WritePath(
      OwnerLog log, FeedMonitor feeds, FeedRemovals feedRemovals, BatchProposer batches) {}

  /** {@code elapsedMs} is the time since the logged owner time. */
  public PartitionOwner(
      EventLoop loop,
      Replica replica,
      ActorGraph graph,
      ChangeState change,
      RowTables rowTables,
      PartitionHistory history,
      long elapsedMs) {
    OwnerLog log =
        new OwnerLog(
            loop, replica, graph.getTimeMs() + elapsedMs, graph.getSettings().staleAfterMs());
    FeedMonitor feeds =
        new FeedMonitor(
            log,
            graph,
            new PendingConfirmations(loop, replica),
            loop.getRandom().nextLong(),
            getInheritedProofMs(graph),
            elapsedMs);
    BatchProposer batches = new BatchProposer(loop, replica, graph, log, history);
    this(
        loop,
        replica,
        graph,
        change,
        rowTables,
        new WritePath(log, feeds, new FeedRemovals(log), batches));
  }

  private PartitionOwner(
      EventLoop loop,
      Replica replica,
      ActorGraph graph,
      ChangeState change,
      RowTables rowTables,
      WritePath writePath) {
    this.loop = loop;
    this.replica = replica;
    this.graph = graph;
    this.change = change;
    log = writePath.log();
    feeds = writePath.feeds();
    feedRemovals = writePath.feedRemovals();
    batches = writePath.batches();
    startTimeMs = log.getTimeMs();
    inputs = new RemoteInputs(log, graph, rowTables, getInheritedProofMs(graph), this::onProgress);
    groups = new ProofGroups(graph, log, feeds, inputs);
    newLinks = new NewLinkMonitor(log, graph.getViews(), groups, change, Map.of());
    table = new OwnedRowTable(graph, log, groups, feeds, change);
    graph.setObserver(table);
    progressTimer = loop.createTimer(this::onProgress);
    checkTimer = loop.createTimer(this::checkExpiry);
    checkTimer.scheduleBy(loop.getNowNs());
  }

  /** What the previous owner had not logged as stale was proven at most one timeout before. */
  private static long getInheritedProofMs(ActorGraph graph) {
    return Math.max(0, graph.getWallClockMs() - graph.getSettings().staleAfterMs());
  }

  /** Logs no further entry with the index of a view or partial. Events and feeds continue. */
  public void onEditProposed() {
    editProposed = true;
    inputs.stopSweeps();
  }

  /** Continues after {@link #onEditProposed}, once the edit is applied in place. */
  public void onEditApplied() {
    editProposed = false;
    log.onGraphReplaced();
    newLinks = new NewLinkMonitor(log, graph.getViews(), groups, change, inputs.onEditApplied());
    inputs.updateLinks(groups::markOutdated);
    table.reopenPartials();
    // No row may be read under its former group.
    table.onViewsPublished();
  }

  /**
   * Returns the owner of {@code edited}, which an applied edit has made of this owner's graph. It
   * is ready at once, and answers the batches in flight.
   */
  public PartitionOwner createSuccessor(ActorGraph edited, RowTables rowTables) {
    graph.setObserver(GraphObserver.NONE);
    log.onGraphReplaced();
    batches.setGraph(edited);
    feeds.onGraphReplaced();
    PartitionOwner successor =
        new PartitionOwner(
            loop,
            replica,
            edited,
            change,
            rowTables,
            new WritePath(log, feeds, feedRemovals, batches));
    successor.tickIndex = tickIndex;
    successor.ready = ready;
    successor.inputs.continueFrom(inputs);
    successor.table.withholdMixedViews(table);
    replaced = true;
    closeReadPath();
    return successor;
  }

  /** Returns the owner time at which this owner was created. */
  public long getStartTimeMs() {
    return startTimeMs;
  }

  /** Returns the feed tokens that this owner has issued until now. */
  public TokenRange getFeedTokenRange() {
    return feeds.tokens.getTokenRange();
  }

  /** Accepts the feed tokens of a former owner. */
  public void addFeedTokenRange(TokenRange range) {
    feeds.tokens.addFormerRange(range);
  }

  /** Continues from the owner that this leader closed for another application. */
  public void continueFrom(PartitionOwner predecessor) {
    feeds.continueFrom(predecessor.feeds);
    table.withholdMixedViews(predecessor.table);
  }

  /** Returns whether the first tick is applied and published, so that rows may be served. */
  public boolean isReady() {
    return ready;
  }

  /** Proposes the first tick if that is still due, and returns whether it is in the log. */
  public boolean proposeFirstTick() {
    if (tickIndex == 0) {
      checkExpiry();
    }
    return tickIndex > 0;
  }

  public ActorGraph getGraph() {
    return graph;
  }

  /** Returns the current owner time, which is ahead of the logged one. */
  public long getTimeMs() {
    return log.getTimeMs();
  }

  public ClockReading readClocks() {
    return new ClockReading(log.getTimeMs(), log.convertToWallClockMs(log.getNowNs()));
  }

  /**
   * Returns the age of a feed's proof; for a lost feed, that of the proof with which it was lost.
   * Without a proof of this owner it is an estimate from wall clocks.
   */
  public long getFeedAgeMs(int feedId) {
    FeedTable.Feed feed = graph.getFeeds().findFeed(feedId);
    Proof proof = feeds.getProof(feedId);
    long wallClockMs =
        proof.hasFeedTime()
            ? log.convertToWallClockMs(proof.feedTimeNs())
            : proof.estimatedWallClockMs();
    return Math.max(
        0,
        replica.getMedianWallClockMs()
            - (feed != null && feed.isLost() ? feed.getProofWallClockMs() : wallClockMs));
  }

  /** Returns the time since this owner last restored a lost feed, or {@link Long#MAX_VALUE}. */
  public long getFeedRestoredAgeMs(int feedId) {
    long ageMs = Freshness.computeAgeMs(feeds.getRestoredNs(feedId), loop.getNowNs());
    return ageMs == Freshness.UNKNOWN ? Long.MAX_VALUE : ageMs;
  }

  /** Passes each view whose published row has changed at an index in {@code mask}. */
  public void setViewListener(long mask, IntConsumer listener) {
    table.listenerMask = mask;
    table.viewListener = listener;
  }

  public Proof getOwnerProof() {
    return groups.getOwnerProof();
  }

  public Proof getViewProof(int view) {
    return groups.getProof(groups.getViewGroup(view).getNumber());
  }

  public RowTable getTable() {
    return table;
  }

  /**
   * Returns what makes an actor stale or degraded here. Links to other partitions are not followed.
   */
  public Explanation explain(ActorAddress address) {
    String problem = table.findPartialProblem(address::equals);
    return problem.isEmpty()
        ? new ViewInspector(replica.getGroupId(), graph, log, groups, feeds, inputs)
            .explain(address)
        : Explanation.createFailure(
            Explanation.Kind.OWNER, address.toString(), replica.getGroupId(), problem);
  }

  /**
   * Returns what the type of a view in another partition throws for an input here, or an empty
   * string.
   */
  public String findPartialProblem() {
    return table.findPartialProblem(address -> true);
  }

  @Override
  public void submit(String feed, boolean backfill, ByteBuffer batch, Callback callback) {
    batches.submitBatch(feed, backfill, batch, callback);
  }

  @Override
  public int getHandleChecksum(long handle) {
    return graph.getSources().getHandleChecksum(handle);
  }

  @Override
  public int findSourceHandle(int typeIndex, String id) {
    int handle = graph.findHandle(typeIndex, id);
    return handle >= 0 && graph.isSourceType(typeIndex) ? handle : -1;
  }

  @Override
  public EditVersions getEditVersions() {
    return change.getAnnouncedVersions();
  }

  @Override
  public @Nullable Departures findDepartures() {
    return change.findAnnouncedDepartures();
  }

  @Override
  public FeedPresence recordFeedQuery(String feed) {
    List<String> names = feeds.instances.recordContact(feed);
    // A feed asks when the map has the new topology version, which can be before the activation.
    if (!hasFeed(feed)
        && names.stream()
            .noneMatch(
                name -> graph.getFeeds().containsName(name) || change.importsFeedName(name))) {
      return FeedPresence.ABSENT;
    }
    return feeds.instances.isSecondary(feed) ? FeedPresence.SECONDARY : FeedPresence.PRESENT;
  }

  @Override
  public @Nullable List<Integer> findFeedMove(String feed) {
    List<Integer> destinationIds =
        feeds.destinations.listDestinationIds(feed, change, graph, loop.getNowNs());
    boolean moving =
        !destinationIds.isEmpty()
            || graph.getFeeds().findTransitFeed(feed) != null
            || (change.getStatus().isInProgress()
                && change.importsFeedName(FeedKey.extractName(feed)));
    return moving ? destinationIds : null;
  }

  @Override
  public long createFeedToken(String feed) {
    return feeds.tokens.createToken(feed);
  }

  @Override
  public void confirmFeed(String feed, long token) {
    feeds.confirmFeed(feed, token, false);
  }

  @Override
  public void confirmFeedAfterBatch(String feed, long token) {
    feeds.confirmFeed(feed, token, true);
    progressTimer.scheduleBy(loop.getNowNs());
  }

  @Override
  public boolean hasFeed(String feed) {
    return graph.getFeeds().hasSources(feed) || isBeingCreated(feed);
  }

  /** A closed writer must keep asking for the retirement until its last batch is applied. */
  private boolean isBeingCreated(String feed) {
    return feed.startsWith(FeedToken.UNNAMED_FEED) && batches.hasUnansweredBatch(feed);
  }

  @Override
  public boolean closeFeed(String feed) {
    Set<String> closedKeys = graph.getFeeds().closedKeys;
    boolean mayArrive =
        change.hasPendingArrivals()
            && !closedKeys.contains(feed)
            && closedKeys.size() < FeedTable.MAX_FEED_COUNT;
    if (mayArrive || graph.getFeeds().hasSources(feed)) {
      FeedStatus status = mayArrive ? FeedStatus.CLOSED_BEFORE_IMPORT : FeedStatus.CLOSED;
      feedRemovals.removeFeeds(List.of(feed), status, committed -> {});
    }
    return !mayArrive && !hasFeed(feed);
  }

  /**
   * Retires every instance of {@code name}. {@code callback} gets whether that is known to be
   * committed.
   */
  public void retireFeed(String name, Consumer<Boolean> callback) {
    List<String> keys =
        graph.getFeeds().listFeeds().stream()
            .filter(feed -> feed.getWriterName().equals(name))
            .map(FeedTable.Feed::getWriterKey)
            .distinct()
            .toList();
    feedRemovals.removeFeeds(keys, FeedStatus.RETIRED, callback);
  }

  /** Returns whether a move makes some of its sources count as unreachable. */
  public boolean hasExpiredTransit() {
    return feeds.hasExpiredTransit(change.getLockUnixMs());
  }

  public List<TransitAge> listTransitAges() {
    return feeds.listTransitAges();
  }

  /**
   * Takes the {@code ages} that held in the partition {@code originId} when this owner issued
   * {@code token}.
   */
  public void importTransitAges(int originId, long token, List<TransitAge> ages) {
    feeds.importedProofs.startChange(change.getStatus().changeId(), change.listOriginIds());
    feeds.importedProofs.addOrigin(originId, feeds.tokens.findIssueTimeNs(token), ages);
  }

  public List<FeedSummary> listFeeds() {
    return feeds.listFeeds();
  }

  /** Returns whether a majority has confirmed this owner within the staleness timeout. */
  public boolean hasCurrentProof() {
    Proof proof = groups.getOwnerProof();
    return proof.hasTime() && !log.isExpired(proof.timeNs());
  }

  /** Call this right after an entry with an owner time was applied to the graph. */
  public void onApplied(long index) {
    log.onApplied(index);
    feedRemovals.onApplied(index);
    batches.onApplied(index);
  }

  /** Publishes what is applied, and renews the proofs. */
  public void onProgress() {
    progressTimer.cancel();
    if (replaced) {
      return;
    }
    feeds.applyProvenConfirmations();
    if (feeds.hasStatusChanges || (getSweep().isPending() && log.isApplied(tickIndex))) {
      checkTimer.scheduleBy(loop.getNowNs());
    }
    if (batches.hasUnappliedBatches() && replica.hasBacklog()) {
      publishDeadlineNs =
          Math.min(
              publishDeadlineNs,
              loop.getNowNs() + loop.varyConstant(MAX_PUBLISH_INTERVAL_NS, 1_000_000, 100_000_000));
      if (ready && loop.getNowNs() < publishDeadlineNs) {
        progressTimer.scheduleBy(publishDeadlineNs);
        return;
      }
    }
    publishDeadlineNs = Long.MAX_VALUE;
    if (!graph.runGuarded(graph::publishViews)) {
      return;
    }
    ready |= tickIndex > 0 && log.isApplied(tickIndex) && !getSweep().isPending();

    inputs.updateHandover(change.findPendingRelink());
    inputs.onProgress();
    groups.renewProofs(createOwnerProof());
    if (!editProposed) {
      newLinks.proposeProvenViews();
    }
    table.publishExpiredViews();
    table.notifyUpdate();
  }

  /** While set, readers get no row and no proof, because another partition may own the actor. */
  public void setWithheld(boolean withheld) {
    table.setWithheld(withheld);
  }

  private StatusSweep getSweep() {
    return graph.getSources().getSweep();
  }

  private Proof createOwnerProof() {
    if (table.isWithheld()) {
      return new Proof(Proof.NO_TIME, 0, StaleReason.TOPOLOGY_CHANGING);
    }
    long timeNs = replica.getProofNs();
    if (timeNs == Replica.NO_TIME) {
      return new Proof(Proof.NO_TIME, graph.getWallClockMs(), StaleReason.OWNER_UNREACHABLE);
    }
    if (graph.hasActiveSources()) {
      long sweptMs = getSweep().getSweptTimeMs(graph.getTimeMs());
      timeNs = Math.min(timeNs, log.convertToMonotonicNs(sweptMs) + MAX_PROOF_LEAD_NS);
    }
    return new Proof(timeNs, 0, StaleReason.OWNER_UNREACHABLE);
  }

  private void checkExpiry() {
    long nowNs = loop.getNowNs();
    checkTimer.scheduleBy((nowNs / CHECK_PERIOD_NS + 1) * CHECK_PERIOD_NS);
    inputs.requestSweep();
    log.checkStall(graph.getSettings().silentAfterMs());
    if (!log.isApplied(tickIndex)) {
      return;
    }
    int sliceCost = loop.varyConstant(StatusSweep.SLICE_COST, 40, 300);
    getSweep().writeSliceCost(sliceCost, tickRecords.reset());
    getSweep().writeSourceRules(tickRecords);
    feeds.writeStatusChanges(tickRecords);
    long intervalNs =
        graph.hasActiveSources()
            ? loop.varyConstant(ACTIVE_TICK_INTERVAL_NS, 50_000_000, 250_000_000)
            : IDLE_TICK_INTERVAL_NS;
    if (!ready
        || getSweep().isPending()
        || tickRecords.getLength() > 0
        || nowNs - log.getLastProposalNs() >= intervalNs) {
      tickIndex = Math.max(tickIndex, log.proposeEntry(EntryType.TICK, tickRecords));
    }
  }

  /** Ends the term: closes the links, and refuses the batches whose outcome is unknown. */
  public void close() {
    graph.setObserver(GraphObserver.NONE);
    closeReadPath();
    feedRemovals.close();
    feeds.pendingConfirmations.close();
    batches.close();
  }

  private void closeReadPath() {
    checkTimer.cancel();
    progressTimer.cancel();
    inputs.close();
  }
}
