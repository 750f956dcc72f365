package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceTable.FEED_LOST;
import static io.tieline.engine.partition.state.SourceTable.NOT_CURRENT;
import static io.tieline.engine.partition.state.SourceTable.SILENT;

import io.tieline.api.ActorSchema;
import io.tieline.api.Input;
import io.tieline.api.MutableRow;
import io.tieline.api.SourceType;
import io.tieline.engine.partition.feed.FeedTable;
import java.util.Objects;

/**
 * Shows a source with the status in {@code metadata} to the application. Create one for each use;
 * the compiler removes the allocation, and with a constant status the code for the others.
 */
@SuppressWarnings("ArrayRecordComponent")
record SourceRow(long[] rows, int offset, int fieldCapacity, SourceType type, long metadata)
    implements Input, MutableRow {
  /** The {@code metadata} of a source that is neither silent nor held. */
  static final long LIVE = 0;

  @Override
  public long get(int field) {
    return rows[offset + (SourceTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity))];
  }

  @Override
  public void set(int field, long value) {
    rows[offset + (SourceTable.FIRST_FIELD + Objects.checkIndex(field, fieldCapacity))] = value;
  }

  @Override
  public ActorSchema getSchema() {
    return type.getSchema();
  }

  @Override
  public boolean isSilent() {
    return (metadata & SILENT) != 0;
  }

  @Override
  public boolean isReporting() {
    return SourceTable.hasReportingStatus(metadata);
  }

  @Override
  public boolean isUnreachable() {
    return (metadata & FEED_LOST) != 0;
  }

  @Override
  public boolean isHeld() {
    return (metadata & (FEED_LOST | NOT_CURRENT)) != 0
        || ((metadata & SILENT) != 0 && type.isHeldWhileSilent());
  }

  @Override
  public boolean isStale() {
    return isUnreachable();
  }

  /** Returns whether a confirmed feed vouches that the row's announced silence continues. */
  boolean isKnownZero() {
    return (metadata & (FEED_LOST | NOT_CURRENT)) == 0
        && SourceTable.extractFeedId(metadata) != FeedTable.NO_FEED
        && type.isKnownZero(this);
  }
}
