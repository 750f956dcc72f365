package io.tieline.engine.history;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowBatch;
import io.tieline.store.RowSorter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentWriter;
import java.util.List;
import java.util.function.Consumer;

/** A segment in memory. Every replica gets the same bytes from the same batches. */
@SuppressWarnings("ArrayRecordComponent")
record SealedSegment(Segment segment, byte[] bytes) {
  /** Sorts and encodes {@code batches} outside the loop. */
  static void sealBatches(
      EventLoop loop,
      Segment.Origin origin,
      List<RowBatch> batches,
      Consumer<SealedSegment> callback) {
    long id = loop.getRandom().nextLong();
    SealedSegment[] result = new SealedSegment[1];
    loop.runInBackground(
        () -> {
          WireWriter output = new WireWriter();
          Segment segment =
              SegmentWriter.writeSegment(
                  origin,
                  id,
                  RowSorter.sortBatches(batches),
                  (position, bytes, length) -> output.writeRaw(bytes, 0, length));
          result[0] = new SealedSegment(segment, output.toByteArray());
        },
        () -> callback.accept(result[0]));
  }
}
