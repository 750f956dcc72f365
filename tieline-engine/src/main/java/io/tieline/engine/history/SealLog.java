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

  /** An arrival is kept for at least this many seals after the last step of its import. */
  private static final int ARRIVAL_SEAL_COUNT = 32;

  /** This many of the newest arrivals are kept as long as their seals, for a standby's outage. */
  private static final int RETAINED_ARRIVAL_COUNT = 1_024;

  /** Stands for the batch numbers that disk format 4 did not record. */
  static final long UNKNOWN_BATCH = 0;

  /** {@code minSavedMs} covers the readings that the partition has saved itself. */
  record Seal(long number, long id, long minSavedMs, long lastBatch) {}

  /**
   * The batches from {@code firstBatch} on have the readings that came with a source, and those
   * that it has saved here. The parts of {@code reference} have all its others.
   *
   * @param sealNumber that of the first seal after the last step of the import
   */
  record Arrival(long series, long sealNumber, long firstBatch, HistoryReference reference) {
    private void write(WireWriter output) {
      reference
          .write(MovedSeries.writeSeries(output, series).writeVarLong(sealNumber))
          .writeVarLong(firstBatch);
    }
  }

  private final List<Seal> seals = new ArrayList<>(List.of(new Seal(0, INITIAL_ID, 0, 0)));

  /** By series, in the order of their seal numbers. */
  private final SequencedMap<Long, Arrival> arrivals = new LinkedHashMap<>();

  /** The highest seal number of a dropped arrival. */
  private long minSealNumber;

  void addSeal(long id, long minSavedMs, long lastBatch) {
    seals.add(new Seal(getNextNumber(), id, minSavedMs, lastBatch));
    if (seals.size() > MAX_SEAL_COUNT) {
      seals.removeFirst();
    }
    while (!arrivals.isEmpty() && isExpired(arrivals.firstEntry().getValue())) {
      minSealNumber = arrivals.pollFirstEntry().getValue().sealNumber();
    }
  }

  private boolean isExpired(Arrival arrival) {
    int sealCount = arrivals.size() > RETAINED_ARRIVAL_COUNT ? ARRIVAL_SEAL_COUNT : MAX_SEAL_COUNT;
    return arrival.sealNumber() < getNextNumber() - sealCount;
  }

  private long getNextNumber() {
    return seals.getLast().number() + 1;
  }

  void addArrival(long series, long firstBatch, HistoryReference reference) {
    arrivals.putLast(
        series, new Arrival(series, getNextNumber(), firstBatch, reference.withoutReadings()));
  }

  /** Records that no seal so far covers all readings that {@code series} has imported. */
  void recordImportStep(long series) {
    Arrival arrival = arrivals.get(series);
    if (arrival == null) {
      addArrival(series, UNKNOWN_BATCH, HistoryReference.EMPTY);
    } else {
      addArrival(series, arrival.firstBatch(), arrival.reference());
    }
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

  /** Returns whether a state with the readings up to {@code timeMs} may lack a dropped arrival. */
  boolean hasDroppedArrivalAfter(long timeMs) {
    return minSealNumber > 0 && findCoveringSeal(timeMs).minSavedMs() > timeMs;
  }

  /** Returns null if {@code seal} covers the arrival of {@code series} and its whole import. */
  @Nullable Arrival findLaterArrival(long series, Seal seal) {
    Arrival arrival = arrivals.get(series);
    return arrival == null || arrival.sealNumber() <= seal.number() ? null : arrival;
  }

  void writeSnapshot(WireWriter output) {
    output
        .writeList(
            seals,
            (writer, seal) ->
                writer
                    .writeVarLong(seal.number())
                    .writeLong(seal.id())
                    .writeVarLong(seal.minSavedMs())
                    .writeVarLong(seal.lastBatch()))
        .writeVarLong(minSealNumber)
        .writeVarLong(arrivals.size());
    List<Arrival> copies = List.copyOf(arrivals.values());
    output.writeLater(writer -> copies.forEach(arrival -> arrival.write(writer)));
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    seals.clear();
    seals.addAll(
        input.readList(reader ->
            new Seal(
                reader.readVarLong(),
                reader.readLong(),
                reader.readVarLong(),
                readBatch(reader, formatVersion))));
    minSealNumber = input.readVarLong();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      long series = MovedSeries.readSeries(input);
      long sealNumber = input.readVarLong();
      HistoryReference reference = HistoryReference.read(input);
      arrivals.put(
          series, new Arrival(series, sealNumber, readBatch(input, formatVersion), reference));
    }
  }

  private static long readBatch(WireReader input, int formatVersion) {
    return formatVersion >= 5 ? input.readVarLong() : UNKNOWN_BATCH;
  }
}
