package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growing set of values in a few sorted, bit-packed runs. Consecutive values take no bits. */
public final class PackedSet {
  /** Each run is over this many times as long as the next. */
  private static final int LENGTH_RATIO = 4;

  private static final int RUN_OVERHEAD_BYTES = 128;

  /** A run holds each value minus its index. */
  private final List<PackedArray> runs = new ArrayList<>(0);

  /** Adds {@code values}, which may repeat. It may overwrite the array. */
  public void addValues(long[] values) {
    if (values.length == 0) {
      return;
    }
    while (!runs.isEmpty() && runs.getLast().count() / LENGTH_RATIO <= values.length) {
      PackedArray run = runs.removeLast();
      long[] joined = new long[run.count() + values.length];
      run.decodeValues(joined, 0);
      for (int index = 0; index < run.count(); index++) {
        joined[index] += index;
      }
      System.arraycopy(values, 0, joined, run.count(), values.length);
      values = joined;
    }
    Arrays.sort(values);
    int count = 1;
    for (int index = 1; index < values.length; index++) {
      if (values[index] != values[count - 1] + count - 1) {
        values[count] = values[index] - count;
        count++;
      }
    }
    WireWriter output = new WireWriter();
    new ArrayPacker().writeArray(values, 0, count, output);
    byte[] bytes = Arrays.copyOf(output.getArray(), output.getLength() + PackedArray.PADDING_BYTES);
    runs.add(
        PackedArray.read(
            new WireReader(bytes), ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN), count));
  }

  /** Returns the lowest value from {@code minimum} on, or {@link Long#MAX_VALUE}. */
  public long findCeiling(long minimum) {
    long ceiling = Long.MAX_VALUE;
    for (PackedArray run : runs) {
      for (int start = 0, end = run.count(); start < end; ) {
        int middle = (start + end) >>> 1;
        long value = run.get(middle) + middle;
        if (value < minimum) {
          start = middle + 1;
        } else {
          ceiling = Math.min(ceiling, value);
          end = middle;
        }
      }
    }
    return ceiling;
  }

  public long countBytes() {
    long byteCount = 0;
    for (PackedArray run : runs) {
      byteCount += RUN_OVERHEAD_BYTES + run.bytes().limit();
    }
    return byteCount;
  }
}
