package io.tieline.engine.rule;

import io.tieline.api.CarriedField;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.rule.SourceAssessor.Status;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.FrozenValues;
import io.tieline.engine.rule.book.ScanReply;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.rule.book.ScanRequest.Scope;
import io.tieline.protocol.cluster.ClusterSettings;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * Answers a {@link ScanRequest} for the sources that a walk visits. It reads only what an event
 * stores anyway, so rules add no work to the path of a reading.
 *
 * <p>For a hold it finds when each source was last confirmed: up to its last current event and its
 * feed's proof, whichever is earlier. One that need not report, because its type is not held while
 * silent or it is a known zero, is confirmed by its feed alone. An event confirms no {@link
 * CarriedField} that it omits, and nothing unless it is proven.
 */
final class SourceScan implements GraphWalk.Visitor {
  /** How long a scan may be overdue before a hold's samples are too old for it. */
  static final long MAX_DELAY_MS = 5_000;

  /** Ages are rounded up to the silence timeout divided by this, which bounds a reply's size. */
  private static final int AGE_STEP_COUNT = 300;

  /** A view that links no view, on one path from the rule's view. */
  record LeafView(int view, SourceWeigher weigher) {}

  /**
   * A live source whose last event, at the owner time {@code activityMs}, no other has followed.
   */
  record UnconfirmedSource(long activityMs, long version, long weight) {}

  /** Only for a condition on a sum. */
  final List<UnconfirmedSource> unconfirmedSources = new ArrayList<>();

  final ScanReply reply = new ScanReply();
  final List<LeafView> leafViews = new ArrayList<>();

  /** The leaf views, and any other that links sources. */
  final IntArrayList sourceViews = new IntArrayList();

  /** The live sources that each meet a condition on an extreme. */
  final IntHashSet matchingHandles = new IntHashSet();

  /** Whether a {@link WeightRecorder} can compute the weight of the visited sources. */
  boolean recordable = true;

  final boolean visitsSources;
  private final PartitionOwner owner;
  private final ActorGraph graph;
  private final ScanRequest request;
  private final Condition condition;
  private final SourceAssessor assessor;
  private final ProvenValueCalculator calculator;
  private final FrozenValues frozen = reply.frozen();
  private final SourceWeigher.Cache weighers;
  private final long retentionMs;
  private final long ageStepMs;
  private SourceWeigher weigher;
  private long nowMs;
  private int cachedFeedId;
  private long cachedFeedAgeMs;

  SourceScan(PartitionOwner owner, ScanRequest request, SourceWeigher.Cache weighers) {
    this.weighers = weighers;
    this.owner = owner;
    this.request = request;
    visitsSources = request.scope() != Scope.RECORDING;
    condition = request.condition();
    graph = owner.getGraph();
    assessor = new SourceAssessor(owner, request);
    calculator = new ProvenValueCalculator(graph, request, assessor, reply);
    weigher = weighers.getWeigher(condition, List.of());
    calculator.enterView(-1, weigher);
    frozen.silentAfterMs = graph.getSettings().silentAfterMs();
    retentionMs = getRetentionMs(graph.getSettings());
    ageStepMs = Math.ceilDiv(graph.getSettings().silentAfterMs(), AGE_STEP_COUNT);
  }

  /** Returns the age beyond which no scan changes a hold's samples. */
  static long getRetentionMs(ClusterSettings settings) {
    return settings.silentAfterMs() + settings.staleAfterMs() + MAX_DELAY_MS;
  }

  /** Call this in the task of the walk's last slice. */
  void completeReply() {
    if (visitsSources) {
      calculator.completeReply(nowMs);
    }
  }

  @Override
  public void startSlice() {
    nowMs = owner.getTimeMs();
    frozen.ownerAgeMs = nowMs - owner.getStartTimeMs();
    if (graph.getSources().getLastOutageEndMs() >= 0) {
      frozen.outageAgeMs = nowMs - graph.getSources().getLastOutageEndMs();
    }
    cachedFeedId = FeedTable.NO_FEED;
    cachedFeedAgeMs = 0;
  }

