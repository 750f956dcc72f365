package io.tieline.raft;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one group. Calls never happen inside a {@link Replica} method.
 *
 * <p>Unless {@link Replica#isLeader} holds, {@link #apply}, {@link #applyDiscontinuity} and {@link
 * #restoreCheckpoint} of a state machine that {@linkplain #deferCommand defers commands} may run in
 * parallel with those of other groups, so they must then change nothing outside the group.
 */
public interface StateMachine {
  /**
   * Applies a committed command, deterministically. Indexes increase and may skip. {@code command}
   * is valid only during the call.
   */
  void apply(long index, WireReader command);

  /**
   * Returns the work of the last command beyond that of its length, as the length of ordinary
   * commands that take as long. It bounds how many are applied in one task.
   */
  default long takeExtraWorkBytes() {
    return 0;
  }

  /**
   * Returns whether {@code command} can take a task's whole budget, so that no other entry is
   * applied in its task. {@code command} is valid only during the call.
   */
  default boolean needsOwnTask(WireReader command) {
    return false;
  }

  /**
   * Sees each command once, as soon as it is committed, and returns whether a follower may leave it
   * unapplied. The follower's state then lags until it replays the command or restores a later
   * checkpoint. {@code command} is valid only during the call.
   */
  default boolean deferCommand(WireReader command) {
    return false;
  }

  /**
   * Applies the first entry of a leader that no majority of joined voters elected. Every disk may
   * have been an old copy, so entries that were committed before may be missing. Never called on a
   * leader that serves.
   */
  default void applyDiscontinuity(long index, Discontinuity discontinuity) {}

  /**
   * Returns whether a committed command deletes data that no other group has. Each replica then
   * sets its earlier history aside.
   */
  default boolean discardsData(WireReader command) {
    return false;
  }

  /** Applies the report that a member held committed entries which this log does not contain. */
  default void applyLoss(long index, long wallClockMs) {}

  /**
   * Returns whether a failure has made the state invalid. The replica then keeps its log for a
   * later replay.
   */
  default boolean isStopped() {
    return false;
  }

  /**
   * Returns false while a follower needs the leader's checkpoint, so that it should not apply ahead
   * of one.
   */
  default boolean canServeFromOwnState() {
    return true;
  }

  /** Precedes {@link #writeSnapshot}. Returns false if the state machine is or becomes stopped. */
  default boolean prepareSnapshot() {
    return true;
  }

  /**
   * Returns whether the applied state may replace the log on this node's disk, now that a snapshot
   * is due. Otherwise the replica saves the next checkpoint that it has not applied.
   */
  default boolean allowsLocalSnapshot() {
    return true;
  }

  /**
   * Returns whether the state machine has yet to save data of committed commands in its own files.
   * The replica then neither saves a snapshot nor skips to a checkpoint.
   */
  default boolean needsLog() {
    return false;
  }

  /**
   * Returns false while the state will soon be much smaller, so that a periodic checkpoint should
   * wait.
   */
  default boolean isCompact() {
    return true;
  }

  /**
   * On a leader: returns whether {@code voter} is known to have copied the state machine's own
   * files. A working voter is removed only once the remaining ones have.
   */
  default boolean hasAllDataFiles(String voter) {
    return true;
  }

  /** On a leader: returns whether {@code voter} lacked such files when it last answered. */
  default boolean isCopyingDataFiles(String voter) {
    return false;
  }

  /**
   * Writes the state after the last applied command. Large parts use {@link WireWriter#writeLater}.
   */
  void writeSnapshot(WireWriter output);

  /**
   * Returns a task for another thread, which changes nothing that the loop reads. Once it has
   * ended, restoring the same bytes is fast.
   */
  default Runnable createDecoder(long index, WireReader input) {
    return () -> {};
  }

  /** Replaces the state. Never called on a leader. */
  void restoreSnapshot(long index, WireReader input);

  /**
   * An operator forced the group to continue from this replica, so readers may hold versions whose
   * entries are lost. The log continues at {@code index}, which is above them all. Never called on
   * a leader.
   */
  void onHistoryReset(long index);

  /**
   * Like {@link #prepareSnapshot}, on a leader. Returns whether its followers may continue from its
   * state, which is then logged as a checkpoint.
   */
  default boolean prepareCheckpoint() {
    return false;
  }

  /** Like {@link #restoreSnapshot}, but {@link #deferCommand} has seen every skipped command. */
  default void restoreCheckpoint(long index, WireReader input) {
    restoreSnapshot(index, input);
  }

  /**
   * The state at {@code index} differs from the leader's checkpoint of {@code length} bytes, first
   * at {@code offset}. That checkpoint is restored next.
   */
  default void onDivergence(long index, int offset, int length) {}

  /**
   * Returns the immutable files, besides the log and the snapshot, that hold data of the entries.
   * Returns null if a deposed history of this group has nothing to salvage.
   */
  default @Nullable List<String> listDataFiles() {
    return null;
  }

  /**
   * Returns whether the present {@link GroupEpoch} has started from the state after this replica's
   * last command. That is {@code unappliedCommand}, or null if it is applied.
   */
  default boolean isHandedOver(@Nullable WireReader unappliedCommand) {
    return false;
  }

  /** This follower will probably lead soon. The call can repeat at each tick. */
  default void prepareTakeover() {}

  /** {@link Replica#isLeader} became true. */
  void onLeadershipGained();

  /**
   * {@link Replica#isLeader} became false. Proposals that were not yet applied have an unknown
   * outcome.
   */
  void onLeadershipLost();

  /** On a leader: a run of {@link #apply} calls ended, or {@link Replica#getProofNs} advanced. */
  void onProgress();

  /** The replica was removed from this node; no call follows. */
  void onRemoved();
}
