package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ReportIntervals;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.ingest.FeedKey;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a meter with a report interval of 20 s, or without power readings, is dark. */
class SparseMeterOutageTest {
  private static final String FIRST_INSTANCE = FeedKey.createKey("gateway", 1);
  private static final String SECOND_INSTANCE = FeedKey.createKey("gateway", 2);
  private static final List<String> METERS = List.of("M");

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  new ViewDefinition(
                      ActorAddress.parse("transformer/T"),
                      "site",
                      List.of(),
                      ReportIntervals.create(METERS, Map.of("M", 20)).appendTo(List.of(0L)),
                      "meter",
                      METERS,
                      List.of(),
                      Map.of()))));
  private final ScriptedPartition partition = cluster.getPartition(0);
  private long sequence;

  @AfterEach
  void checkReplicasAgree() {
    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
  }

  private List<Reading> measureReading(long powerW, long voltageMv) {
    sequence++;
    return List.of(
        new Reading(
            "M", 0, sequence, cluster.loop.getWallClockMs(), List.of(powerW, voltageMv, sequence)));
  }

  private List<Reading> measureWithClockError(
      long powerW, long voltageMv, long clockErrorMs, boolean hasMeasuredTime) {
    Reading reading = measureReading(powerW, voltageMv).getFirst();
    long nowMs = reading.timestampMs();
    return List.of(
        new Reading(
            "M",
            0,
            sequence,
            nowMs + clockErrorMs,
            hasMeasuredTime ? nowMs : NULL,
            reading.fields()));
  }

  private void saveBackfill(List<Reading> readings) {
    cluster.commitBatch(0, cluster.submit(0, "", true, readings));
  }

  private void confirmForMs(String key, long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      cluster.confirmFeed(0, key);
      cluster.runForMs(100);
    }
    partition.restartFollowerFromSnapshot();
  }

  private void assertCounts(long darkCount, long unreachableCount) {
    assertThat(cluster.read("transformer/T").value())
        .extractingByKeys("dark_meter_count", "unreachable_meter_count")
        .containsExactly(darkCount, unreachableCount);
  }

  private void retireFeed() {
    requireNonNull(partition.getHost().findOwner(0))
        .retireFeed("gateway", committed -> assertThat(committed).isTrue());
    cluster.runForMs(200);
  }

  @Test
  void anAdoptedLastGaspStaysDark() {
    cluster.save(FIRST_INSTANCE, measureReading(0, 0));
    confirmForMs(FIRST_INSTANCE, 1_000);
    confirmForMs(SECOND_INSTANCE, 9_000);
    assertCounts(1, 0);
    assertThat(cluster.read("transformer/T").value()).containsEntry("silent_meter_count", 0L);
    cluster.save(SECOND_INSTANCE, measureReading(100, 230_000));
    assertCounts(0, 0);
  }

  @Test
  void aBackfilledLastGaspIsDark() {
    cluster.save("", measureReading(100, 230_000));
    cluster.runForMs(1_000);
    saveBackfill(measureReading(0, 0));
    assertCounts(1, 0);
    cluster.runForMs(1_000);
    saveBackfill(measureReading(100, 230_000));
    assertCounts(0, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, NULL})
  void aLastGaspEndsTheReportsOfItsBacklog(long powerW) {
    cluster.save(FIRST_INSTANCE, measureReading(powerW, NULL));
    confirmForMs(FIRST_INSTANCE, 20_000);
    List<Reading> backlog =
        List.of(measureReading(powerW, NULL).getFirst(), measureReading(0, 0).getFirst());
    cluster.commitBatch(0, cluster.submit(0, FIRST_INSTANCE, true, backlog));
    assertCounts(1, 0);
    confirmForMs(FIRST_INSTANCE, 45_000);
    assertCounts(1, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 946_684_800_000L})
  void aLastGaspAfterAClockResetIsDark(long resetTimestampMs) {
    cluster.save(FIRST_INSTANCE, measureReading(500, 230_000));
    confirmForMs(FIRST_INSTANCE, 3_000);
    cluster.save(FIRST_INSTANCE, measureReading(0, 0));
    confirmForMs(FIRST_INSTANCE, 3_000);
    long clockErrorMs = resetTimestampMs + 1_000 - cluster.loop.getWallClockMs();
    cluster.save(FIRST_INSTANCE, measureWithClockError(600, 230_000, clockErrorMs, false));
    confirmForMs(FIRST_INSTANCE, 3_000);
    assertCounts(0, 0);
    cluster.save(FIRST_INSTANCE, measureWithClockError(0, 0, clockErrorMs, false));
    confirmForMs(FIRST_INSTANCE, 7_000);
    assertCounts(1, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -800_000_000_000L})
  void aBackfilledLastGaspAfterAClockStepIsDarkByItsMeasuredTime(long clockErrorMs) {
    cluster.save(FIRST_INSTANCE, measureWithClockError(500, 230_000, 0, true));
    confirmForMs(FIRST_INSTANCE, 2_000);
    cluster.save(FIRST_INSTANCE, measureWithClockError(501, 230_000, clockErrorMs, true));
    confirmForMs(FIRST_INSTANCE, 2_000);
    Reading lastPower = measureWithClockError(600, 230_000, clockErrorMs, true).getFirst();
    confirmForMs(FIRST_INSTANCE, 2_000);
    Reading lastGasp = measureWithClockError(0, 0, clockErrorMs, true).getFirst();
    cluster.commitBatch(0, cluster.submit(0, FIRST_INSTANCE, true, List.of(lastPower, lastGasp)));
    confirmForMs(FIRST_INSTANCE, 7_000);
    assertCounts(1, 0);
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_meter_count", 0L);
  }

  @Test
  void anEnergyReadingTakesNoMeterWhosePowerHasNoFeed() {
    cluster.save("", measureReading(100, 230_000));
    cluster.runForMs(1_000);
    cluster.save("billing", measureReading(NULL, NULL));
    confirmForMs("billing", 500);
    cluster.runForMs(10_000);
    assertCounts(0, 0);
    cluster.runForMs(51_000);
    assertCounts(1, 0);
  }

  @Test
  void anEnergyReadingTakesNoMeterWhosePowerWasBackfilled() {
    cluster.save("", measureReading(100, 230_000));
    cluster.runForMs(1_000);
    saveBackfill(measureReading(101, 230_000));
    cluster.save("billing", measureReading(NULL, NULL));
    confirmForMs("billing", 500);
    cluster.runForMs(61_000);
    assertCounts(1, 0);
    // The writer of its power has stopped by now.
    cluster.save("billing", measureReading(NULL, NULL));
    confirmForMs("billing", 500);
    cluster.runForMs(61_000);
    assertCounts(0, 1);
  }

  @Test
  void anEnergyReadingTakesAMeterWhosePowerAFeedHasBackfilled() {
    cluster.commitBatch(0, cluster.submit(0, FIRST_INSTANCE, true, measureReading(100, 230_000)));
    cluster.save(FIRST_INSTANCE, measureReading(NULL, NULL));
    confirmForMs(FIRST_INSTANCE, 500);
    cluster.runForMs(61_000);
    assertCounts(0, 1);
  }

  @Test
  void aLastGaspAfterASmallStepBackIsDarkAtOnce() {
    cluster.save(FIRST_INSTANCE, measureReading(500, 230_000));
    confirmForMs(FIRST_INSTANCE, 2_000);
    cluster.save(FIRST_INSTANCE, measureWithClockError(501, 230_000, -3_600_000, false));
    confirmForMs(FIRST_INSTANCE, 2_000);
    cluster.save(FIRST_INSTANCE, measureWithClockError(0, 0, -3_600_000, false));
    confirmForMs(FIRST_INSTANCE, 2_000);

    Map<String, ?> value = cluster.read("transformer/T").value();
    KnownIssue.expectFailure(
        "dark meters",
        () -> assertThat(value.get("dark_meter_count")).as("dark meters").isEqualTo(1L));
  }

  @Test
  void aMeterOfARetiredFeedIsDarkOnlyAfterItsTimeout() {
    cluster.save(FIRST_INSTANCE, measureReading(100, 230_000));
    cluster.runForMs(3_000);
    retireFeed();
    cluster.runForMs(55_000);
    assertCounts(0, 0);
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_meter_count", 1L);
    cluster.runForMs(3_000);
    assertCounts(1, 0);
  }

  @Test
  void aLastGaspOfARetiredFeedStaysDark() {
    cluster.save(FIRST_INSTANCE, measureReading(0, 0));
    retireFeed();
    assertCounts(1, 0);
  }

  @Test
  void backfillCountsAsAReportAtItsOwnTime() {
    cluster.save("", measureReading(0, 0));
    cluster.runForMs(70_000);
    List<Reading> restoration = measureReading(100, 230_000);
    cluster.runForMs(15_000);
    assertCounts(1, 0);
    saveBackfill(restoration);
    cluster.runForMs(44_000);
    assertCounts(0, 0);
    cluster.runForMs(2_000);
    assertCounts(1, 0);
  }

  @Test
  void backfillFromBeforeTheTimeoutEndsNoOutage() {
    List<Reading> old = measureReading(100, 230_000);
    cluster.runForMs(61_000);
    saveBackfill(old);
    assertCounts(1, 0);
  }

  @Test
  void anUnnumberedMeterPassesAProbationAfterAStepIntoItsHistory() {
    for (long number = 1; number <= 8; number++) {
      long timestampMs = cluster.loop.getWallClockMs() - (number > 6 ? 55_000 : 0);
      cluster.save(new Reading("M", 0, NULL, timestampMs, List.of(number, NULL, NULL)));
      cluster.runForMs(20_000);
    }
    assertThat(cluster.read("transformer/T").value()).containsEntry("power_w", 8L);
  }

  @Test
  void anEnergyReadingJoinsItsFeed() {
    cluster.save(FIRST_INSTANCE, measureReading(NULL, NULL));
    confirmForMs(FIRST_INSTANCE, 1_000);
    cluster.runForMs(61_000);
    assertCounts(0, 1);
    cluster.save(SECOND_INSTANCE, measureReading(NULL, NULL));
    confirmForMs(SECOND_INSTANCE, 500);
    assertCounts(0, 0);
  }

  @Test
  void anEnergyReadingConfirmsNoPowerOfAnotherInstance() {
    cluster.save(FIRST_INSTANCE, measureReading(100, 230_000));
    cluster.runForMs(2_000);
    cluster.save("other", measureReading(NULL, NULL));
    confirmForMs("other", 500);
    assertCounts(0, 1);
    cluster.save(SECOND_INSTANCE, measureReading(NULL, NULL));
    confirmForMs(SECOND_INSTANCE, 500);
    assertCounts(0, 0);
    assertThat(cluster.read("transformer/T").value()).containsEntry("held_power_w", 100L);
  }
}
