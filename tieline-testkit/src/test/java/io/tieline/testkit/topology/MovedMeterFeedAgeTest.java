package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** M0 moves from site a to site b, while its gateway in site a sends a reading every 200 ms. */
@Tag("slow")
final class MovedMeterFeedAgeTest {
  private static final String METER = "meter/M0";

  private final TopologyFixture fixture = new TopologyFixture(1, Map.of(), true);

  /** One node of site a reaches only clients, and its replica still has the meter. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLookupAtALaggingFollowerDoesNotUnderstateTheFeedAge(int nodeIndex) {
    List<String> follower = List.of(fixture.cluster.listNodes("a").get(nodeIndex).getName());
    List<String> otherNodes =
        fixture.cluster.listNodes().stream()
            .map(SimulatedNode::getName)
            .filter(name -> !follower.contains(name))
            .toList();
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(follower, otherNodes));
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(otherNodes, follower));
    fixture.world.runFor(2_000 * MS);
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("b");
    var result = editor.applyPlan(fixture.planDraft(editor));
    fixture.checkFeedAge("b", METER, 12_000);
    fixture.cluster.getNetwork().heal();
    fixture.cluster.waitForResult(result);
    fixture.checkConvergence();
  }

  /**
   * A short restart advances the owner time by 12 s, while the meter's clock waits in an import.
   */
  @Test
  void aMeterIsLiveIfItsNewSiteRestartsDuringTheMove() {
    TopologyFixture clocked = new TopologyFixture(1, Map.of(), true, new GridDraft(), true);
    clocked.draft.transformers[0] = 4;
    TopologyEditor editor = clocked.createEditor("a");
    TopologyPlan plan = clocked.planDraft(editor);
    var result = editor.applyPlan(plan);
    plan.edits()
        .forEach((partitionId, edit) -> {
          if (!edit.arrivals().isEmpty()) {
            clocked.waitForPhase(plan, partitionId, Phase.SEALED);
          }
        });
    clocked.cluster.listNodes("b").forEach(SimulatedNode::losePower);
    clocked.cluster.listNodes("b").forEach(SimulatedNode::start);
    clocked.cluster.waitForResult(result);
    clocked.cluster.waitUntil(
        "the meter is fresh",
        3_000 * MS,
        () -> clocked.getFreshness("b", METER).status() == ViewStatus.FRESH);
    clocked.world.runFor(1_000 * MS);
    assertThat(clocked.getFreshness("b", METER).status()).isEqualTo(ViewStatus.FRESH);
  }

  /** The owner fails before it logs the loss, so its successor has no proof of the feed. */
  @ParameterizedTest
  @ValueSource(ints = {300, 400, 500, 600, 700, 800, 900, 1_100})
  void aMoveAfterAFailoverDoesNotRestartTheFeedTimeout(int moveStartMs) {
    int partitionId = fixture.cluster.locatePartition(fixture.getSnapshot("a", METER).getAddress());
    SimulatedNode owner = Objects.requireNonNull(fixture.cluster.findOwner(partitionId));
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    List<String> gateway = List.of(fixture.getGateway("a").getHostName());
    List<String> nodes = fixture.cluster.listNodes().stream().map(SimulatedNode::getName).toList();
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(gateway, nodes));
    fixture.world.schedule(800 * MS, owner::losePower);
    fixture.world.runFor(moveStartMs * MS);
    var result = editor.applyPlan(plan);
    fixture.world.runFor((2_000 - moveStartMs) * MS);
    for (int elapsedMs = 2_000; elapsedMs < 5_000; elapsedMs += 10) {
      assertThat(fixture.getFreshness("b", METER).status())
          .as("after %d ms", elapsedMs)
          .isEqualTo(ViewStatus.STALE);
      fixture.world.runFor(10 * MS);
    }
    fixture.cluster.waitForResult(result);
  }

  /** The proof that the meter had at its origin is lost with the importing owner. */
  @ParameterizedTest
  @ValueSource(ints = {300, 500, 700})
  void aFailoverOfTheDestinationDoesNotRestartTheFeedTimeout(int moveStartMs) {
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("a");
    TopologyPlan plan = fixture.planDraft(editor);
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse("transformer/T4"));
    List<String> gateway = List.of(fixture.getGateway("a").getHostName());
    List<String> nodes = fixture.cluster.listNodes().stream().map(SimulatedNode::getName).toList();
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(gateway, nodes));
    long cutNs = fixture.world.getTimeNs();
    fixture.world.runFor(moveStartMs * MS);
    var result = editor.applyPlan(plan);
    fixture.waitForPhase(plan, partitionId, Phase.DELEGATED);
    Objects.requireNonNull(fixture.cluster.findOwner(partitionId)).losePower();
    fixture.world.runFor(cutNs + 2_000 * MS - fixture.world.getTimeNs());
    for (int elapsedMs = 2_000; elapsedMs < 5_000; elapsedMs += 10) {
      assertThat(fixture.getFreshness("b", METER).status())
          .as("after %d ms", elapsedMs)
          .isEqualTo(ViewStatus.STALE);
      fixture.world.runFor(10 * MS);
    }
    fixture.cluster.waitForResult(result);
  }

  /** Site a has M0 again, but the gateway keeps its route to site b. */
  @Test
  void aDuplicateThatARollbackRestoresIsNotFresh() {
    // Readings that the rollback loses would fail the fixture's counts.
    fixture.checksUpdates = false;
    fixture.stopRepeatedReadings();
    List<SimulatedNode> nodes = fixture.cluster.listNodes("a");
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.draft.transformers[0] = 4;
    fixture.applyDraft();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).losePower();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += 10) {
      Freshness freshness = fixture.getFreshness("c", "transformer/T0");
      if (freshness.status() == ViewStatus.FRESH
          && fixture.getSnapshot("c", "transformer/T0").getField("meter_count") == 3) {
        assertThat(freshness.feedAgeMs()).isGreaterThanOrEqualTo(elapsedMs);
      }
      fixture.world.runFor(10 * MS);
    }
    assertThat(fixture.getSnapshot("c", "transformer/T0").getField("meter_count")).isEqualTo(2);
  }

  @Test
  void aFollowerThatMissedTheMoveDoesNotDenyHavingTheMeter() {
    SimulatedNode follower = fixture.cluster.listNodes("b").getLast();
    List<String> otherNodes =
        fixture.cluster.listNodes().stream()
            .filter(node -> node != follower)
            .map(SimulatedNode::getName)
            .toList();
    fixture
        .cluster
        .getNetwork()
        .block(SimulatedNetwork.selectPaths(otherNodes, List.of(follower.getName())));
    fixture.world.runFor(2_000 * MS);
    fixture.draft.transformers[0] = 4;
    TopologyEditor editor = fixture.createEditor("a");
    var unused = editor.applyPlan(fixture.planDraft(editor));
    fixture.world.runFor(5_000 * MS);

    List<Integer> absentSiteIndexes = new ArrayList<>();
    CompletableFuture<Long> result = new CompletableFuture<>();
    follower
        .getNode()
        .getDirectory()
        .locate(
            0,
            List.of("M0"),
            new Directory.LocationListener() {
              @Override
              public void onLocation(int idIndex, long location) {
                result.complete(location);
              }

              @Override
              public boolean needsAbsence(int idIndex, int siteIndex) {
                return true;
              }

              @Override
              public void onAbsent(int idIndex, int siteIndex) {
                absentSiteIndexes.add(siteIndex);
              }
            });
    assertThat(fixture.cluster.waitForResult(result)).isEqualTo(Directory.UNREACHABLE);
    assertThat(absentSiteIndexes).isEmpty();
  }
}
