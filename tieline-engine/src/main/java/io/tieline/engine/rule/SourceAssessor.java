package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.api.CarriedField;
import io.tieline.api.ReportIntervals;
import io.tieline.api.Row;
import io.tieline.api.SourceType;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.protocol.link.RowLayout;

/** Reads one source at a time, and decides whether a command may rest on its value. */
final class SourceAssessor {
  enum Status {
    PROVEN,
    HELD,
    /**
     * Live, but unproven, ambiguous, with an expired {@link CarriedField}, or possibly without
     * later events.
     */
    OLD,
    /** A known zero that may have ended, although its source's next event is not yet due. */
    UNVERIFIED
  }

  /** The source's row, in {@link RowLayout}. */
  final long[] row = new long[RowLayout.MAX_LENGTH];

  final Row fields = field -> row[RowLayout.FIRST_FIELD + field];
  Status status = Status.HELD;

  /**
   * Whether the source is live and its clock lag exceeds the rule's limit or its report interval
   * keeps it live beyond that limit.
   */
  boolean unproven;

  /** Whether the source is live, and has a value that may be a code for "no data". */
  boolean ambiguous;

  /** The same for a value that the rule's field may depend on, even if it opposes the condition. */
  boolean contributesCode;

  /** The time since a report interval has kept the source live but unproven; otherwise negative. */
  long outdatedAgeMs;

  /** Whether only its own events confirm the source. A feed alone confirms any other. */
  boolean periodic;

  /** See {@link SourceWeigher}; 0 for {@link ScanRequest.Scope#COUNTS}. */
  long weight;

  /** The age of the oldest current {@link CarriedField} that the condition needs; 0 for none. */
  long carriedAgeMs;

  /** How long ago the value was measured; 0 if it holds until the source's next event. */
  long valueAgeMs;

  /** Whether the condition depends on a {@link CarriedField} that the last event omitted. */
  boolean hasCarriedValue;

  private final ActorGraph graph;
  private final ScanRequest request;
  private final Row viewParameters = this::getParameter;
  private int view;

  SourceAssessor(PartitionOwner owner, ScanRequest request) {
    graph = owner.getGraph();
    this.request = request;
  }

  SourceType getType(int handle) {
    return (SourceType) graph.getType(graph.getSources().getTypeIndex(handle));
  }

  /** Returns the time within which an event of a source that keeps its interval arrives. */
  long getReportMs(int handle) {
    return graph.getExtendedTimeoutMs(handle) / ReportIntervals.TIMEOUT_INTERVAL_COUNT
        + graph.getSettings().silentAfterMs();
  }

  /** Sets all fields. {@code nowMs} is the owner time. */
  void assessSource(int handle, SourceWeigher weigher, long nowMs) {
    SourceTable sources = graph.getSources();
    SourceType type = getType(handle);
    graph.readSourceRow(handle, row);
    boolean held = row[RowLayout.HELD_COUNT] != 0;
    boolean knownZero =
        type.isHeldWhileSilent()
            && sources.getFeedId(handle) != FeedTable.NO_FEED
            && type.isKnownZero(fields);
    periodic = type.isHeldWhileSilent() && !knownZero;
    boolean outdated = false;
    outdatedAgeMs = -1;
    long intervalMs = graph.getExtendedTimeoutMs(handle) / ReportIntervals.TIMEOUT_INTERVAL_COUNT;
    if (periodic && !held && intervalMs > 0) {
      // The source stays live for longer than a rule waits for its next event. If that is not even
      // due by then, its feed confirms it, up to the age that the rule accepts.
      periodic = intervalMs <= graph.getSettings().silentAfterMs();
      long maxAgeMs =
          periodic ? graph.getSettings().silentAfterMs() : request.condition().maxClockLagMs();
      outdated = Math.max(intervalMs, nowMs - sources.getActivityMs(handle)) > maxAgeMs;
      outdatedAgeMs = intervalMs > maxAgeMs ? -1 : nowMs - sources.getActivityMs(handle) - maxAgeMs;
    }
    unproven =
        !held
            && type.isHeldWhileSilent()
            && (outdated || sources.getClockLagMs(handle) > request.condition().maxClockLagMs());
    boolean old =
        (knownZero || (!held && intervalMs > 0)) && mayHaveLostEvents(handle, knownZero, nowMs);
    if (request.scope() != ScanRequest.Scope.COUNTS) {
      weight = weigher.computeWeight(type, row, sources.isSilent(handle));
      view = sources.getView(handle);
      findNoDataCodes(type, weigher, held);
      old |= assessCarriedFields(type, weigher) || ambiguous;
    }
    long lagMs = Math.min(sources.getClockLagMs(handle), request.condition().maxClockLagMs());
    valueAgeMs =
        type.isHeldWhileSilent() && !knownZero
            ? nowMs - sources.getActivityMs(handle) + lagMs + carriedAgeMs
            : 0;
    old |=
        unproven
            && (outdated || !request.condition().acceptsUnproven())
            && !(knownZero && opposesCondition());
    if (held) {
      status = Status.HELD;
    } else if (old) {
      status = Status.OLD;
    } else {
      status = knownZero && mayReportAgain(handle, nowMs) ? Status.UNVERIFIED : Status.PROVEN;
    }
  }

