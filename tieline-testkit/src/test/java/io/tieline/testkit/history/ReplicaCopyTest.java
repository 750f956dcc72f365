package io.tieline.testkit.history;

import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static io.tieline.testkit.history.HistoryFixture.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.SegmentName;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither the status nor a drain lets an operator give up a copy before its successor exists. */
final class ReplicaCopyTest {
  private final HistoryFixture site = new HistoryFixture(1, 3, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStatusIsNeverHealthyWhileAReturningReplicaLacksSegments(boolean erasesDisk) {
    site.sendAndSeal(3 * SECOND);
    SimulatedNode returning = site.listFollowers().getFirst();
    returning.kill();
    site.sendAndSeal(3 * SECOND);
    if (erasesDisk) {
      returning.getDisk().restoreImage(Map.of());
    }
    preventCopies(returning);

    returning.start();

    for (long endNs = site.world.getTimeNs() + 10 * SECOND; site.world.getTimeNs() < endNs; ) {
      assertThat(isHealthy()).isFalse();
      site.world.runFor(SECOND / 100);
    }
    returning.getDisk().corruptWrites(name -> false);
    site.waitUntil("the cluster is healthy", this::isHealthy);
    assertThat(site.hasAllSegments(returning)).isTrue();
  }

  @Test
  void aDrainWaitsForANewVoterThatPausesDuringItsCopy() {
    site.sendAndSeal(3 * SECOND);
    SimulatedNode leaving = site.listFollowers().getFirst();
    SimulatedNode added = site.cluster.addNodes(SITE, 1).getFirst();
    preventCopies(added);
    site.cluster.waitForResult(createEditor().addNode(added.getInfo()));
    CompletableFuture<SiteMap> drain = createEditor().drainNode(leaving.getName());
    site.waitUntil("the new node votes", () -> site.listVoters().contains(added));
    site.world.runFor(5 * SECOND);

    added.getLoop().pause();
    site.world.runFor(5 * SECOND);
    assertThat(site.listVoters()).contains(leaving);
    added.getLoop().resume();

    added.getDisk().corruptWrites(name -> false);
    site.cluster.waitForResult(drain);
    assertThat(site.hasAllSegments(added)).isTrue();
  }

  private static void preventCopies(SimulatedNode node) {
    node.getDisk().corruptWrites(name -> name.startsWith(SegmentName.PREFIX));
  }

  private boolean isHealthy() {
    return site.cluster
        .waitForResult(ClusterStatus.collect(site.admin, site.cluster.getNewestMap(SITE)))
        .healthy();
  }

  private MembershipEditor createEditor() {
    return new MembershipEditor(site.admin, site.cluster.getNewestMap(SITE), message -> {});
  }
}
