package io.tieline.testkit.history;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.EXPIRED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.HistoryStatistics;
import io.tieline.engine.history.ReadingHistory;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.store.Segment;
import io.tieline.testkit.history.HistoryFixture.Reading;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts for readings in and beside the ranges of expired readings and of lost segments. */
final class DeletedHistoryTest {
  private static final long DAY_MS = 86_400_000;
  private static final long YEAR_2000_MS = 946_684_800_000L;
  private static final long YEAR_2020_MS = 1_577_836_800_000L;

  private final HistoryFixture site = new HistoryFixture(1, 1, 0);
  private final SimulatedNode node = site.cluster.listNodes().getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostSegmentWithWrongClocksHidesNoLaterReading(boolean expires) {
    saveReadingsOfWrongClocks();
    loseSegments();
    acknowledgeLosses();
    if (expires) {
      expireReadings();
    }

    checkLaterReadings();
  }

  /** Its descriptor has no saved time, like that of a lost segment that 0.3.0 has expired. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostFileOfDeletedRangesHidesNoLaterReading(boolean acknowledged) {
    saveReadingsOfWrongClocks();
    expireReadings();
    loseSegments(Segment.Kind.DELETED_RANGES);
    if (acknowledged) {
      acknowledgeLosses();
    }

    checkLaterReadings();
  }

  /** The shortest gap between their timestamps is the one that contains the coming days. */
  private void saveReadingsOfWrongClocks() {
    long[] timestampsMs = {
      getNowMs(), 5_000, YEAR_2000_MS, getNowMs() - 365 * DAY_MS, getNowMs() + 30 * DAY_MS
    };
    for (int meter = 0; meter < timestampsMs.length; meter++) {
      saveReading(createReading(meter, 1, timestampsMs[meter]));
    }
  }

  private void checkLaterReadings() {
    // A counter restarts, within 120 s of the lost readings.
    saveReading(createReading(5, 50_000, getNowMs()));
    site.world.runFor(SECOND);
    saveReading(createReading(5, 1, getNowMs()));

    // A late reading, whose gap the restart of the node has lost.
    site.world.runFor(200 * SECOND);
    saveReading(createReading(6, 9, getNowMs()));
    restartNode(_ -> {});
    assertThat(sendReading(createReading(6, 8, getNowMs() - 70_000), true)).isEqualTo(SAVED);
    assertThat(getReadingCount(6)).isEqualTo(2);
  }

  @Test
  void aDeletedFutureTimestampExpiresNoOtherReading() {
    List<Reading> readings = new ArrayList<>();
    for (int sequence = 1; sequence <= 9; sequence++) {
      readings.add(createReading(0, sequence, getNowMs() + (sequence == 5 ? 365 * DAY_MS : 0)));
      saveReading(readings.getLast());
      site.world.runFor(SECOND);
    }
    expireReadings();

    assertThat(readings).allMatch(reading -> sendReading(reading, false) == EXPIRED);
    saveReading(createReading(0, 1, getNowMs()));
    assertThat(sendReading(createReading(0, 2, getNowMs() - 1_000), true)).isEqualTo(SAVED);
    assertThat(getReadingCount(0)).isEqualTo(11);
  }

