package io.tieline.testkit.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.history.HistoryCapacity;
import io.tieline.engine.history.ReplicaMoveForecast;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partition of 1,000 bytes moves from its third replica to the fourth node. */
final class ReplicaMoveForecastTest {
  private static final long SMALL_BYTES = 500;
  private static final long LARGE_BYTES = 100_000;

  private final HistoryFixture fixture = new HistoryFixture(1, 4, 0);
  private final ClusterMap map = fixture.cluster.getNewestMap(HistoryFixture.SITE);
  private final SiteMap site = map.getSites().getFirst();
  private final List<String> replicas = site.partitions().getFirst().replicas();
  private final String target =
      site.nodes().stream()
          .map(NodeInfo::name)
          .filter(name -> !replicas.contains(name))
          .findFirst()
          .orElseThrow();

  /** A new leader of the catalog has no report of a node that is down. */
  @Test
  void aReplicaWithoutAReportMayBeFull() {
    HistoryCapacity first = createCapacity(replicas.get(0), LARGE_BYTES);
    HistoryCapacity second = createCapacity(replicas.get(1), LARGE_BYTES);
    HistoryCapacity third = createCapacity(replicas.get(2), LARGE_BYTES);

    assertThat(expiresHistory(first, third, createCapacity(target, SMALL_BYTES))).isTrue();
    assertThat(expiresHistory(first, third, createCapacity(target, LARGE_BYTES))).isFalse();
    // The silent node is the one that is replaced.
    assertThat(expiresHistory(first, second, createCapacity(target, SMALL_BYTES))).isFalse();
  }

  private boolean expiresHistory(HistoryCapacity... capacities) {
    PartitionInfo moved =
        new PartitionInfo(fixture.partitionId, List.of(replicas.get(0), replicas.get(1), target));
    return new ReplicaMoveForecast(map, List.of(capacities)).expiresHistory(moved, target);
  }

  private HistoryCapacity createCapacity(String nodeName, long limitBytes) {
    return new HistoryCapacity(
        site.nodes().get(site.findNodeIndex(nodeName)),
        limitBytes,
        List.of(new HistoryCapacity.Usage(fixture.partitionId, false, 1_000)));
  }
}
