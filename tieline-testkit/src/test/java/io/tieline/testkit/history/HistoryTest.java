package io.tieline.testkit.history;

import static io.tieline.engine.history.ReadingLookup.Fact.DELETED;
import static io.tieline.engine.history.ReadingLookup.Fact.EQUAL;
import static io.tieline.engine.history.ReadingLookup.Fact.UNAVAILABLE;
import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static io.tieline.testkit.history.HistoryFixture.SITE;
import static io.tieline.testkit.history.HistoryFixture.getFiles;
import static io.tieline.testkit.history.HistoryFixture.readSegmentFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import io.tieline.store.SeriesPage;
import io.tieline.store.file.SegmentInventory;
import io.tieline.testkit.history.HistoryFixture.Reading;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final HistoryFixture site = new HistoryFixture(1, 3, 0);

  private static boolean isSegmentFile(String name) {
    return name.startsWith(SegmentName.PREFIX);
  }

  private Segment sealOneSegment() {
    site.sendAndSeal(SECOND);
    site.waitUntil(
        "every voter lists it",
        () ->
            site.listVoters().stream()
                .allMatch(
                    node -> site.getHistory(node).getCommittedCatalog().equals(site.getCatalog())));
    return site.getCatalog().segments().getFirst();
  }

  @Test
  void sealsOnceAndDeletesTheInputsOfMerges() {
    site.sendAndSeal(70 * SECOND);
    site.waitUntil(
        "the inputs are deleted",
        () -> site.listVoters().stream().allMatch(node -> readSegmentFiles(node).size() <= 3));

    List<Segment> segments = site.getCatalog().segments();
    assertThat(segments.getFirst().level()).isEqualTo(1);
    for (SimulatedNode node : site.listVoters()) {
      assertThat(readSegmentFiles(node).keySet())
          .containsExactlyElementsOf(segments.stream().map(Segment::getFileName).toList());
      assertThat(node.getNode().getHistoryService().getResealCount()).isZero();
    }
    site.checkEveryReadingIsStoredOnce();

    String id = site.meterIds.getFirst();
    Rows all = site.readPage(id, 0, Long.MAX_VALUE, new long[0], 1_000).rows();
    SeriesPage range =
        site.readPage(id, all.get(600, Rows.SAVED), all.get(679, Rows.SAVED), new long[0], 80);
    assertThat(range.rows().getCount()).isEqualTo(80);
    assertThat(range.rows().copyColumns(0)).isEqualTo(all.copyColumns(600));
    assertThat(range.nextCursor()).isEmpty();
  }

  @Test
  void listsNoSegmentThatOnlyTheOwnerHas() {
    SimulatedNode owner = site.waitForOwner();
    List<SimulatedNode> followers = site.listFollowers();
    followers.forEach(node -> node.getDisk().corruptWrites(HistoryTest::isSegmentFile));
    site.startTraffic();
    site.world.runFor(20 * SECOND);
    site.stopTraffic();
    assertThat(site.getCatalog().segments()).isEmpty();

    owner.losePower();
    followers.forEach(node -> node.getDisk().corruptWrites(name -> false));

    site.waitUntil("the successor has sealed", () -> !site.getCatalog().segments().isEmpty());
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void sealsFromItsOwnLogWhatAReplicaCannotCopy() {
    SimulatedNode absent = site.listFollowers().getFirst();
    site.cluster.getNetwork().isolate(absent.getName());
    site.sendAndSeal(SECOND);
    List<Segment> segments = site.getCatalog().segments();
    // The log that the absent replica will get also has later checkpoints.
    site.sendAndSeal(4 * SECOND);
    for (SimulatedNode node : site.listVoters()) {
      segments.stream()
          .filter(segment -> node != absent)
          .forEach(segment -> node.getDisk().flipRandomBit(segment.getFileName()));
    }

    site.cluster.getNetwork().heal();

    site.waitUntil(
        "every copy is intact", () -> site.listVoters().stream().allMatch(site::hasAllSegments));
    assertThat(absent.getNode().getHistoryService().getResealCount()).isPositive();
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void answersUnavailableForACorruptSegmentUntilItIsFetchedAgain() {
    Segment segment = sealOneSegment();
    site.waitForOwner().getDisk().flipRandomBit(segment.getFileName());

    assertThat(site.lookUpReading(site.getFirstReading())).containsExactly(UNAVAILABLE);
    site.world.runFor(SECOND / 10);
    assertThat(site.lookUpReading(site.getFirstReading())).containsExactly(EQUAL);
    assertThat(site.hasAllSegments(site.waitForOwner())).isTrue();
  }

  @Test
  void searchesOldSegmentsOnlyForTheSourceWhoseClockWasAhead() {
    site.setLastMeterLeadMs(86_400_000);
    Segment segment = sealOneSegment();
    Reading early = site.listAcknowledgedReadings(Long.MAX_VALUE).getLast();
    assertThat(site.lookUpReading(early)).containsExactly(EQUAL);

    site.waitForOwner().getDisk().flipRandomBit(segment.getFileName());

    assertThat(
            site.lookUpReading(new Reading(site.meterIds.getFirst(), 99, early.timestampMs(), 0)))
        .isEmpty();
  }

  @Test
  void replacesACorruptCopyThatNobodyReads() {
    Segment segment = sealOneSegment();
    SimulatedNode follower = site.listFollowers().getFirst();
    follower.getDisk().flipRandomBit(segment.getFileName());

    site.waitUntil("the copy is intact", () -> site.hasAllSegments(follower));
    assertThat(getFiles(follower).getInventory().getCorruptionCount()).isEqualTo(1);
  }

  @Test
  void countsASegmentAsLostOnlyWhileEveryVoterLacksIt() {
    Segment segment = sealOneSegment();
    // Snapshots replace the log from which a replica could seal the segment again.
    site.sendAndSeal(20 * SECOND);
    SimulatedNode absent = site.listFollowers().getFirst();
    absent.kill();
    Map<String, byte[]> intactImage = absent.getDisk().captureImage();
    site.cluster.listNodes().forEach(node -> node.getDisk().flipRandomBit(segment.getFileName()));
    Reading reading = site.getFirstReading();
    Reading laterReading = new Reading(reading.meterId(), 1, reading.timestampMs() + 70_000, 0);
    site.lookUpReading(reading);
    site.world.runFor(40 * SECOND);
    assertThat(site.lookUpReading(reading)).containsExactly(UNAVAILABLE);
    assertThat(site.lookUpReading(laterReading)).isEmpty();
    assertThat(site.readPage(reading.meterId(), 0, Long.MAX_VALUE, new long[0], 10).available())
        .isFalse();

    absent.start();
    site.waitUntil("the loss is logged", () -> site.getCatalog().retainedFromMs() > 0);
    assertThat(site.lookUpReading(reading)).containsExactly(DELETED);
    assertThat(
            site.readPage(reading.meterId(), 0, Long.MAX_VALUE, new long[0], 10).retainedFromMs())
        .isEqualTo(segment.maxSavedMs() + 1);
    ClusterMap map = site.cluster.getNewestMap(HistoryFixture.SITE);
    ClusterStatus status = site.cluster.waitForResult(ClusterStatus.collect(site.admin, map));
    assertThat(status.healthy()).isFalse();
    assertThat(status.toString()).contains("no node has 1 of its segments");
    site.cluster.waitForResult(LossAcknowledgement.acknowledgeLosses(site.admin, map));
    assertThat(site.cluster.waitForResult(ClusterStatus.collect(site.admin, map)).toString())
        .doesNotContain("no node has");

    absent.kill();
    absent.getDisk().restoreImage(intactImage);
    absent.start();
    site.waitUntil("the segment is found", () -> site.getCatalog().retainedFromMs() == 0);
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void setsTheSegmentsOfAnotherHistoryAside() {
    sealOneSegment();
    int readingCount = site.getReadingCount();
    List<SimulatedNode> nodes = site.cluster.listNodes();
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    sealOneSegment();
    Segment deposed = site.getCatalog().segments().getLast();
    SimulatedNode returning = nodes.getFirst();
    Map<String, byte[]> deposedImage = returning.getDisk().captureImage();
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(node -> node.getDisk().restoreImage(images.get(nodes.indexOf(node))));
    nodes.forEach(SimulatedNode::start);
    site.truncateReadings(readingCount);
    site.waitForOwner();
    sealOneSegment();
    assertThat(site.getCatalog().segments())
        .anyMatch(segment -> segment.firstBatch() == deposed.firstBatch());

    returning.kill();
    returning.getDisk().restoreImage(deposedImage);
    returning.start();

    site.waitUntil(
        "it has only the group's files",
        () ->
            site.hasAllSegments(returning)
                && !readSegmentFiles(returning).containsKey(deposed.getFileName()));
    assertThat(returning.getDisk().captureImage().keySet())
        .anyMatch(name -> name.endsWith(deposed.getFileName()));
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void keepsAVoterUntilItsReplacementHasTheHistory() {
    sealOneSegment();
    SimulatedNode leaving = site.listFollowers().getFirst();
    SimulatedNode added = site.cluster.addNodes(SITE, 1).getFirst();
    added.getDisk().corruptWrites(HistoryTest::isSegmentFile);
    site.cluster.waitForResult(createEditor().addNode(added.getInfo()));
    CompletableFuture<SiteMap> removal = createEditor().removeNode(leaving.getName());

    site.waitUntil("the new node votes", () -> site.listVoters().contains(added));
    site.world.runFor(40 * SECOND);
    assertThat(site.listVoters()).contains(leaving, added);
    assertThat(removal).isNotDone();

    added.getDisk().corruptWrites(name -> false);
    site.cluster.waitForResult(removal);
    assertThat(site.hasAllSegments(added)).isTrue();
  }

  private MembershipEditor createEditor() {
    return new MembershipEditor(site.admin, site.cluster.getNewestMap(SITE), message -> {});
  }

  @Test
  void keepsOnlyTheRangesOfExpiredReadings() {
    sealOneSegment();
    site.changeRetention(5_000);

    site.waitUntil(
        "one file remains",
        () ->
            site.listVoters().stream()
                .allMatch(node ->
                    readSegmentFiles(node).keySet().stream()
                            .allMatch(name -> name.startsWith("history-ranges-"))
                        && readSegmentFiles(node).size() == 1));

    Reading first = site.getFirstReading();
    assertThat(site.readReadings(first.meterId())).isEmpty();
    assertThat(site.getCatalog().retainedFromMs()).isGreaterThan(first.timestampMs());
    assertThat(site.lookUpReading(first)).containsExactly(DELETED);
    assertThat(
            site.lookUpReading(
                new Reading(
                    first.meterId(),
                    HistoryFixture.SKIPPED_SEQUENCE,
                    first.timestampMs() + 400,
                    0)))
        .isEmpty();
  }

  @Test
  void expiresTheOldestSegmentsBeforeAMajorityReachesItsLimit() {
    int maxBytes = 20_000;
    site.listVoters().forEach(node -> getFiles(node).getInventory().setMaxBytes(maxBytes));
    for (int round = 0; round < 60; round++) {
      site.sendAndSeal(3 * SECOND);
      site.listVoters()
          .forEach(node -> assertThat(countSegmentBytes(node)).isLessThanOrEqualTo(maxBytes));
    }

    assertThat(site.getCatalog().segments()).noneMatch(Segment::lost);
    assertThat(site.getCatalog().segments().stream().mapToInt(Segment::byteCount).sum())
        .isGreaterThan(maxBytes / 2);
    assertThat(site.lookUpReading(site.getFirstReading())).containsExactly(DELETED);
  }

  @Test
  void expiresBeforeItEvictsWhenEveryLimitIsLowered() {
    for (int round = 0; round < 6; round++) {
      site.sendAndSeal(3 * SECOND);
    }

    site.listVoters().forEach(node -> getFiles(node).getInventory().setMaxBytes(2_000));

    site.waitUntil(
        "every voter is within its limit",
        () -> site.listVoters().stream().allMatch(node -> countSegmentBytes(node) <= 2_000));
    Reading first = site.getFirstReading();
    assertThat(site.lookUpReading(first)).containsExactly(DELETED);
    assertThat(
            site.lookUpReading(
                new Reading(
                    first.meterId(),
                    HistoryFixture.SKIPPED_SEQUENCE,
                    first.timestampMs() + 400,
                    0)))
        .isEmpty();
    assertThat(site.listVoters())
        .allMatch(node -> getFiles(node).getInventory().getEvictionCount() == 0);
  }

  @Test
  void expiresNothingForOneSmallDisk() {
    SimulatedNode owner = site.waitForOwner();
    getFiles(owner).getInventory().setMaxBytes(6_000);
    for (int round = 0; round < 30; round++) {
      site.sendAndSeal(3 * SECOND);
    }
    site.world.runFor(2 * SECOND);

    assertThat(countSegmentBytes(owner)).isLessThanOrEqualTo(6_000);
    assertThat(getFiles(owner).getInventory().getEvictionCount()).isPositive();
    site.checkEveryReadingIsStoredOnce();
  }

  private static int countSegmentBytes(SimulatedNode node) {
    return readSegmentFiles(node).entrySet().stream()
        .filter(file -> !file.getKey().endsWith(".tmp"))
        .mapToInt(file -> file.getValue().length)
        .sum();
  }

  @Test
  void leavesRoomForTheLogOnAnyDisk() {
    SimulatedNode node = site.waitForOwner();
    SegmentInventory inventory = getFiles(node).getInventory();
    node.getDisk().setCapacityBytes(500L << 30);
    site.world.runFor(SECOND);
    assertThat(inventory.getLimitBytes()).isBetween(399L << 30, 400L << 30);

    inventory.setMaxBytes(100L << 30);
    node.getDisk().setCapacityBytes(10L << 30);
    site.world.runFor(SECOND);
    assertThat(inventory.getLimitBytes()).isBetween(5L << 30, 6L << 30);
  }
}
