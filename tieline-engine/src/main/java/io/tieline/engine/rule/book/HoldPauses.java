package io.tieline.engine.rule.book;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The ended intervals of a {@link Hold} that count neither for it nor against it. */
final class HoldPauses {
  /** Bounds the size of a logged hold. */
  private static final int MAX_COUNT = 8;

  /** {@code durationMs} is below the distance of the two times if it stands for several pauses. */
  private record Pause(long startMs, long endMs, long durationMs) {}

  /** Disjoint, and oldest first. */
  private final List<Pause> pauses = new ArrayList<>();

  void addPause(long startMs, long endMs) {
    if (endMs <= startMs) {
      return;
    }
    pauses.add(new Pause(startMs, endMs, endMs - startMs));
    pauses.sort(Comparator.comparingLong(Pause::startMs));
    for (int index = pauses.size() - 1; index > 0; index--) {
      while (index < pauses.size() && pauses.get(index).startMs < pauses.get(index - 1).endMs) {
        mergeWithNext(index - 1);
      }
    }
    if (pauses.size() > MAX_COUNT) {
      mergeWithNext(0);
    }
  }

  private void mergeWithNext(int index) {
    Pause first = pauses.get(index);
    Pause second = pauses.remove(index + 1);
    long endMs = Math.max(first.endMs, second.endMs);
    long durationMs = Math.min(endMs - first.startMs, first.durationMs + second.durationMs);
    pauses.set(index, new Pause(first.startMs, endMs, durationMs));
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

  /** Format 4 has only the total, and the end of the last pause. */
  void addTotal(long startMs, long endMs, long durationMs) {
    if (durationMs > 0) {
      pauses.add(new Pause(Math.min(startMs, endMs - durationMs), endMs, durationMs));
    }
  }

  void write(WireWriter output, long baseMs) {
    output.writeList(
        pauses,
        (writer, pause) ->
            writer
                .writeSignedVarLong(baseMs - pause.startMs)
                .writeSignedVarLong(baseMs - pause.endMs)
                .writeVarLong(pause.durationMs));
  }

  void readPauses(WireReader input, long baseMs) {
    pauses.addAll(
        input.readList(reader ->
            new Pause(
                baseMs - reader.readSignedVarLong(),
                baseMs - reader.readSignedVarLong(),
                reader.readVarLong())));
  }
}