  private long getParameter(int parameter) {
    return graph.getViews().getParameter(view, parameter);
  }

  private void findNoDataCodes(SourceType type, SourceWeigher weigher, boolean held) {
    ambiguous = false;
    contributesCode = false;
    for (int field = type.getSchema().fields().size() - 1; field >= 0 && !held; field--) {
      if (type.mayBeNoDataCode(field, fields, viewParameters)) {
        ambiguous |= mayDependOn(field, type, weigher);
        contributesCode |= weigher.mayDependOnField(type, row, field);
      }
    }
  }

  private boolean mayDependOn(int field, SourceType type, SourceWeigher weigher) {
    for (CarriedField carried : type.getCarriedFields()) {
      if (carried.field() == field) {
        return weigher.dependsOnField(type, row, carried);
      }
    }
    return weigher.mayDependOnField(type, row, field);
  }

  /**
   * Returns whether a known zero opposes the condition, and so needs no proof. No later reading
   * replaces a late last gasp, which would otherwise block its rule throughout the outage.
   */
  private boolean opposesCondition() {
    Condition condition = request.condition();
    return condition.kind() == Condition.Kind.HELD_SUMS && weight == 0 && !condition.isMetBy(0);
  }

  /** Returns whether the condition is favored by a carried value that is not current. */
  private boolean assessCarriedFields(SourceType type, SourceWeigher weigher) {
    boolean expired = false;
    carriedAgeMs = 0;
    hasCarriedValue = false;
    for (CarriedField carried : type.getCarriedFields()) {
      long ageMs = fields.get(carried.ageField());
      if (ageMs == 0
          || fields.get(carried.field()) == ActorSchema.NULL
          || !weigher.dependsOnField(type, row, carried)) {
        continue;
      }
      hasCarriedValue = true;
      if (carried.isCurrent(fields)) {
        carriedAgeMs = Math.max(carriedAgeMs, ageMs);
      } else {
        expired |= weight > 0 || request.condition().kind() == Condition.Kind.BLOCKED_BY_HELD;
      }
    }
    return expired;
  }

  /**
   * Old disks or a standby copy may lack the events after a value that outlasts a restart. A known
   * zero stands if its source does not report again in time.
   */
  private boolean mayHaveLostEvents(int handle, boolean knownZero, long nowMs) {
    long restartMs = graph.getSources().getLastRestartMs();
    return graph.getSources().getActivityMs(handle) < restartMs
        && (!knownZero || nowMs < restartMs + getReportMs(handle));
  }

  private boolean mayReportAgain(int handle, long nowMs) {
    return graph.getSources().getAmbiguousEventMs(handle) > nowMs - getReportMs(handle);
  }
}
