package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.operation.UnsalvagedHistoryException;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.store.SegmentName;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import io.tieline.testkit.simulation.oracle.RemovalRefusalChecker;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Forks the history of site a under load. No gateway sends an acknowledged reading again, so only
 * the salvage can make the counts exact.
 */
@Tag("slow")
final class SalvageTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedWorld world = fixture.world;
  private final List<SimulatedNode> nodes = cluster.listNodes("a");
  private final SimulatedSalvage salvage = new SimulatedSalvage(cluster, "c");

  SalvageTest() {
    topology.checksUpdates = false;
    topology.stopRepeatedReadings();
  }

  @Test
  void directoriesRepairATakeoverOfARunningSite() {
    takeOverRunningSite();
    Map<String, byte[]> image = nodes.getFirst().getDisk().captureImage();

    SalvageReport first = salvageDirectories(SalvageOptions.DEFAULT);
    SalvageReport second = salvageDirectories(SalvageOptions.DEFAULT);

    assertThat(first.isComplete()).as("%s", first).isTrue();
    assertThat(first.savedCount()).isGreaterThan(1_000);
    assertThat(second)
        .isEqualTo(
            new SalvageReport(0, first.savedCount() + first.duplicateCount(), Map.of(), List.of()));
    assertThat(nodes.getFirst().getDisk().captureImage()).containsExactlyEntriesOf(image);
    topology.checkConvergence();
  }

  @Test
  void aMovedMeterGetsItsReadingsAndAReaddedOneDoesNot() {
    topology.draft.transformers[24] = 0;
    topology.applyDraft();
    takeOverRunningSite();
    topology.draft.transformers[0] = -1;
    topology.draft.transformers[24] = 6;
    topology.applyDraftFrom("c");
    assertThat(salvageDirectories(SalvageOptions.DEFAULT).rejectedCounts())
        .containsOnlyKeys("unknown_source");
    topology.getGateway("a").stop();
    cluster.waitUntil("every reading has a result", 10_000 * MS, topology.getGateway("a")::isIdle);
    topology.draft.transformers[0] = 0;
    topology.applyDraftFrom("c");

    SalvageReport report = salvageDirectories(SalvageOptions.DEFAULT);

    assertThat(report.savedCount()).isZero();
    assertThat(report.rejectedCounts()).containsOnlyKeys(SalvageReport.FORMER_DEVICE);
    assertThat(fixture.countLostReadings(24)).isZero();
    SalvageReport forced = salvageDirectories(new SalvageOptions(true, false));
    assertThat(forced.isComplete()).as("%s", forced).isTrue();
    assertThat(forced.savedCount()).isPositive();
    assertThat(StoredReadings.listSequences(new StoredReadings(topology).waitForPage(0)))
        .as("the readings of a segment that the cluster still lists")
        .contains(1, 2, 3);
  }

  @Test
  void aMeterThatIsAddedAgainDuringASalvageGetsNoFormerReading() {
    takeOverRunningSite();
    topology.getGateway("a").stop();
    cluster.waitUntil("every reading has a result", 10_000 * MS, topology.getGateway("a")::isIdle);
    SimulatedDisk disk = nodes.getFirst().getDisk();
    SimulatedClient firstOperator = cluster.addClient("c");
    long lostCount = fixture.countLostReadings(0);
    CompletableFuture<?> firstRun =
        salvage.startDirectorySalvage(firstOperator, disk, SalvageOptions.DEFAULT);
    cluster.waitUntil(
        "a reading is salvaged", 10_000 * MS, () -> fixture.countLostReadings(0) < lostCount);
    long savingFrameCount = firstOperator.getLoop().getSentFrameCount();
    cluster.waitForResult(firstRun);

    // Each further run pauses one frame earlier, while another meter is replaced.
    for (int meter = 0; meter < 12; meter++) {
      SimulatedClient operator = cluster.addClient("c");
      CompletableFuture<?> run =
          salvage.startDirectorySalvage(operator, disk, SalvageOptions.DEFAULT);
      long frameCount = savingFrameCount - meter;
      cluster.waitUntil(
          "the salvage sends its frames",
          10_000 * MS,
          () -> run.isDone() || operator.getLoop().getSentFrameCount() >= frameCount);
      operator.getLoop().pause();
      for (int transformer : List.of(-1, meter / 3)) {
        topology.draft.transformers[meter] = transformer;
        topology.applyDraftFrom("c");
      }
      operator.getLoop().resume();
      cluster.waitForResult(run);
    }
    world.runFor(3_000 * MS);

    for (int meter = 0; meter < 12; meter++) {
      assertThat(topology.getSnapshot("b", "meter/M" + meter).getField("reading_count"))
          .as("M%d", meter)
          .isZero();
    }
  }

  @Test
  void aMeterThatTheReconciliationAddsAgainIsTheSameDevice() {
    topology.draft.transformers[24] = 0;
    Runnable rollback = topology.captureDisks("a");
    topology.applyDraft();
    world.runFor(3_000 * MS);
    List<SimulatedDisk> lostDisks = nodes.stream().map(this::copyDisk).toList();
    rollback.run();
    world.runFor(5_000 * MS);
    fixture.waitUntilFresh(30_000);

    for (SimulatedDisk disk : lostDisks) {
      assertThat(salvage.salvageDirectory(disk, SalvageOptions.DEFAULT).rejectedCounts()).isEmpty();
    }
    topology.checkConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 25_000})
  void theReadingsOfAnObsoleteCopyOutliveItsReconciliation(int servingMs) {
    cluster.getNetwork().isolate("b");
    topology.draft.transformers[0] = 6;
    topology.applyDraftFrom("a");
    world.runFor(3_000 * MS);
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    cluster.getNetwork().isolate("c");
    AdminClient admin = cluster.createAdminClient("b");
    ClusterMap map =
        cluster
            .waitForResult(
                new SiteTakeover(admin, cluster.getNewestMap("b"), "a", null).takeOverSite())
            .map();
    cluster.waitForResult(LossAcknowledgement.skipVerification(admin, map, "a"));
    world.runFor(servingMs * MS);
    topology.checkSaving(0);
    cluster.getNetwork().heal();
    fixture.waitUntilFresh(15_000);
    world.runFor(20_000 * MS);
    salvageDirectories(SalvageOptions.DEFAULT);

    SalvageReport report = salvage.salvageHistories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(report.savedCount()).isPositive();
    topology.captureDisks("b").run();
    world.runFor(5_000 * MS);
    assertThat(cluster.listNodes("b")).flatMap(SalvageTest::listDeposedFiles).isEmpty();
    topology.checkConvergence();
  }

  @Test
  void aDeposedHistoryCountsTowardTheHistoryLimitUntilItIsReleased() {
    recoverBesideRunningMajority();
    SegmentInventory inventory =
        nodes.getLast().getNode().getHistoryService().getFiles().getInventory();
    inventory.setMaxBytes(1 << 30);
    assertThat(inventory.getLimitBytes()).isStrictlyBetween(1L << 29, 1L << 30);

    salvage.salvageHistories(SalvageOptions.DEFAULT);
    world.runFor(1_000 * MS);

    assertThat(inventory.getLimitBytes()).isEqualTo(1 << 30);
  }

  @Test
  void deposedHistoriesRepairAForcedRecoveryBesideARunningMajority() {
    recoverBesideRunningMajority();
    // The histories outlast power losses and the recycling of the log's segments.
    for (SimulatedNode node : nodes) {
      node.losePower();
      node.start();
      world.runFor(15_000 * MS);
    }
    assertThat(countDeposedHistories()).isPositive();

    SalvageReport report = salvage.salvageHistories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(report.savedCount()).isGreaterThan(1_000);
    assertThat(countDeposedHistories()).isZero();
    assertThat(nodes).flatMap(SalvageTest::listDeposedFiles).isEmpty();
    topology.checkConvergence();
  }

  @Test
  void anIncompleteSalvageReleasesNothingUnasked() {
    recoverBesideRunningMajority();
    topology.draft.transformers[0] = -1;
    topology.applyDraftFrom("c");

    assertThat(salvage.salvageHistories(SalvageOptions.DEFAULT).rejectedCounts())
        .containsOnlyKeys("unknown_source");
    assertThat(countDeposedHistories()).isEqualTo(2);
    salvage.salvageHistories(new SalvageOptions(false, true));
    assertThat(countDeposedHistories()).isZero();
  }

  @Test
  void aDamagedHistoryIsReportedAndKept() {
    recoverBesideRunningMajority();
    SimulatedNode damaged = nodes.getLast();
    listDeposedFiles(damaged).stream()
        .filter(name -> name.contains(".history-"))
        .forEach(damaged.getDisk().getFiles()::deleteFile);

    assertThat(salvage.salvageHistories(SalvageOptions.DEFAULT).problems())
        .isNotEmpty()
        .allMatch(problem -> problem.endsWith("is missing"));
    assertThat(listDeposedFiles(damaged)).isNotEmpty();
    assertThat(listDeposedFiles(nodes.get(1))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryWithoutItsManifestIsListedAndSalvaged(boolean deletesManifest) {
    recoverBesideRunningMajority();
    long historyCount = countDeposedHistories();
    for (SimulatedNode node : nodes.subList(1, 3)) {
      node.losePower();
      FileOperations files = node.getDisk().getFiles();
      listDeposedFiles(node).stream()
          .filter(name -> !name.contains("."))
          .forEach(deletesManifest ? files::deleteFile : node.getDisk()::flipRandomBit);
      node.start();
      world.runFor(5_000 * MS);
    }
    assertThat(countDeposedHistories()).isEqualTo(historyCount);

    SalvageReport report = salvage.salvageHistories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(nodes).flatMap(SalvageTest::listDeposedFiles).isEmpty();
    topology.checkConvergence();
  }

  @Test
  void aNodeIsRemovedOnlyAfterItsHistoriesAreSalvaged() {
    recoverBesideRunningMajority();
    String name = nodes.getLast().getName();
    cluster.waitForResult(
        fixture.createMembershipEditor().addNode(cluster.addNodes("a", 1).getFirst().getInfo()));

    assertThatThrownBy(
            () -> cluster.waitForResult(fixture.createMembershipEditor().removeNode(name)))
        .hasMessageContaining("run 'tieline cluster salvage'");
    CompletableFuture<Throwable> failure =
        fixture
            .createMembershipEditor()
            .removeNode(name)
            .handle((ignored, cause) -> AdminClient.unwrapFailure(cause));
    UnsalvagedHistoryException refusal =
        (UnsalvagedHistoryException) cluster.waitForResult(failure);
    FileOperations files = nodes.getLast().getDisk().getFiles();
    RemovalRefusalChecker.checkRefusal(refusal, files);

    assertThat(salvage.salvageHistories(SalvageOptions.DEFAULT).isComplete()).isTrue();
    assertThatThrownBy(() -> RemovalRefusalChecker.checkRefusal(refusal, files))
        .hasMessageStartingWith("UNJUSTIFIED_REFUSAL");
    assertThat(cluster.waitForResult(fixture.createMembershipEditor().removeNode(name)).nodes())
        .noneMatch(node -> node.name().equals(name));
  }

  /** The holders do not notice the deletion. After 30 s, the segments count as lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000})
  void aDirectoryBringsTheSegmentsThatTheStandbyLacked(int delayMs) {
    world.runFor(20_000 * MS);
    fixture.destroySite("a");
    deleteSegmentsOfSiteA(cluster.listNodes("b"));
    cluster.waitForResult(fixture.startTakeover("a"));
    world.runFor(delayMs * MS);

    SalvageReport report = salvageDirectories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    topology.checkConvergence();
    new StoredReadings(topology).checkMeter(0, false);
  }

  @Test
  void aDirectoryRestoresTheLostSegmentsThatItHasMerged() {
    takeOverAfterMerge();

    SalvageReport report = salvageDirectories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(report.savedCount()).isGreaterThan(1_000);
    topology.checkConvergence();
    new StoredReadings(topology).checkMeter(0, false);
  }

  /** A moved meter's readings keep their saved times, so the inputs of the merge overlap. */
  @Test
  void aLostSegmentThatCannotBeRebuiltBlocksOnlyItsOwnReadings() {
    world.runFor(10_000 * MS);
    topology.draft.transformers[12] = 0;
    topology.applyDraft();
    takeOverAfterMerge();

    SalvageReport first = salvageDirectories(SalvageOptions.DEFAULT);

    assertThat(first.problems()).isNotEmpty().allMatch(text -> text.contains("acknowledge-loss"));
    assertThat(first.savedCount()).isGreaterThan(1_000);
    assertThat(fixture.countLostReadings(0)).isLessThanOrEqualTo(0);

    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(cluster.createAdminClient("c"), fixture.getMap()));
    SalvageReport second = salvageDirectories(SalvageOptions.DEFAULT);
    assertThat(second.isComplete()).as("%s", second).isTrue();
    topology.checkConvergence();
  }

  /** Takes over from a standby without segment files, which the former nodes have merged. */
  private void takeOverAfterMerge() {
    world.runFor(20_000 * MS);
    cluster.getNetwork().isolate("a");
    List<String> copiedNames = listReadingFiles(cluster.listNodes("b"));
    world.runFor(90_000 * MS);
    assertThat(copiedNames).isNotEmpty().doesNotContainAnyElementsOf(listReadingFiles(nodes));
    fixture.destroySite("a");
    cluster.getNetwork().heal();
    deleteSegmentsOfSiteA(cluster.listNodes("b"));
    cluster.waitForResult(fixture.startTakeover("a"));
    world.runFor(60_000 * MS);
  }

  private static List<String> listReadingFiles(List<SimulatedNode> holders) {
    return holders.stream()
        .flatMap(holder -> holder.getDisk().getFiles().listFiles().stream())
        .filter(fileName ->
            SegmentName.parse(fileName) instanceof SegmentName name
                && PartitionInfo.getSiteIndex(name.groupId()) == 0
                && name.maxSavedMs() != SegmentName.NEVER_EXPIRES_MS)
        .toList();
  }

  private static void deleteSegmentsOfSiteA(List<SimulatedNode> holders) {
    for (SimulatedNode holder : holders) {
      FileOperations files = holder.getDisk().getFiles();
      files.listFiles().stream()
          .filter(fileName ->
              SegmentName.parse(fileName) instanceof SegmentName name
                  && PartitionInfo.getSiteIndex(name.groupId()) == 0)
          .forEach(files::deleteFile);
    }
  }

  /** The leader overwrites a short lost log entry by entry, and a long one with a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {600, 20_000})
  void disksThatReturnAfterARollbackKeepTheirReadings(int lostMs) {
    Runnable rollback = topology.captureDisks("a");
    world.runFor(lostMs * MS);
    List<Map<String, byte[]>> lostImages =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    rollback.run();
    world.runFor(5_000 * MS);
    fixture.waitUntilFresh(30_000);
    for (int index = 0; index < nodes.size(); index++) {
      SimulatedNode node = nodes.get(index);
      node.losePower();
      node.getDisk().restoreImage(lostImages.get(index));
      interruptSettingAside(node, index);
      world.runFor(10_000 * MS);
    }

    SalvageReport report = salvage.salvageHistories(SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(report.savedCount()).isPositive();
    topology.checkConvergence();
  }

  @Test
  void plannedMovesAndFailoversSetNothingAside() {
    for (SimulatedNode node : nodes) {
      node.losePower();
      world.runFor(2_000 * MS);
      node.start();
      cluster.waitUntil("the node is ready", 10_000 * MS, node::isReady);
    }
    cluster.waitForResult(fixture.startMove("a", "b"));
    world.runFor(5_000 * MS);
    cluster.waitForResult(fixture.startMove("a", "a"));
    world.runFor(5_000 * MS);

    assertThat(cluster.listNodes()).flatMap(SalvageTest::listDeposedFiles).isEmpty();
  }

  /**
   * Starts {@code node}, and cuts its power {@code delayMs} after it has begun to set a log aside.
   */
  private void interruptSettingAside(SimulatedNode node, int delayMs) {
    CompletableFuture<Boolean> restart = new CompletableFuture<>();
    world.setLogSink(line -> {
      if (line.contains("setting the history")) {
        world.setLogSink(ignored -> {});
        world.schedule(
            delayMs * 3 * MS / 2,
            () -> {
              node.losePower();
              node.start();
              restart.complete(true);
            });
      }
    });
    node.start();
    cluster.waitForResult(restart);
  }

  private void takeOverRunningSite() {
    world.runFor(10_000 * MS);
    cluster.getNetwork().isolate("a");
    world.runFor(20_000 * MS);
    cluster.waitForResult(fixture.startTakeover("a"));
    world.runFor(5_000 * MS);
    cluster.getNetwork().heal();
    cluster.waitUntil(
        "the former nodes have stopped",
        30_000 * MS,
        () -> nodes.stream().noneMatch(SimulatedNode::isRunning));
    nodes.forEach(SimulatedNode::markRemoved);
    fixture.waitUntilFresh(30_000);
  }

  private void recoverBesideRunningMajority() {
    SimulatedNode isolated = nodes.getFirst();
    cluster.getNetwork().isolate(isolated.getName());
    world.runFor(25_000 * MS);
    ReplicationHost host = isolated.getNode().getReplicationHost();
    for (GroupStatus status : host.getStatuses()) {
      CompletableFuture<String> failure = new CompletableFuture<>();
      host.forceRecovery(
          status, ControlCallback.of(reply -> failure.complete(""), failure::complete));
      assertThat(cluster.waitForResult(failure)).isEmpty();
    }
    world.runFor(3_000 * MS);
    cluster.getNetwork().heal();
    cluster.waitUntil(
        "the majority is deposed",
        30_000 * MS,
        () -> nodes.stream().skip(1).noneMatch(node -> listDeposedFiles(node).isEmpty()));
    world.runFor(10_000 * MS);
    fixture.waitUntilFresh(30_000);
  }

  private SimulatedDisk copyDisk(SimulatedNode node) {
    SimulatedDisk copy = new SimulatedDisk(world, node.getDisk().getSegmentBytes());
    copy.restoreImage(node.getDisk().captureImage());
    return copy;
  }

  private SalvageReport salvageDirectories(SalvageOptions options) {
    return nodes.stream()
        .map(node -> salvage.salvageDirectory(node.getDisk(), options))
        .reduce(SalvageReport.EMPTY, SalvageReport::add);
  }

  private long countDeposedHistories() {
    return fixture.getStatus().sites().getFirst().nodes().stream()
        .mapToLong(node -> node.deposedHistories().size())
        .sum();
  }

  private static List<String> listDeposedFiles(SimulatedNode node) {
    return node.getDisk().getFiles().listFiles().stream()
        .filter(name -> name.startsWith("deposed-"))
        .toList();
  }
}
