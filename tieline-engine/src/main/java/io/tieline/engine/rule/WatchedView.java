package io.tieline.engine.rule;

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
