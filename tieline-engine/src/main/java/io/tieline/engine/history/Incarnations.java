package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Counts how often each handle was given to a source again after a removal or a move. A series is
 * the handle above that count, so a source that is added again has none of its former device's
 * readings.
 */
final class Incarnations {
  private int[] counts;

  /** Whether a batch or a background job holds this instance, which then never changes. */
  private boolean shared;

  Incarnations() {
    this(new int[0]);
  }

  private Incarnations(int[] counts) {
    this.counts = counts;
  }

  long getSeries(int handle) {
    return (long) handle << Integer.SIZE | (handle < counts.length ? counts[handle] : 0);
  }

  /** Returns whether a later incarnation has replaced {@code series}. */
  boolean hasEnded(long series) {
    return series < getSeries((int) (series >>> Integer.SIZE));
  }

  IntStream listReusedHandles() {
    return IntStream.range(0, counts.length).filter(handle -> counts[handle] > 0);
  }

  Incarnations share() {
    shared = true;
    return this;
  }

  /**
   * Returns this instance, or a copy if it is shared, with the next incarnation of {@code handle}.
   */
  Incarnations advanceHandle(int handle) {
    Incarnations result = shared ? new Incarnations(counts.clone()) : this;
    result.addCount(handle, 1);
    return result;
  }

  private void addCount(int handle, int count) {
    if (handle >= counts.length) {
      counts = Arrays.copyOf(counts, Math.max(handle + 1, 2 * counts.length));
    }
    counts[handle] += count;
  }

  /** Writes the increases since {@code previous}. */
  void writeChanges(Incarnations previous, WireWriter output) {
    for (int handle = 0, lastHandle = -1; previous != this && handle < counts.length; handle++) {
      long increase = getSeries(handle) - previous.getSeries(handle);
      if (increase != 0) {
        output.writeVarLong((long) handle - lastHandle).writeVarLong(increase);
        lastHandle = handle;
      }
    }
    output.writeVarLong(0);
  }

  /** Returns the shared result of the changes in {@code input}. */
  Incarnations readChanges(WireReader input) {
    int step = input.readVarInt();
    Incarnations result = step == 0 ? this : new Incarnations(counts.clone());
    for (int handle = -1; step != 0; step = input.readVarInt()) {
      handle += step;
      result.addCount(handle, input.readVarInt());
    }
    return result.share();
  }
}
