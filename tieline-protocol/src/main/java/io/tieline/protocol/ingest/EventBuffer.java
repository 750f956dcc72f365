package io.tieline.protocol.ingest;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.runtime.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Events of one source type on their way to an {@link IngestStream}, in flat arrays. An absent
 * value is {@link ActorSchema#NULL}. Not thread-safe, but it may be filled on any thread.
 */
public final class EventBuffer {
  /** A source number, or the complement of {@code idOffset << 32 | idLength}. */
  static final int SOURCE = 0;

  static final int TAG = 1;
  static final int GENERATION = 2;
  static final int SEQUENCE = 3;
  static final int TIMESTAMP = 4;
  static final int MEASURED_TIME = 5;
  static final int FIRST_FIELD = 6;

  private final int rowLength;
  private final WireWriter ids = new WireWriter(0);
  private long[] rows = new long[0];
  private int count;
  private LongConsumer growthListener = byteCount -> {};

  public EventBuffer(int fieldCount) {
    rowLength = FIRST_FIELD + fieldCount;
  }

  /** Adds an event of a source from {@link IngestStream#registerSources}. */
  public void addEvent(
      int source,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag) {
    if (source < 0) {
      throw new IllegalArgumentException("source must not be negative, got " + source);
    }
    addRow(source, generation, sequence, timestampMs, measuredMs, fields, tag);
  }

  /** Adds an event without {@code measured_ms}. */
  public void addEvent(
      String id, long generation, long sequence, long timestampMs, long[] fields, long tag) {
    addEvent(id, generation, sequence, timestampMs, ActorSchema.NULL, fields, tag);
  }

  public void addEvent(
      String id,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag) {
    byte[] bytes = normalizeId(id).getBytes(StandardCharsets.UTF_8);
    addRow(addId(bytes, bytes.length), generation, sequence, timestampMs, measuredMs, fields, tag);
  }

  /**
   * Returns {@code id}, or the empty string, which streams reject, if no source can have that id.
   * UTF-8 encoding replaces an unpaired surrogate by '?', which could name another source.
   */
  static String normalizeId(String id) {
    if (!ActorAddress.isValidId(id)) {
      return "";
    }
    for (int index = 0; index < id.length(); ) {
      int codePoint = id.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return "";
      }
      index += Character.charCount(codePoint);
    }
    return id;
  }

  /**
   * Adds an event whose source id is the first {@code idLength} bytes of {@code id}, in UTF-8.
   *
   * @param values the generation, the sequence, the timestamp, {@code measured_ms} and the fields
   */
  public void addEvent(byte[] id, int idLength, long[] values, long tag) {
    int offset = startRow(addId(id, idLength), tag);
    System.arraycopy(values, 0, rows, offset + GENERATION, rowLength - GENERATION);
  }

  /** Returns the value for {@link #SOURCE}. */
  private long addId(byte[] id, int idLength) {
    int offset = ids.getLength();
    if (offset + idLength > ids.getArray().length) {
      growthListener.accept((long) ids.getArray().length + idLength);
    }
    ids.writeRaw(id, 0, idLength);
    return ~((long) offset << 32 | idLength);
  }

  /** Returns the offset of the new row. */
  private int startRow(long source, long tag) {
    int offset = count * rowLength;
    if (offset == rows.length) {
      reserveEvents(Math.max(16, 2 * count));
    }
    rows[offset + SOURCE] = source;
    rows[offset + TAG] = tag;
    count++;
    return offset;
  }

  private void addRow(
      long source,
      long generation,
      long sequence,
      long timestampMs,
      long measuredMs,
      long[] fields,
      long tag) {
    int offset = startRow(source, tag);
    rows[offset + GENERATION] = generation;
    rows[offset + SEQUENCE] = sequence;
    rows[offset + TIMESTAMP] = timestampMs;
    rows[offset + MEASURED_TIME] = measuredMs;
    for (int index = FIRST_FIELD; index < rowLength; index++) {
      rows[offset + index] = fields[index - FIRST_FIELD];
    }
  }

  /** {@code listener} gets the added bytes before each growth, and may throw to refuse it. */
  public void setGrowthListener(LongConsumer listener) {
    growthListener = listener;
  }

  public int getCount() {
    return count;
  }

  /** Returns the size of the arrays, which {@link #clear} keeps. */
  public long getCapacityBytes() {
    return (long) Long.BYTES * rows.length + ids.getArray().length;
  }

  public int getFieldCount() {
    return rowLength - FIRST_FIELD;
  }

  public long getTag(int index) {
    return rows[index * rowLength + TAG];
  }

  /** Returns the source id of an event that was added by id. */
  public String getId(int index) {
    long idRange = ~rows[index * rowLength + SOURCE];
    return new String(
        ids.getArray(), (int) (idRange >>> 32), (int) idRange, StandardCharsets.UTF_8);
  }

  /**
   * Makes room for {@code eventCount} events at once, which spares a large buffer the copies of
   * growing.
   */
  public void reserveEvents(int eventCount) {
    if (rows.length < eventCount * rowLength) {
      growthListener.accept((long) Long.BYTES * (eventCount * rowLength - rows.length));
      rows = Arrays.copyOf(rows, eventCount * rowLength);
    }
  }

  public void clear() {
    count = 0;
    ids.reset();
  }

  long[] getRows() {
    return rows;
  }

  byte[] getIdBytes() {
    return ids.getArray();
  }
}
