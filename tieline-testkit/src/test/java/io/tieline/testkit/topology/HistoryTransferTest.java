package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.history.HistoryAudit;
import io.tieline.engine.history.ReadingLookup.Fact;
import io.tieline.engine.standby.StandbyService;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.HistoryWaiter;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.store.file.SegmentFiles;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored readings follow their meters through moves, standbys, takeovers and backups. */
@Tag("slow")
final class HistoryTransferTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final TopologyFixture topology = fixture.topology;
  private final SimulatedCluster cluster = fixture.cluster;
  private final StoredReadings readings = new StoredReadings(topology);

  @Test
  void aMovedMeterWaitsForItsHistoryOnlyWithOldReadings() {
    runForSeconds(20);
    topology.stopRepeatedReadings();
    topology.getGateway("a").stop();
    runForSeconds(12);
    Map<String, byte[]> deletedFiles = deleteSegmentFiles(locateMeter(0));

    moveMeter(0, 6);

    assertThat(readings.readPage(0).available()).isFalse();
    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.UNAVAILABLE);
    assertThat(readings.lookUpReading(18, 1)).containsExactly(Fact.EQUAL);
    topology.checkSaving(18);

    moveMeter(0, 4);
    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.UNAVAILABLE);
    restartWithFiles(cluster.getNode("b-2"), files -> files.putAll(deletedFiles));

    readings.checkMeter(0, false);
    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.EQUAL);
    assertThat(readings.lookUpReading(0, 7)).as("a skipped sequence").isEmpty();
  }

  @Test
  void historyThatTheOriginHasLostArrivesAsDeleted() {
    runForSeconds(20);
    topology.getGateway("a").stop();
    runForSeconds(12);
    deleteSegmentFiles(locateMeter(0));

    moveMeter(0, 6);

    assertThat(readings.waitForPage(0).retainedFromMs()).isPositive();
    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.DELETED);
    assertThat(readings.lookUpReading(18, 7)).as("a skipped sequence of another meter").isEmpty();
  }

  @Test
  void deletedRangesMoveWithTheirGaps() {
    changeSetting("retention_ms", 60_000);
    runForSeconds(85);

    moveMeter(0, 4);

    assertThat(StoredReadings.listSequences(readings.waitForPage(0))).doesNotContain(1);
    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.DELETED);
    assertThat(IntStream.iterate(7, sequence -> sequence < 80, sequence -> sequence + 8))
        .anyMatch(sequence -> readings.lookUpReading(0, sequence).isEmpty());
  }

  @Test
  void aMeterThatIsAddedAgainHasNoneOfItsFormerReadings() {
    topology.checksUpdates = false;
    topology.getGateway("a").stop();
    for (int transformer : new int[] {4, -1, 4, 0}) {
      moveMeter(0, transformer);
    }

    assertThat(StoredReadings.listSequences(readings.waitForPage(0))).isEmpty();
    assertThat(readings.lookUpReading(0, 1)).isEmpty();
  }

  @Test
  void aStandbyRepeatsMergesInsteadOfCopyingThem() {

    runForSeconds(110);

    List<Segment> merged =
        listSegments(locateMeter(0)).stream().filter(segment -> segment.level() > 0).toList();
    assertThat(merged).isNotEmpty();
    for (String holder : List.of("b-2", "b-3")) {
      assertThat(merged).allMatch(getFiles(holder)::hasFile);
      assertThat(getFiles(holder).getRepeatedMergeCount()).isGreaterThanOrEqualTo(merged.size());
    }
  }

  /** A standby cannot repeat the merge of imported segments, which have no batch numbers. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aCopyCountsOnlyWithTheImportedSegmentsAndTheirMerge(int movedCount) {
    fixture.world.replaceConstant(900_000, 1_000);
    runForSeconds(60);
    topology.getGateway("b").stop();
    topology.getGateway("c").stop();
    runForSeconds(130);
    for (int meter = 12; meter < 12 + movedCount; meter++) {
      // Each transformer keeps one of its three meters.
      moveMeter(12 + (meter - 12) * 3 / 2, 0);
    }
    int level = movedCount == 1 ? 0 : 1;
    cluster.waitUntil(
        "the segment is listed",
        20_000 * MS,
        () ->
            listSegments(locateMeter(0)).stream()
                .anyMatch(segment -> segment.firstBatch() == 0 && segment.level() == level));
    long listedNs = fixture.world.getTimeNs();
    StandbyService standby = cluster.getNode("b-2").getNode().getStandbyService();
    cluster.waitUntil(
        "a later copy counts",
        20_000 * MS,
        () ->
            standby.listLagsMs().getOrDefault("a", Long.MAX_VALUE) - 1_000
                < (fixture.world.getTimeNs() - listedNs) / MS);

    fixture.destroySite("a");
    cluster.waitForResult(fixture.startTakeover("a"));
    readings.checkMeter(12, false);
  }

  /** Node b-1 replaces both holders, and the site is lost during its first copy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aFirstCopyWithoutItsNewestSegmentsDoesNotReplaceAWholeOne(int delayMs) {
    runForSeconds(20);
    cluster.getNode("b-2").kill();
    cluster.getNode("b-3").kill();
    var disk = cluster.getNode("b-1").getDisk();
    int partitionCount = fixture.getMap().getSites().getFirst().partitions().size();
    cluster.waitUntil(
        "b-1 has every checkpoint",
        20_000 * MS,
        () ->
            disk.getFiles().listFiles().stream()
                    .filter(name -> name.startsWith("checkpoint-"))
                    .count()
                > partitionCount);
    fixture.world.runFor(delayMs * MS);
    fixture.destroySite("a");
    runForSeconds(12);
    List.of("b-2", "b-3").forEach(name -> cluster.getNode(name).start());
    runForSeconds(5);

    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(15_000);
    assertThat(readings.waitForPage(0).retainedFromMs()).isZero();
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @Test
  void aBackupEndsAlthoughASegmentIsMissingEverywhere() {
    runForSeconds(20);
    int partitionId = locateMeter(0);
    deleteSegmentFiles(partitionId);

    fixture.writeBackup(new HashMap<>());
    assertThat(listSegments(partitionId)).anyMatch(Segment::lost);
  }

  @Test
  void aStandbyRepairsACorruptSegment() {
    runForSeconds(100);
    Segment segment = listSegments(locateMeter(0)).getFirst();
    byte[] expectedBytes =
        Objects.requireNonNull(
                cluster.getNode("b-2").getDisk().captureImage().get(segment.getFileName()))
            .clone();
    byte[] corruptBytes = expectedBytes.clone();
    corruptBytes[3] ^= 1;
    for (String holder : List.of("b-2", "b-3")) {
      restartWithFiles(
          cluster.getNode(holder), files -> files.put(segment.getFileName(), corruptBytes));
    }

    runForSeconds(20);

    assertThat(cluster.getNode("b-2").getDisk().captureImage().get(segment.getFileName()))
        .isEqualTo(expectedBytes);
    takeOverAndCheck("a");
  }

  @Test
  void aStandbyObeysItsLimitAndWhatItLacksCountsAsDeleted() {
    topology.allowDeletedSegments();
    int maxBytes = 6_000;
    List.of("b-2", "b-3").forEach(holder -> getFiles(holder).getInventory().setMaxBytes(maxBytes));
    runForSeconds(60);
    assertThat(getFiles("b-2").getInventory().getEvictionCount()).isPositive();
    assertThat(Objects.requireNonNull(fixture.getStatus().sites().getFirst().standby()).lagMs())
        .isLessThan(12_000);

    fixture.destroySite("a");
    SiteTakeover takeover =
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", null);
    long completeUnixMs =
        cluster.waitForResult(takeover.acceptExpiry().takeOverSite()).completeUnixMs();
    fixture.waitUntilFresh(15_000);
    // A replay gets retries until the search for the missing segments has ended.
    runForSeconds(25);
    fixture.checkExactAfterReplay(completeUnixMs);

    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.DELETED);
  }

  @Test
  void theReplayAfterATakeoverIsSavedAlthoughEverySegmentIsLost() {
    topology.allowDeletedSegments();
    runForSeconds(20);
    long completeUnixMs = takeOverWithoutSegments();

    assertThat(readings.lookUpReading(0, 1)).containsExactly(Fact.DELETED);
    // A slow clock gives a reading that was never stored the timestamp of a lost segment.
    int lastSequence = topology.getGateway(0).listSentSequences(0).getLast();
    assertThat(readings.lookUpReading(0, lastSequence, topology.getGateway(0).getTimestampMs(1)))
        .isEmpty();
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  /** The copy cannot show whether its lost segments had either reading. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillIntoALostSegmentIsStoredAndNeverCountsTwice(boolean movesMeter) {
    topology.allowDeletedSegments();
    runForSeconds(20);
    MeterGateway gateway = topology.getGateway(0);
    int copiedSequence = 6;
    int uncopiedSequence = 7;
    topology.checksCounts = false;
    assertThat(gateway.sendBackfill(0, uncopiedSequence)).isEqualTo(EventResult.SAVED);
    fixture.checkExactAfterReplay(takeOverWithoutSegments());
    if (movesMeter) {
      topology.draft.transformers[0] = 6;
      TopologyEditor editor = topology.createEditor("c");
      cluster.waitForResult(editor.applyPlan(topology.planDraft(editor)));
      readings.waitForPage(0);
    }

    for (int sequence : List.of(copiedSequence, uncopiedSequence)) {
      assertThat(gateway.sendBackfill(0, sequence)).isEqualTo(EventResult.SAVED);
      assertThat(gateway.sendBackfill(0, sequence)).isEqualTo(EventResult.DUPLICATE);
      assertThat(readings.lookUpReading(0, sequence)).contains(Fact.EQUAL);
    }

    runForSeconds(2);
    assertThat(topology.getSnapshot("b", "meter/M0").getField("reading_count"))
        .isEqualTo(gateway.getSentCount(0));
  }

  /** The holders do not know of a flipped bit until the file is read. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTimeOfATakeoverPrecedesADamagedSegment(boolean deletesFile) {
    topology.allowDeletedSegments();
    runForSeconds(20);
    Segment damaged = listSegments(locateMeter(0)).getFirst();
    fixture.destroySite("a");
    List<SimulatedNode> holders = List.of(cluster.getNode("b-2"), cluster.getNode("b-3"));
    holders.forEach(holder -> holder.getDisk().flipRandomBit(damaged.getFileName()));
    if (deletesFile) {
      holders.forEach(
          holder -> restartWithFiles(holder, files -> files.remove(damaged.getFileName())));
    }

    // The third replica would discover the damage by fetching the segment.
    getFiles("b-1").getInventory().setMaxBytes(1_000);
    SiteTakeover takeover =
        new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), "a", null);
    if (deletesFile) {
      assertThat(cluster.waitForResult(takeover.describeTakeover()).completeUnixMs())
          .isEqualTo(damaged.minSavedMs());
    }
    SiteTakeover.Result result =
        cluster.waitForResult(
            SiteTakeover.auditHistory(
                cluster.createAdminClient("c"), cluster.waitForResult(takeover.takeOverSite())));

    assertThat(result.missingSegments()).containsExactly(damaged);
    assertThat(result.completeUnixMs()).isEqualTo(damaged.minSavedMs());
    assertThat(result.copyUnixMs()).isGreaterThan(damaged.maxSavedMs());
    getFiles("b-1").getInventory().setMaxBytes(0);
    HistoryAudit audit = new HistoryAudit(cluster.createAdminClient("c"), result.map());
    assertThat(
            cluster.waitForResult(
                audit.waitUntilLossesAreLogged(result.map().getSites().getFirst())))
        .isTrue();
    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(cluster.createAdminClient("c"), fixture.getMap()));
    fixture.checkExactAfterReplay(result.completeUnixMs());
    assertThat(StoredReadings.listSequences(readings.waitForPage(0)))
        .containsExactlyElementsOf(topology.getGateway(0).listSentSequences(0));
  }

  /** Takes over site a from holders that lack the segments of M0, and returns the copy's time. */
  private long takeOverWithoutSegments() {
    int partitionId = locateMeter(0);
    fixture.destroySite("a");
    for (SimulatedNode holder : cluster.listNodes("b")) {
      holder.losePower();
      Map<String, byte[]> files = new HashMap<>(holder.getDisk().captureImage());
      files
          .keySet()
          .removeIf(fileName ->
              SegmentName.parse(fileName) instanceof SegmentName name
                  && name.groupId() == partitionId);
      holder.getDisk().restoreImage(files);
    }
    cluster.listNodes("b").forEach(SimulatedNode::start);
    runForSeconds(5);

    SiteTakeover.Result result = cluster.waitForResult(fixture.startTakeover("a"));
    assertThat(
            cluster.waitForResult(
                new HistoryAudit(cluster.createAdminClient("c"), result.map())
                    .findMissingSegments(List.of(result.map().getSites().getFirst()))))
        .isNotEmpty()
        .allMatch(segment -> segment.groupId() == partitionId);
    runForSeconds(30);
    // The replay overlaps the lost segments, so it waits until their loss is acknowledged.
    assertThat(topology.getGateway(0).sendBackfillRequest(0, 1)).matches(EventResult::isRetryable);
    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(cluster.createAdminClient("c"), fixture.getMap()));
    return result.completeUnixMs();
  }

  @Test
  void historySurvivesATakeoverAndThenTheLossOfItsHost() {
    runForSeconds(100);
    fixture.destroySite("a");
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    runForSeconds(20);
    fixture.destroySite("b");
    cluster.waitForResult(fixture.startTakeover("b"));
    cluster.waitForResult(fixture.startTakeover("a"));

    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  @Test
  void theFormerNodesOfAMovedSiteHandOverAndDeleteItsHistory() {
    runForSeconds(200);
    int partitionId = locateMeter(0);

    ClusterMap moved = cluster.waitForResult(fixture.startMove("a", "c"));
    cluster.waitForResult(
        HistoryWaiter.waitForHistory(
            cluster.createAdminClient("c"),
            moved,
            moved.getSites().getFirst(),
            missingBytes -> {}));

    assertThat(cluster.listNodes("c"))
        .filteredOn(
            node -> listSegments(partitionId).stream().allMatch(getFiles(node.getName())::hasFile))
        .hasSizeGreaterThan(1);
    runForSeconds(45);
    assertThat(getFiles("a-1").getInventory().listGroupIds()).doesNotContain(partitionId);
    topology.checkConvergence();
  }

  @Test
  void aBackupBringsItsHistoryAndDetectsACorruptSegment() {
    runForSeconds(100);
    Map<String, byte[]> files = new HashMap<>();
    fixture.writeBackup(files);
    Backup backup = Backup.open(new MemoryStorage(files));
    fixture.destroySite("a");
    fixture.destroySite("b");

    for (String site : List.of("b", "a")) {
      cluster.waitForResult(
          new SiteTakeover(cluster.createAdminClient("c"), fixture.getMap(), site, backup)
              .takeOverSite());
    }

    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(backup.getCompleteUnixMs());
    String name = backup.segments().getFirst().getFileName();
    Objects.requireNonNull(files.get(name))[0] ^= 1;
    assertThatThrownBy(() -> Backup.open(new MemoryStorage(files)))
        .hasMessage("the backup's file " + name + " does not match its checksum");
  }

  private void takeOverAndCheck(String site) {
    fixture.destroySite(site);
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover(site)).completeUnixMs();
    fixture.waitUntilFresh(15_000);
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  private void runForSeconds(int durationS) {
    fixture.world.runFor(durationS * 1_000 * MS);
  }

  private void moveMeter(int meter, int transformer) {
    topology.draft.transformers[meter] = transformer;
    topology.applyDraft();
  }

  private int locateMeter(int meter) {
    return cluster.locatePartition(new ActorAddress("meter", "M" + meter));
  }

  private void changeSetting(String name, long value) {
    ClusterMap map = fixture.getMap();
    cluster.waitForResult(
        cluster
            .createAdminClient("a")
            .changeSettings(map, map.getSites().getFirst(), Map.of(name, Long.toString(value))));
  }

  private SegmentFiles getFiles(String nodeName) {
    return cluster.getNode(nodeName).getNode().getHistoryService().getFiles();
  }

  private List<Segment> listSegments(int partitionId) {
    return Objects.requireNonNull(
            Objects.requireNonNull(topology.findState(partitionId)).getGraph())
        .getSources()
        .getHistory()
        .getCatalog()
        .segments();
  }

  /** Restarts every node without the segments of a partition, and returns those files. */
  private Map<String, byte[]> deleteSegmentFiles(int partitionId) {
    Map<String, byte[]> deletedFiles = new HashMap<>();
    cluster.listNodes().forEach(SimulatedNode::losePower);
    for (SimulatedNode node : cluster.listNodes()) {
      Map<String, byte[]> files = new HashMap<>();
      node.getDisk()
          .captureImage()
          .forEach((fileName, bytes) -> {
            SegmentName name = SegmentName.parse(fileName);
            (name != null && name.groupId() == partitionId ? deletedFiles : files)
                .put(fileName, bytes);
          });
      node.getDisk().restoreImage(files);
    }
    cluster.listNodes().forEach(SimulatedNode::start);
    runForSeconds(6);
    return deletedFiles;
  }

  private void restartWithFiles(SimulatedNode node, Consumer<Map<String, byte[]>> editor) {
    node.losePower();
    Map<String, byte[]> files = new HashMap<>(node.getDisk().captureImage());
    editor.accept(files);
    node.getDisk().restoreImage(files);
    node.start();
    runForSeconds(3);
  }
}
