package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The {@link KeyBounds} of every source in the checkpoint of the last takeover or restore. A
 * reading above them is in no segment of that checkpoint, so its replay is saved even if those
 * segments are missing or lost. The object is immutable.
 */
final class TakeoverBounds {
  static final TakeoverBounds NONE = new TakeoverBounds(0, new long[0], 0, new byte[0]);

  /** The bounds add about 9 B per source to each checkpoint, so they are dropped after a day. */
  private static final long LIFETIME_MS = 86_400_000;

  private final long expiryMs;
  private final long[] sortedSegmentIds;
  private final byte[] encodedBounds;
  private final int[] offsetsByHandle;

  private TakeoverBounds(
      long expiryMs, long[] sortedSegmentIds, int handleCount, byte[] encodedBounds) {
    this.expiryMs = expiryMs;
    this.sortedSegmentIds = sortedSegmentIds;
    this.encodedBounds = encodedBounds;
    offsetsByHandle = new int[handleCount];
    WireReader input = new WireReader(encodedBounds);
    for (int handle = 0; handle < handleCount; handle++) {
      offsetsByHandle[handle] = encodedBounds.length - input.getRemaining();
      KeyBounds.read(input);
    }
  }

  static TakeoverBounds create(
      List<Segment> segments,
      int handleCount,
      IntFunction<KeyBounds> boundsByHandle,
      long wallClockMs) {
    WireWriter output = new WireWriter();
    for (int handle = 0; handle < handleCount; handle++) {
      boundsByHandle.apply(handle).write(output);
    }
    return new TakeoverBounds(
        wallClockMs + LIFETIME_MS,
        segments.stream().mapToLong(Segment::id).sorted().toArray(),
        handleCount,
        Arrays.copyOf(output.getArray(), output.getLength()));
  }

  boolean isExpired(long wallClockMs) {
    return wallClockMs >= expiryMs;
  }

  /** Returns bounds on the readings of {@code series} in {@code segment}. */
  KeyBounds getBounds(Segment segment, long series) {
    int handle = ReadingHistory.getHandle(series);
    if (handle >= offsetsByHandle.length
        || Arrays.binarySearch(sortedSegmentIds, segment.id()) < 0) {
      return KeyBounds.UNBOUNDED;
    }
    int offset = offsetsByHandle[handle];
    return KeyBounds.read(new WireReader(encodedBounds, offset, encodedBounds.length - offset));
  }

  void write(WireWriter output) {
    output
        .writeVarLong(expiryMs)
        .writeList(Arrays.stream(sortedSegmentIds).boxed().toList(), WireWriter::writeLong)
        .writeVarLong(offsetsByHandle.length)
        .writeBytes(encodedBounds);
  }

  static TakeoverBounds read(WireReader input) {
    return new TakeoverBounds(
        input.readVarLong(),
        input.readList(WireReader::readLong).stream().mapToLong(Long::longValue).toArray(),
        input.readCount(),
        input.readBytes());
  }
}
