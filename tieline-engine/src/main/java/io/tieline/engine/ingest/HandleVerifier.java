package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.HandleChecksum;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads an owner's {@link HandleChecksum} values for the events of a batch. */
final class HandleVerifier {
  private final EventBatchReader reader = new EventBatchReader();
  private final EventStage stage = new EventStage();

  /** Returns the number of events, or throws {@link MalformedDataException}. */
  int openBatch(ByteBuffer batch) {
    stage.openBatch(reader.openBatch(batch));
    return reader.getCount();
  }

  void closeBatch() {
    reader.closeBatch();
  }

  /**
   * Returns the sum for the open batch, and writes each value to {@code output} unless that is
   * null.
   */
  long sumChecksums(IngestTarget target, @Nullable WireWriter output) {
    long sum = 0;
    for (int start = 0; start < reader.getCount(); start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.HANDLES, EventStage.HANDLES + EventStage.CAPACITY);
      for (int index = 0; index < stage.getCount(); index++) {
        int checksum = target.getHandleChecksum(stage.values[EventStage.HANDLES + index]);
        sum += checksum;
        if (output != null) {
          output.writeInt(checksum);
        }
      }
    }
    return sum;
  }
}
