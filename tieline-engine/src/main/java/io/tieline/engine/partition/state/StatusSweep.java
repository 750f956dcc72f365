package io.tieline.engine.partition.state;

import io.tieline.engine.partition.feed.FeedStatus;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The replicated progress of the sweep that marks sources as silent, unreachable or reachable.
 *
 * <p>One entry does at most a slice of that work. While the sweep {@link #isPending}, the owner
 * logs a tick per round, and each does the next slice. Its proofs meanwhile claim neither the time
 * nor the loss that the rows do not show yet.
 */
public final class StatusSweep {
  // The costs per source, as the bytes of a log entry that take as long to apply.
  static final int READ_COST = 3;
  static final int RESCAN_COST = 7;
  static final int CHANGE_COST = 32;

  /** About a millisecond. */
  public static final int SLICE_COST = 256 << 10;

  /** Unlimited until an owner logs it, so that entries of earlier formats keep their results. */
  long sliceCost = Long.MAX_VALUE;

  /**
   * False until an owner logs it. Replicas replay the entries of disk format 4 from different
   * snapshots, so those must keep their effects on shown values and statuses.
   */
  boolean hasFormat5Rules;

  /** Whether a source can disagree with its feed on whether that is lost. */
  boolean hasFeedChanges;

  /** The owner time of the first slice of an incomplete sweep; otherwise 0. */
  private long startMs;

  public boolean isPending() {
    return hasFeedChanges || startMs != 0;
  }

  public boolean hasFeedChanges() {
    return hasFeedChanges;
  }

  /** Returns the owner time up to which silence is marked, given the logged {@code timeMs}. */
  public long getSweptTimeMs(long timeMs) {
    return startMs == 0 ? timeMs : startMs;
  }

  /** Writes a tick record if the logged cost of a slice is not {@code cost}. */
  public void writeSliceCost(long cost, WireWriter output) {
    if (cost != sliceCost) {
      ActorGraph.writeFeedStatus(output, "", FeedStatus.SLICE_COST, cost);
    }
  }

  /** Writes a tick record unless the log has enabled {@link #hasFormat5Rules}. */
  public void writeSourceRules(WireWriter output) {
    if (!hasFormat5Rules) {
      ActorGraph.writeFeedStatus(output, "", FeedStatus.SOURCE_RULES, 5);
    }
  }

  void endSlice(long timeMs, boolean isComplete) {
    hasFeedChanges &= !isComplete;
    startMs = isComplete ? 0 : getSweptTimeMs(timeMs);
  }

  void writeSnapshot(WireWriter output) {
    output.writeVarLong(sliceCost).writeBoolean(hasFeedChanges).writeVarLong(startMs);
    output.writeBoolean(hasFormat5Rules);
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    sliceCost = input.readVarLong();
    hasFeedChanges = input.readBoolean();
    startMs = input.readVarLong();
    hasFormat5Rules = formatVersion >= 5 && input.readBoolean();
  }
}
