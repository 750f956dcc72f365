package io.tieline.devtools.load;

import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The tags of the readings that a gateway keeps for a replay. Only its thread adds and polls them.
 */
final class ReplayBuffer {
  enum Mode {
    IDLE,
    RECORDING,
    REPLAYING
  }

  /** Any thread may advance it, once to each mode. */
  volatile Mode mode = Mode.IDLE;

  private final LongStream.Builder recordedTags = LongStream.builder();
  private PrimitiveIterator.@Nullable OfLong remainingTags;
  private long replayedCount;

  void addTag(long tag) {
    if (mode == Mode.RECORDING) {
      recordedTags.add(tag);
    }
  }

  /** Returns the next tag to replay, or {@link ResultCounters#NO_TAG}. */
  long pollTag() {
    if (mode == Mode.REPLAYING && remainingTags == null) {
      remainingTags = recordedTags.build().iterator();
    }
    if (remainingTags == null || !remainingTags.hasNext()) {
      return ResultCounters.NO_TAG;
    }
    replayedCount++;
    return remainingTags.nextLong();
  }

  long getReplayedCount() {
    return replayedCount;
  }
}