  @Override
  public boolean enterView(int view, List<Integer> path) {
    List<ViewType> types = new ArrayList<>(path.size());
    path.forEach(typeIndex -> types.add((ViewType) graph.getType(typeIndex)));
    weigher = weighers.getWeigher(condition, types);
    ViewNode node = graph.getViews().getNode(view);
    boolean leaf = node.inputs().isEmpty();
    if (leaf) {
      leafViews.add(new LeafView(view, weigher));
    }
    if (leaf || !node.sources().isEmpty()) {
      sourceViews.addInt(view);
      calculator.enterView(view, weigher);
      reply.proven().decomposable &= weigher.isDecomposable() && (leaf || !weigher.readsView());
    }
    recordable &=
        condition.kind() == Condition.Kind.LIVE_EXTREME
            ? weigher.isExtremeOfSources()
            : weigher.isSumOfViews() && (leaf || node.sources().isEmpty());
    return visitsSources;
  }

  @Override
  public void visitSource(int handle) {
    assessor.assessSource(handle, weigher, nowMs);
    calculator.addSource(handle);
    if (request.scope() != Scope.HOLD) {
      return;
    }
    SourceTable sources = graph.getSources();
    int feedId = sources.getFeedId(handle);
    if (feedId != cachedFeedId) {
      cachedFeedId = feedId;
      cachedFeedAgeMs = feedId == FeedTable.NO_FEED ? 0 : owner.getFeedAgeMs(feedId);
    }
    long eventAgeMs =
        assessor.periodic || sources.isNotCurrent(handle)
            ? nowMs - sources.getActivityMs(handle)
            : 0;
    if (assessor.status == Status.HELD) {
      addHeldSource(handle, eventAgeMs);
    } else {
      addLiveSource(handle, eventAgeMs);
    }
  }

  private void addLiveSource(int handle, long eventAgeMs) {
    SourceTable sources = graph.getSources();
    if (assessor.weight > 0 && condition.kind() == Condition.Kind.LIVE_EXTREME) {
      matchingHandles.add(handle);
    } else if (assessor.weight > 0 && condition.isOnSum()) {
      unconfirmedSources.add(
          new UnconfirmedSource(
              sources.getActivityMs(handle), sources.getVersion(handle), assessor.weight));
    }
    if (assessor.weight > 0
        && assessor.outdatedAgeMs >= 0
        && assessor.outdatedAgeMs < retentionMs) {
      frozen.addOutdatedSources(assessor.outdatedAgeMs, assessor.weight);
    }
    boolean confirms = assessor.status == Status.PROVEN || weigher.isBoundedByView();
    addInterval(confirms ? eventAgeMs : 2 * retentionMs, FrozenValues.LIVE);
  }

  private void addHeldSource(int handle, long eventAgeMs) {
    SourceTable sources = graph.getSources();
    ClusterSettings settings = graph.getSettings();
    int silentCount = sources.isSilent(handle) ? 1 : 0;
    int heldAgeMs =
        roundAge(
            Math.max(
                eventAgeMs - settings.silentAfterMs(), cachedFeedAgeMs - settings.staleAfterMs()));
    if (heldAgeMs >= retentionMs) {
      // Long before the oldest sample, whose copy must not seem to count the source as live.
      frozen.addSources(roundAge(2 * retentionMs), roundAge(2 * retentionMs), 0, 1).silentCount +=
          silentCount;
      return;
    }
    if (sources.isNotCurrent(handle)) {
      int frozenAgeMs = roundAge(Math.max(eventAgeMs, cachedFeedAgeMs));
      frozen.replacedAgeMs = Math.max(frozen.replacedAgeMs, silentCount > 0 ? -1 : frozenAgeMs);
      return;
    }
    FrozenValues.Interval interval = addInterval(eventAgeMs, heldAgeMs);
    interval.silentCount += silentCount;
    if (cachedFeedId != FeedTable.NO_FEED) {
      long restoredAgeMs = owner.getFeedRestoredAgeMs(cachedFeedId);
      if (restoredAgeMs < interval.frozenAgeMs + settings.staleAfterMs()
          && restoredAgeMs >= heldAgeMs) {
        interval.addRestoredSources(roundAge(restoredAgeMs), assessor.weight, 1);
      }
    }
  }

  private FrozenValues.Interval addInterval(long eventAgeMs, int heldAgeMs) {
    reply.proven().hasCarriedValues |= assessor.hasCarriedValue;
    int frozenAgeMs = roundAge(Math.max(eventAgeMs + assessor.carriedAgeMs, cachedFeedAgeMs));
    return frozen.addSources(frozenAgeMs, heldAgeMs, assessor.weight, 1);
  }

  private int roundAge(long ageMs) {
    long roundedMs = Math.ceilDiv(Math.clamp(ageMs, 0, 2 * retentionMs), ageStepMs) * ageStepMs;
    return (int) Math.min(Integer.MAX_VALUE, roundedMs);
  }
}
