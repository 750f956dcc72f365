package io.tieline.engine.rule;

import static io.tieline.engine.rule.book.FrozenValues.addWeights;

import io.tieline.api.SourceType;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.rule.SourceAssessor.Status;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.ProvenValue;
import io.tieline.engine.rule.book.ScanReply;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.rule.book.ScanRequest.Scope;
import io.tieline.engine.rule.book.ShedBaseline;
import io.tieline.engine.rule.book.ShedLoad;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one partition's {@link ProvenValue} and {@link ShedLoad} from one of its versions.
 *
 * <p>Events are applied between the slices of a walk. So each source's term is kept with the
 * source's version, and {@link #completeReply} computes the changed ones again and adds all of them
 * in one task.
 */
final class ProvenValueCalculator {
  /**
   * @param value the source's proven contribution, unless the field is read from its view
   * @param reported whether its value was measured after the end of the shed's effect
   */
  private record Term(
      int handle,
      long version,
      Status status,
      boolean unproven,
      boolean ambiguous,
      boolean contributesCode,
      long weight,
      long value,
      boolean reported,
      ShedLoad.@Nullable Source shed) {}

  /** The sources of one view on one path. {@code view} is -1 for a rule on a source. */
  private record ViewTerms(int view, SourceWeigher weigher, List<Term> terms) {}

  private final ActorGraph graph;
  private final ScanRequest request;
  private final Condition condition;
  private final SourceAssessor assessor;
  private final ScanReply reply;
  private final List<ViewTerms> views = new ArrayList<>();
  private final long[] viewRow = new long[RowLayout.MAX_LENGTH];
  private final WireWriter idBytes = new WireWriter();

  ProvenValueCalculator(
      ActorGraph graph, ScanRequest request, SourceAssessor assessor, ScanReply reply) {
    this.graph = graph;
    this.request = request;
    condition = request.condition();
    this.assessor = assessor;
    this.reply = reply;
  }

  /** Starts the sources of {@code view}. */
  void enterView(int view, SourceWeigher weigher) {
    views.add(new ViewTerms(view, weigher, new ArrayList<>()));
    if (weigher.readsView()) {
      graph.getViews().readPublishedRow(view, viewRow);
    }
  }

  /** Adds the source that {@link #assessor} has just assessed. */
  void addSource(int handle) {
    SourceWeigher weigher = views.getLast().weigher;
    Term term = createTerm(handle, weigher);
    views.getLast().terms.add(term);
    if (request.scope() == Scope.HOLD && request.action() == Action.SHED) {
      long weight = computeBaselineWeight(term, weigher);
      if (weight > 0 || isSigned()) {
        reply.baseline().addSource(hashId(handle), weight);
      }
    }
  }

  /** A shed can lower a contribution to a sum from any value, and to any value. */
  private boolean isSigned() {
    return condition.kind() == Condition.Kind.HELD_SUMS;
  }

  /** Where contributions cannot be added, each source that may favor the shed has the weight 1. */
  private long computeBaselineWeight(Term term, SourceWeigher weigher) {
    int handle = term.handle;
    if (weigher.isAdditive()) {
      return condition.computeSignedWeight(
          term.status == Status.PROVEN && !weigher.readsView()
              ? term.value
              : weigher.computeValue(graph.readSource(handle)));
    }
    boolean favors =
        weigher.isBoundedByView()
            ? weigher.computeViewBound(viewRow) > 0
            : assessor.weight > 0 || condition.kind() == Condition.Kind.BLOCKED_BY_HELD;
    return favors
            && !graph.getSources().isSilent(handle)
            && weigher.hasLoad(assessor.getType(handle), assessor.row)
        ? 1
        : 0;
  }

  private Term createTerm(int handle, SourceWeigher weigher) {
    long value = 0;
    ShedLoad.Source shed = null;
    if (request.scope() != Scope.COUNTS) {
      value = weigher.readsView() ? 0 : weigher.computeValue(graph.readSource(handle));
      if (assessor.status == Status.OLD
          || (assessor.status == Status.HELD && condition.kind() == Condition.Kind.HELD_SUMS)) {
        value = condition.removeWeight(weigher.getAggregation(), value, assessor.weight);
      }
      shed = request.action() == Action.RESTORE ? findShedSource(handle, weigher, value) : null;
    }
    return new Term(
        handle,
        graph.getSources().getVersion(handle),
        assessor.status,
        assessor.unproven,
        assessor.ambiguous,
        assessor.contributesCode,
        assessor.weight,
        value,
        request.effectAgeMs() >= assessor.valueAgeMs,
        shed);
  }

