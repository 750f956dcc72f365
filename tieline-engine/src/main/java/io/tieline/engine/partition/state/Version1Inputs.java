package io.tieline.engine.partition.state;

import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Applies an {@code EntryType.INPUTS_V1} entry, which changes the rows of single remote inputs. */
final class Version1Inputs {
  /** {@link RowLayout#FIRST_FIELD} in the rows of format version 1. */
  private static final int FIRST_FIELD = 2;

  private static final int KIND_ROW = 0;
  private static final int KIND_STALE = 2;
  private static final int KIND_PROVEN = 3;
  private static final int KIND_BITS = 2;
  private static final int MAX_BLOCK_RECORD_COUNT = 64;

  private Version1Inputs() {}

  static void applyBlocks(ActorGraph graph, WireReader input, long version) {
    ViewTable views = graph.getViews();
    BitSet changedViews = new BitSet();
    Map<Integer, Long> proofWallClocksMs = new HashMap<>();
    while (input.hasRemaining()) {
      int[] keys = new int[input.readIndex(MAX_BLOCK_RECORD_COUNT + 1)];
      Arrays.setAll(
          keys, index -> (index == 0 ? 0 : keys[index - 1]) + (int) input.readSignedVarLong());
      for (int key : keys) {
        int view = key >>> KIND_BITS;
        int kind = key & ((1 << KIND_BITS) - 1);
        changedViews.set(view);
        switch (kind) {
          case KIND_ROW -> readRow(input, views, view);
          case KIND_PROVEN -> views.markProven(view);
          default ->
              views.working[views.getOffset(view) + ViewTable.STALE_COUNT] =
                  kind == KIND_STALE ? 1 : 0;
        }
        if (kind == KIND_STALE) {
          proofWallClocksMs.put(view, input.readVarLong());
        }
      }
    }
    for (Partial partial : graph.getPartials().listPartials()) {
      if (Arrays.stream(partial.members).anyMatch(changedViews::get)) {
        graph.evaluator.addPartial(ViewAccumulator.RETRACT, partial, version);
        graph.getPartials().computeLocally(partial);
        graph.evaluator.addPartial(ViewAccumulator.ADD, partial, version);
        setProofTime(partial, view -> proofWallClocksMs.getOrDefault(view, 0L));
      }
    }
    TopologyAgreement.updateViews(graph, version);
  }

  /** Gives {@code partial} the oldest of its members' proof times that are not 0. */
  static void setProofTime(Partial partial, IntToLongFunction proofWallClocksMs) {
    partial.proofWallClockMs =
        Arrays.stream(partial.members)
            .mapToLong(proofWallClocksMs)
            .filter(timeMs -> timeMs != 0)
            .min()
            .orElse(partial.proofWallClockMs);
  }

  private static void readRow(WireReader input, ViewTable views, int view) {
    input.readVarLong(); // The increment of the input's version.
    for (long mask = input.readVarLong(); mask != 0; mask &= mask - 1) {
      int storedIndex = Long.numberOfTrailingZeros(mask);
      int index =
          storedIndex < FIRST_FIELD
              ? storedIndex
              : storedIndex - FIRST_FIELD + RowLayout.FIRST_FIELD;
      views.working[views.getOffset(view) + ViewTable.ROW + index] += input.readSignedVarLong();
    }
  }
}