  /** A range that 0.3.0 has joined across the present has the same effect. */
  @Test
  void aCurrentReadingIsSavedWhenTheClockReachesADeletedRange() {
    long startMs = getNowMs();
    Reading first = createReading(0, 1, startMs + 200_000);
    saveReading(first);
    saveReading(createReading(0, 2, startMs + DAY_MS));
    expireReadings();
    site.world.runFor((startMs + 210_000 - getNowMs()) * SECOND / 1_000);

    assertThat(sendReading(first, true)).isEqualTo(EXPIRED);
    saveReading(createReading(0, 1, getNowMs()));
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_2000_MS, YEAR_2020_MS})
  void aClockThatRestartsAtItsDefaultDateIsNotExpired(long defaultMs) {
    for (int sequence = 1; sequence <= 5; sequence++) {
      saveReading(createReading(0, sequence, defaultMs + 2_000 * sequence));
    }
    expireReadings();

    assertThat(sendReading(createReading(0, 3, defaultMs + 6_000), true)).isEqualTo(EXPIRED);
    saveReading(createReading(0, 1, defaultMs + 2_137));
  }

  @Test
  void aResentArchiveIsExpired() {
    Reading archived = createReading(0, 1, YEAR_2020_MS - 900 * DAY_MS);
    saveReading(archived);
    expireReadings();

    assertThat(sendReading(archived, false)).isEqualTo(EXPIRED);
    assertThat(getReadingCount(0)).isOne();
  }

  @Test
  void aDefaultClockThatRunsForOverAYearIsNotExpired() {
    saveReading(createReading(0, 1, YEAR_2000_MS));
    saveReading(createReading(0, 2, YEAR_2000_MS + 400 * DAY_MS));
    saveReading(createReading(0, 3, YEAR_2000_MS + 500 * DAY_MS));
    expireReadings();

    saveReading(createReading(0, 1, YEAR_2000_MS + 137));
    saveReading(createReading(0, 2, YEAR_2000_MS + 450 * DAY_MS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadingInALostRangeWaitsUntilTheSegmentReturns(boolean outlivesRetention) {
    Reading resent = createReading(0, 1, getNowMs());
    Reading late = createReading(0, 2, getNowMs());
    Reading bootRelative = createReading(1, 1, 5_000);
    List.of(resent, createReading(0, 3, getNowMs()), bootRelative).forEach(this::saveReading);
    Map<String, byte[]> files = loseSegments();
    if (outlivesRetention) {
      site.changeRetention(1_000);
      site.world.runFor(5 * SECOND);
      site.changeRetention(DAY_MS);
    }

    assertThat(List.of(resent, late, bootRelative))
        .allMatch(reading -> sendReading(reading, false).isRetryable());
    saveReading(createReading(0, 4, getNowMs()));
    returnSegments(files);

    assertThat(sendReading(resent, true)).isEqualTo(DUPLICATE);
    assertThat(sendReading(bootRelative, false)).isEqualTo(DUPLICATE);
    assertThat(sendReading(late, true)).isEqualTo(SAVED);
    assertThat(getReadingCount(0)).isEqualTo(4);
  }

  /** With a resend in place of a reboot, the first readings are in the lost segment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRebootedMeterThatWaitsForALostSegmentIsHeldAndHoldsBackNoFeed(boolean resends) {
    for (int sequence = 1; sequence <= 100; sequence++) {
      saveReading(createReading(0, sequence, 1_000 * sequence));
    }
    Map<String, byte[]> files = loseSegments();
    LongHashSet answeredTags = new LongHashSet();
    SimulatedClient client = site.cluster.addClient(HistoryFixture.SITE);
    site.waitUntil("the client has a map", () -> client.getDirectory().getMap() != null);
    IngestStream stream =
        client
            .getIngestRouter()
            .openStream(0, "gateway", false, (tag, result) -> answeredTags.add(tag));
    int handle = getGraph().findHandle(0, site.meterIds.getFirst());

    for (int sequence = 1; sequence <= 20; sequence++) {
      boolean reports = sequence <= 10;
      if (reports) {
        Reading reading = createReading(0, sequence, 1_000 * sequence + (resends ? 0 : 137));
        assertThat(stream.offer(createEvents(reading, -sequence), 0)).isOne();
      }
      assertThat(stream.offer(createEvents(createReading(1, sequence, getNowMs()), sequence), 0))
          .isOne();
      site.world.runFor(SECOND);

      assertThat(getGraph().getFeeds().listFeeds()).isNotEmpty().noneMatch(Feed::isLost);
      if (reports) {
        assertThat(getGraph().getSources().isNotCurrent(handle)).isTrue();
        assertThat(getGraph().getSources().isReporting(handle)).isTrue();
      }
    }

    assertThat(getGraph().getSources().isReporting(handle)).as("despite the retries").isFalse();
    assertThat(answeredTags).hasSize(20).allMatch(tag -> tag > 0);
    returnSegments(files);
    site.waitUntil("every reading has a result", () -> answeredTags.size() == 30);
    assertThat(getReadingCount(0)).isEqualTo(resends ? 100 : 110);
  }

  @Test
  void aReadingThatWaitsForALostSegmentHoldsBackNoFeed() {
    Reading resent = createReading(0, 1, getNowMs());
    saveReading(resent);
    loseSegments();
    LongHashSet answeredTags = new LongHashSet();
    IngestStream stream =
        node.getNode()
            .getIngestRouter()
            .openStream(0, "gateway", false, (tag, result) -> answeredTags.add(tag));

    assertThat(stream.offer(createEvents(resent, 0), 0)).isOne();
    for (int sequence = 1; sequence <= 20; sequence++) {
      assertThat(stream.offer(createEvents(createReading(1, sequence, getNowMs()), sequence), 0))
          .isOne();
      site.world.runFor(SECOND);
    }

    assertThat(answeredTags).hasSize(20).doesNotContain(0L);
    assertThat(getGraph().getFeeds().listFeeds())
        .filteredOn(feed -> feed.getSourceCount() > 0)
        .isNotEmpty()
        .noneMatch(Feed::isLost);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReturningSegmentListsNoReadingTwice(int resentCount) {
    List<Reading> readings = new ArrayList<>();
    for (int sequence = 1; sequence <= 3; sequence++) {
      readings.add(createReading(0, sequence, getNowMs()));
      saveReading(readings.getLast());
    }
    Map<String, byte[]> files = loseSegments();
    acknowledgeLosses();
    for (Reading reading : readings.subList(0, resentCount)) {
      // Only the last one stays unsealed.
      sealReadings();
      assertThat(sendReading(reading, true)).isEqualTo(SAVED);
    }

    returnSegments(files);

    assertThat(site.readReadings(site.meterIds.getFirst()))
        .containsExactlyInAnyOrderElementsOf(readings);
    assertThat(getStatistics().sealedReadingCount() + getStatistics().unsealedReadingCount())
        .isEqualTo(3);
    assertThat(getReadingCount(0)).isEqualTo(3);
  }

  /** A snapshot of format 4 has the stored resend, but no acknowledgement or record of it. */
  @Test
  void aReturningSegmentIsFilteredWithoutARecordOfResends() throws ReflectiveOperationException {
    Reading reading = createReading(0, 1, getNowMs());
    saveReading(reading);
    Map<String, byte[]> files = loseSegments();
    acknowledgeLosses();
    assertThat(sendReading(reading, true)).isEqualTo(SAVED);
    ((BitSet) getHistoryField("resentHandles")).clear();
    ((Set<?>) getHistoryField("acknowledgedLostIds")).clear();
    replaceLogByCheckpoint();

    returnSegments(files);

    assertThat(site.readReadings(reading.meterId())).containsExactly(reading);
  }

  private Object getHistoryField(String name) throws ReflectiveOperationException {
    Field field = ReadingHistory.class.getDeclaredField(name);
    field.setAccessible(true);
    return field.get(getGraph().getSources().getHistory());
  }

  @Test
  void aReadingThatIsStoredWithoutBeingAppliedIsCountedAndLogged() {
    Reading late = createReading(0, 1, getNowMs());
    saveReading(createReading(0, 2, getNowMs()));
    loseSegments();
    acknowledgeLosses();
    List<String> logLines = new ArrayList<>();
    site.world.setLogSink(logLines::add);

    assertThat(sendReading(late, true)).isEqualTo(SAVED);
    site.world.runFor(2 * SECOND);

    assertThat(getReadingCount(0)).isOne();
    assertThat(logLines)
        .anyMatch(line ->
            line.contains(
                "stored 1 readings without applying them, 1 in all, the last of meter/"
                    + late.meterId()));
    replaceLogByCheckpoint();
    restartNode(_ -> {});
    assertThat(getStatistics().unappliedReadingCount()).isOne();
  }

  @Test
  void aResendThatReturnsAfterItsOriginalIsListedOnce() {
    Reading reading = createReading(0, 1, getNowMs());
    saveReading(reading);
    Map<String, byte[]> originalFiles = loseSegments();
    acknowledgeLosses();
    assertThat(sendReading(reading, true)).isEqualTo(SAVED);
    Map<String, byte[]> resendFiles = loseSegments();

    returnSegments(originalFiles);
    returnSegments(resendFiles);

    assertThat(site.readReadings(reading.meterId())).containsExactly(reading);
  }

  @Test
  void aResendIsCountedOnceIfItsSegmentReturnsDuringItsLookup() {
    Reading reading = createReading(0, 1, getNowMs());
    saveReading(reading);
    Map<String, byte[]> returnedFiles = loseSegments();
    restartNode(files -> files.putAll(returnedFiles));
    node.getDisk().setSearchLatency(3 * SECOND, 3 * SECOND);
    assertThat(site.getCatalog().countLostSegments()).isOne();

    assertThat(sendReading(reading, true).isRetryable()).isTrue();
    site.world.runFor(10 * SECOND);

    assertThat(site.getCatalog().countLostSegments()).isZero();
    assertThat(getReadingCount(0)).isOne();
  }

  @Test
  void aSecondLossOfASegmentNeedsItsOwnAcknowledgement() {
    Reading reading = createReading(0, 1, getNowMs());
    saveReading(reading);
    Map<String, byte[]> files = loseSegments();
    acknowledgeLosses();
    returnSegments(files);

    loseSegments();

    assertThat(sendReading(reading, true).isRetryable()).isTrue();
  }

  private long getNowMs() {
    return node.getLoop().getWallClockMs();
  }

  private Reading createReading(int meter, long sequence, long timestampMs) {
    return new Reading(site.meterIds.get(meter), sequence, timestampMs, 100);
  }

  private void saveReading(Reading reading) {
    int meter = site.meterIds.indexOf(reading.meterId());
    long expectedCount = getReadingCount(meter) + 1;
    // After a change of the settings, the router can resend the reading itself.
    assertThat(sendReading(reading, false)).as("%s", reading).isIn(SAVED, DUPLICATE);
    assertThat(getReadingCount(meter))
        .as("reading_count after %s", reading)
        .isEqualTo(expectedCount);
  }

  private static EventBuffer createEvents(Reading reading, long tag) {
    EventBuffer events = new EventBuffer(3);
    long[] fields = {reading.powerW(), NULL, NULL};
    events.addEvent(reading.meterId(), 0, reading.sequence(), reading.timestampMs(), fields, tag);
    return events;
  }

  private EventResult sendReading(Reading reading, boolean backfill) {
    EventBuffer events = createEvents(reading, 0);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    node.getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, "", backfill, null, SECOND), reply::complete);
    return site.cluster.waitForResult(reply).getResult(0);
  }

  private long getReadingCount(int meter) {
    return getField(meter, "reading_count");
  }

  private long getField(int meter, String name) {
    ActorGraph graph = getGraph();
    int field = graph.getSettings().schemas().getFirst().fields().indexOf(name);
    return graph.readSource(graph.findHandle(0, site.meterIds.get(meter))).get(field);
  }

  private ActorGraph getGraph() {
    return Objects.requireNonNull(node.getNode().getPartitionHost().findOwner(site.partitionId))
        .getGraph();
  }

  private HistoryStatistics getStatistics() {
    return node.getNode().getHistoryService().getStatistics();
  }

  private void sealReadings() {
    site.sendAndSeal(0);
  }

  private void expireReadings() {
    sealReadings();
    site.changeRetention(1_000);
    site.waitUntil(
        "every reading has expired",
        () -> site.getCatalog().listSegments(Segment.Kind.ROWS).isEmpty());
    site.changeRetention(DAY_MS);
  }

  private Map<String, byte[]> loseSegments() {
    return loseSegments(Segment.Kind.ROWS);
  }

  /** Deletes all files of {@code kind}, waits until they count as lost, and returns them. */
  private Map<String, byte[]> loseSegments(Segment.Kind kind) {
    sealReadings();
    List<Segment> segments = site.getCatalog().listSegments(kind);
    List<Segment> readableSegments = segments.stream().filter(segment -> !segment.lost()).toList();
    // Otherwise the node would seal them again from its log.
    replaceLogByCheckpoint();
    Map<String, byte[]> deletedFiles = new HashMap<>();
    restartNode(files ->
        readableSegments.forEach(segment ->
            deletedFiles.put(
                segment.getFileName(),
                Objects.requireNonNull(files.remove(segment.getFileName())))));
    site.waitUntil(
        "the loss is logged", () -> site.getCatalog().countLostSegments() == segments.size());
    return deletedFiles;
  }

  /** Fills the log with rejected readings. */
  private void replaceLogByCheckpoint() {
    for (int count = 0; count < 1_000; count++) {
      sendReading(createReading(7, NULL, getNowMs() + DAY_MS), false);
    }
    site.world.runFor(2 * SECOND);
  }

  private void returnSegments(Map<String, byte[]> returnedFiles) {
    long expectedCount = site.getCatalog().countLostSegments() - returnedFiles.size();
    restartNode(files -> files.putAll(returnedFiles));
    site.waitUntil("they are listed", () -> site.getCatalog().countLostSegments() == expectedCount);
  }

  private void restartNode(Consumer<Map<String, byte[]>> editor) {
    node.kill();
    Map<String, byte[]> files = new HashMap<>(node.getDisk().captureImage());
    editor.accept(files);
    node.getDisk().restoreImage(files);
    node.start();
    site.waitForOwner();
    site.waitUntil("the node is ready", node::isReady);
  }

  private void acknowledgeLosses() {
    site.cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(
            site.admin, site.cluster.getNewestMap(HistoryFixture.SITE)));
  }
}
