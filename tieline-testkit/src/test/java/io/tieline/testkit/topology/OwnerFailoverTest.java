package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A control call follows a failover without waiting for its timeout of 2 s. */
final class OwnerFailoverTest {
  private static final long MAX_DURATION_MS = 900;

  private final MoveFixture fixture = new MoveFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final AdminClient admin = cluster.createAdminClient("c");
  private final ClusterMap map = cluster.getMergedMap();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallReachesTheSuccessorOfAnOwnerWithoutPower(boolean knowsOwner) {
    int partitionId = cluster.locatePartition(new ActorAddress("meter", "M0"));
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    if (knowsOwner) {
      cluster.waitForResult(partitions.readStatus(partitionId));
    }

    assertThat(measureFailoverMs(partitionId, () -> partitions.readStatus(partitionId)))
        .isLessThan(MAX_DURATION_MS);
  }

  @Test
  void aCallReachesTheSuccessorOfACatalogLeaderWithoutPower() {
    SiteMap site = map.getSites().getFirst();
    cluster.waitForResult(admin.readSite(site));

    assertThat(measureFailoverMs(site.catalog().id(), () -> admin.readSite(site)))
        .isLessThan(MAX_DURATION_MS);
  }

  private long measureFailoverMs(int groupId, Supplier<CompletableFuture<?>> call) {
    AdminClient observer = cluster.createAdminClient("c");
    cluster
        .getNode(
            cluster
                .waitForResult(
                    observer.findOwner(map, Objects.requireNonNull(map.findPartition(groupId))))
                .name())
        .losePower();
    long startNs = fixture.world.getTimeNs();
    cluster.waitForResult(call.get());
    return (fixture.world.getTimeNs() - startNs) / MS;
  }
}
