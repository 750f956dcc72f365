package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.INVALID_FIELD;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SAVED_NOT_SHOWN;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ReportIntervals;
import io.tieline.api.ViewDefinition;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Meters with long report intervals, and readings without power. */
class SparseReadingTest {
  private static final String TRANSFORMER = "transformer/T";
  private static final List<String> METERS = List.of("fast", "slow");

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  new ViewDefinition(
                      ActorAddress.parse(TRANSFORMER),
                      "site",
                      List.of(),
                      ReportIntervals.create(METERS, Map.of("slow", 30)).appendTo(List.of(0L)),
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

  private Reading createReading(String meterId, long powerW, long voltageMv, long energyWh) {
    return new Reading(
        meterId,
        0,
        ++sequence,
        cluster.loop.getWallClockMs(),
        List.of(powerW, voltageMv, energyWh));
  }

  private void assertCounts(long silentCount, long heldPowerW, long darkCount) {
    assertThat(cluster.read(TRANSFORMER).value())
        .containsEntry("silent_meter_count", silentCount)
        .containsEntry("held_power_w", heldPowerW)
        .containsEntry("dark_meter_count", darkCount);
  }

  @Test
  void eachMeterIsSilentByItsOwnInterval() {
    cluster.save(createReading("fast", 1, NULL, NULL), createReading("slow", 20, NULL, NULL));
    assertCounts(0, 0, 0);
    cluster.runForMs(7_000);
    assertCounts(1, 1, 1);
    partition.restartFollowerFromSnapshot();
    partition.failOver();
    cluster.runForMs(80_000);
    assertCounts(1, 1, 1);
    cluster.runForMs(4_000);
    assertCounts(2, 21, 2);
  }

  @Test
  void aDelayWithinItsTimeoutKeepsASlowMeterLive() {
    cluster.save(createReading("slow", 20, NULL, NULL));
    cluster.runForMs(30_000);
    Reading delayed = createReading("slow", 30, NULL, NULL);
    cluster.runForMs(25_000);
    cluster.save(delayed, createReading("fast", 1, NULL, NULL));
    assertThat(cluster.read(TRANSFORMER).status()).isEqualTo(FRESH);
    assertThat(cluster.read(TRANSFORMER).value()).containsEntry("power_w", 31L);
  }

  @Test
  void anEnergyReadingDoesNotMakeAnOldPowerValueLive() {
    cluster.save(createReading("fast", 700, 230_000, 1), createReading("slow", 0, NULL, NULL));
    for (long energyWh = 2; energyWh <= 10; energyWh++) {
      cluster.runForMs(1_000);
      Reading reading = createReading("fast", NULL, NULL, energyWh);
      assertThat(cluster.save(reading)).containsExactly(SAVED);
      assertThat(cluster.save(reading)).containsExactly(DUPLICATE);
    }
    assertCounts(1, 700, 0);
    assertThat(cluster.read(TRANSFORMER).value())
        .containsEntry("power_w", 700L)
        .containsEntry("energy_wh", 10L)
        .containsEntry("reading_count", 11L);
    cluster.runForMs(100);
    cluster.save(createReading("fast", 5, NULL, NULL));
    assertCounts(0, 0, 0);
  }

  /** Each order of arrival leaves the meter as the order of measurement does. */
  @ParameterizedTest
  @CsvSource({
    "0123,true",
    "1032,true",
    "3210,true",
    "3012,true",
    "0312,true",
    "0132,false",
    "3120,false",
    "1302,false"
  })
  void anEnergyReadingHidesNoPowerReading(String order, boolean numbered) {
    for (long round = 1; round <= 5; round++) {
      List<Reading> readings = new ArrayList<>();
      for (long step = 0; step < 4; step++) {
        cluster.runForMs(400);
        long value = 10 * round + step;
        readings.add(
            new Reading(
                "fast",
                0,
                numbered ? ++sequence : NULL,
                cluster.loop.getWallClockMs(),
                step % 2 == 0
                    ? List.of(value, 230_000 + value, value)
                    : List.of(NULL, NULL, value)));
      }
      for (char index : order.toCharArray()) {
        assertThat(cluster.save(readings.get(index - '0')).getFirst()).isIn(SAVED, SAVED_NOT_SHOWN);
        partition.restartFollowerFromSnapshot();
      }
      assertThat(cluster.read("meter/fast").status()).isEqualTo(FRESH);
      assertThat(cluster.read("meter/fast").value())
          .containsEntry("timestamp_ms", readings.getLast().timestampMs())
          .containsEntry("power_w", 10 * round + 2)
          .containsEntry("voltage_mv", 230_000 + 10 * round + 2)
          .containsEntry("energy_wh", 10 * round + 3)
          .containsEntry("reading_count", 4 * round);
      assertCounts(1, 0, 1);
    }
  }

  @Test
  void aLastGaspThatAnEnergyReadingOvertookHasEnded() {
    cluster.save(createReading("fast", 700, 230_000, NULL), createReading("slow", 0, NULL, NULL));
    cluster.runForMs(1_000);
    Reading lastGasp = createReading("fast", NULL, 0, NULL);
    cluster.runForMs(1_000);
    cluster.save(createReading("fast", NULL, NULL, 9));
    cluster.save(lastGasp);
    assertThat(cluster.read(TRANSFORMER).value())
        .containsEntry("power_w", 0L)
        .containsEntry("dark_meter_count", 0L)
        .containsEntry("held_meter_count", 1L);
  }

  @Test
  void aLastGaspNeedsNoPowerAndALaterEnergyReadingEndsIt() {
    cluster.save(createReading("fast", 700, 230_000, NULL), createReading("slow", 0, NULL, NULL));
    cluster.runForMs(1_000);
    assertThat(
            cluster.save(
                createReading("fast", NULL, 230_000, NULL),
                createReading("fast", NULL, NULL, NULL)))
        .containsExactly(INVALID_FIELD, INVALID_FIELD);
    assertThat(cluster.save(createReading("fast", NULL, 0, NULL))).containsExactly(SAVED);
    assertCounts(0, 0, 1);
    assertThat(cluster.read(TRANSFORMER).value()).containsEntry("power_w", 0L);

    cluster.runForMs(1_000);
    cluster.save(createReading("fast", NULL, NULL, 9));
    assertThat(cluster.read(TRANSFORMER).value())
        .containsEntry("dark_meter_count", 0L)
        .containsEntry("held_meter_count", 1L);
  }
}
