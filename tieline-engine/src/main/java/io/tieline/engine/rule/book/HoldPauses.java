package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The ended intervals of a {@link Hold} that count neither for it nor against it. */
final class HoldPauses {
  /** Bounds the size of a logged hold. */
  private static final int MAX_COUNT = 8;

  /** One can stand for earlier ones too, with their total {@code durationMs}. */
  private record Pause(long endMs, long durationMs) {}

  /** Oldest first. */
  private final List<Pause> pauses = new ArrayList<>();

  void addPause(long endMs, long durationMs) {
    if (durationMs <= 0) {
      return;
    }
    pauses.add(new Pause(endMs, durationMs));
    if (pauses.size() > MAX_COUNT) {
      Pause oldest = pauses.removeFirst();
      Pause next = pauses.getFirst();
      pauses.set(0, new Pause(next.endMs, oldest.durationMs + next.durationMs));
    }
  }

  /** Returns the total length of those that end after {@code timeMs}. */
  long sumDurationsAfter(long timeMs) {
    long totalMs = 0;
    for (int index = pauses.size() - 1; index >= 0 && pauses.get(index).endMs > timeMs; index--) {
      totalMs += pauses.get(index).durationMs;
    }
    return totalMs;
  }

  /**
   * Returns the earliest time after which they total at most {@code maxTotalMs}; {@link
   * Long#MIN_VALUE} if all do.
   */
  long findEarliestStart(long maxTotalMs) {
    long totalMs = 0;
    for (Pause pause : pauses.reversed()) {
      totalMs += pause.durationMs;
      if (totalMs > maxTotalMs) {
        return pause.endMs;
      }
    }
    return Long.MIN_VALUE;
  }

  void discardPausesUntil(long timeMs) {
    pauses.removeIf(pause -> pause.endMs <= timeMs);
  }

  void write(WireWriter output, long baseMs) {
    output.writeList(
        pauses,
        (writer, pause) ->
            writer.writeSignedVarLong(baseMs - pause.endMs).writeVarLong(pause.durationMs));
  }

  void readPauses(WireReader input, long baseMs) {
    pauses.addAll(
        input.readList(
            reader -> new Pause(baseMs - reader.readSignedVarLong(), reader.readVarLong())));
  }
}
