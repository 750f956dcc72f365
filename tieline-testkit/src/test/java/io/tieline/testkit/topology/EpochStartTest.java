package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteMove;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.StaleReason;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a move or a takeover needs before its commit, and what it carries into the new epoch. */
@Tag("slow")
final class EpochStartTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void theNextStandbyHasACopyAtTheCommitOfAMove() {
    moveUntilCommit();
    cluster.waitUntil(
        "site c knows of the move",
        5_000 * MS,
        () -> fixture.getMap().getSites().getFirst().isHosted());
    fixture.destroySite("b");
    SiteTakeover.Result first = cluster.waitForResult(fixture.startTakeover("b"));
    SiteTakeover.Result second = cluster.waitForResult(fixture.startTakeover("a"));
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(Math.min(first.completeUnixMs(), second.completeUnixMs()));
  }

  @Test
  void aMoveIsRefusedWhileTheNextStandbyIsCutOff() {
    cluster.getNetwork().isolate("c");
    AdminClient admin = cluster.createAdminClient("a").withRetryTimeout(5_000 * MS);
    assertThatThrownBy(
            () -> cluster.waitForResult(new SiteMove(admin, fixture.getMap(), "a", "b").moveSite()))
        .hasMessageContaining("site c, the next standby of site a");
    topology.checkSaving(0, 3, 9);
    SiteMove move =
        new SiteMove(cluster.createAdminClient("a"), fixture.getMap(), "a", "b").skipNextStandby();
    assertThat(cluster.waitForResult(move.moveSite()).getSites().getFirst().getHostName())
        .isEqualTo("b");
  }

  @Test
  void aTakeoverIsRefusedWhileAMinorityOfTheHostRuns() {
    takeOverSite("a", null);
    cluster.getNode("b-1").kill();
    cluster.getNode("b-2").kill();
    SiteTakeover takeover =
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", null);
    assertThatThrownBy(() -> cluster.waitForResult(takeover.describeTakeover()))
        .hasMessageContaining("reaches [b-3]");
  }

  @Test
  void theHoldersOfALostSiteRepairEachOthersCopy() {
    fixture.destroySite("a");
    cluster.getNode("b-1").kill();
    for (String name : List.of("b-2", "b-3")) {
      SimulatedNode holder = cluster.getNode(name);
      holder.losePower();
      Map<String, byte[]> image = new HashMap<>(holder.getDisk().captureImage());
      assertThat(image.remove("standby-0")).isNotNull();
      holder.getDisk().restoreImage(image);
      holder.start();
      fixture.world.runFor(5_000 * MS);
    }
    cluster.getNode("b-1").start();
    SiteTakeover.Result result = cluster.waitForResult(fixture.startTakeover("a"));
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "standby", "backup"})
  void theChangeArchiveSurvivesANewEpoch(String origin) {
    Backup oldBackup = fixture.writeBackup(new HashMap<>());
    topology.draft.transformers[12] = 0;
    topology.applyDraft();
    Backup newBackup = origin.equals("backup") ? fixture.writeBackup(new HashMap<>()) : null;
    fixture.world.runFor(10_000 * MS);
    List<ArchiveKey> keys = listArchiveKeys();
    assertThat(keys).anyMatch(key -> key.kind() == ArchiveKey.Kind.STATES);
    if (origin.equals("move")) {
      cluster.waitForResult(fixture.startMove("b", "c"));
    } else {
      SiteTakeover.Result result = takeOverSite("b", newBackup);
      GridDraft.SITES.forEach(
          site -> topology.getGateway(site).replayReadings(result.completeUnixMs()));
    }
    assertThat(listArchiveKeys()).containsAll(keys);

    SiteTakeover.Result result = takeOverSite("a", oldBackup);
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
  }

  @Test
  void aViewBehindAStoppedFeedHasAFeedAgeAfterATakeover() {
    topology.getGateway("a").kill();
    fixture.world.runFor(12_000 * MS);
    takeOverSite("a", null);
    fixture.world.runFor(5_000 * MS);
    assertThat(topology.getFreshness("c", "region/R0").reason()).isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(topology.getFreshness("c", "region/R0").feedAgeMs()).isBetween(17_000L, 40_000L);
  }

  @Test
  void aMoveNeedsOnlyTheRunningCandidatesOfTheNextStandby() {
    cluster.waitForResult(
        fixture
            .createMembershipEditor()
            .addNodes(cluster.addNodes("c", 2).stream().map(SimulatedNode::getInfo).toList()));
    fixture.world.runFor(10_000 * MS);
    cluster.getNode("c-2").kill();
    cluster.getNode("c-3").kill();
    cluster.waitForResult(fixture.startMove("a", "b"));
    assertThat(fixture.getStandbyReport(cluster.getNode("c-4")).hasIntactCopy()).isTrue();
    topology.checkConvergence();
  }

  @Test
  void aMeterFromTheArchiveStaysBehindItsStoppedFeed() {
    Backup oldBackup = fixture.writeBackup(new HashMap<>());
    GridDraft.SITES.forEach(site -> topology.getGateway(site).kill());
    fixture.world.runFor(7_000 * MS);
    topology.draft.transformers[12] = 0;
    topology.applyDraft();
    takeOverSite("a", oldBackup);
    fixture.world.runFor(10_000 * MS);
    assertThat(topology.getFreshness("c", "meter/M12").reason()).isEqualTo(StaleReason.FEED_BEHIND);
  }

  /** M12 stays in the transit feed, because its feed has stopped. */
  @Test
  void aStoppedFeedHasAnAgeAfterATakeover() {
    GridDraft.SITES.forEach(site -> topology.getGateway(site).kill());
    fixture.world.runFor(7_000 * MS);
    topology.draft.transformers[12] = 0;
    topology.applyDraft();
    takeOverSite("a", fixture.writeBackup(new HashMap<>()));
    fixture.world.runFor(10_000 * MS);
    assertThat(topology.getFreshness("c", "meter/M0").feedAgeMs()).isGreaterThan(17_000);
    long movedAgeMs = topology.getFreshness("c", "meter/M12").feedAgeMs();
    assertThat(movedAgeMs).isGreaterThan(17_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b-1", "b-3"})
  void aMoveFinishesIfADestinationNodeDiesAtItsCommit(String nodeName) {
    moveUntilCommit();
    cluster.getNode(nodeName).losePower();
    fixture.world.runFor(4_000 * MS);
    topology.checkSaving(0, 3, 9);
    topology.checkConvergence();
  }

  @Test
  void aVoteRequestDoesNotDisplaceASeedThatIsNotInstalledYet() {
    Map<String, byte[]> image = cluster.getNode("b-1").getDisk().captureImage();
    moveUntilCommit();
    cluster.getNode("b-3").getDisk().stallSyncs(2_000 * MS);
    fixture.world.runFor(1_000 * MS);
    cluster.getNode("b-1").losePower();
    cluster.getNode("b-1").getDisk().restoreImage(image);
    cluster.getNode("b-1").start();
    fixture.world.runFor(4_000 * MS);
    topology.checkSaving(0, 3, 9);
    topology.checkConvergence();
  }

  @Test
  void aHostWithALostDiskTakesOverItsOwnStandby() {
    SiteTakeover.Result first = takeOverSite("b", null);
    fixture.world.runFor(4_000 * MS);
    fixture.destroySite("a");
    cluster.listNodes("c").forEach(SimulatedNode::losePower);
    cluster.getNode("c-3").getDisk().erase();
    cluster.listNodes("c").forEach(SimulatedNode::start);
    fixture.world.runFor(1_000 * MS);
    cluster.waitForResult(fixture.startTakeover("a"));
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(first.completeUnixMs() - 10_000);
  }

  @Test
  void aTakeoverThatIsRepeatedAfterItsCommitReportsTheSameTime() {
    SiteTakeover.Result first = takeOverSite("a", null);
    SiteTakeover.Result repeated = cluster.waitForResult(fixture.startTakeover("a"));
    assertThat(repeated.completeUnixMs()).isEqualTo(first.completeUnixMs());
    assertThat(repeated.map().getSites().getFirst().epoch())
        .isEqualTo(first.map().getSites().getFirst().epoch());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settingsThatATakeoverDropsConverge(boolean setsAgain) {
    cluster.getNetwork().isolate("b");
    changeSilenceTimeout("a", 50_000);
    changeSilenceTimeout("a", 60_000);
    fixture.world.runFor(2_000 * MS);
    fixture.destroySite("a");
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("b"), getMap("b-1"), "a", null).takeOverSite());
    if (setsAgain) {
      changeSilenceTimeout("b", 30_000);
    }
    cluster.getNetwork().heal();
    fixture.world.runFor(8_000 * MS);

    long expectedMs = setsAgain ? 30_000 : 60_000;
    for (SimulatedNode node : cluster.listNodes()) {
      assertThat(getMap(node.getName()).getSettings().silentAfterMs())
          .as(node.getName())
          .isEqualTo(expectedMs);
    }
    for (SiteMap site : fixture.getMap().getSites()) {
      int partitionId = site.partitions().getFirst().id();
      PartitionHost host =
          Objects.requireNonNull(cluster.findOwner(partitionId)).getNode().getPartitionHost();
      assertThat(
              Objects.requireNonNull(host.findOwner(partitionId))
                  .getGraph()
                  .getSettings()
                  .silentAfterMs())
          .as(site.name())
          .isEqualTo(expectedMs);
    }
  }

  @Test
  void aSettingIsCommittedToTheCatalogOfAHostedSite() {
    cluster.waitForResult(fixture.startMove("a", "b"));
    assertThat(changeSilenceTimeout("b", 30_000).name()).isEqualTo("a");
  }

  /** Changes it in the catalog of site a, as an operator in {@code operatorSite}. */
  private SiteMap changeSilenceTimeout(String operatorSite, long timeoutMs) {
    ClusterMap map = getMap(operatorSite + "-1");
    return cluster.waitForResult(
        cluster
            .createAdminClient(operatorSite)
            .changeSettings(
                map,
                map.getSites().getFirst(),
                Map.of("silent_after_ms", Long.toString(timeoutMs))));
  }

  private ClusterMap getMap(String nodeName) {
    return Objects.requireNonNull(cluster.getNode(nodeName).getNode().getDirectory().getMap());
  }

  private void moveUntilCommit() {
    var unused = fixture.startMove("a", "b");
    cluster.waitUntil(
        "the move is committed",
        10_000 * MS,
        () -> cluster.getNewestMap("a").getSites().getFirst().isHosted());
  }

  private SiteTakeover.Result takeOverSite(String site, @Nullable Backup backup) {
    fixture.destroySite(site);
    return cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), site, backup)
            .takeOverSite());
  }

  private List<ArchiveKey> listArchiveKeys() {
    return cluster.waitForResult(
        cluster
            .createAdminClient("c")
            .callCatalog(
                fixture.getMap().getSites().get(1),
                AdminMethods.LIST_ARCHIVE,
                new WireWriter(0),
                reply -> reply.readList(ArchiveKey::read)));
  }
}
