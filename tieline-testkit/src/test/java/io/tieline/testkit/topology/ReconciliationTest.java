package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.grid.topology.GridGraph;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a is set back to before topology changes, with a further fault or a gap in the archives. */
@Tag("slow")
final class ReconciliationTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;
  private final Backup backup = fixture.writeBackup(new HashMap<>());

  @Test
  void aRestoredSiteServesNothingUntilEverySiteHasAnswered() {
    topology.draft.transformers[0] = 4;
    topology.draft.sites[1] = "b";
    topology.applyDraft();
    fixture.destroySite("a");
    cluster.getNetwork().isolate("c");
    fixture.world.runFor(1_000 * MS);
    long version = topology.getSnapshot("b", "transformer/T0").getVersion();
    int acknowledgedCount = countAcknowledged(1);

    SiteTakeover.Result result = takeOverSite();
    fixture.world.runFor(15_000 * MS);

    assertThat(countAcknowledged(1)).isEqualTo(acknowledgedCount);
    assertThat(topology.getSnapshot("b", "transformer/T0").getVersion()).isEqualTo(version);
    assertThat(listProblems()).anyMatch(problem -> problem.contains("waiting for the sites [c]"));
    topology.checkSaving(0, 3, 12);
    cluster.getNetwork().heal();
    checkExactAndHealthy(result);
  }

  @Test
  void aMeterKeepsTheStateThatOnlyAnUnreachableSiteHasArchived() {
    topology.draft.transformers[21] = 1;
    topology.applyDraft();
    fixture.destroySite("a");
    cluster.getNetwork().isolate("c");

    SiteTakeover.Result result = takeOverSite();
    fixture.world.runFor(15_000 * MS);
    cluster.getNetwork().heal();

    checkExactAndHealthy(result);
  }

  @Test
  void aSiteServesAfterItsVerificationIsSkippedAndReportsTheReadingsThatItDiscards() {
    cluster.getNetwork().isolate("b");
    topology.draft.transformers[0] = 6;
    topology.applyDraftFrom("a");
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    cluster.getNetwork().isolate("c");
    SiteTakeover.Result result = takeOverSite();

    cluster.waitForResult(
        LossAcknowledgement.skipVerification(cluster.createAdminClient("b"), result.map(), "a"));
    fixture.world.runFor(5_000 * MS);

    topology.checkSaving(0, 1, 9);
    cluster.getNetwork().heal();
    fixture.waitUntilFresh(15_000);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).containsExactly(locateTransformer(0));
  }

  @Test
  void aRolledBackSiteReportsTheReadingsThatItsReconciliationDiscards() {
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    Runnable rollback = topology.captureDisks("a");
    topology.draft.transformers[0] = 4;
    topology.applyDraft();
    cluster.getNetwork().isolate("a");
    rollback.run();
    cluster.confirmSite(cluster.listNodes("a").getFirst());
    fixture.world.runFor(5_000 * MS);
    // The restart discards every row that could reveal the rollback by its version.
    for (String site : List.of("b", "c")) {
      topology.captureDisks(site).run();
    }

    cluster.getNetwork().heal();

    fixture.waitUntilFresh(20_000);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).contains(locateTransformer(0));
  }

  @Test
  void aChangeDuringACutIsArchivedAfterTheHeal() {
    cluster.getNetwork().isolate("a");
    topology.draft.transformers[0] = 1;
    topology.applyDraftFrom("a");
    topology.healAndWaitForRepair();
    fixture.destroySite("a");

    checkExactAndHealthy(takeOverSite());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aMeterThatWasRemovedAndAddedAgainStartsEmpty(int transformer) {
    topology.checksUpdates = false;
    topology.getGateway("a").stop();
    topology.draft.transformers[0] = -1;
    topology.applyDraft();
    topology.draft.transformers[0] = transformer;
    topology.applyDraft();
    fixture.destroySite("a");

    takeOverSite();
    fixture.world.runFor(8_000 * MS);

    assertThat(topology.getFreshness("c", "meter/M0").ageMs()).isBetween(0L, 1_000L);
    assertThat(topology.getSnapshot("c", "meter/M0").getField("reading_count")).isZero();
    assertThat(topology.getSnapshot("c", "meter/M1").getField("reading_count")).isPositive();
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void aTransformerThatWasRemovedAndAddedAgainStartsEmpty() {
    topology.checksUpdates = false;
    topology.draft.ratingsVa[1] = 1;
    topology.applyDraft();
    topology.getGateway("a").stop();
    fixture.world.runFor(1_000 * MS);
    assertThat(topology.getSnapshot("c", "transformer/T1").getField("overload_count")).isOne();
    Backup overloadedBackup = fixture.writeBackup(new HashMap<>());
    topology.draft.removeTransformer(1);
    topology.applyDraft();
    topology.draft.transformers[3] = 1;
    topology.applyDraft();
    fixture.destroySite("a");

    takeOverSite("a", overloadedBackup, "b");
    fixture.world.runFor(8_000 * MS);

    assertThat(topology.getFreshness("c", "transformer/T1").ageMs()).isBetween(0L, 1_000L);
    assertThat(topology.getSnapshot("c", "transformer/T1").getField("overload_count")).isZero();
    assertThat(listProblems()).isEmpty();
  }

  @Test
  void aSecondTakeoverFromOneBackupKeepsTheStateOfAMovedMeter() {
    topology.draft.transformers[21] = 1;
    topology.applyDraft();
    fixture.destroySite("a");
    takeOverSite();
    fixture.waitUntilFresh(15_000);
    fixture.destroySite("b");

    cluster.waitForResult(fixture.startTakeover("b"));
    takeOverSite("a", backup, "c");

    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
  }

  @Test
  void aTakeoverRecreatesAPartitionThatOnlyAnUnreachableSiteKnew() {
    cluster.getNetwork().isolate("b");
    splitPartition();
    topology.draft.transformers[0] = 6;
    topology.draft.transformers[18] = 1;
    topology.applyDraftFrom("a");
    fixture.destroySite("a");

    SiteTakeover.Result result = takeOverSite();
    cluster.getNetwork().heal();

    checkExactAndHealthy(result);
  }

  @Test
  void aRollbackToBeforeASplitRecreatesTheNewPartition() {
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    long readingCount = topology.getSnapshot("c", "substation/S0").getField("reading_count");
    Runnable rollback = topology.captureDisks("a");
    splitPartition();
    fixture.world.runFor(1_000 * MS);
    int sentCount = topology.getGateway("a").getSentCount(0);

    rollback.run();
    fixture.world.runFor(3_000 * MS);

    fixture.waitUntilFresh(20_000);
    int laterCount = topology.getGateway("a").getSentCount(0) - sentCount;
    topology.checkSaving(0, 3, 6, 9);
    assertThat(topology.getSnapshot("c", "substation/S0").getField("reading_count"))
        .isGreaterThanOrEqualTo(readingCount + 6L * laterCount);
    assertThat(topology.planDraft(topology.createEditor("c")).edits()).isEmpty();
  }

  @Test
  void aRollbackToBeforeAnInterruptedSplitRecreatesTheEmptyPartition() {
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    Runnable rollback = topology.captureDisks("a");
    cluster.waitForResult(
        new PartitionCreator(cluster.createAdminClient("a"), getMap("a"))
            .createPartitions(getMap("a").getSites().getFirst(), 1, 1));
    fixture.world.runFor(1_000 * MS);

    rollback.run();
    fixture.world.runFor(15_000 * MS);

    assertThat(listProblems()).allMatch(problem -> problem.startsWith("lost acknowledged writes"));
    splitPartition();
    fixture.waitUntilFresh(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostMoveWhoseVersionWasUsedAgainIsReplayed(boolean movesTransformer) {
    topology.draft.transformers[0] = 6;
    topology.draft.transformers[21] = 2;
    topology.draft.sites[1] = movesTransformer ? "c" : "a";
    GridDraft lostDraft = new GridDraft();
    lostDraft.copyFrom(topology.draft);

    loseDraftAndMoveMeterWithoutSiteC(1);

    topology.draft.copyFrom(lostDraft);
    topology.draft.transformers[1] = 4;
    topology.recordDraft();
    fixture.waitUntilFresh(20_000);
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
    assertThat(fixture.getStatus().listPartitionsWithLoss()).contains(locateTransformer(0));
  }

  @Test
  void aMeterThatWasMovedAgainAfterALostMoveGetsOneOwnerAndIsReported() {
    topology.draft.transformers[0] = 6;

    loseDraftAndMoveMeterWithoutSiteC(0);

    fixture.world.runFor(15_000 * MS);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).contains(locateTransformer(0));
    assertThat(
            cluster
                .waitForResult(topology.createEditor("c").readTopology())
                .toCompleteGraph()
                .countSources())
        .isEqualTo(24);
    topology.applyDraftFrom("c");
    fixture.waitUntilFresh(15_000);
  }

  @Test
  void aMovedMeterKeepsItsStateIfBothSitesAreTakenOverFromOneBackup() {
    topology.draft.transformers[12] = 0;
    topology.applyDraft();
    fixture.world.runFor(1_000 * MS);
    fixture.destroySite("b");
    takeOverSite("b", backup, "c");
    fixture.waitUntilFresh(15_000);
    fixture.destroySite("a");

    takeOverSite("a", backup, "c");

    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnedMeterWithoutItsExportIsReportedAndNotRevived(boolean removesMeter) {
    topology.checksUpdates = false;
    topology.getGateway("a").stop();
    for (int transformer : new int[] {removesMeter ? -1 : 0, 4, 0}) {
      topology.draft.transformers[0] = transformer;
      topology.applyDraft();
    }
    fixture.waitUntilExportsAreReleased();
    fixture.destroySite("a");
    evictExports();

    takeOverSite();
    fixture.world.runFor(8_000 * MS);

    assertThat(fixture.getStatus().listPartitionsWithLoss()).containsExactly(locateTransformer(0));
    assertThat(topology.getSnapshot("c", "meter/M0").getField("reading_count") == 0)
        .isEqualTo(removesMeter);
  }

  @Test
  void theOtherMetersOfALostChangeThatConflictsWithALaterOneGetTheirOwners() {
    stopGateways();
    topology.draft.transformers[0] = 6;
    topology.draft.transformers[21] = 2;

    loseDraftAndMoveMeterWithoutSiteC(0);

    fixture.world.runFor(15_000 * MS);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).isNotEmpty();
    checkOwnersAndReapplyDraft(21);
  }

  @Test
  void theOtherMetersOfALostChangeGetTheirOwnersWhileGatewaysRun() {
    MeterGateway gateway = topology.getGateway("c");
    long initialCount = gateway.countAcknowledged(21, fixture.world.getTimeNs());
    topology.draft.transformers[0] = 6;
    topology.draft.transformers[21] = 2;

    loseDraftAndMoveMeterWithoutSiteC(0);

    // Site a acknowledged readings of M21 between the move and its destruction.
    long maxLostCount = gateway.countAcknowledged(21, fixture.world.getTimeNs()) - initialCount;
    fixture.world.runFor(15_000 * MS);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).isNotEmpty();
    checkOwnersAndReapplyDraft();
    fixture.world.runFor(2_000 * MS);
    topology.checkSaving(0, 21);
    stopGateways();
    long finalCount = gateway.countAcknowledged(21, fixture.world.getTimeNs());
    assertThat(topology.getSnapshot("c", "meter/M21").getField("reading_count"))
        .isBetween(finalCount - maxLostCount, finalCount);
  }

  /** With {@code lostVersionIsHigher}, a version reveals the lost change. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theViewsOfALostChangeAndOfALaterOneKeepTheirMeters(boolean lostVersionIsHigher) {
    stopGateways();
    if (lostVersionIsHigher) {
      cluster.getNetwork().isolate("c");
      topology.draft.transformers[18] = 7;
      topology.applyDraftFrom("c");
      cluster.getNetwork().heal();
    }
    addTransformerToSiteA(8, 21);

    loseDraftAndChangeWithoutSiteC(() -> addTransformerToSiteA(9, 12));

    fixture.world.runFor(15_000 * MS);
    checkOwnersAndReapplyDraft(12, 21);
  }

  @Test
  void aConflictWithTheSecondOfTwoLostChangesLeavesOneOwner() {
    stopGateways();
    cluster.getNetwork().isolate("b");
    topology.draft.transformers[21] = 2;
    topology.applyDraftFrom("a");
    topology.draft.transformers[7] = 6;

    loseDraftAndMoveMeterWithoutSiteC(7);

    fixture.world.runFor(15_000 * MS);
    checkOwnersAndReapplyDraft(21);
  }

  @Test
  void aMeterFollowsItsNewTransformerThatALostChangeHadMoved() {
    stopGateways();
    topology.draft.sites[1] = "c";

    loseDraftAndChangeWithoutSiteC(() -> topology.draft.transformers[12] = 1);

    fixture.world.runFor(15_000 * MS);
    assertThat(PartitionInfo.getSiteIndex(locateTransformer(1))).isEqualTo(2);
    checkOwnersAndReapplyDraft(12);
  }

  @Test
  void aMeterOfALostChangeKeepsItsStateIfALaterOneRemovesItsTransformer() {
    stopGateways();
    topology.draft.transformers[21] = 2;

    loseDraftAndChangeWithoutSiteC(() -> topology.draft.removeTransformer(2));

    fixture.world.runFor(15_000 * MS);
    checkOwnersAndReapplyDraft(21);
  }

  /**
   * Checks that every meter of the draft has one owner, and that {@code meters} have their
   * readings.
   */
  private void checkOwnersAndReapplyDraft(int... meters) {
    assertThat(
            cluster
                .waitForResult(topology.createEditor("c").readTopology())
                .toCompleteGraph()
                .countSources())
        .as("meters with an owner")
        .isEqualTo(Arrays.stream(topology.draft.transformers).filter(index -> index >= 0).count());
    for (int meter : meters) {
      assertThat(topology.getFreshness("c", "meter/M" + meter).ageMs()).isBetween(0L, 1_000L);
      assertThat(topology.getSnapshot("c", "meter/M" + meter).getField("reading_count"))
          .isPositive()
          .isEqualTo(
              GridDraft.SITES.stream()
                  .mapToLong(site ->
                      topology.getGateway(site).countAcknowledged(meter, fixture.world.getTimeNs()))
                  .sum());
    }
    assertThat(topology.applyDraftFrom("c").diff().isPreliminary()).isFalse();
    assertThat(topology.planDraft(topology.createEditor("c")).edits()).isEmpty();
  }

  @Test
  void aCommandWhoseChangeIsAbandonedReturnsOnlyAfterItsReplay() {
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
    Runnable rollback = topology.captureDisks("b");
    int destinationId = locateTransformer(4);
    topology.draft.transformers[0] = 4;
    TopologyEditor editor = topology.createEditor("c");
    TopologyPlan plan = topology.planDraft(editor);
    CompletableFuture<Boolean> result = editor.applyPlan(plan);
    topology.waitForPhase(plan, locateTransformer(0), ChangeStatus.Phase.FROZEN);

    rollback.run();
    cluster.waitForResult(result);

    ChangeStatus status = Objects.requireNonNull(topology.findStatus(destinationId));
    assertThat(status.version()).isGreaterThan(plan.version());
    assertThat(status.phase()).isGreaterThanOrEqualTo(ChangeStatus.Phase.SITE_RELEASED);
  }

  @Test
  void anOriginRetainsAnEvictedStateUntilTheStandbyHasItsDestination() {
    topology.draft.transformers[21] = 1;
    topology.applyDraft();
    fixture.destroySite("a");
    evictExports();
    fixture.world.runFor(10_000 * MS);

    takeOverSite();

    fixture.waitUntilFresh(15_000);
    fixture.waitUntilExportsAreReleased();
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
    assertThat(fixture.getStatus().listPartitionsWithLoss()).isEmpty();
  }

  @Test
  void anEvictedStateIsReportedAsALoss() {
    topology.draft.transformers[21] = 1;
    topology.applyDraft();
    fixture.waitUntilExportsAreReleased();
    fixture.destroySite("a");
    evictExports();

    takeOverSite();

    fixture.waitUntilFresh(15_000);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).containsExactly(locateTransformer(1));
  }

  @Test
  void anEvictedMoveIsReportedAndRepairedByTheWholeFile() {
    topology.draft.transformers[0] = 4;
    topology.applyDraft();
    fixture.world.runFor(1_000 * MS);
    fixture.destroySite("a");
    evictArchive("b");
    evictArchive("c");
    int acknowledgedCount = countAcknowledged(1);

    takeOverSite();
    fixture.world.runFor(10_000 * MS);

    assertThat(listProblems())
        .anyMatch(problem -> problem.contains("apply the whole topology file"));
    assertThat(countAcknowledged(1)).isEqualTo(acknowledgedCount);
    assertThatThrownBy(
            cluster.waitForResult(topology.createEditor("c").readTopology())::toReconciledGraph)
        .hasMessageContaining("have lost a topology change");
    assertThat(topology.applyDraftFrom("c").diff().isPreliminary()).isTrue();
    topology.applyDraftFrom("c");
    fixture.waitUntilFresh(15_000);
    assertThat(fixture.getStatus().listPartitionsWithLoss()).contains(locateTransformer(0));
  }

  /** T0 changes its substation twice, and only the second change is archived. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aLostRelinkingAfterAnEvictedOneCountsNoTransformerTwice(int firstSubstation) {
    topology.checksUpdates = false;
    topology.draft.substations[0] = firstSubstation;
    topology.applyDraft();
    fixture.world.runFor(1_000 * MS);
    GridDraft.SITES.forEach(this::evictArchive);
    topology.draft.substations[0] = 1 + firstSubstation % 2;
    topology.applyDraft();
    fixture.world.runFor(1_000 * MS);
    fixture.destroySite("a");

    takeOverSite();
    fixture.world.runFor(15_000 * MS);

    Graph graph =
        cluster.waitForResult(topology.createEditor("c").readTopology()).toCompleteGraph();
    Map<ActorAddress, Long> masks =
        GridDraft.computeMasks(
            GridGraph.build(GridGraph.extractTopology(graph), GridDraft.SITES, Map.of()));
    for (ViewDefinition view : graph.views()) {
      String address = view.address().toString();
      assertThat(topology.getFreshness("c", address).reason()).as(address).isNull();
      assertThat(topology.getSnapshot("c", address).getField("meter_count"))
          .as(address)
          .isEqualTo(Long.bitCount(masks.getOrDefault(view.address(), 0L)));
    }
    assertThat(fixture.getStatus().listPartitionsWithLoss()).contains(locateTransformer(0));
  }

  /**
   * Applies the draft in sites a and c, and loses it in a. Then moves {@code meter} to b, and
   * heals.
   */
  private void loseDraftAndMoveMeterWithoutSiteC(int meter) {
    loseDraftAndChangeWithoutSiteC(() -> topology.draft.transformers[meter] = 4);
  }

  private void loseDraftAndChangeWithoutSiteC(Runnable draftEditor) {
    topology.checksUpdates = false;
    cluster.getNetwork().isolate("b");
    topology.applyDraftBesideRelinking("a");
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    cluster.getNetwork().isolate("c");
    SiteTakeover.Result result = takeOverSite();
    cluster.waitForResult(
        LossAcknowledgement.skipVerification(cluster.createAdminClient("b"), result.map(), "a"));
    topology.draft.copyFrom(new GridDraft());
    draftEditor.run();
    topology.applyDraftFrom("b");
    cluster.getNetwork().heal();
  }

  private void addTransformerToSiteA(int transformer, int meter) {
    topology.draft.sites[transformer] = "a";
    topology.draft.transformers[meter] = transformer;
  }

  private void stopGateways() {
    topology.checksUpdates = false;
    GridDraft.SITES.forEach(site -> topology.getGateway(site).stop());
    fixture.world.runFor(1_000 * MS);
  }

  private SiteTakeover.Result takeOverSite() {
    return takeOverSite("a", backup, "b");
  }

  private SiteTakeover.Result takeOverSite(String site, Backup source, String operatorSite) {
    return cluster.waitForResult(
        new SiteTakeover(
                cluster.createAdminClient(operatorSite), getMap(operatorSite), site, source)
            .takeOverSite());
  }

  private ClusterMap getMap(String site) {
    return Objects.requireNonNull(
        cluster.listNodes(site).getFirst().getNode().getDirectory().getMap());
  }

  private void splitPartition() {
    cluster.waitForResult(
        new PartitionSplitter(cluster.createAdminClient("a"), getMap("a"), message -> {})
            .splitPartition(locateTransformer(0), 2));
  }

  /** Writes a record that exceeds the archive's limit on partition ids, and so evicts all. */
  private void evictArchive(String site) {
    writeRecord(
        site,
        new ArchiveKey(0, 0, ArchiveKey.Kind.STATES, Collections.nCopies(200_001, 0), 0),
        new byte[0]);
  }

  /** Leaves only the edits in the archives of sites b and c. */
  private void evictExports() {
    Map<ArchiveKey, byte[]> edits = new LinkedHashMap<>();
    for (ArchiveKey key :
        callCatalog(
            "b",
            AdminMethods.LIST_ARCHIVE,
            new WireWriter(0),
            reply -> reply.readList(ArchiveKey::read))) {
      if (key.kind() == ArchiveKey.Kind.EDITS) {
        edits.put(
            key,
            callCatalog(
                "b",
                AdminMethods.READ_ARCHIVE,
                key.write(new WireWriter()),
                WireReader::readBytes));
      }
    }
    evictArchive("b");
    evictArchive("c");
    edits.forEach((key, bytes) -> writeRecord("b", key, bytes));
  }

  private void writeRecord(String site, ArchiveKey key, byte[] bytes) {
    callCatalog(
        site,
        AdminMethods.WRITE_ARCHIVE,
        key.write(new WireWriter()).writeBytes(bytes),
        reply -> true);
  }

  private <T> T callCatalog(
      String site, String method, WireWriter body, Function<WireReader, T> decoder) {
    return cluster.waitForResult(
        cluster
            .createAdminClient(site)
            .callCatalog(
                Objects.requireNonNull(getMap(site).findSite(site)), method, body, decoder));
  }

  private int locateTransformer(int number) {
    return cluster.locatePartition(ActorAddress.parse("transformer/T" + number));
  }

  private int countAcknowledged(int meter) {
    return topology.getGateway("a").countAcknowledged(meter, fixture.world.getTimeNs());
  }

  /** Returns the problems of the groups of site a. */
  private List<String> listProblems() {
    return cluster
        .waitForResult(
            ClusterStatus.collectSite(
                cluster.createAdminClient("b"), getMap("b").getSites().getFirst()))
        .groups()
        .stream()
        .flatMap(group -> group.problems().stream())
        .toList();
  }

  private void checkExactAndHealthy(SiteTakeover.Result result) {
    fixture.waitUntilFresh(20_000);
    fixture.checkExactAfterReplay(result.completeUnixMs());
    assertThat(listProblems()).isEmpty();
  }
}
