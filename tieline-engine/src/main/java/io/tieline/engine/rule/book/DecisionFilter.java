package io.tieline.engine.rule.book;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Selects the newest decisions that match each component.
 *
 * @param rule empty for any
 * @param after the last decision of the previous page; null for the first page
 */
public record DecisionFilter(
    String rule,
    @Nullable ActorAddress view,
    long fromUnixMs,
    @Nullable Position after,
    int limit) {
  /** Orders the decisions of all partitions. */
  public record Position(long unixMs, long sequence, String id) {
    private static final Comparator<Position> NEWEST_FIRST =
        Comparator.comparingLong(Position::unixMs)
            .thenComparingLong(Position::sequence)
            .thenComparing(Position::id)
            .reversed();

    public static Position of(Decision decision) {
      return new Position(decision.decidedUnixMs(), decision.sequence(), decision.id());
    }

    public WireWriter write(WireWriter output) {
      return output.writeVarLong(unixMs).writeVarLong(sequence).writeString(id);
    }

    public static Position read(WireReader input) {
      return new Position(input.readVarLong(), input.readVarLong(), input.readString());
    }
  }

  public static DecisionFilter selectNewest(int limit) {
    return new DecisionFilter("", null, 0, null, limit);
  }

  public DecisionFilter withLimit(int newLimit) {
    return new DecisionFilter(rule, view, fromUnixMs, after, newLimit);
  }

  /** It is fastest if {@code decisions} are about newest first, as the result is. */
  public List<Decision> selectDecisions(Collection<Decision> decisions) {
    TreeMap<Position, Decision> selected = new TreeMap<>(Position.NEWEST_FIRST);
    long oldestUnixMs = fromUnixMs;
    for (Decision decision : decisions) {
      if (decision.decidedUnixMs() >= oldestUnixMs
          && (rule.isEmpty() || rule.equals(decision.rule()))
          && (view == null || view.equals(decision.evidence().view()))
          && (after == null || Position.NEWEST_FIRST.compare(Position.of(decision), after) > 0)) {
        selected.putIfAbsent(Position.of(decision), decision);
        if (selected.size() > limit) {
          oldestUnixMs = selected.pollLastEntry().getKey().unixMs();
        }
      }
    }
    return List.copyOf(selected.values());
  }

  public WireWriter write(WireWriter output) {
    RuleKey.writeOptionalView(output.writeString(rule), view);
    output.writeVarLong(fromUnixMs).writeBoolean(after != null);
    return (after == null ? output : after.write(output)).writeVarLong(limit);
  }

  static DecisionFilter read(WireReader input) {
    return new DecisionFilter(
        input.readString(),
        RuleKey.readOptionalView(input),
        input.readVarLong(),
        input.readBoolean() ? Position.read(input) : null,
        input.readVarInt());
  }
}
