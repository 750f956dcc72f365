package io.tieline.engine.partition.state;

import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.raft.Discontinuity;

/**
 * The version at which a history starts. With correct clocks, versions do not stay above {@link
 * #getClockFloor}, so a jump to it exceeds every lost version. See docs/versions.md.
 *
 * @param deferredVersion a version that a later jump must exceed, if {@code firstVersion} is lower
 */
public record VersionJump(long firstVersion, long deferredVersion) {
  /** The least jump without a usable clock. It covers the loss of this many entries. */
  static final long MIN_JUMP = 1L << 20;

  /**
   * The part of {@link PartitionEdit#VERSION_MARGIN} that is never deferred: 250 ms of the clock.
   */
  public static final long INITIAL_IMPORT_MARGIN = 1L << 18;

  /** No jump goes above a higher version, which keeps versions exact as JSON numbers. */
  public static final long MAX_JUMP_BASE = (1L << 53) - (1L << 48);

  /** Replaces {@link #MIN_JUMP} if a deferred jump follows. */
  private static final long PROVISIONAL_JUMP = 1L << 14;

  /** A version further above the clock floor shows a wrong clock, and is not deferred. */
  private static final long MAX_DEFERRED_LEAD = 2 * PartitionEdit.VERSION_MARGIN;

  /** Keeps the clock floor above that of disk format 2, for up to 2^20 topology versions. */
  private static final long CLOCK_FLOOR_OFFSET = PartitionEdit.VERSION_MARGIN << 20;

  /** Returns the jump above {@code knownVersion} and above any versions that were lost. */
  public static VersionJump createAbove(long knownVersion, Discontinuity discontinuity) {
    return new VersionJump(
        chooseFirstVersion(knownVersion, getClockFloor(discontinuity), MIN_JUMP, discontinuity), 0);
  }

  /**
   * Defers {@link #createAbove}, for a partition that still publishes an exported actor and must
   * stay below the actor's new owner.
   */
  public static VersionJump createDuringExport(long knownVersion, Discontinuity discontinuity) {
    boolean hasFullMargin =
        isDue(knownVersion + PartitionEdit.VERSION_MARGIN, discontinuity.wallClockMs());
    return new VersionJump(
        chooseFirstVersion(
            knownVersion, 0, hasFullMargin ? MIN_JUMP : PROVISIONAL_JUMP, discontinuity),
        createAbove(knownVersion, discontinuity).firstVersion());
  }

  /** Returns the jump above {@code knownVersion} now, and above {@code marginVersion} when due. */
  public static VersionJump createWithMargin(
      long knownVersion, long marginVersion, Discontinuity discontinuity) {
    return isDue(marginVersion, discontinuity.wallClockMs())
        ? createAbove(Math.max(knownVersion, marginVersion), discontinuity)
        : new VersionJump(
            chooseFirstVersion(
                knownVersion, getClockFloor(discontinuity), PROVISIONAL_JUMP, discontinuity),
            marginVersion);
  }

  /** Repeats a jump of disk format 2, so that a replayed log agrees with the snapshots. */
  public static VersionJump createForFormat2(
      long knownVersion, Discontinuity discontinuity, long topologyVersion, boolean exporting) {
    long clockFloor =
        discontinuity.getClockFloor() + PartitionEdit.VERSION_MARGIN * topologyVersion;
    return new VersionJump(
        chooseFirstVersion(
            knownVersion,
            exporting ? 0 : Math.min(clockFloor, MAX_JUMP_BASE),
            MIN_JUMP,
            discontinuity),
        0);
  }

  /** Returns whether the clock floor has passed {@code deferredVersion}, or is too far below it. */
  public static boolean isDue(long deferredVersion, long wallClockMs) {
    long lead = deferredVersion - Discontinuity.getClockFloor(wallClockMs) - CLOCK_FLOOR_OFFSET;
    return lead < 0 || lead > MAX_DEFERRED_LEAD;
  }

  private static long getClockFloor(Discontinuity discontinuity) {
    return discontinuity.getClockFloor() + CLOCK_FLOOR_OFFSET;
  }

  private static long chooseFirstVersion(
      long knownVersion, long clockFloor, long minimumJump, Discontinuity discontinuity) {
    // The random part makes two jumps from one state differ.
    return clockFloor > knownVersion
        ? clockFloor + 1
        : knownVersion + minimumJump + (discontinuity.historyId() & (minimumJump / 4 - 1));
  }
}
