package io.tieline.engine.rule;

import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.Decision.Evidence;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A rule's copy of its view, as of the last {@link #readRow}. */
final class WatchedView {
  /** In {@link RowLayout}. */
  final long[] row = new long[RowLayout.MAX_LENGTH];

  Proof proof = Proof.NONE;
  Freshness freshness = Freshness.NO_COPY;

  /**
   * Whether the owner withholds a row of mixed topology, so that {@link #row} is the one before.
   */
  boolean withheld;

  private final RuleContext context;
  private final Rule rule;
  private final RowTable table;
  final int slot;

  /** {@code predecessor} watched the view in this process until a topology edit. */
  WatchedView(RuleContext context, Rule rule, @Nullable WatchedView predecessor) {
    this.context = context;
    this.rule = rule;
    table = context.owner().getTable();
    slot = table.acquire(rule.view());
    if (predecessor != null) {
      proof = predecessor.proof;
      System.arraycopy(predecessor.row, 0, row, 0, row.length);
    }
  }

  /** Returns the versions that would select the same action, and be blocked for the same reason. */
  ChangeFilter.@Nullable Range findUnchangedRange(
      Condition shedCondition, Condition restoreCondition) {
    if (withheld || RowLayout.hasMixedTopology(row)) {
      return null;
    }
    long value = shedCondition.getValue(row);
    long low = ActorSchema.NULL + 1;
    long high = Long.MAX_VALUE;
    long triggerMask = (1L << RowLayout.FIRST_FIELD) - 1;
    for (int index = 0; index < 4; index++) {
      Condition condition = index < 2 ? shedCondition : restoreCondition;
      long limit =
          condition.threshold() + (index % 2 == 0 ? 0 : value - condition.getLiveValue(row));
      low = limit <= value ? Math.max(low, limit + 1) : low;
      high = limit >= value ? Math.min(high, limit - 1) : high;
      if (condition.kind() == Condition.Kind.HELD_SUMS) {
        triggerMask |= 1L << RowLayout.FIRST_FIELD + condition.heldField();
      }
    }
    if (value == ActorSchema.NULL || low > high || low > value || high < value) {
      // A value that is null or at a limit may only stay as it is.
      low = value;
      high = value;
    }
    return new ChangeFilter.Range(
        triggerMask, RowLayout.FIRST_FIELD + shedCondition.field(), low, high);
  }

  void close() {
    table.release(slot);
  }

  void readRow() {
    withheld = proof.hasTime() && table.getState(slot) == RowTable.State.PENDING;
    // A removed view keeps a shed that was decided while its removal was in progress.
    if (!withheld && table.getState(slot) != RowTable.State.GONE) {
      table.readRow(slot, row);
      // Like a reader, the rule keeps its proof while the owner after an edit has none.
      proof = table.getProof(table.getProofGroup(slot)).retainTimes(proof);
    }
    freshness =
        Freshness.compute(
            row,
            proof,
            context.loop().getNowNs(),
            context.loop().getWallClockMs(),
            context.getSettings().staleAfterMs());
  }

  boolean isStale() {
    return freshness.status() == ViewStatus.STALE;
  }

  /** Returns whether {@link #proof} has expired since it was read, as in a paused process. */
  boolean hasExpiredProof() {
    return Freshness.computeAgeMs(proof.timeNs(), context.loop().getNowNs())
        > context.getSettings().staleAfterMs();
  }

  Evidence createEvidence(Condition condition, long ageMs) {
    ClusterSettings settings = context.getSettings();
    List<String> fields =
        settings.schemas().get(settings.findTypeIndex(rule.view().type())).fields();
    return new Evidence(
        rule.view(),
        table.getVersion(slot),
        freshness.status(),
        ageMs,
        fields.get(condition.field()),
        condition.getValue(row));
  }
}
