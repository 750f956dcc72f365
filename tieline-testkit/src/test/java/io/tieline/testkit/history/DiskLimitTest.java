package io.tieline.testkit.history;

import static io.tieline.engine.history.ReadingLookup.Fact.DELETED;
import static io.tieline.testkit.history.HistoryFixture.SECOND;
import static io.tieline.testkit.history.HistoryFixture.getFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.store.Segment;
import io.tieline.testkit.history.HistoryFixture.Reading;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a majority of the voters deletes stored readings, and only through an expiry. */
final class DiskLimitTest {
  @Test
  void oneOfTwoVotersExpiresNothing() {
    HistoryFixture site = new HistoryFixture(1, 2, 0);
    assertThat(site.listVoters()).hasSize(2);
    SimulatedNode small = site.listFollowers().getFirst();
    getFiles(small).getInventory().setMaxBytes(4_000);

    sealSegments(site, 7);
    site.world.runFor(5 * SECOND);

    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    assertThat(getFiles(small).getInventory().getTotalBytes()).isLessThanOrEqualTo(4_000);
    site.checkEveryReadingIsStoredOnce();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void twoOfFiveReplicasExpireNothingWhileOthersHaveLostTheirVotes(int voterCount) {
    HistoryFixture site = new HistoryFixture(1, 5, 0);
    List<SimulatedNode> followers = site.listFollowers();
    assertThat(followers).hasSize(4);
    followers.subList(0, 2).forEach(node -> getFiles(node).getInventory().setMaxBytes(4_000));
    sealSegments(site, 7);

    ClusterMap map = site.cluster.getNewestMap(HistoryFixture.SITE);
    site.cluster.waitForResult(
        site.admin.changeSettings(
            map, map.getSites().getFirst(), Map.of("replace_after_ms", "5000")));
    followers.subList(voterCount - 1, 4).forEach(SimulatedNode::kill);
    site.waitUntil("the dead nodes lose their votes", () -> site.listVoters().size() == voterCount);
    site.world.runFor(5 * SECOND);

    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void twoRunningVotersOfFiveEqualReplicasExpireByTheirLimit() {
    HistoryFixture site = createSiteWithThreeNodesDown(4_000);

    site.waitUntil("a segment has expired", () -> site.getCatalog().expiredBeforeMs() > 0);
    site.waitUntil(
        "the owner's files are within the limit",
        () -> !getFiles(site.waitForOwner()).getInventory().exceedsLimit());
  }

  @Test
  void twoRunningVotersExpireNothingThatThreeStoppedReplicasHaveRoomFor() {
    HistoryFixture site = createSiteWithThreeNodesDown(0);

    site.world.runFor(40 * SECOND);

    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void twoRunningVotersStayWithinTheirLimitWhileThreeLargerReplicasAreStopped() {
    HistoryFixture site = createSiteWithThreeNodesDown(0);

    site.world.runFor(40 * SECOND);

    long totalBytes = getFiles(site.waitForOwner()).getInventory().getTotalBytes();
    KnownIssue.expectFailure(
        "the owner's history bytes",
        () -> assertThat(totalBytes).as("the owner's history bytes").isLessThanOrEqualTo(4_000));
  }

  @Test
  void twoRunningVotersThatCannotExpireRefuseReadingsBeforeTheirDisksAreFull() {
    HistoryFixture site = createSiteWithThreeNodesDown(0);
    SimulatedNode follower =
        site.listFollowers().stream().filter(SimulatedNode::isRunning).findFirst().orElseThrow();
    follower.getDisk().setCapacityBytes(0);
    site.world.runFor(3 * SECOND);
    long lastBatch = site.getCatalog().lastSealedBatch();

    site.startTraffic();
    site.world.runFor(12 * SECOND);

    assertThat(site.getCatalog().lastSealedBatch()).isEqualTo(lastBatch);
    site.cluster.listNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::start);
    site.stopTraffic();
    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    site.checkEveryReadingIsStoredOnce();
  }

  /**
   * Stops the first owner and two followers of five, two of which lose their votes. The other two
   * have a limit of 4,000 bytes, and then seal more than that.
   */
  private static HistoryFixture createSiteWithThreeNodesDown(long stoppedLimitBytes) {
    HistoryFixture site = new HistoryFixture(1, 5, 0);
    List<SimulatedNode> followers = site.listFollowers();
    List<SimulatedNode> stopped = List.of(site.waitForOwner(), followers.get(0), followers.get(1));
    for (SimulatedNode node : site.listVoters()) {
      getFiles(node).getInventory().setMaxBytes(stopped.contains(node) ? stoppedLimitBytes : 4_000);
    }
    ClusterMap map = site.cluster.getNewestMap(HistoryFixture.SITE);
    site.cluster.waitForResult(
        site.admin.changeSettings(
            map, map.getSites().getFirst(), Map.of("replace_after_ms", "5000")));
    site.sendAndSeal(SECOND / 10);
    site.world.runFor(3 * SECOND);
    stopped.subList(0, 2).forEach(SimulatedNode::kill);
    site.waitUntil("three voters remain", () -> site.listVoters().size() == 3);
    stopped.getLast().kill();
    sealSegments(site, 12);
    return site;
  }

  /** One of three replicas is too small, and so is the only spare. */
  @Test
  void aDeadNodeIsReplacedOnlyOnceThatExpiresNothing() {
    HistoryFixture site = new HistoryFixture(1, 4, 0);
    List<SimulatedNode> followers = site.listFollowers();
    SimulatedNode spare =
        site.cluster.listNodes().stream()
            .filter(node -> !site.listVoters().contains(node))
            .findFirst()
            .orElseThrow();
    List.of(followers.getFirst(), spare)
        .forEach(node -> getFiles(node).getInventory().setMaxBytes(4_000));
    sealSegments(site, 7);
    ClusterMap map = site.cluster.getNewestMap(HistoryFixture.SITE);
    site.cluster.waitForResult(
        site.admin.changeSettings(
            map, map.getSites().getFirst(), Map.of("replace_after_ms", "5000")));

    SimulatedNode dead = followers.getLast();
    dead.kill();
    site.world.runFor(20 * SECOND);

    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    MembershipEditor editor = new MembershipEditor(site.admin, map, _ -> {});
    assertThatThrownBy(() -> site.cluster.waitForResult(editor.removeNode(dead.getName())))
        .hasMessageContaining("have no room for its history");

    getFiles(spare).getInventory().setMaxBytes(0);
    site.waitUntil("the spare is a voter", () -> site.listVoters().contains(spare));
    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void aFastOwnerThatHasHeardOnlyOneOtherClockExpiresNothing() {
    HistoryFixture site = new HistoryFixture(1, 3, 0);
    sealSegments(site, 2);
    SimulatedNode owner = site.waitForOwner();
    SimulatedNode absent = site.listFollowers().getFirst();
    SimulatedNode fast = site.listFollowers().getLast();
    site.cluster
        .getNetwork()
        .block(SimulatedNetwork.selectPaths(List.of(absent.getName()), List.of(fast.getName())));
    fast.kill();
    fast.start();
    fast.getLoop().stepWallClock(TimeUnit.DAYS.toMillis(8));
    site.world.runFor(2 * SECOND);
    absent.kill();

    Objects.requireNonNull(owner.getNode().getPartitionHost().findReplica(site.partitionId))
        .transferLeadership(fast.getName());
    site.waitUntil("the fast node is the owner", () -> site.findProvenOwner() == fast);
    site.world.runFor(5 * SECOND);

    assertThat(site.getCatalog().expiredBeforeMs()).isZero();
    site.checkEveryReadingIsStoredOnce();
  }

  @Test
  void disksThatFillAtOnceExpireTheOldestSegmentsAndLoseNone() {
    HistoryFixture site = new HistoryFixture(1, 3, 0);
    sealSegments(site, 6);
    Segment oldest = site.getCatalog().segments().getFirst();

    site.listVoters().forEach(node -> node.getDisk().setCapacityBytes(0));
    site.waitUntil(
        "the oldest segment has expired", () -> !site.getCatalog().containsFile(oldest.getName()));

    assertThat(site.getCatalog().segments()).noneMatch(Segment::lost);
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
  }

  @Test
  void votersThatCannotExpireEvictNoLastCopy() {
    HistoryFixture site = new HistoryFixture(1, 3, 0);
    sealSegments(site, 6);
    List<SimulatedNode> voters = site.listVoters();
    List<Segment> segments = site.getCatalog().segments();
    voters.subList(1, 3).forEach(SimulatedNode::kill);

    getFiles(voters.getFirst()).getInventory().setMaxBytes(2_000);
    site.world.runFor(70 * SECOND);

    assertThat(segments).allMatch(getFiles(voters.getFirst())::hasFile);
  }

  private static void sealSegments(HistoryFixture site, int segmentCount) {
    for (int round = 0; round < segmentCount; round++) {
      site.sendAndSeal(3 * SECOND);
    }
  }
}
