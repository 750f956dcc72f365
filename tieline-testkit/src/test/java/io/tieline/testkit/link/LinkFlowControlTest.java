package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflation, credit and resume. All times are simulated, so they do not depend on the machine. */
class LinkFlowControlTest {
  private final LinkTestCluster cluster = new LinkTestCluster(2, 2, 3);

  private void capBandwidth(long megabitsPerSecond) {
    cluster.crossSite = new PathConditions(40 * MS, MS, 0, megabitsPerSecond * 1_000_000);
  }

  private long measureMaximum(LongSupplier value, long durationNs) {
    long maximum = 0;
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += 100 * MS) {
      cluster.world.runFor(100 * MS);
      maximum = Math.max(maximum, value.getAsLong());
    }
    cluster.readers.forEach(CheckedReader::checkRead);
    return maximum;
  }

  private static long getMaxLagMs(List<CheckedReader> readers) {
    return readers.stream().mapToLong(CheckedReader::getLagNs).max().orElseThrow() / MS;
  }

  private List<CheckedReader> subscribeToTransformers(int count) {
    List<CheckedReader> readers =
        cluster.subscribeAll("b0", cluster.addActors("transformer", "a0", count));
    cluster.waitUntilCurrent(2 * SECOND);
    return readers;
  }

  private void startTraffic(List<CheckedReader> readers, int eventsPerSecond) {
    cluster.startTraffic(
        readers.stream().map(reader -> reader.actor).toList(), eventsPerSecond / 100, () -> true);
  }

  private void changeEveryRowDuringAPartition(List<CheckedReader> readers) {
    cluster.blocked = LinkTestCluster::isCrossSite;
    for (int round = 0; round < 6; round++) {
      readers.forEach(reader -> cluster.addEvent(reader.actor));
      cluster.world.runFor(SECOND);
    }
    cluster.blocked = (from, to) -> false;
  }

  @Test
  void uncappedPathIsNotThrottledAlsoAfterItBecomesLonger() {
    cluster.crossSite = PathConditions.withDelay(15 * MS);
    List<CheckedReader> readers = subscribeToTransformers(2_000);
    startTraffic(readers, 50_000);
    cluster.world.runFor(SECOND);
    assertThat(measureMaximum(() -> getMaxLagMs(readers), SECOND)).isLessThan(15 + 20);
    cluster.crossSite = PathConditions.withDelay(100 * MS);
    cluster.world.runFor(4 * SECOND);
    assertThat(measureMaximum(() -> getMaxLagMs(readers), SECOND)).isLessThan(100 + 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150, 160, 180})
  void windowRecoversWhenTheRoundTripGrows(int addedMs) {
    cluster.crossSite = PathConditions.LOCAL;
    List<CheckedReader> readers = subscribeToTransformers(2_000);
    startTraffic(readers, 50_000);
    cluster.world.runFor(SECOND);
    cluster.crossSite = new PathConditions(addedMs * MS / 2, 0, 0, 0);
    cluster.world.runFor(4 * SECOND);

    assertThat(measureMaximum(() -> getMaxLagMs(readers), SECOND)).isLessThan(addedMs / 2 + 25);
  }

  private void pauseRepeatedly(SimulatedLoop loop) {
    loop.pause();
    long pauseNs = cluster.world.getRandom().nextLong(60 * MS);
    cluster.world.schedule(pauseNs, loop::resume);
    cluster.world.schedule(pauseNs + MS, () -> pauseRepeatedly(loop));
  }

  @Test
  void schedulingDelaysOfAnOverloadedMachineAreNotTakenForAQueue() {
    List<CheckedReader> readers = subscribeToTransformers(3_000);
    startTraffic(readers, 30_000);
    pauseRepeatedly(cluster.getNode("b0").loop);
    cluster.crossSite = PathConditions.withDelay(60 * MS);
    cluster.world.runFor(2 * SECOND);
    assertThat(measureMaximum(() -> getMaxLagMs(readers), 5 * SECOND)).isLessThan(60 + 60 + 40);
  }

  @Test
  void cappedPathConflatesInsteadOfQueueing() {
    capBandwidth(10);
    List<CheckedReader> readers = subscribeToTransformers(10_000);
    startTraffic(readers, 200_000);
    startTraffic(readers.subList(0, 10), 1_000);
    cluster.world.runFor(SECOND);
    assertThat(measureMaximum(() -> readers.getFirst().getFreshness().ageMs(), 2 * SECOND))
        .isLessThan(500);
  }

  @Test
  void everyPriorityProgressesAndTheHighestStaysFresh() {
    capBandwidth(1);
    CheckedReader region = cluster.subscribe("b0", cluster.getRegion("a0"));
    List<CheckedReader> meters =
        cluster.subscribeAll("b0", cluster.addActors("meter", "a0", 1_000));
    List<CheckedReader> transformers = subscribeToTransformers(1_000);
    startTraffic(List.of(region), 100);
    startTraffic(meters, 20_000);
    startTraffic(transformers, 20_000);
    cluster.world.runFor(2 * SECOND);
    assertThat(measureMaximum(() -> region.getLagNs() / MS, 2 * SECOND)).isLessThan(200);
    assertThat(measureMaximum(() -> getMaxLagMs(transformers), SECOND)).isLessThan(500);
    assertThat(measureMaximum(() -> getMaxLagMs(meters), SECOND)).isLessThan(1_500);
  }

  @Test
  void noRowIsFreshBeforeItsValueHasArrivedThroughANarrowPath() {
    List<CheckedReader> readers = subscribeToTransformers(10_000);
    changeEveryRowDuringAPartition(readers);
    capBandwidth(1);
    cluster.waitUntil(
        () -> {
          assertThat(readers.stream().filter(CheckedReader::isFresh))
              .allMatch(CheckedReader::isCurrent);
          return readers.stream().allMatch(CheckedReader::isCurrent);
        },
        6 * SECOND);
  }

  @Test
  void resumeSendsEachChangedRowOnce() {
    List<CheckedReader> readers = subscribeToTransformers(10_000);
    changeEveryRowDuringAPartition(readers.subList(0, 5_000));
    capBandwidth(10);
    long rowCount = cluster.getNode("a0").links.getServer().getSentRowCount();
    cluster.waitUntilCurrent(1_200 * MS);
    assertThat(cluster.getNode("a0").links.getServer().getSentRowCount() - rowCount)
        .isEqualTo(5_000);
  }

  @Test
  void resyncFinishesAlthoughTheConnectionBreaksEvery300Milliseconds() {
    cluster.crossSite = PathConditions.withDelay(10 * MS);
    List<CheckedReader> readers = subscribeToTransformers(5_000);
    changeEveryRowDuringAPartition(readers);
    cluster.crossSite = new PathConditions(10 * MS, 0, 0, 2_000_000);
    for (int restart = 0; getMaxLagMs(readers) > 0; restart++) {
      assertThat(restart).isLessThan(40);
      cluster.getNode("a0").loop.crash(true);
      cluster.startNode("a0");
      cluster.moveOwnership(readers.getFirst().actor.partitionId, "a0", true);
      cluster.runFor(300 * MS);
    }
  }

  @Test
  void stalledSubscriberCostsNoUpdatesAndResumesAtOnce() {
    List<ModelActor> actors = cluster.addActors("transformer", "a0", 1_000);
    LinkTestCluster.Client client = cluster.startClient("a", true);
    List<CheckedReader> readers =
        actors.stream().map(actor -> cluster.subscribe(client, actor)).toList();
    startTraffic(readers, 10_000);
    cluster.runFor(SECOND);
    client.loop().pause();
    cluster.world.runFor(3 * SECOND);
    long rowCount = cluster.getNode("a0").links.getServer().getSentRowCount();
    cluster.world.runFor(27 * SECOND);
    assertThat(cluster.getNode("a0").links.getServer().getSentRowCount()).isEqualTo(rowCount);
    client.loop().resume();
    cluster.waitUntil(() -> getMaxLagMs(readers) < 30, 100 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 30, 60, 100})
  void subscriberThatIsShortOfCpuGetsNoQueueOfSmallFrames(int updateCostMs) {
    ModelActor actor = cluster.addActors("transformer", "a0", 1).getFirst();
    LinkTestCluster.Client client = cluster.startClient("a", true);
    CheckedReader reader = cluster.subscribe(client, actor);
    startTraffic(List.of(reader), 100);
    cluster.runFor(SECOND);
    ViewSubscription slowListener =
        client
            .links()
            .subscribe(
                actor.address,
                updated -> {
                  client.loop().pause();
                  cluster.world.schedule(updateCostMs * MS, client.loop()::resume);
                });
    cluster.world.runFor(40 * SECOND);

    assertThat(measureMaximum(() -> reader.getLagNs() / MS, 60 * SECOND)).isLessThan(1_000);

    slowListener.close();
    cluster.runFor(2 * SECOND);
    assertThat(measureMaximum(() -> reader.getLagNs() / MS, SECOND)).isLessThan(30);
  }

  @Test
  void pinnedViewIsSweptSlowlyExceptWhileItIsRead() {
    ModelActor region = cluster.getRegion("a0");
    LongSupplier rowCount = cluster.getNode("b0").links.getServer()::getSentRowCount;
    cluster.startTraffic(List.of(region), 1, () -> true);
    cluster.runFor(SECOND);
    CheckedReader reader = cluster.subscribe("b1", region);
    cluster.runFor(200 * MS);
    assertThat(measureMaximum(() -> reader.getLagNs() / MS, SECOND)).isLessThan(60);
    reader.subscription.close();
    cluster.runFor(8 * SECOND);
    long startCount = rowCount.getAsLong();
    cluster.runFor(2 * SECOND);
    assertThat(rowCount.getAsLong() - startCount).isBetween(9L, 11L);
  }

  @Test
  void rowCrossesToAnotherSiteOnce() {
    ModelActor transformer = cluster.addActors("transformer", "a0", 1).getFirst();
    for (String name : List.of("b0", "b1", "b2")) {
      cluster.subscribe(name, transformer);
      cluster.subscribe(cluster.startClient("b", true), transformer);
    }
    cluster.waitUntilCurrent(SECOND);
    long rowCount = cluster.getNode("a0").links.getServer().getSentRowCount();
    cluster.addEvent(transformer);
    cluster.waitUntilCurrent(SECOND);
    assertThat(cluster.getNode("a0").links.getServer().getSentRowCount()).isEqualTo(rowCount + 1);
  }

  @Test
  void ownerReleasesRowsAfterEachCommit() {
    assertThat(countRowsInOneSecond("transformer")).isBetween(95L, 101L);
    assertThat(countRowsInOneSecond("region")).isBetween(95L, 101L);
  }

  @Test
  void busyOwnerConflatesManyTransformersButNotTheRegionBesideThem() {
    LinkTestCluster site = new LinkTestCluster(1, 1, 3);
    List<ModelActor> transformers = site.addActors("transformer", "a0", 1_000);
    site.subscribeAll("a1", transformers);
    CheckedReader region = site.subscribe("a1", site.getRegion("a0"));
    site.startTraffic(transformers, 1_000, () -> true);
    site.startTraffic(
        List.of(site.getRegion("a0")),
        1,
        () -> {
          site.getNode("a0").loop.addBusyTime(6 * MS);
          return true;
        });
    site.runFor(SECOND);
    long rowCount = site.getNode("a0").links.getServer().getSentRowCount();
    for (int step = 0; step < 100; step++) {
      site.runFor(10 * MS);
      assertThat(region.getLagNs()).isLessThan(25 * MS);
    }
    assertThat(site.getNode("a0").links.getServer().getSentRowCount() - rowCount)
        .isBetween(8_000L, 11_500L);
  }

  /** Returns how often an actor that changes every 10 ms is sent to one subscriber. */
  private static long countRowsInOneSecond(String type) {
    LinkTestCluster site = new LinkTestCluster(1, 1, 3);
    List<ModelActor> actors = site.addActors(type, "a0", 1);
    site.subscribeAll("a1", actors);
    site.startTraffic(actors, 1, () -> true);
    site.runFor(SECOND);
    long rowCount = site.getNode("a0").links.getServer().getSentRowCount();
    site.runFor(SECOND);
    return site.getNode("a0").links.getServer().getSentRowCount() - rowCount;
  }

  @Test
  @Tag("slow")
  void regionOverTwoLossyCrossingsIsRarelyStale() {
    LinkTestCluster grid = new LinkTestCluster(3, 4, 3);
    ModelActor region = grid.getRegion("a0");
    List<LongSupplier> inputProofs = new ArrayList<>();
    List<ModelActor> actors = new ArrayList<>(List.of(region));
    for (String name : List.of("b1", "b2", "c1", "c2", "d1", "d2")) {
      ModelActor input = grid.addActors("transformer", name, 1).getFirst();
      RowTable table = grid.getNode("a0").links.getTable(input.partitionId);
      int slot = table.acquire(input.address);
      actors.add(input);
      inputProofs.add(() ->
          table.getState(slot) == RowTable.State.PRESENT
              ? table.getProof(table.getProofGroup(slot)).timeNs()
              : Proof.NO_TIME);
    }
    grid.proofTimes.put(
        region.partitionId,
        nowNs -> inputProofs.stream().mapToLong(LongSupplier::getAsLong).min().orElseThrow());
    grid.startTraffic(actors, 20, () -> true);
    CheckedReader reader = grid.subscribe(grid.startClient("b", true), region);
    grid.runFor(2 * SECOND);
    grid.crossSite = new PathConditions(40 * MS, 2 * MS, 0.01, 0);
    int staleCount = 0;
    int readCount = 15_000;
    for (int read = 0; read < readCount; read++) {
      grid.runFor(20 * MS);
      staleCount += reader.isFresh() ? 0 : 1;
    }
    assertThat(staleCount).isLessThan(readCount / 1_000);
  }
}
