package io.tieline.testkit.catalog;

import static io.tieline.testkit.catalog.GridFixture.HOME;
import static io.tieline.testkit.catalog.GridFixture.METER_TYPE;
import static io.tieline.testkit.catalog.GridFixture.MS;
import static io.tieline.testkit.catalog.GridFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.Directory;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Look-ups in a site with an id index, whose nodes are slow or dead. Durations are virtual. */
@Tag("slow")
final class LookupOverloadTest {
  private static final int GATEWAY_COUNT = 60;
  private static final int BATCH_COUNT = 16;
  private static final int BATCH_ID_COUNT = 300;
  private static final long BYTE_COST_NS = 1_000;

  private final GridFixture grid = new GridFixture(1, 1, 30, 960).initialize();
  private int missingCount;

  /** A gateway's meters are in about two partitions, or scattered over all. */
  @ParameterizedTest
  @CsvSource({"1, false", "10, false", "3, true"})
  void gatewaysThatStartTogetherCauseLittleExtraWork(int frameCostMs, boolean scattered) {
    List<SimulatedClient> gateways = new ArrayList<>();
    while (gateways.size() < GATEWAY_COUNT) {
      gateways.add(grid.cluster.addClient(HOME));
      grid.world.runFor(100 * MS);
    }
    grid.cluster
        .listNodes()
        .forEach(node -> node.getLoop().setControlCost(frameCostMs * MS, BYTE_COST_NS));
    grid.world.runFor(2 * SECOND);

    long startBusyNs = sumBusyNs();
    startLookups(gateways.getFirst(), 0, scattered);
    grid.cluster.waitUntil("one gateway has its meters", 30 * SECOND, () -> missingCount == 0);
    long singleBusyNs = sumBusyNs() - startBusyNs;

    long limitNs = sumBusyNs() + 2 * GATEWAY_COUNT * singleBusyNs;
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      startLookups(gateways.get(index), index, scattered);
    }
    while (missingCount > 0 && sumBusyNs() < limitNs) {
      grid.world.runFor(100 * MS);
    }
    assertThat(missingCount).as("ids without a location after twice the expected work").isZero();
  }

  @Test
  void locatesEveryMeterWhileBothHoldersOfAShardAreSilent() {
    grid.world.runFor(5 * SECOND);
    Directory directory = grid.cluster.addClient(HOME).getDirectory();
    List<String> ids = grid.listMeters(HOME);
    grid.locateMeters(directory, ids);
    grid.cluster
        .listNodes()
        .forEach(node ->
            node.getNode().getControlServer().register("index.hints", (request, reply) -> {}));
    for (int attempt = 0; attempt < 8; attempt++) {
      grid.checkLocations(ids, grid.locateMeters(directory, ids));
    }
  }

  private void startLookups(SimulatedClient gateway, int gatewayIndex, boolean scattered) {
    List<String> meters = new ArrayList<>(grid.listMeters(HOME));
    if (scattered) {
      Collections.shuffle(meters, grid.world.getRandom());
    }
    List<String> ids =
        IntStream.range(0, BATCH_ID_COUNT)
            .mapToObj(index -> meters.get(scattered ? index : 16 * gatewayIndex + index % 16))
            .toList();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      missingCount += ids.size();
      grid.world.schedule(batch * MS, () -> ids.forEach(id -> locateUntilFound(gateway, id)));
    }
  }

  /** Repeats a failed look-up after 50 ms, as a router does. */
  private void locateUntilFound(SimulatedClient gateway, String id) {
    gateway
        .getDirectory()
        .locate(
            METER_TYPE,
            List.of(id),
            (index, location) -> {
              if (location >= 0) {
                missingCount--;
              } else {
                assertThat(location).isEqualTo(Directory.UNREACHABLE);
                grid.world.schedule(50 * MS, () -> locateUntilFound(gateway, id));
              }
            });
  }

  private long sumBusyNs() {
    return grid.cluster.listNodes().stream().mapToLong(node -> node.getLoop().getBusyNs()).sum();
  }
}
