package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The removals on which a Kafka source's replay depends. */
final class RemovalListingTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsARemovalThatWasLostAndReconciled(boolean addsBeforeTakeover) {
    Backup backup = fixture.writeBackup(new HashMap<>());
    topology.checksUpdates = false;
    topology.getGateway("a").stop();
    List<Long> firstVersions = listVersions();
    moveFirstMeter(-1);
    long removalVersion = listVersions().getFirst();
    if (addsBeforeTakeover) {
      moveFirstMeter(0);
    }
    fixture.destroySite("a");
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("b"), getMap(), "a", backup).takeOverSite());
    fixture.world.runFor(8_000 * MS);
    if (!addsBeforeTakeover) {
      moveFirstMeter(0);
    }

    assertThat(listRemovals(firstVersions))
        .containsExactly(new ActorRemoval(ActorAddress.parse("meter/M0"), 0, removalVersion));
    assertThat(listRemovals(listVersions())).isEmpty();
  }

  private void moveFirstMeter(int transformerIndex) {
    topology.draft.transformers[0] = transformerIndex;
    TopologyEditor editor = topology.createEditor("b");
    cluster.waitForResult(editor.applyPlan(topology.planDraft(editor)));
    fixture.world.runFor(1_000 * MS);
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(
        cluster.listNodes("b").getFirst().getNode().getDirectory().getMap());
  }

  private List<Long> listVersions() {
    return getMap().getSites().stream().map(SiteMap::topologyVersion).toList();
  }

  private List<ActorRemoval> listRemovals(List<Long> firstVersions) {
    WireWriter request =
        new WireWriter()
            .writeList(firstVersions, WireWriter::writeVarLong)
            .writeList(listVersions(), WireWriter::writeVarLong)
            .writeVarLong(0);
    return cluster.waitForResult(
        cluster
            .createAdminClient("b")
            .call(
                getMap().getSites().get(1).nodes().getFirst().endpoint(),
                ActorRemoval.LIST_METHOD,
                request,
                reply -> reply.readList(ActorRemoval::read)));
  }
}
