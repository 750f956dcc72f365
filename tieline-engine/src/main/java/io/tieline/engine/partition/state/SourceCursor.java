package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.api.Input;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import io.tieline.protocol.link.RowLayout;
import java.util.Arrays;
import java.util.Objects;

/** A flyweight that shows one source row to the application. */
final class SourceCursor implements Input, MutableRow {
  private final SourceTable sources;
  private final ActorTypes types;
  private final int fieldCapacity;
  private int offset;

  boolean hasFormat4Rules;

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
    return getRow().isSilent();
  }

  @Override
  public boolean isReporting() {
    return getRow().isReporting();
  }

  @Override
  public boolean isUnreachable() {
    return getRow().isUnreachable();
  }

  @Override
  public boolean isHeld() {
    return getRow().isHeld();
  }

  @Override
  public boolean isStale() {
    return getRow().isStale();
  }

  @Override
  public boolean hasFormat4Rules() {
    return hasFormat4Rules;
  }

  /** Returns the source with its present status. */
  SourceRow getRow() {
    return new SourceRow(sources.rows, offset, fieldCapacity, getType(), getMetadata());
  }

  /** Returns whether {@code event} would make the source a known zero. The row stays as it is. */
  boolean isKnownZeroAfter(Event event) {
    long[] savedRow = Arrays.copyOfRange(sources.rows, offset, offset + sources.stride);
    try {
      getType().applyEvent(event, this);
      return getType().isKnownZero(this);
    } finally {
      System.arraycopy(savedRow, 0, sources.rows, offset, savedRow.length);
    }
  }

  /** Copies the row in {@link RowLayout} and returns its length. */
  int readRow(long topologyVersion, long[] destination, FailureGuard guard) {
    int fieldCount = getSchema().fields().size();
    destination[RowLayout.FLAGS] = isSilent() || isHeld() ? RowLayout.FLAG_DEGRADED : 0;
    destination[RowLayout.TOPOLOGY_VERSION] = topologyVersion;
    destination[RowLayout.SOURCE_COUNT] = 1;
    destination[RowLayout.UNREACHABLE_COUNT] = isUnreachable() ? 1 : 0;
    try {
      destination[RowLayout.HELD_COUNT] = isHeld() && !getRow().isKnownZero() ? 1 : 0;
    } catch (Throwable thrown) {
      destination[RowLayout.HELD_COUNT] = 1;
      guard.recordFailure(thrown);
    }
    System.arraycopy(
        sources.rows,
        offset + SourceTable.FIRST_FIELD,
        destination,
        RowLayout.FIRST_FIELD,
        fieldCount);
    return RowLayout.FIRST_FIELD + fieldCount;
  }

  private SourceType getType() {
    return types.getSourceType(SourceTable.extractTypeIndex(getMetadata()));
  }

  long getMetadata() {
    return sources.rows[offset + SourceTable.METADATA];
  }

  private int getFieldOffset(int field) {
    return offset + SourceTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity);
  }
}
