package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The sources that are in one condition, by handle: since when, and for how long it was unknown.
 */
public final class SourcePeriods {
  private final BitSet handles = new BitSet();

  /** For a source that is not in the condition, the end of its last period, or 0. */
  private long[] startsMs = new long[0];

  /** While the condition is unknown, the total minus the present time, which is negative. */
  private long[] unknownTimesMs = new long[0];

  public boolean containsSource(int handle) {
    return handles.get(handle);
  }

  /** Returns the first source from {@code handle} on, or -1. */
  public int findNextSource(int handle) {
    return handles.nextSetBit(handle);
  }

  public long getStartMs(int handle) {
    return startsMs[handle];
  }

  /** Returns the time of the source's last start or end; 0 without one. */
  public long getChangeMs(int handle) {
    return handle < startsMs.length ? startsMs[handle] : 0;
  }

  public boolean isUnknown(int handle) {
    return unknownTimesMs[handle] < 0;
  }

  /** Returns how much of the time from the start until {@code unixMs} is unknown. */
  public long computeUnknownMs(int handle, long unixMs) {
    long totalMs = unknownTimesMs[handle] + (isUnknown(handle) ? unixMs : 0);
    return Math.clamp(totalMs, 0, Math.max(0, unixMs - startsMs[handle]));
  }

  void addSource(int handle, long startMs) {
    if (handle >= startsMs.length) {
      startsMs = Arrays.copyOf(startsMs, handle + handle / 2 + 16);
      unknownTimesMs = Arrays.copyOf(unknownTimesMs, startsMs.length);
    }
    handles.set(handle);
    startsMs[handle] = startMs;
    unknownTimesMs[handle] = 0;
  }

  /** {@code endMs} is 0 to forget the source. */
  void removeSource(int handle, long endMs) {
    if (endMs != getChangeMs(handle)) {
      addSource(handle, endMs);
    }
    handles.clear(handle);
  }

  void setUnknown(int handle, boolean unknown, long unixMs) {
    long timeMs = Math.max(unixMs, startsMs[handle]);
    unknownTimesMs[handle] = computeUnknownMs(handle, timeMs) - (unknown ? timeMs : 0);
  }

  /** Counts {@code durationMs} as unknown for each source, unless it is counted already. */
  void addUnknownTime(long durationMs) {
    handles.stream()
        .filter(handle -> !isUnknown(handle))
        .forEach(handle -> unknownTimesMs[handle] += durationMs);
  }

  void writeSource(int handle, long baseMs, WireWriter output) {
    output.writeSignedVarLong(startsMs[handle] - baseMs).writeSignedVarLong(unknownTimesMs[handle]);
  }

  void readSource(int handle, long baseMs, WireReader input) {
    addSource(handle, baseMs + input.readSignedVarLong());
    unknownTimesMs[handle] = input.readSignedVarLong();
  }

  void writeSnapshot(WireWriter output) {
    output.writeBytes(handles.toByteArray());
    long previousMs = 0;
    for (int handle = findNextSource(0); handle >= 0; handle = findNextSource(handle + 1)) {
      writeSource(handle, previousMs, output);
      previousMs = startsMs[handle];
    }
    BitSet ended = new BitSet();
    for (int handle = 0; handle < startsMs.length; handle++) {
      ended.set(handle, startsMs[handle] != 0 && !handles.get(handle));
    }
    output.writeBytes(ended.toByteArray());
    for (int handle = ended.nextSetBit(0); handle >= 0; handle = ended.nextSetBit(handle + 1)) {
      output.writeSignedVarLong(startsMs[handle] - previousMs);
      previousMs = startsMs[handle];
    }
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    BitSet stored = BitSet.valueOf(input.readBytes());
    long previousMs = 0;
    for (int handle = stored.nextSetBit(0); handle >= 0; handle = stored.nextSetBit(handle + 1)) {
      readSource(handle, previousMs, input);
      previousMs = startsMs[handle];
    }
    BitSet ended = formatVersion >= 5 ? BitSet.valueOf(input.readBytes()) : new BitSet();
    for (int handle = ended.nextSetBit(0); handle >= 0; handle = ended.nextSetBit(handle + 1)) {
      previousMs += input.readSignedVarLong();
      removeSource(handle, previousMs);
    }
  }
}
