package io.tieline.engine.partition.state;

import io.tieline.api.MutableRow;
import java.util.Arrays;

/** A copy of a source's fields, to which events can be applied without an effect. */
final class RowCopy implements MutableRow {
  final long[] fields;
  long timestampMs;

  RowCopy(SourceCursor source, long timestampMs) {
    fields = new long[source.getSchema().fields().size()];
    Arrays.setAll(fields, source::get);
    this.timestampMs = timestampMs;
  }

  @Override
  public long get(int field) {
    return fields[field];
  }

  @Override
  public void set(int field, long value) {
    fields[field] = value;
  }
}
