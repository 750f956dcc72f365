package io.tieline.engine.history;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Rows;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The saved readings of one log entry: the batch as it was logged, and which events it refused. */
final class ReadingBatch implements UnsealedBatch {
  private static final int DECODED_EVENT_COUNT = 256;
  private static final int OVERHEAD_BYTES = 100;
  private static final long[] ABSENT_VALUES =
      LongStream.generate(() -> Rows.ABSENT).limit(DECODED_EVENT_COUNT).toArray();
  private static final EventResult[] RESULTS = EventResult.values();

  private record Decoder(EventBatchReader reader, EventColumns events, EventStage stage) {}

  private static final ThreadLocal<Decoder> DECODER =
      ThreadLocal.withInitial(
          () -> new Decoder(new EventBatchReader(), new EventColumns(), new EventStage()));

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
    EventBatchReader reader = DECODER.get().reader();
    int eventCount = reader.openBatch(batchBytes).getCount();
    reader.closeBatch();
    BitSet refusedEvents = new BitSet(0);
    for (int index = 0; results != null && index < eventCount; index++) {
      if (!RESULTS[results[index]].isSaved()) {
        refusedEvents.set(index);
      }
    }
    if (results != null && refusedEvents.cardinality() == eventCount) {
      return null;
    }
    byte[] bytes = new byte[batchBytes.limit()];
    batchBytes.get(0, bytes);
    return new ReadingBatch(incarnations.share(), savedMs, eventCount, refusedEvents, bytes);
  }

  /**
   * Adds the sources whose timestamps are far ahead or far behind. The batch's header usually shows
   * that there is none.
   */
  void findWrongClocks(FastClocks fastClocks, SlowClocks slowClocks, long expiredBeforeMs) {
    EventBatchReader reader = DECODER.get().reader().openBatch(ByteBuffer.wrap(bytes));
    long fromMs = savedMs - SlowClocks.MAX_LAG_MS;
    long toMs = savedMs + FastClocks.MAX_LEAD_MS;
    BitSet slowHandles = null;
    EventStage stage = DECODER.get().stage();
    stage.openBatch(reader);
    for (int start = 0;
        start < eventCount && reader.mayHaveTimestampOutside(fromMs, toMs);
        start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.TIMESTAMPS, EventStage.TIMESTAMPS + EventStage.CAPACITY);
      for (int index = 0; index < stage.getCount(); index++) {
        long timestampMs = stage.values[EventStage.TIMESTAMPS + index];
        if ((timestampMs >= fromMs && timestampMs <= toMs) || refusedEvents.get(start + index)) {
          continue;
        }
        int handle = (int) stage.getValue(EventStage.HANDLES, index);
        if (timestampMs > toMs) {
          fastClocks.addHandle(handle);
        } else {
          slowHandles =
              slowHandles == null ? slowClocks.openPeriod(savedMs, expiredBeforeMs) : slowHandles;
          slowHandles.set(handle);
        }
      }
    }
    reader.closeBatch();
  }

  @Override
  public int getReadingCount() {
    return eventCount - refusedEvents.cardinality();
  }

  @Override
  public int getByteCount() {
    return OVERHEAD_BYTES + bytes.length;
  }

  @Override
  public int getPositionCount() {
    return eventCount;
  }

  @Override
  public long[] listSeries() {
    long[] series = decodeColumn(EventBatchReader::decodeHandles);
    for (int position = 0; position < eventCount; position++) {
      series[position] =
          refusedEvents.get(position) ? NO_SERIES : incarnations.getSeries((int) series[position]);
    }
    return series;
  }

  @Override
  public long[] listTimestamps() {
    return decodeColumn(EventBatchReader::decodeTimestamps);
  }

  @Override
  public long[] listSequences() {
    return decodeColumn(EventBatchReader::decodeSequences);
  }

  private long[] decodeColumn(BiConsumer<EventBatchReader, long[]> columnDecoder) {
    long[] values = new long[eventCount];
    EventBatchReader reader = DECODER.get().reader();
    columnDecoder.accept(reader.openBatch(ByteBuffer.wrap(bytes)), values);
    reader.closeBatch();
    return values;
  }

  @Override
  public void readRows(int start, int end, Rows output) {
    Decoder decoder = DECODER.get();
    EventBatchReader reader = decoder.reader().openBatch(ByteBuffer.wrap(bytes));
    for (int position = refusedEvents.nextClearBit(start); position < end; ) {
      int refusedPosition = refusedEvents.nextSetBit(position);
      int runEnd =
          Math.min(
              Math.min(end, position + DECODED_EVENT_COUNT),
              refusedPosition < 0 ? end : refusedPosition);
      reader.decodeEvents(position, runEnd, decoder.events());
      addRows(decoder.events(), output);
      position = refusedEvents.nextClearBit(runEnd);
    }
    reader.closeBatch();
  }

  private void addRows(EventColumns events, Rows output) {
    int count = events.getCount();
    int firstRow =
        output
            .ensureColumnCount(ReadingColumns.FIRST_FIELD + events.getFieldCount())
            .addUnsetRows(count);
    for (int index = 0; index < count; index++) {
      output.setSeries(firstRow + index, incarnations.getSeries((int) events.getHandles()[index]));
      output.set(firstRow + index, ReadingColumns.SAVED, savedMs);
      output.set(firstRow + index, ReadingColumns.TIMESTAMP, events.getTimestampsMs()[index]);
      // An absent generation is 0.
      output.set(
          firstRow + index, ReadingColumns.GENERATION, Math.max(0, events.getGenerations()[index]));
      output.set(firstRow + index, ReadingColumns.SEQUENCE, events.getSequences()[index]);
      output.set(firstRow + index, ReadingColumns.MEASURED, events.getMeasuredTimesMs()[index]);
    }
    for (int column = ReadingColumns.FIRST_FIELD; column < output.getColumnCount(); column++) {
      int field = column - ReadingColumns.FIRST_FIELD;
      output.setColumn(
          firstRow,
          count,
          column,
          field < events.getFieldCount() ? events.getField(field) : ABSENT_VALUES);
    }
  }

  void write(Incarnations previous, WireWriter output) {
    incarnations.writeChanges(previous, output);
    output.writeLater(section ->
        section
            .writeVarLong(savedMs)
            .writeVarLong(eventCount)
            .writeBytes(refusedEvents.toByteArray())
            .writeBytes(bytes));
  }

  static ReadingBatch read(Incarnations previous, WireReader input) {
    return new ReadingBatch(
        previous.readChanges(input),
        input.readVarLong(),
        input.readVarInt(),
        BitSet.valueOf(input.readBytes()),
        input.readBytes());
  }

  @Override
  public long getSavedMs() {
    return savedMs;
  }
}
