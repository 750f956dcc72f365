package io.tieline.testkit.partition;

import static io.tieline.protocol.ingest.EventResult.DUPLICATE;
import static io.tieline.protocol.ingest.EventResult.INVALID_FIELD;
import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.OWNER_UNREACHABLE;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.protocol.ingest.EventResult.SEQUENCE_CONFLICT;
import static io.tieline.protocol.ingest.EventResult.TIMESTAMP_IN_FUTURE;
import static io.tieline.testkit.partition.ScriptedCluster.NULL;
import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ReadingTest {
  private static final long YEAR_2036_MS = 2_082_758_400_000L;

  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(
                  createTransformer("T", 10_000, "M1", "M2"),
                  createView("substation/S", "transformer/T"))));

  @Test
  void lateReadingCountsAndReplacesNothing() {
    assertThat(cluster.save(createReading("M1", 100, 5_000), createReading("M1", 90, 9_000)))
        .containsExactly(SAVED, EventResult.SAVED_NOT_SHOWN);
    assertThat(cluster.read("meter/M1").value())
        .containsEntry("power_w", 5_000L)
        .containsEntry("sequence", 100L);
    assertThat(cluster.read("substation/S").value())
        .containsEntry("power_w", 5_000L)
        .containsEntry("reading_count", 2L);
  }

  @Test
  void exportKeepsItsSign() {
    cluster.save(createReading("M1", 1, -79), createReading("M2", 1, 100));
    assertThat(cluster.read("substation/S").value()).containsEntry("power_w", 21L);
  }

  @Test
  void futureTimestampDoesNotBlockLaterReadings() {
    long nowMs = cluster.loop.getWallClockMs();
    assertThat(
            cluster.save(
                new Reading("M1", 0, NULL, YEAR_2036_MS, List.of(1L, NULL, NULL)),
                new Reading("M1", 0, NULL, nowMs, List.of(20L, NULL, NULL)),
                new Reading("M2", 0, 1, YEAR_2036_MS, List.of(300L, NULL, NULL)),
                new Reading("M2", 0, 2, nowMs, List.of(4_000L, NULL, NULL))))
        .containsExactly(TIMESTAMP_IN_FUTURE, SAVED, SAVED, SAVED);
    assertThat(cluster.read("transformer/T").value()).containsEntry("power_w", 4_020L);
  }

  @Test
  void badReadingsDoNotBlockTheOthers() {
    assertThat(
            cluster.save(
                cluster.createCurrentReading("M1", 1, 10),
                createReading("unknown", 1, 10),
                createReading("M2", 1, Long.MAX_VALUE),
                new Reading(
                    "M1", 0, 1, cluster.loop.getWallClockMs() + 1, List.of(10L, 230_000L, NULL)),
                createReading("M2", 1, 7)))
        .containsExactly(SAVED, EventResult.DEPARTED, INVALID_FIELD, SEQUENCE_CONFLICT, SAVED);
    assertThat(cluster.read("transformer/T").value())
        .containsEntry("power_w", 17L)
        .containsEntry("reading_count", 2L);
  }

  @Test
  void absentFieldsKeepTheirValuesButALastGaspEnds() {
    cluster.save(
        new Reading("M1", 0, 1, 1_000, List.of(5L, 231_000L, 700L)),
        new Reading("M1", 0, 2, 2_000, List.of(6L, NULL, NULL)),
        new Reading("M2", 0, 1, 1, List.of(0L, 0L, NULL)));
    assertThat(cluster.read("substation/S").value())
        .containsEntry("energy_wh", 700L)
        .containsEntry("min_voltage_mv", 231_000L)
        .containsEntry("deenergized_meter_count", 1L);
    cluster.save(new Reading("M2", 0, 2, 2, List.of(3L, NULL, NULL)));
    assertThat(cluster.read("substation/S").value()).containsEntry("deenergized_meter_count", 0L);
  }

  @Test
  void sortingKeepsTheOrderWithinAViewAndOfTheResults() {
    ScriptedCluster twoViews =
        new ScriptedCluster(
            List.of(
                List.of(
                    createTransformer("A", 10_000, "M1", "M2"), createTransformer("B", 0, "M3"))));
    assertThat(
            twoViews.save(
                createReading("M3", 1, 5),
                createReading("M3", 1, 5),
                createReading("M2", 1, 10_001),
                createReading("M1", 1, -100)))
        .containsExactly(SAVED, DUPLICATE, SAVED, SAVED);
    // In the order of the handles, M1 would come first and hide the excursion.
    assertThat(twoViews.read("transformer/A").value())
        .containsEntry("overload_count", 1L)
        .containsEntry("overloaded_transformer_count", 0L);
  }

  @Test
  void overloadInsideOneBatchIsCounted() {
    cluster.save(
        createReading("M1", 1, 10_001),
        createReading("M1", 2, 10_000),
        createReading("M1", 3, -10_001));
    assertThat(cluster.read("substation/S").value())
        .containsEntry("overload_count", 2L)
        .containsEntry("overloaded_transformer_count", 1L);
  }

  @Test
  void retryAtTheNextOwnerIsADuplicate() {
    cluster.save(createReading("M1", 1, 10));
    long version = cluster.read("substation/S").version();
    List<EventResult> uncommitted =
        cluster.submit(0, "", false, List.of(createReading("M2", 1, 20)));
    cluster.getPartition(0).failOver();
    assertThat(uncommitted).containsExactly(OWNER_UNREACHABLE);
    cluster.runForMs(20);
    assertThat(cluster.save(createReading("M1", 1, 10))).containsExactly(DUPLICATE);
    assertThat(cluster.read("substation/S").version()).isEqualTo(version);
  }

  @Test
  void transferOfLeadershipRefusesAtOnce() {
    cluster.getPartition(0).getReplica().transferring = true;
    assertThat(cluster.submit(0, "", false, List.of(createReading("M1", 1, 10))))
        .containsExactly(OWNER_UNREACHABLE);
  }

  @Test
  @Tag("slow")
  void overloadRefusesBackfillFirst() {
    List<Reading> batch =
        LongStream.range(0, 4_000)
            .mapToObj(index -> createReading("M1", index << 40, index))
            .toList();
    while (cluster.submit(0, "", true, batch).isEmpty()) {
      assertThat(cluster.getPartition(0).getReplica().getPendingBytes()).isLessThan(2 << 20);
    }
    assertThat(cluster.submit(0, "", true, batch)).containsOnly(OVERLOADED);
    assertThat(cluster.submit(0, "", false, batch)).isEmpty();
    while (cluster.submit(0, "", false, batch).isEmpty()) {
      assertThat(cluster.getPartition(0).getReplica().getPendingBytes()).isLessThan(9 << 20);
    }
  }
}
