package io.tieline.testkit.simulation.moves;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.query.StoredReading;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A gateway that records the result of each reading, and checks that every acknowledged one is
 * counted once, and is either stored once or expired.
 */
public final class ReadingLedger {
  private static final long NS_PER_MS = 1_000_000;
  private static final long TIMEOUT_NS = 60_000 * NS_PER_MS;

  /** The lower sequences belong to the backlogs. */
  private static final long FIRST_CURRENT_SEQUENCE = 1_000_000;

  private static final long BACKLOG_AGE_MS = 5 * 86_400_000;
  private static final long BACKLOG_INTERVAL_MS = 400;

  /** Puts the timestamps of two backlogs more than the tolerated clock skew apart. */
  private static final long BACKLOG_GAP_COUNT = 1_000;

  private static final class Reading {
    final String meterId;
    final long sequence;
    final long timestampMs;
    final long sentMs;
    boolean acknowledged;
    long acknowledgedMs;
    boolean pending;

    Reading(String meterId, long sequence, long timestampMs, long sentMs) {
      this.meterId = meterId;
      this.sequence = sequence;
      this.timestampMs = timestampMs;
      this.sentMs = sentMs;
    }

    @Override
    public String toString() {
      return "reading " + sequence + " of " + meterId;
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final SimulatedClient client;
  private final IngestStream currentStream;
  private final IngestStream backfillStream;
  private final long firstBacklogMs;
  private final Map<String, List<Reading>> readingsByMeter = new TreeMap<>();
  private final Map<Long, Reading> readingsByTag = new HashMap<>();
  private final Map<String, Long> backlogEndsByMeter = new HashMap<>();
  private final Map<String, Integer> currentCountsByMeter = new HashMap<>();
  private long nextTag;
  private boolean resendsMayBeSaved;

  public ReadingLedger(SimulatedCluster cluster, String site) {
    this.cluster = cluster;
    world = cluster.getWorld();
    client = cluster.addClient(site);
    cluster.waitUntil("a map", TIMEOUT_NS, () -> client.getDirectory().getMap() != null);
    currentStream = client.getIngestRouter().openStream(0, "", false, this::recordResult);
    backfillStream = client.getIngestRouter().openStream(0, "", true, this::recordResult);
    firstBacklogMs = getWallClockMs() - BACKLOG_AGE_MS;
  }

  /** A resend of a lost reading is stored again. It must still count only once. */
  public void setResendsMayBeSaved(boolean allowed) {
    resendsMayBeSaved = allowed;
  }

  public long getSentCount() {
    return nextTag;
  }

  public void sendCurrentReading(String meterId) {
    long sequence = FIRST_CURRENT_SEQUENCE + currentCountsByMeter.merge(meterId, 1, Integer::sum);
    List<Reading> readings = getReadings(meterId);
    readings.add(new Reading(meterId, sequence, getWallClockMs(), getWallClockMs()));
    offerReading(currentStream, readings.getLast());
  }

  /** Sends readings whose timestamps are days old, and far from those of other backlogs. */
  public void sendBacklog(String meterId, int readingCount) {
    long endSequence =
        backlogEndsByMeter.merge(meterId, BACKLOG_GAP_COUNT + readingCount, Long::sum);
    List<Reading> readings = getReadings(meterId);
    for (long sequence = endSequence - readingCount; sequence < endSequence; sequence++) {
      readings.add(
          new Reading(
              meterId,
              sequence,
              firstBacklogMs + sequence * BACKLOG_INTERVAL_MS,
              getWallClockMs()));
      offerReading(backfillStream, readings.getLast());
    }
  }

  /** Resends the acknowledged readings of the meter whose last resend has a result. */
  public void resendReadings(String meterId) {
    resendReadings(meterId, _ -> true);
  }

  /** Resends each such reading with the given probability. */
  void resendRandomReadings(String meterId, double probability) {
    resendReadings(meterId, _ -> world.getRandom().nextDouble() < probability);
  }

  /** Resends the readings that were acknowledged from {@code startUnixMs} on. */
  void replayReadings(long startUnixMs) {
    for (String meterId : readingsByMeter.keySet()) {
      resendReadings(meterId, reading -> reading.acknowledgedMs >= startUnixMs);
    }
  }

  private void resendReadings(String meterId, Predicate<Reading> selector) {
    for (Reading reading : getReadings(meterId)) {
      if (reading.acknowledged && !reading.pending && selector.test(reading)) {
        offerReading(backfillStream, reading);
      }
    }
  }

  public boolean hasAllResults() {
    return readingsByTag.isEmpty();
  }

  public void waitForResults() {
    if (!world.runUntil(readingsByTag::isEmpty, TIMEOUT_NS)) {
      throw new Violation("NO_RESULT", readingsByTag.values().iterator().next() + " has no result");
    }
  }

  /**
   * Call this once no readings are sent any more.
   *
   * @param minRetentionMs a reading that was sent less than this long ago must be stored
   */
  public void checkMeters(long minRetentionMs) {
    waitForResults();
    List<String> ids = List.copyOf(readingsByMeter.keySet());
    ReadBackChecker.readMeters(
        cluster, ids, (index, page) -> checkPage(ids.get(index), page, minRetentionMs));
    ids.forEach(this::resendReadings);
    waitForResults();
    ids.forEach(this::checkCount);
  }

  private void checkPage(String meterId, ReadingPage page, long minRetentionMs) {
    Set<Long> sequences = new HashSet<>();
    for (StoredReading stored : page.readings()) {
      if (!sequences.add(stored.sequence())) {
        throw new Violation("STORED_TWICE", meterId + " has " + stored);
      }
    }
    for (Reading reading : getReadings(meterId)) {
      if (reading.acknowledged
          && !sequences.contains(reading.sequence)
          && (page.retainedFromUnixMs() == 0
              || getWallClockMs() - reading.sentMs < minRetentionMs)) {
        throw new Violation(
            "READING_NOT_STORED",
            reading + " is missing, with retained_from_unix_ms " + page.retainedFromUnixMs());
      }
    }
  }

  private void checkCount(String meterId) {
    long expectedCount = getReadings(meterId).stream().filter(sent -> sent.acknowledged).count();
    ViewSubscription subscription =
        client.getLinkClient().subscribe(new ActorAddress(GridTypes.METER, meterId), _ -> {});
    if (!world.runUntil(() -> readCount(subscription) == expectedCount, TIMEOUT_NS)) {
      throw new Violation(
          "WRONG_READING_COUNT",
          meterId + " counts " + readCount(subscription) + " readings; expected " + expectedCount);
    }
  }

  private static long readCount(ViewSubscription subscription) {
    ViewSnapshot snapshot = subscription.getSnapshot();
    return snapshot == null ? -1 : snapshot.getField("reading_count");
  }

  private List<Reading> getReadings(String meterId) {
    return readingsByMeter.computeIfAbsent(meterId, _ -> new ArrayList<>());
  }

  private long getWallClockMs() {
    return SimulatedWorld.convertToWallClockMs(world.getTimeNs());
  }

  private void offerReading(IngestStream stream, Reading reading) {
    EventBuffer events = new EventBuffer(3);
    // The values are irregular, so that a reading takes as many bytes as a real one.
    long[] fields = {
      Math.floorMod(reading.sequence * reading.sequence * 7_919, 4_999),
      ActorSchema.NULL,
      ActorSchema.NULL
    };
    events.addEvent(reading.meterId, 0, reading.sequence, reading.timestampMs, fields, nextTag);
    reading.pending = true;
    readingsByTag.put(nextTag++, reading);
    if (stream.offer(events, 0) == 0) {
      throw new IllegalStateException(
          "the router is full at " + readingsByTag.size() + " readings");
    }
  }

  private void recordResult(long tag, EventResult result) {
    Reading reading = Objects.requireNonNull(readingsByTag.remove(tag));
    reading.pending = false;
    if (reading.acknowledged && result.isSaved() && !resendsMayBeSaved) {
      throw new Violation("SAVED_TWICE", "a resend of " + reading + " is saved");
    }
    // A backlog can lie between two deleted ranges that were joined.
    boolean mayExpire = reading.acknowledged || reading.sequence < FIRST_CURRENT_SEQUENCE;
    if (!result.isAcknowledged() && !(mayExpire && result == EventResult.EXPIRED)) {
      throw new Violation("REJECTED_READING", reading + " gets " + result);
    }
    if (!reading.acknowledged && result.isAcknowledged()) {
      reading.acknowledged = true;
      reading.acknowledgedMs = getWallClockMs();
    }
  }
}
