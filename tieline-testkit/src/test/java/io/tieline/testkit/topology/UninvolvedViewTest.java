package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A transformer has no part in a change of its partition, and its feed is current. */
@Tag("slow")
final class UninvolvedViewTest {
  private final TopologyFixture fixture =
      new TopologyFixture(1, Map.of(), true, new GridDraft(), true);

  @Test
  void staysFreshIfTheOwnerChangesJustAfterAnEdit() {
    String view = "transformer/T1";
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse(view));
    fixture.draft.sites[0] = "b";
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    var unused = editor.applyPlan(plan);
    fixture.waitForPhase(plan, partitionId, Phase.ACTIVATED);

    SimulatedNode owner = requireNonNull(fixture.cluster.findOwner(partitionId));
    SimulatedNode successor =
        fixture.cluster.listNodes("a").stream()
            .filter(node -> node != owner)
            .findFirst()
            .orElseThrow();
    requireNonNull(owner.getNode().getReplicationHost().findReplica(partitionId))
        .transferLeadership(successor.getName());

    KnownIssue.expectFailure("FEED_BEHIND", () -> checkFresh(view, 1_000));
  }

  @Test
  void staysFreshWhileAConfirmedSiteIsReconciled() {
    String view = "transformer/T3";
    fixture.checksUpdates = false;
    fixture.stopRepeatedReadings();
    Runnable rollback = fixture.captureDisks("a");
    fixture.draft.sites[4] = "c";
    fixture.applyDraft();
    fixture.cluster.getNetwork().isolate("a");
    rollback.run();
    fixture.cluster.confirmSite(fixture.cluster.listNodes("a").getFirst());
    fixture.cluster.waitUntil(
        view + " is fresh",
        15_000 * MS,
        () -> fixture.getFreshness("a", view).status() == ViewStatus.FRESH);
    fixture.world.runFor(3_000 * MS);
    checkFresh(view, 100);

    fixture.cluster.getNetwork().heal();
    fixture
        .cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("a")),
            _ -> new PathConditions(60 * MS, 0, 0, 0));

    KnownIssue.expectFailure("FEED_BEHIND", () -> checkFresh(view, 5_000));
  }

  private void checkFresh(String view, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 2) {
      fixture.world.runFor(2 * MS);
      assertThat(fixture.getFreshness("a", view).status())
          .as("%s after %d ms: %s", view, elapsedMs, fixture.getFreshness("a", view))
          .isEqualTo(ViewStatus.FRESH);
    }
  }
}
