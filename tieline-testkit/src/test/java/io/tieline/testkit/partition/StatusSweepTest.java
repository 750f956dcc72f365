package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ViewDefinition;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.partition.ScriptedCluster.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change of status of more sources than one entry may change. */
final class StatusSweepTest {
  private static final int TRANSFORMER_COUNT = 300;
  private static final int METERS_PER_TRANSFORMER = 100;
  private static final long METER_COUNT = TRANSFORMER_COUNT * METERS_PER_TRANSFORMER;

  private final ScriptedCluster cluster = new ScriptedCluster(List.of(createViews()));
  private final ScriptedPartition partition = cluster.getPartition(0);

  private static List<ViewDefinition> createViews() {
    List<ViewDefinition> views = new ArrayList<>();
    for (int index = 0; index < TRANSFORMER_COUNT; index++) {
      String[] meterIds =
          IntStream.range(index * METERS_PER_TRANSFORMER, (index + 1) * METERS_PER_TRANSFORMER)
              .mapToObj(meter -> "M" + meter)
              .toArray(String[]::new);
      views.add(createTransformer("T" + index, 0, meterIds));
    }
    String[] inputs = views.stream().map(view -> view.address().toString()).toArray(String[]::new);
    views.add(createView("substation/S", inputs));
    return views;
  }

  @Test
  void aLostFeedLimitsTheProofUntilAllItsSourcesAreUnreachable() {
    saveReadings("gateway");
    cluster.confirmFeed(0, "gateway");
    long confirmedNs = cluster.loop.getNowNs();
    runSweep(
        "unreachable_meter_count",
        METER_COUNT,
        read -> assertThat(read.proof().timeNs()).isLessThan(confirmedNs + 1_000_000_000L));

    cluster.confirmFeed(0, "gateway");
    runSweep(
        "unreachable_meter_count",
        0,
        read -> assertThat(read.status()).isNotEqualTo(ViewStatus.FRESH));
    assertThat(cluster.read("substation/S").value()).containsEntry("min_voltage_mv", 230_000L);
  }

  @Test
  void marksABlackoutInSlices() {
    saveReadings("");
    long startNs = cluster.loop.getNowNs();
    runSweep("silent_meter_count", METER_COUNT, _ -> {});
    assertThat((cluster.loop.getNowNs() - startNs) / 1_000_000).isBetween(6_000L, 6_350L);
  }

  @Test
  void aNewOwnerServesOnlyAfterTheSweepOfItsPredecessor() {
    saveReadings("");
    while (getCount("silent_meter_count") == 0) {
      cluster.runForMs(1);
    }
    assertThat(getCount("silent_meter_count")).isLessThan(METER_COUNT);
    partition.restartFollowerFromSnapshot();
    partition.deposeLeader();
    partition.electLeader();
    while (partition.getHost().findOwnedTable(0) == null) {
      cluster.runForMs(1);
    }
    assertThat(getCount("silent_meter_count")).isEqualTo(METER_COUNT);
  }

  private void saveReadings(String feed) {
    cluster.save(
        feed,
        IntStream.range(0, (int) METER_COUNT)
            .mapToObj(meter -> cluster.createCurrentReading("M" + meter, 1, 100))
            .toList());
  }

  /** Passes each read between the first slice and the last to {@code check}. */
  private void runSweep(String field, long endCount, Consumer<Read> check) {
    long startCount = getCount(field);
    int partialCount = 0;
    for (int elapsedMs = 0; getCount(field) != endCount; elapsedMs++) {
      assertThat(elapsedMs).as("the time until %s is %d", field, endCount).isLessThan(7_000);
      if (getCount(field) != startCount) {
        check.accept(cluster.read("substation/S"));
        if (partialCount++ == 0) {
          partition.restartFollowerFromSnapshot();
        }
      }
      cluster.runForMs(1);
    }
    assertThat(partialCount).as("reads during the sweep").isPositive();
    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
  }

  private long getCount(String field) {
    return requireNonNull(cluster.read("substation/S").value().get(field));
  }
}
