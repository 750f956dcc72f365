package io.tieline.engine.migration.v1;

import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The histories of a source's generations below its current one. Events of these are rare, so the
 * histories are stored encoded and are decoded for each use.
 */
final class PastGenerations {
  static final int MAX_GENERATION_COUNT = 4;
  private static final int MAX_HISTORY_BYTES = 512;

  private final TreeMap<Long, byte[]> histories = new TreeMap<>();

  /** The generations below this one were dropped. */
  private long lowestDecidable;

  PastGenerations(byte @Nullable [] encoded) {
    if (encoded != null) {
      WireReader input = new WireReader(encoded);
      lowestDecidable = input.readVarLong();
      while (input.hasRemaining()) {
        histories.put(input.readVarLong(), input.readBytes());
      }
    }
  }

  /** Adds a generation whose {@code gaps} end below {@code nextSequence}. */
  void addGeneration(long generation, GapList gaps, long nextSequence) {
    gaps.addGap(nextSequence, EventValidator.MAX_SEQUENCE + 1);
    storeHistory(generation, gaps);
  }

  /** Like {@link GapList#recordSequence}; {@code gaps} is the work area. */
  Version1Outcome recordSequence(long generation, long sequence, GapList gaps) {
    if (generation < lowestDecidable) {
      return Version1Outcome.EXPIRED;
    }
    byte[] history = histories.get(generation);
    if (history == null) {
      gaps.clear();
      gaps.addGap(0, EventValidator.MAX_SEQUENCE + 1);
    } else {
      gaps.decode(new WireReader(history));
    }
    Version1Outcome outcome = gaps.recordSequence(sequence);
    if (outcome == Version1Outcome.LATE) {
      storeHistory(generation, gaps);
    }
    return outcome;
  }

  private void storeHistory(long generation, GapList gaps) {
    WireWriter output = new WireWriter();
    gaps.encode(output);
    if (output.getLength() > MAX_HISTORY_BYTES) {
      gaps.compact(GapList.KEPT_GAP_COUNT);
      gaps.encode(output.reset());
    }
    histories.put(generation, output.toByteArray());
    if (histories.size() > MAX_GENERATION_COUNT) {
      lowestDecidable = histories.pollFirstEntry().getKey() + 1;
    }
  }

  long getLowestDecidable() {
    return lowestDecidable;
  }

  /** Decodes the generations in ascending order; {@code gaps} is the work area. */
  List<Version1Source.Generation> listGenerations(GapList gaps) {
    List<Version1Source.Generation> generations = new ArrayList<>();
    histories.forEach((generation, history) -> {
      gaps.decode(new WireReader(history));
      generations.add(new Version1Source.Generation(generation, gaps.listRuns()));
    });
    return generations;
  }

  byte[] encode() {
    WireWriter output = new WireWriter().writeVarLong(lowestDecidable);
    for (Map.Entry<Long, byte[]> history : histories.entrySet()) {
      output.writeVarLong(history.getKey()).writeBytes(history.getValue());
    }
    return output.toByteArray();
  }
}
