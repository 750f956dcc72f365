package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.RowMerger;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import java.util.ArrayList;
import java.util.List;

/**
 * The unsealed rows of one stream. Rows are numbered from 1, and each is in a batch here or in the
 * segment of this kind whose {@link Segment#firstBatch} and {@link Segment#lastBatch} enclose its
 * number, until that expires.
 */
public final class RecordStream {
  /** Immutable rows in the order of a segment. Any thread may read them. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Batch(
      Segment.Kind kind, long firstNumber, int rowCount, long savedMs, byte[] bytes) {
    public long getLastNumber() {
      return firstNumber + rowCount - 1;
    }

    public void readRows(Rows output) {
      if (kind == Segment.Kind.EVENTS) {
        EventBatch.readRows(this, output);
        return;
      }
      WireReader input = new WireReader(bytes);
      long[] columns = new long[0];
      for (int row = 0; row < rowCount; row++) {
        long series = input.readVarLong();
        int columnCount = input.readCount();
        columns = columns.length == columnCount ? columns : new long[columnCount];
        for (int column = 0; column < columnCount; column++) {
          columns[column] = readValue(input);
        }
        output.addRow(series, columns);
      }
    }

    RowSource openRows() {
      boolean[] read = {false};
      return output -> {
        if (read[0]) {
          return false;
        }
        readRows(output);
        read[0] = true;
        return true;
      };
    }
  }

  private final Segment.Kind kind;
  private final List<Batch> batches = new ArrayList<>();
  private long lastNumber;
  private long unsealedBytes;
  private long expiredBeforeMs;

  RecordStream(Segment.Kind kind) {
    this.kind = kind;
  }

  /** Appends one row to the bytes of a {@link Batch} of samples. */
  public static void writeRow(WireWriter output, long series, long[] columns) {
    output.writeVarLong(series).writeVarLong(columns.length);
    for (long value : columns) {
      writeValue(output, value);
    }
  }

  /** {@link Rows#ABSENT} takes one byte. */
  static WireWriter writeValue(WireWriter output, long value) {
    return output.writeSignedVarLong(
        value == Rows.ABSENT ? 0 : value >= 0 ? Math.max(value, value + 1) : value);
  }

  static long readValue(WireReader input) {
    long value = input.readSignedVarLong();
    return value == 0 ? Rows.ABSENT : value > 0 ? value - 1 : value;
  }

  /** Returns the rows of the segment that seals {@code batches}, which are of one stream. */
  public static RowSource openSegmentRows(List<Batch> batches) {
    RowSource rows = new RowMerger(batches.stream().map(Batch::openRows).toList());
    return batches.getFirst().kind() == Segment.Kind.EVENTS ? EventIndex.appendIndex(rows) : rows;
  }

  public Segment.Kind getKind() {
    return kind;
  }

  public long getLastNumber() {
    return lastNumber;
  }

  public long getUnsealedBytes() {
    return unsealedBytes;
  }

  public List<Batch> listBatches() {
    return List.copyOf(batches);
  }

  /** Returns the time before which rows may have expired or been lost; 0 if none has. */
  public long computeRetainedFromMs(SegmentCatalog catalog) {
    return catalog.listSegments(kind).stream()
        .filter(Segment::lost)
        .mapToLong(segment -> segment.maxSavedMs() + 1)
        .reduce(expiredBeforeMs, Math::max);
  }

  void appendBatch(int rowCount, long savedMs, byte[] bytes) {
    addBatch(new Batch(kind, lastNumber + 1, rowCount, savedMs, bytes));
    lastNumber += rowCount;
  }

  private void addBatch(Batch batch) {
    batches.add(batch);
    unsealedBytes += batch.bytes().length;
  }

  /** Follows an edit that {@code catalog} accepts. */
  void applyEdit(SegmentCatalog catalog, CatalogEdit edit) {
    for (Segment added : edit.addedSegments()) {
      if (added.kind() == kind) {
        batches.removeIf(batch -> batch.getLastNumber() <= added.lastBatch());
        unsealedBytes = batches.stream().mapToLong(batch -> batch.bytes().length).sum();
      }
    }
    if (edit.addedSegments().isEmpty()) {
      for (Segment segment : catalog.listSegments(kind)) {
        if (edit.removedIds().contains(segment.id())) {
          expiredBeforeMs = Math.max(expiredBeforeMs, segment.maxSavedMs() + 1);
        }
      }
    }
  }

  void writeSnapshot(WireWriter output) {
    output.writeVarLong(lastNumber).writeVarLong(expiredBeforeMs).writeVarLong(batches.size());
    for (Batch batch : batches) {
      output.writeVarLong(batch.firstNumber()).writeVarLong(batch.rowCount());
      output.writeVarLong(batch.savedMs()).writeBytes(batch.bytes());
    }
  }

  void restoreSnapshot(WireReader input) {
    lastNumber = input.readVarLong();
    expiredBeforeMs = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      addBatch(
          new Batch(
              kind,
              input.readVarLong(),
              input.readVarInt(),
              input.readVarLong(),
              input.readBytes()));
    }
  }
}
