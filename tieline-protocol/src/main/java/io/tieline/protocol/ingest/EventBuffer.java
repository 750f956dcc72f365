package io.tieline.protocol.ingest;

import io.tieline.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Events of one source type on their way to an {@link IngestStream}, in flat arrays. An absent
 * value is {@link io.tieline.api.ActorSchema#NULL}. Not thread-safe, but it may be filled on any
 * thread.
 */
public final class EventBuffer {
  /** A source number, or the complement of {@code idOffset << 32 | idLength}. */
  static final int SOURCE = 0;

  static final int TAG = 1;
  static final int GENERATION = 2;
  static final int SEQUENCE = 3;
  static final int TIMESTAMP = 4;
  static final int FIRST_FIELD = 5;

  private final int rowLength;
  private final WireWriter ids = new WireWriter(0);
  private long[] rows = new long[0];
  private int count;

  public EventBuffer(int fieldCount) {
    rowLength = FIRST_FIELD + fieldCount;
  }

  /** Adds an event of a source from {@link IngestStream#registerSources}. */
  public void addEvent(
      int source, long generation, long sequence, long timestampMs, long[] fields, long tag) {
    if (source < 0) {
      throw new IllegalArgumentException("source must not be negative, got " + source);
    }
    addRow(source, generation, sequence, timestampMs, fields, tag);
  }

  public void addEvent(
      String id, long generation, long sequence, long timestampMs, long[] fields, long tag) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    addEvent(bytes, 0, bytes.length, generation, sequence, timestampMs, fields, tag);
  }

  /** Adds an event whose source id is given as UTF-8. */
  public void addEvent(
      byte[] id,
      int idOffset,
      int idLength,
      long generation,
      long sequence,
      long timestampMs,
      long[] fields,
      long tag) {
    addRow(
        ~((long) ids.getLength() << 32 | idLength), generation, sequence, timestampMs, fields, tag);
    ids.writeRaw(id, idOffset, idLength);
  }

  private void addRow(
      long source, long generation, long sequence, long timestampMs, long[] fields, long tag) {
    int offset = count * rowLength;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, Math.max(16, 2 * count) * rowLength);
    }
    rows[offset + SOURCE] = source;
    rows[offset + TAG] = tag;
    rows[offset + GENERATION] = generation;
    rows[offset + SEQUENCE] = sequence;
    rows[offset + TIMESTAMP] = timestampMs;
    for (int index = FIRST_FIELD; index < rowLength; index++) {
      rows[offset + index] = fields[index - FIRST_FIELD];
    }
    count++;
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
