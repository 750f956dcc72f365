package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/** The last time that each source has spent behind a lost feed, by handle. */
public final class FeedLosses {
  /** The start and the end of each source's loss. */
  private long[] timesMs = new long[0];

  /** Returns 0 for a source without a recorded loss. */
  public long getStartMs(int handle) {
    return 2 * handle < timesMs.length ? timesMs[2 * handle] : 0;
  }

  /** Returns 0 for a source whose loss continues, or that has none. */
  public long getEndMs(int handle) {
    return 2 * handle < timesMs.length ? timesMs[2 * handle + 1] : 0;
  }

  public void setLoss(int handle, long startMs, long endMs) {
    if (2 * handle >= timesMs.length) {
      if (startMs == 0 && endMs == 0) {
        return;
      }
      timesMs = Arrays.copyOf(timesMs, 2 * (handle + handle / 2 + 16));
    }
    timesMs[2 * handle] = startMs;
    timesMs[2 * handle + 1] = endMs;
  }

  void writeSnapshot(WireWriter output) {
    int count = timesMs.length / 2;
    while (count > 0 && getStartMs(count - 1) == 0 && getEndMs(count - 1) == 0) {
      count--;
    }
    output.writeVarLong(2L * count);
    for (int index = 0; index < 2 * count; index++) {
      output.writeSignedVarLong(timesMs[index] - (index < 2 ? 0 : timesMs[index - 2]));
    }
  }

  void restoreSnapshot(WireReader input) {
    timesMs = new long[input.readCount()];
    for (int index = 0; index < timesMs.length; index++) {
      timesMs[index] = input.readSignedVarLong() + (index < 2 ? 0 : timesMs[index - 2]);
    }
  }
}
