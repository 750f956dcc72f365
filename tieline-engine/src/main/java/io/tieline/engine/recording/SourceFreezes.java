package io.tieline.engine.recording;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The sources that are frozen for a move, or were released recently, by handle.
 *
 * <p>A frozen source refuses its events, so its silence proves nothing, whatever its feed confirms.
 * Its silence timeout therefore pauses at the freeze, and continues at the release.
 */
public final class SourceFreezes {
  private static final long NOT_RELEASED = 0;

  /**
   * One freeze.
   *
   * @param startMs a Unix time
   * @param remainingMs what was left of the silence timeout at {@code startMs}
   * @param undecidedMs the same for the event log, whose timeout restarts after a loss or a gap
   * @param releaseMs an owner time, or {@link #NOT_RELEASED}
   * @param imported whether the source has arrived in this partition since {@code startMs}
   */
  public record Freeze(
      long startMs, long remainingMs, long undecidedMs, long releaseMs, boolean imported) {
    WireWriter write(WireWriter output) {
      return output
          .writeVarLong(startMs)
          .writeVarLong(remainingMs)
          .writeVarLong(undecidedMs)
          .writeVarLong(releaseMs)
          .writeBoolean(imported);
    }

    static Freeze read(WireReader input) {
      return new Freeze(
          input.readVarLong(),
          input.readVarLong(),
          input.readVarLong(),
          input.readVarLong(),
          input.readBoolean());
    }

    Freeze withImported(boolean newImported) {
      return new Freeze(startMs, remainingMs, undecidedMs, NOT_RELEASED, newImported);
    }

    long computeEndMs(long timeoutMs) {
      return releaseMs == NOT_RELEASED ? Long.MAX_VALUE : releaseMs + timeoutMs;
    }
  }

  private final SortedMap<Integer, Freeze> freezes = new TreeMap<>();

  /** A source that is frozen already keeps its times. */
  public void startFreeze(int handle, long unixMs, long remainingMs, long undecidedMs) {
    freezes.compute(
        handle,
        (_, freeze) ->
            freeze != null && freeze.releaseMs() == NOT_RELEASED
                ? freeze.withImported(false)
                : new Freeze(unixMs, remainingMs, undecidedMs, NOT_RELEASED, false));
  }

  public void endFreeze(int handle, long timeMs) {
    freezes.computeIfPresent(
        handle,
        (_, freeze) ->
            new Freeze(
                freeze.startMs(),
                freeze.remainingMs(),
                freeze.undecidedMs(),
                Math.max(1, timeMs),
                false));
  }

  /**
   * Returns the owner time at which the timeout ends that the source's last freeze has paused; 0
   * without one. {@code timeoutMs} is the source's present timeout, which may have been lowered.
   */
  public long getTimeoutEndMs(int handle, long timeoutMs) {
    Freeze freeze = freezes.get(handle);
    return freeze == null || freeze.remainingMs() == 0
        ? 0
        : freeze.computeEndMs(Math.min(freeze.remainingMs(), timeoutMs));
  }

  /** Like {@link #getTimeoutEndMs}, for the event log. It is never earlier. */
  public long getDecisionMs(int handle, long timeoutMs) {
    Freeze freeze = freezes.get(handle);
    return freeze == null || freeze.undecidedMs() == 0
        ? 0
        : freeze.computeEndMs(Math.min(freeze.undecidedMs(), timeoutMs));
  }

  /** Returns 0 unless the source is frozen, or was released recently. */
  public long getStartMs(int handle) {
    Freeze freeze = freezes.get(handle);
    return freeze == null ? 0 : freeze.startMs();
  }

  /** Returns whether the source has arrived, and waits for its release. */
  public boolean isImported(int handle) {
    Freeze freeze = freezes.get(handle);
    return freeze != null && freeze.imported();
  }

  @Nullable Freeze findFreeze(int handle) {
    return freezes.get(handle);
  }

  /** {@code freeze} is null to forget the source. */
  public void setFreeze(int handle, @Nullable Freeze freeze) {
    freezes.compute(handle, (_, _) -> freeze);
  }

  void removeExpiredFreezes(long timeMs) {
    freezes.values().removeIf(freeze -> freeze.computeEndMs(freeze.undecidedMs()) < timeMs);
  }

  void writeSnapshot(WireWriter output) {
    output.writeList(
        freezes.entrySet(),
        (writer, entry) -> entry.getValue().write(writer.writeVarLong(entry.getKey())));
  }

  void restoreSnapshot(WireReader input) {
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      freezes.put(input.readVarInt(), Freeze.read(input));
    }
  }
}
