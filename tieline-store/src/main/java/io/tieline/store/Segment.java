package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * Describes an immutable file of sorted rows.
 *
 * @param id random, so that no two histories of a group use one file name
 * @param level the number of merges that its rows have passed
 * @param firstBatch the number of the first batch that it holds; 0 unless the group sealed its rows
 * @param checksum the CRC-32C of the whole file
 * @param timestamps a search for any other timestamp may skip the segment
 * @param lost whether no node is known to have the file
 */
public record Segment(
    int groupId,
    long id,
    Kind kind,
    int level,
    long firstBatch,
    long lastBatch,
    long rowCount,
    int byteCount,
    int checksum,
    long minSavedMs,
    long maxSavedMs,
    TimeRanges timestamps,
    boolean lost) {
  /** What the rows are. */
  public enum Kind {
    /** The stream's own rows. */
    ROWS,
    /** The ranges of the rows that retention has deleted. They do not expire. */
    DELETED_RANGES,
    /** A stream with its own numbers, retention and quota. */
    EVENTS,
    /** Another such stream. */
    SAMPLES;

    /** Returns whether the rows are {@link #ROWS}, or the ranges of deleted ones. */
    public boolean isPrimary() {
      return this == ROWS || this == DELETED_RANGES;
    }
  }

  /** The part of a descriptor that is known before the file is written. */
  public record Origin(int groupId, Kind kind, int level, long firstBatch, long lastBatch) {
    /** Returns the origin of rows that the group's own batches did not hold. */
    public static Origin createUnnumbered(int groupId, Kind kind) {
      return new Origin(groupId, kind, 0, 0, 0);
    }

    /**
     * Returns the origin of the merge of {@code inputs}, which are in the order of their batches.
     */
    public static Origin createMerged(List<Segment> inputs) {
      Segment first = inputs.getFirst();
      int level = inputs.stream().mapToInt(Segment::level).max().orElseThrow() + 1;
      return new Origin(
          first.groupId(), first.kind(), level, first.firstBatch(), inputs.getLast().lastBatch());
    }
  }

  public SegmentName getName() {
    return new SegmentName(
        kind == Kind.ROWS ? maxSavedMs : SegmentName.NEVER_EXPIRES_MS, groupId, id);
  }

  public String getFileName() {
    return getName().toString();
  }

  public Segment withLost(boolean newLost) {
    return new Segment(
        groupId,
        id,
        kind,
        level,
        firstBatch,
        lastBatch,
        rowCount,
        byteCount,
        checksum,
        minSavedMs,
        maxSavedMs,
        timestamps,
        newLost);
  }

  /** Returns false for deleted ranges that do not record when their rows were saved. */
  public boolean hasSavedTimes() {
    return kind != Kind.DELETED_RANGES || maxSavedMs > 0;
  }

  /**
   * Returns a descriptor without a file: any row with one of {@code timestamps} that was saved by
   * {@code maxSavedMs} may have been deleted.
   */
  public static Segment createUnknownRanges(
      int groupId, long id, long maxSavedMs, TimeRanges timestamps) {
    return new Segment(
        groupId, id, Kind.DELETED_RANGES, 0, 0, 0, 0, 0, 0, 0, maxSavedMs, timestamps, true);
  }

  public WireWriter write(WireWriter output) {
    output.writeVarLong(groupId).writeLong(id).writeVarLong(kind.ordinal()).writeVarLong(level);
    output
        .writeVarLong(firstBatch)
        .writeVarLong(lastBatch)
        .writeVarLong(rowCount)
        .writeVarLong(byteCount);
    output.writeInt(checksum).writeVarLong(minSavedMs).writeVarLong(maxSavedMs);
    return timestamps.write(output).writeBoolean(lost);
  }

  public static Segment read(WireReader input) {
    return new Segment(
        input.readVarInt(),
        input.readLong(),
        input.readEnum(Kind.values()),
        input.readVarInt(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        input.readInt(),
        input.readVarLong(),
        input.readVarLong(),
        TimeRanges.read(input),
        input.readBoolean());
  }
}
