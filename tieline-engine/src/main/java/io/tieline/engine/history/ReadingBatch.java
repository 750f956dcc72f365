package io.tieline.engine.history;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.RowBatch;
import io.tieline.store.Rows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The saved readings of one log entry: the batch as it was logged, and which events it refused. */
final class ReadingBatch implements RowBatch {
  private static final int OVERHEAD_BYTES = 100;
  private static final EventResult[] RESULTS = EventResult.values();

  private static final ThreadLocal<EventBatchReader> READER =
      ThreadLocal.withInitial(EventBatchReader::new);

  final Incarnations incarnations;
  private final long savedMs;
  private final int eventCount;
  private final BitSet refusedEvents;
  private final byte[] bytes;

  private ReadingBatch(
      Incarnations incarnations, long savedMs, int eventCount, BitSet refusedEvents, byte[] bytes) {
    this.incarnations = incarnations;
    this.savedMs = savedMs;
    this.eventCount = eventCount;
    this.refusedEvents = refusedEvents;
    this.bytes = bytes;
  }

  /** Returns null if no event was saved. See {@link ReadingHistory#recordBatch}. */
  static @Nullable ReadingBatch create(
      Incarnations incarnations, ByteBuffer batchBytes, long savedMs, byte @Nullable [] results) {
    EventBatchReader reader = READER.get();
    int eventCount = reader.openBatch(batchBytes).getCount();
    reader.closeBatch();
    BitSet refusedEvents = new BitSet(0);
    for (int index = 0; results != null && index < eventCount; index++) {
      if (!RESULTS[results[index]].isSaved()) {
        refusedEvents.set(index);
      }
    }
    if (refusedEvents.cardinality() == eventCount) {
      return null;
    }
    byte[] bytes = new byte[batchBytes.limit()];
    batchBytes.get(0, bytes);
    return new ReadingBatch(incarnations.share(), savedMs, eventCount, refusedEvents, bytes);
  }

  int getReadingCount() {
    return eventCount - refusedEvents.cardinality();
  }

  /** Returns the memory that the batch takes. */
  int getByteCount() {
    return OVERHEAD_BYTES + bytes.length;
  }

  @Override
  public int getPositionCount() {
    return eventCount;
  }

  @Override
  public long[] listSeries() {
    long[] series = new long[eventCount];
    EventBatchReader reader = READER.get();
    reader.openBatch(ByteBuffer.wrap(bytes)).decodeHandles(series);
    reader.closeBatch();
    for (int position = 0; position < eventCount; position++) {
      series[position] =
          refusedEvents.get(position) ? NO_SERIES : incarnations.getSeries((int) series[position]);
    }
    return series;
  }

  @Override
  public RowReader openReader() {
    EventBatchReader reader = new EventBatchReader().openBatch(ByteBuffer.wrap(bytes));
    return (position, output) -> {
      if (!refusedEvents.get(position)) {
        addRow(reader, position, output);
      }
    };
  }

  private void addRow(EventBatchReader reader, int position, Rows output) {
    int row =
        output
            .ensureColumnCount(ReadingColumns.FIRST_FIELD + reader.getFieldCount())
            .addUnsetRows(1);
    output.setSeries(
        row, incarnations.getSeries((int) reader.decodeValue(EventStage.HANDLES, position)));
    output.set(row, ReadingColumns.SAVED, savedMs);
    output.set(row, ReadingColumns.TIMESTAMP, reader.decodeValue(EventStage.TIMESTAMPS, position));
    output.set(
        row, ReadingColumns.GENERATION, reader.decodeValue(EventStage.GENERATIONS, position));
    output.set(row, ReadingColumns.SEQUENCE, reader.decodeValue(EventStage.SEQUENCES, position));
    output.set(
        row, ReadingColumns.MEASURED, reader.decodeValue(EventStage.MEASURED_TIMES, position));
    for (int field = 0; ReadingColumns.FIRST_FIELD + field < output.getColumnCount(); field++) {
      output.set(
          row,
          ReadingColumns.FIRST_FIELD + field,
          reader.decodeValue(EventStage.FIELDS + field * EventStage.CAPACITY, position));
    }
  }

  void write(Incarnations previous, WireWriter output) {
    incarnations.writeChanges(previous, output);
    output
        .writeVarLong(savedMs)
        .writeVarLong(eventCount)
        .writeBytes(refusedEvents.toByteArray())
        .writeBytes(bytes);
  }

  static ReadingBatch read(Incarnations previous, WireReader input) {
    return new ReadingBatch(
        previous.readChanges(input),
        input.readVarLong(),
        input.readVarInt(),
        BitSet.valueOf(input.readBytes()),
        input.readBytes());
  }
}
