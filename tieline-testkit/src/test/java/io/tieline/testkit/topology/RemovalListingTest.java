package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The removals on which a Kafka source's replay depends. */
@Tag("slow")
final class RemovalListingTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<PublishedVersion> observedVersions = new ArrayList<>();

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
        .extracting(ActorRemoval::address, ActorRemoval::siteIndex, ActorRemoval::topologyVersion)
        .containsExactly(tuple(ActorAddress.parse("meter/M0"), 0, removalVersion));
    assertThat(listRemovals(listVersions())).isEmpty();
  }

  /** Returns the topology versions before any change. */
  private List<Long> stopGateways() {
    topology.checksUpdates = false;
    GridDraft.SITES.forEach(site -> topology.getGateway(site).stop());
    fixture.world.runFor(1_000 * MS);
    return listVersions();
  }

  private List<Long> readAbsentVersions(List<Long> firstVersions) {
    List<ActorRemoval> removals = listRemovals(firstVersions);
    assertThat(removals).extracting(removal -> removal.address().id()).containsExactly("M0");
    return removals.getFirst().absentVersions();
  }

  @Test
  void reportsAnAbsenceUpToTheNextAddition() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    moveMeter(1, 6);
    getMap().getSites().forEach(site -> observedVersions.add(PublishedVersion.forSite(site)));
    // The announcement of the last change.
    observedVersions.add(new PublishedVersion(0, listVersions().getFirst() - 1, 1));
    assertThat(readAbsentVersions(firstVersions)).isEqualTo(listVersions());

    moveFirstMeter(4);
    long additionVersion = Collections.max(listVersions());
    moveFirstMeter(0);
    assertThat(readAbsentVersions(firstVersions)).hasSize(3).containsOnly(additionVersion - 1);
    assertThat(listRemovals(firstVersions).getFirst().nextAddition())
        .isEqualTo(new ActorRemoval.Addition(additionVersion, List.of(0, 1, 2)));
  }

  @Test
  void reportsNoAbsenceAfterAnObservedChangeThatNoArchiveHas() {
    List<Long> firstVersions = stopGateways();
    int hashWithMeter = PublishedVersion.forSite(getMap().getSites().getFirst()).actorHash();
    moveFirstMeter(-1);
    moveMeter(1, 6);
    observedVersions.add(new PublishedVersion(0, listVersions().getFirst(), hashWithMeter));
    assertThat(readAbsentVersions(firstVersions)).isEmpty();
  }

  @Test
  void reportsTheSiteThatWasUnreachableDuringTheAddition() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    cluster.getNetwork().isolate("c");
    moveFirstMeter(0);
    long absentVersion = listVersions().getFirst() - 1;
    cluster.getNetwork().heal();
    fixture.world.runFor(5_000 * MS);
    assertThat(readAbsentVersions(firstVersions))
        .containsExactly(absentVersion, absentVersion, ActorRemoval.SKIPPED_SITE);
  }

  @Test
  void doesNotWaitForASilentSiteIfTheOtherArchivesHaveEveryChange() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    cluster.getNetwork().isolate("c");
    moveFirstMeter(0);

    long startNs = fixture.world.getTimeNs();
    assertThat(listRemovals(firstVersions))
        .extracting(removal -> removal.nextAddition().topologyVersion())
        .containsExactly(listVersions().getFirst());
    assertThat(fixture.world.getTimeNs() - startNs).isLessThan(800 * MS);
  }

  @Test
  void waitsForASilentSiteIfTheOtherArchivesLackAChange() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    observedVersions.add(new PublishedVersion(2, listVersions().getFirst() + 5, 1));
    cluster.getNetwork().isolate("c");
    long startNs = fixture.world.getTimeNs();
    fixture.world.schedule(1_000 * MS, () -> cluster.getNetwork().heal());

    assertThat(listRemovals(firstVersions)).hasSize(1);
    assertThat(fixture.world.getTimeNs() - startNs).isGreaterThan(1_000 * MS);
  }

  @Test
  void listsTheRemovalsAroundAnAbortedChange() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    topology.draft.transformers[0] = 0;
    topology.draft.transformers[12] = -1;
    AdminClient admin = cluster.createAdminClient("b");
    TopologyEditor editor = topology.createEditor(admin);
    TopologyPlan plan = topology.planDraft(editor);
    var unused = editor.applyPlan(plan);
    topology.waitForPhase(
        plan, cluster.locatePartition(ActorAddress.parse("transformer/T4")), Phase.PREPARED);
    ((SimulatedLoop) admin.getLoop()).pause();
    fixture.world.runFor(2_000 * MS);
    topology.draft.transformers[0] = -1;
    topology.draft.transformers[12] = 4;
    moveMeter(1, -1);

    assertThat(listVersions().getFirst()).isGreaterThan(plan.version());
    assertThat(listRemovals(firstVersions))
        .extracting(removal -> removal.address().id(), ActorRemoval::absentVersions)
        .containsExactly(tuple("M0", listVersions()), tuple("M1", listVersions()));
  }

  @Test
  void reportsAnAbsenceAfterATakeover() {
    List<Long> firstVersions = stopGateways();
    moveFirstMeter(-1);
    Backup backup = fixture.writeBackup(new HashMap<>());
    moveMeter(1, 6);
    fixture.destroySite("a");
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("b"), getMap(), "a", backup).takeOverSite());
    fixture.world.runFor(8_000 * MS);
    assertThat(readAbsentVersions(firstVersions)).isEqualTo(listVersions());
  }

  private void moveFirstMeter(int transformerIndex) {
    moveMeter(0, transformerIndex);
  }

  private void moveMeter(int meterIndex, int transformerIndex) {
    topology.draft.transformers[meterIndex] = transformerIndex;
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
            .writeVarLong(0)
            .writeList(observedVersions, (writer, version) -> version.write(writer))
            .writeBoolean(true);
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