  /** Returns null for a source from which the shed has taken nothing. */
  private ShedLoad.@Nullable Source findShedSource(int handle, SourceWeigher weigher, long value) {
    SourceTable sources = graph.getSources();
    SourceType type = assessor.getType(handle);
    // A source that has never had a current event cannot have lost its load.
    boolean hasLoad = sources.getActivityMs(handle) == 0 || weigher.hasLoad(type, assessor.row);
    boolean off = !hasLoad || (type.isHeldWhileSilent() && sources.isSilent(handle));
    ShedBaseline baseline = request.baseline();
    long weight = weigher.isAdditive() ? -condition.computeSignedWeight(value) : 0;
    weight = isSigned() ? weight : Math.max(0, weight);
    if (!off
        && (baseline == null
            || !weigher.isAdditive()
            || (weight >= 0 && !baseline.mayHaveReductions()))) {
      return null;
    }
    return new ShedLoad.Source(
        hashId(handle), weight, off, hasLoad, type.isKnownZero(assessor.fields));
  }

  /** Adds the reduction with which this scan would settle {@code source}, if any. */
  private void addSettlement(ShedLoad.Source source, boolean reported) {
    ShedBaseline baseline = request.baseline();
    if (baseline == null || request.effectAgeMs() == ScanRequest.NO_SETTLEMENT) {
      return;
    }
    int index = baseline.findIndex(source.hash());
    if (index >= 0 && !baseline.isSettled(index) && (reported || source.knownZero())) {
      // A known zero is off until its supply returns, which ends the shed's effect on it.
      long reduction =
          source.knownZero() ? 0 : baseline.computeReduction(index, source.weight(), source.off());
      reply.baseline().addSource(source.hash(), reduction);
    }
  }

  private long hashId(int handle) {
    graph.getSources().writeId(handle, idBytes.reset());
    return ShedBaseline.hashId(idBytes.getArray(), idBytes.getLength());
  }

  /** Call this once, in the task that ends the walk. {@code nowMs} is the owner time. */
  void completeReply(long nowMs) {
    if (!graph.runGuarded(graph::publishViews)) {
      throw new IllegalStateException("the partition has stopped");
    }
    SourceTable sources = graph.getSources();
    for (ViewTerms view : views) {
      view.terms.removeIf(term -> sources.isRemoved(term.handle));
      view.terms.replaceAll(term -> {
        if (sources.getVersion(term.handle) == term.version) {
          return term;
        }
        assessor.assessSource(term.handle, view.weigher, nowMs);
        return createTerm(term.handle, view.weigher);
      });
      addView(view);
    }
  }

  /** A long report interval keeps a source live after it has missed a report. */
  private boolean isAwaited(Term term) {
    return switch (term.status) {
      case PROVEN -> false;
      case HELD, UNVERIFIED -> true;
      case OLD ->
          graph.getTimeMs() - graph.getSources().getActivityMs(term.handle)
              > assessor.getReportMs(term.handle);
    };
  }

  private void addView(ViewTerms view) {
    ProvenValue proven = reply.proven();
    SourceWeigher weigher = view.weigher;
    long oldCount = 0;
    long oldWeight = 0;
    long unverifiedCount = 0;
    for (Term term : view.terms) {
      proven.sourceCount++;
      proven.unprovenCount += term.unproven ? 1 : 0;
      proven.hasAmbiguousValues |= term.ambiguous;
      switch (term.status) {
        case PROVEN -> {}
        case HELD -> proven.heldCount++;
        case OLD -> {
          oldCount++;
          oldWeight = addWeights(oldWeight, term.weight);
        }
        case UNVERIFIED -> {
          unverifiedCount++;
          proven.unverifiedWeight = addWeights(proven.unverifiedWeight, term.weight);
        }
      }
      if (isAwaited(term)) {
        proven.maxReportMs = Math.max(proven.maxReportMs, assessor.getReportMs(term.handle));
      }
      if (!weigher.readsView()) {
        proven.addValue(weigher.getAggregation(), term.value, term.contributesCode);
      }
      if (term.shed != null) {
        reply.shedLoad().addSource(request.baseline(), term.shed, weigher.isAdditive());
        addSettlement(term.shed, term.status == Status.PROVEN && term.reported);
      }
      reply.shedLoad().unreportedCount += term.status == Status.HELD || term.reported ? 0 : 1;
    }
    proven.hasOldValues |= oldCount > 0;
    if (weigher.readsView()) {
      graph.getViews().readPublishedRow(view.view, viewRow);
      if (weigher.isBoundedByView() && oldCount + unverifiedCount > 0) {
        // The whole view is discounted, so its sources do not count toward maxHeldPercent.
        proven.hasOldValues = true;
        oldWeight = weigher.computeViewBound(viewRow);
        oldCount = 0;
        unverifiedCount = 0;
      }
      proven.addValue(
          weigher.getAggregation(),
          condition.removeWeight(weigher.getAggregation(), condition.getValue(viewRow), oldWeight),
          view.terms.stream().anyMatch(Term::contributesCode));
    }
    proven.oldCount += oldCount;
    proven.oldWeight = addWeights(proven.oldWeight, oldWeight);
    proven.unverifiedCount += unverifiedCount;
  }
}
