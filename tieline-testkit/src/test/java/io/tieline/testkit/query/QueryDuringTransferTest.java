package io.tieline.testkit.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.query.Match.Rank;
import io.tieline.engine.query.QueryPage;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Queries during a planned change of a partition's owner. */
class QueryDuringTransferTest {
  private final QueryFixture fixture = new QueryFixture(Map.of()).startGateways();

  @Test
  void aPlannedChangeOfOwnerLeavesItsSiteReachable() {
    ClusterMap map = fixture.getMap();
    assertThat(fixture.runQuery("outages", "").listUnreachableSites(map)).isEmpty();
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse("transformer/T0"));
    SimulatedNode owner = fixture.getOwner("transformer/T0");
    SimulatedNode successor =
        fixture.cluster.listNodes("a").stream()
            .filter(node -> node != owner)
            .findFirst()
            .orElseThrow();

    requireNonNull(owner.getNode().getReplicationHost().findReplica(partitionId))
        .transferLeadership(successor.getName());
    List<CompletableFuture<QueryPage>> replies = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 100; elapsedMs++) {
      replies.add(fixture.startQuery(map, "outages", "", "", Rank.START, 1));
      fixture.runForMs(1);
    }
    List<QueryPage> pages = replies.stream().map(fixture.cluster::waitForResult).toList();

    assertThat(fixture.getOwner("transformer/T0")).isSameAs(successor);
    KnownIssue.expectFailure(
        "unreachable_sites",
        () ->
            assertThat(pages)
                .flatMap(page -> page.listUnreachableSites(map))
                .as("unreachable_sites")
                .isEmpty());
  }
}
