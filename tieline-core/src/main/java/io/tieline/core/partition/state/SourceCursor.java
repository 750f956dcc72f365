package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.SourceTable.FEED_LOST;
import static io.tieline.core.partition.state.SourceTable.SILENT;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
import io.tieline.api.MutableRow;
import java.util.Objects;

/** A flyweight that shows one source row to the application. */
sealed class SourceCursor implements Input, MutableRow {
  /**
   * For sources that are neither silent nor stale. The compiler drops the application's code for
   * the other statuses, with which a loop over events is too large to be inlined and optimized.
   */
  static final class Healthy extends SourceCursor {
    Healthy(SourceTable sources, ActorTypes types) {
      super(sources, types);
    }

    @Override
    public boolean isSilent() {
      return false;
    }

    @Override
    public boolean isUnreachable() {
      return false;
    }

    @Override
    public boolean isStale() {
      return false;
    }
  }

  private final SourceTable sources;
  private final ActorTypes types;
  private final int fieldCapacity;
  private int offset;

  SourceCursor(SourceTable sources, ActorTypes types) {
    this.sources = sources;
    this.types = types;
    fieldCapacity = sources.stride - SourceTable.FIRST_FIELD;
  }

  SourceCursor moveTo(int handle) {
    offset = handle * sources.stride;
    return this;
  }

  @Override
  public long get(int field) {
    return sources.rows[getFieldOffset(field)];
  }

  @Override
  public void set(int field, long value) {
    sources.rows[getFieldOffset(field)] = value;
  }

  @Override
  public ActorSchema getSchema() {
    return types.getSchema(SourceTable.extractTypeIndex(getMetadata()));
  }

  @Override
  public boolean isSilent() {
    return (getMetadata() & SILENT) != 0;
  }

  @Override
  public boolean isUnreachable() {
    return (getMetadata() & (SILENT | FEED_LOST)) == (SILENT | FEED_LOST);
  }

  @Override
  public boolean isStale() {
    return (getMetadata() & (SILENT | FEED_LOST)) == FEED_LOST;
  }

  int getSequenceOffset() {
    return offset + SourceTable.SEQUENCE_STATE;
  }

  void setActivityMs(long timeMs) {
    sources.rows[offset + SourceTable.ACTIVITY_MS] = timeMs;
  }

  void setVersion(long version) {
    sources.rows[offset + SourceTable.VERSION] = version;
  }

  long getMetadata() {
    return sources.rows[offset + SourceTable.METADATA];
  }

  private int getFieldOffset(int field) {
    return offset + SourceTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity);
  }
}
