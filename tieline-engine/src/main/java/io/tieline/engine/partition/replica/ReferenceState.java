package io.tieline.engine.partition.replica;

import io.tieline.api.Application;
import io.tieline.engine.partition.state.FailureGuard;
import io.tieline.runtime.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state that the active application version computes, on a node that runs another version.
 *
 * <p>An exception leaves a state partly changed. A recent snapshot and the updates after it are
 * therefore kept, to recompute the last valid state.
 */
final class ReferenceState {
  /** A snapshot at {@code index}, and the updates that follow it. */
  record Replay(long index, byte[] snapshot, List<Update> updates) {}

  /** The effect of the log entry at {@code index}. */
  record Update(long index, Consumer<VersionedState> action) {}

  /** The updates may take this many bytes plus the snapshot's length before the next snapshot. */
  private static final int MIN_UPDATE_BYTES = 64 << 10;

  private static final int UPDATE_OVERHEAD_BYTES = 64;

  private final VersionedState state;
  private final Consumer<Throwable> failureListener;
  private @Nullable Throwable firstFailure;
  private Replay replay;
  private long updateBytes;

  ReferenceState(
      Application application,
      String version,
      long index,
      byte[] snapshot,
      Consumer<Runnable> executor,
      Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
    state =
        new VersionedState(
            new PartitionState(application),
            new FailureGuard(this::reportFailure, executor),
            version,
            ApplicationArchive.EMPTY,
            (archivedVersion, failure) -> {});
    state.restoreSnapshot(index, new WireReader(snapshot));
    replay = new Replay(index, snapshot, new ArrayList<>());
  }

  /** {@link #rewindToFailure} repeats the failure, which is reported only once. */
  private void reportFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure = failure;
      failureListener.accept(failure);
    }
  }

  /**
   * Returns whether the failure is that of an incomplete archive, and not of the version itself.
   */
  boolean lacksCode() {
    return firstFailure instanceof LinkageError;
  }

  VersionedState getState() {
    return state;
  }

  /** Returns whether the state is still valid. */
  boolean applyUpdate(Update update, int byteCount) {
    replay.updates().add(update);
    updateBytes += byteCount + UPDATE_OVERHEAD_BYTES;
    update.action().accept(state);
    if (updateBytes > MIN_UPDATE_BYTES + (long) replay.snapshot().length
        && state.prepareSnapshot()) {
      replay = new Replay(update.index(), state.encodeSnapshot(), new ArrayList<>());
      updateBytes = 0;
    }
    return !state.hasFailed();
  }

  /** After a failure, returns the last valid state, and the updates from the failing one on. */
  Replay rewindToFailure() {
    List<Update> updates = replay.updates();
    int validCount = replayUpdates(updates.size());
    return validCount == 0 || replayUpdates(validCount) < validCount
        ? replay
        : new Replay(
            updates.get(validCount - 1).index(),
            state.encodeSnapshot(),
            updates.subList(validCount, updates.size()));
  }

  /** Returns the number of updates, at most {@code maxCount}, after which the state was valid. */
  private int replayUpdates(int maxCount) {
    state.restoreSnapshot(replay.index(), new WireReader(replay.snapshot()));
    for (int count = 0; count < maxCount; count++) {
      replay.updates().get(count).action().accept(state);
      if (!state.prepareSnapshot()) {
        return count;
      }
    }
    return maxCount;
  }
}
