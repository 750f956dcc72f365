package io.tieline.engine.query;

import io.tieline.engine.history.ReadingColumns;
import java.util.List;

/**
 * An event as it was posted. An absent value is {@link io.tieline.api.ActorSchema#NULL}.
 *
 * @param savedUnixMs the cluster time of the log entry that saved it
 * @param fields in the order of the source type's event schema
 */
public record StoredReading(
    long savedUnixMs,
    long generation,
    long sequence,
    long timestampMs,
    long measuredMs,
    List<Long> fields) {
  /** {@code columns} is indexed by {@link ReadingColumns}. */
  static StoredReading fromColumns(List<Long> columns) {
    return new StoredReading(
        columns.get(ReadingColumns.SAVED),
        columns.get(ReadingColumns.GENERATION),
        columns.get(ReadingColumns.SEQUENCE),
        columns.get(ReadingColumns.TIMESTAMP),
        columns.get(ReadingColumns.MEASURED),
        columns.subList(ReadingColumns.FIRST_FIELD, columns.size()));
  }
}
