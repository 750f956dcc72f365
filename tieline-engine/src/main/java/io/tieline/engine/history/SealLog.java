package io.tieline.engine.history;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The last seals of a partition, and the sources that have arrived between them. A partition that
 * has a seal's id after a takeover or a rollback has everything that it stored before that seal.
 */
final class SealLog {
  /** Every partition has this id: no reading depends on a seal. */
  static final long INITIAL_ID = 0;

  /** No partition has this id. */
  static final long UNKNOWN_ID = -1;

  private static final int MAX_SEAL_COUNT = 512;

  /** An arrival is dropped this many seals after the last step of its import. */
  private static final int ARRIVAL_SEAL_COUNT = 32;

  /** {@code minSavedMs} covers the readings that the partition has saved itself. */
  record Seal(long number, long id, long minSavedMs) {}

  /** {@code sealNumber} is that of the first seal after the last step of the import. */
  private record Arrival(long series, long sealNumber, HistoryReference reference) {
    void write(WireWriter output) {
      reference.write(MovedSeries.writeSeries(output, series).writeVarLong(sealNumber));
    }
  }

  private final List<Seal> seals = new ArrayList<>(List.of(new Seal(0, INITIAL_ID, 0)));

  /** By series, in the order of their seal numbers. */
  private final SequencedMap<Long, Arrival> arrivals = new LinkedHashMap<>();

  /** The highest seal number of a dropped arrival. */
  private long minSealNumber;

  void addSeal(long id, long minSavedMs) {
    seals.add(new Seal(getNextNumber(), id, minSavedMs));
    if (seals.size() > MAX_SEAL_COUNT) {
      seals.removeFirst();
    }
    while (!arrivals.isEmpty()
        && arrivals.firstEntry().getValue().sealNumber() < getNextNumber() - ARRIVAL_SEAL_COUNT) {
      minSealNumber = arrivals.pollFirstEntry().getValue().sealNumber();
    }
  }

  private long getNextNumber() {
    return seals.getLast().number() + 1;
  }

  void addArrival(long series, HistoryReference reference) {
    arrivals.putLast(series, new Arrival(series, getNextNumber(), reference.withoutReadings()));
  }

  void recordImportStep(long series) {
    Arrival arrival = arrivals.get(series);
    addArrival(series, arrival == null ? HistoryReference.EMPTY : arrival.reference());
  }

  boolean hasArrival(long series) {
    return arrivals.containsKey(series);
  }

  boolean containsId(long id) {
    return id == INITIAL_ID || seals.stream().anyMatch(seal -> seal.id() == id);
  }

  /**
   * Returns the first seal that covers the sealed readings with saved times up to {@code timeMs}.
   */
  Seal findCoveringSeal(long timeMs) {
    for (Seal seal : seals.reversed()) {
      if (seal.minSavedMs() <= timeMs || seal.number() == minSealNumber) {
        return seal;
      }
    }
    return seals.getFirst();
  }

  /** Returns the reference with which {@code series} arrived; null if {@code seal} covers that. */
  @Nullable HistoryReference findLaterArrival(long series, Seal seal) {
    Arrival arrival = arrivals.get(series);
    return arrival == null || arrival.sealNumber() <= seal.number() ? null : arrival.reference();
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeList(
            seals,
            (writer, seal) ->
                writer
                    .writeVarLong(seal.number())
                    .writeLong(seal.id())
                    .writeVarLong(seal.minSavedMs()))
        .writeVarLong(minSealNumber)
        .writeVarLong(arrivals.size());
    List<Arrival> copies = List.copyOf(arrivals.values());
    output.writeLater(writer -> copies.forEach(arrival -> arrival.write(writer)));
  }

  void restoreSnapshot(WireReader input) {
    seals.clear();
    seals.addAll(
        input.readList(
            reader -> new Seal(reader.readVarLong(), reader.readLong(), reader.readVarLong())));
    minSealNumber = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long series = MovedSeries.readSeries(input);
      arrivals.put(series, new Arrival(series, input.readVarLong(), HistoryReference.read(input)));
    }
  }
}
