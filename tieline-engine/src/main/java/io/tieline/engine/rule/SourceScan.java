package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.api.CarriedField;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.api.ViewType;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.FeedTable;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.RowLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;

/**
 * Finds when each source that a walk visits was last confirmed. It reads only what an event stores
 * anyway, so rules add no work to the path of a reading.
 *
 * <p>A source is confirmed up to its last current event and its feed's proof, whichever is earlier.
 * One that need not report, because its type is not held while silent or it is a known zero, is
 * confirmed by its feed alone. An event confirms no {@link CarriedField} that it omits, and nothing
 * if it may be delayed.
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

  /** Whether the condition depends on a {@link CarriedField} that some event has omitted. */
  boolean hasCarriedValues;

  final FrozenValues values = new FrozenValues();
  final List<LeafView> leafViews = new ArrayList<>();

  /** The live sources that each meet a condition on an extreme. */
  final IntHashSet matchingHandles = new IntHashSet();

  /** Whether a {@link WeightRecorder} can compute the weight of the visited sources. */
  boolean recordable = true;

  final boolean visitsSources;
  private final PartitionOwner owner;
  private final ActorGraph graph;
  private final Condition condition;
  private final Map<List<Integer>, SourceWeigher> weighers = new HashMap<>();
  private final long[] row = new long[RowLayout.MAX_LENGTH];
  private final Row fields = field -> row[RowLayout.FIRST_FIELD + field];
  private final long retentionMs;
  private final long ageStepMs;
  private SourceWeigher weigher;
  private long nowMs;
  private int discountedView = -1;
  private int cachedFeedId;
  private long cachedFeedAgeMs;

  SourceScan(PartitionOwner owner, Condition condition, boolean visitsSources) {
    this.visitsSources = visitsSources;
    this.owner = owner;
    this.condition = condition;
    graph = owner.getGraph();
    weigher = new SourceWeigher(condition, List.of());
    values.silentAfterMs = graph.getSettings().silentAfterMs();
    retentionMs = getRetentionMs(graph.getSettings());
    ageStepMs = Math.ceilDiv(graph.getSettings().silentAfterMs(), AGE_STEP_COUNT);
  }

  /** Returns the age beyond which no scan changes a hold's samples. */
  static long getRetentionMs(ClusterSettings settings) {
    return settings.silentAfterMs() + settings.staleAfterMs() + MAX_DELAY_MS;
  }

  @Override
  public void startSlice() {
    nowMs = owner.getTimeMs();
    values.ownerAgeMs = nowMs - owner.getStartTimeMs();
    if (graph.getSources().getLastOutageEndMs() >= 0) {
      values.outageAgeMs = nowMs - graph.getSources().getLastOutageEndMs();
    }
    cachedFeedId = FeedTable.NO_FEED;
    cachedFeedAgeMs = 0;
  }

  @Override
  public boolean enterView(int view, List<Integer> path) {
    weigher = weighers.computeIfAbsent(path, this::createWeigher);
    discountedView = -1;
    ViewNode node = graph.getViews().getNode(view);
    if (node.inputs().isEmpty()) {
      leafViews.add(new LeafView(view, weigher));
    }
    recordable &=
        condition.kind() == Condition.Kind.LIVE_EXTREME
            ? weigher.isExtremeOfSources()
            : weigher.isSumOfViews() && (node.inputs().isEmpty() || node.sources().isEmpty());
    return visitsSources;
  }

  private SourceWeigher createWeigher(List<Integer> path) {
    return new SourceWeigher(
        condition, path.stream().map(typeIndex -> (ViewType) graph.getType(typeIndex)).toList());
  }

  @Override
  public void visitSource(int handle) {
    SourceTable sources = graph.getSources();
    SourceType type = (SourceType) graph.getType(sources.getTypeIndex(handle));
    graph.readSourceRow(handle, row);
    int feedId = sources.getFeedId(handle);
    if (feedId != cachedFeedId) {
      cachedFeedId = feedId;
      cachedFeedAgeMs = feedId == FeedTable.NO_FEED ? 0 : owner.getFeedAgeMs(feedId);
    }
    boolean held = row[RowLayout.HELD_COUNT] != 0;
    boolean periodic =
        type.isHeldWhileSilent() && !(feedId != FeedTable.NO_FEED && type.isKnownZero(fields));
    long eventAgeMs =
        periodic || sources.isNotCurrent(handle) ? nowMs - sources.getActivityMs(handle) : 0;
    int frozenAgeMs = roundAge(Math.max(eventAgeMs, cachedFeedAgeMs));
    int heldAgeMs = FrozenValues.LIVE;
    int silentCount = held && sources.isSilent(handle) ? 1 : 0;
    if (held) {
      heldAgeMs =
          roundAge(
              Math.max(
                  eventAgeMs - graph.getSettings().silentAfterMs(),
                  cachedFeedAgeMs - graph.getSettings().staleAfterMs()));
      if (heldAgeMs >= retentionMs) {
        // Long before the oldest sample, whose copy must not seem to count the source as live.
        values.addSources(roundAge(2 * retentionMs), roundAge(2 * retentionMs), 0, 1).silentCount +=
            silentCount;
        return;
      }
      if (sources.isNotCurrent(handle)) {
        values.replacedAgeMs =
            Math.max(values.replacedAgeMs, sources.isSilent(handle) ? -1 : frozenAgeMs);
        return;
      }
    }
    long weight = weigher.computeWeight(type, row, sources.isSilent(handle));
    if (!held && weight > 0 && condition.kind() == Condition.Kind.LIVE_EXTREME) {
      matchingHandles.add(handle);
    } else if (!held && weight > 0 && condition.isOnSum()) {
      unconfirmedSources.add(
          new UnconfirmedSource(sources.getActivityMs(handle), sources.getVersion(handle), weight));
    }
    boolean lagging = type.isHeldWhileSilent() && mayBeDelayed(handle);
    values.hasClockLag |= lagging && !held;
    boolean old = lagging || (type.isHeldWhileSilent() && !periodic && mayHaveLostEvents(handle));
    for (CarriedField carried : type.getCarriedFields()) {
      long ageMs = fields.get(carried.ageField());
      if (ageMs == 0
          || fields.get(carried.field()) == ActorSchema.NULL
          || !weigher.dependsOnField(type, row, carried)) {
        continue;
      }
      hasCarriedValues = true;
      if (carried.isCurrent(fields)) {
        frozenAgeMs = Math.max(frozenAgeMs, roundAge(eventAgeMs + ageMs));
      } else {
        old |= weight > 0 || condition.kind() == Condition.Kind.BLOCKED_BY_HELD;
      }
    }
    boolean unverified = !periodic && type.isHeldWhileSilent() && mayReportAgain(handle);
    if ((old || unverified) && !held && weigher.isBoundedByView()) {
      discountView(sources.getView(handle));
    } else if (old && !held) {
      frozenAgeMs = roundAge(2 * retentionMs);
      values.oldWeight = FrozenValues.addWeights(values.oldWeight, weight);
      values.oldCount++;
    } else if (unverified && !held) {
      frozenAgeMs = roundAge(2 * retentionMs);
      values.unverifiedWeight = FrozenValues.addWeights(values.unverifiedWeight, weight);
      values.unverifiedCount++;
    }
    FrozenValues.Interval interval = values.addSources(frozenAgeMs, heldAgeMs, weight, 1);
    interval.silentCount += silentCount;
    if (held && feedId != FeedTable.NO_FEED) {
      long restoredAgeMs = owner.getFeedRestoredAgeMs(feedId);
      if (restoredAgeMs < frozenAgeMs + graph.getSettings().staleAfterMs()
          && restoredAgeMs >= heldAgeMs) {
        interval.addRestoredSources(roundAge(restoredAgeMs), weight, 1);
      }
    }
  }

  /** Counts the whole field of {@code view} as old, once. Overwrites {@link #row}. */
  private void discountView(int view) {
    if (view != discountedView) {
      discountedView = view;
      graph.getViews().readPublishedRow(view, row);
      values.hasOldViews = true;
      values.oldWeight = FrozenValues.addWeights(values.oldWeight, weigher.computeViewBound(row));
    }
  }

  private boolean mayBeDelayed(int handle) {
    return graph
            .getSources()
            .computePossibleDelayMs(handle, graph.getWallClockMs() - graph.getTimeMs())
        > condition.maxClockLagMs();
  }

  /**
   * Old disks or a standby copy may lack the events after a known zero. Its source would then
   * report again within the silence timeout.
   */
  private boolean mayHaveLostEvents(int handle) {
    long restartMs = graph.getSources().getLastRestartMs();
    return graph.getSources().getActivityMs(handle) < restartMs
        && nowMs < restartMs + graph.getSettings().silentAfterMs();
  }

  /**
   * Returns whether a known zero may have ended within the silence timeout, so that its source's
   * next event is not yet due.
   */
  private boolean mayReportAgain(int handle) {
    return graph.getSources().getAmbiguousEventMs(handle)
        > nowMs - graph.getSettings().silentAfterMs();
  }

  private int roundAge(long ageMs) {
    long roundedMs = Math.ceilDiv(Math.clamp(ageMs, 0, 2 * retentionMs), ageStepMs) * ageStepMs;
    return (int) Math.min(Integer.MAX_VALUE, roundedMs);
  }
}
