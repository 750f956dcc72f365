package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults, under which no age is understated, no version goes back and no row is wrong. Run
 * more seeds with {@code -Dlink.seeds=N}; replay one with {@code -Dlink.seeds=1
 * -Dlink.firstSeed=S}.
 */
class RandomLinkFaultTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("link.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("link.seeds", 8));
  }

  static LongStream listEveryFourthSeed() {
    return listSeeds().filter(seed -> seed % 4 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  @Tag("slow")
  void readsAreCorrectUnderFaultsAndConvergeAfterThem(long seed) {
    new Scenario(seed, false).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listEveryFourthSeed")
  @Tag("slow")
  void readsThroughDedicatedRelaysAreCorrectAndConverge(long seed) {
    new Scenario(seed, true).run();
  }

  @Test
  void checkerDetectsAProofFromTheFuture() {
    Scenario scenario = new Scenario(1, false);
    scenario.partitions.forEach(
        partition -> scenario.cluster.proofTimes.put(partition.id(), nowNs -> nowNs + 100 * MS));
    assertThatThrownBy(scenario::run).hasMessageContaining("understates");
  }

  private static final class Scenario {
    final LinkTestCluster cluster;
    final SplittableRandom random;
    final List<PartitionInfo> partitions = new ArrayList<>();
    final List<ModelActor> actors = new ArrayList<>();
    final List<LinkTestCluster.Client> clients = new ArrayList<>();
    boolean faulty = true;

    Scenario(long seed, boolean hasDedicatedRelays) {
      random = new SplittableRandom(seed);
      cluster =
          hasDedicatedRelays
              ? new LinkTestCluster(seed, 2, 17, random.nextInt(4, 15))
              : new LinkTestCluster(seed, random.nextInt(2, 4), random.nextInt(3, 6));
      cluster
          .getMap()
          .getSites()
          .forEach(site -> partitions.addAll(site.partitions().subList(0, 2)));
      for (PartitionInfo partition : partitions) {
        String name = partition.replicas().getFirst();
        actors.add(cluster.getRegion(name));
        actors.addAll(cluster.addActors("transformer", name, 25));
        actors.addAll(cluster.addActors("meter", name, 5));
        clients.add(cluster.startClient(name.substring(0, 1), random.nextBoolean()));
      }
    }

    void run() {
      cluster.startTraffic(actors, random.nextInt(1, 100), () -> faulty);
      for (int step = 0; step < 150; step++) {
        changeSubscriptions();
        changeGroups();
        injectFault();
        cluster.runFor(random.nextLong(200 * MS));
      }
      faulty = false;
      cluster.blocked = (from, to) -> false;
      cluster.crossSite = PathConditions.withDelay(40 * MS);
      cluster.runFor(2 * SECOND);
      cluster.readers.removeIf(reader -> !reader.loop.isAlive());
      partitions.forEach(partition -> electOwner(partition, true));
      cluster.waitUntilCurrent(8 * SECOND);
    }

    private <T> T selectRandom(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    private void changeSubscriptions() {
      cluster.readers.removeIf(reader -> {
        boolean closing = random.nextInt(60) == 0 && !reader.loop.isPaused();
        if (closing) {
          reader.subscription.close();
        }
        return closing || !reader.loop.isAlive();
      });
      for (int count = 0; count < 4; count++) {
        LinkTestCluster.Client client = selectRandom(clients);
        SimulatedLoop node = selectRandom(cluster.listNodes()).loop;
        if (!client.loop().isPaused() && !node.isPaused() && node.isAlive()) {
          cluster.subscribe(client, selectRandom(actors));
          cluster.subscribe(node.getHost(), selectRandom(actors));
        }
      }
    }

    private void changeGroups() {
      for (int count = 0; count < 10; count++) {
        selectRandom(actors).proofGroup = random.nextInt(ModelTable.GROUP_COUNT);
      }
      boolean[] stalledGroups = cluster.getOwnerTable(selectRandom(partitions).id()).stalledGroups;
      stalledGroups[random.nextInt(stalledGroups.length)] = random.nextInt(3) == 0;
      ModelActor moved = selectRandom(actors);
      if (!moved.address.type().equals("region")) {
        moved.partitionId = selectRandom(partitions).id();
      }
    }

    private void injectFault() {
      SimulatedLoop node = selectRandom(cluster.listNodes()).loop;
      SimulatedLoop process = random.nextBoolean() ? node : selectRandom(clients).loop();
      switch (random.nextInt(16)) {
        case 0 -> cluster.blocked = LinkTestCluster::isCrossSite;
        case 1 -> {
          int salt = random.nextInt();
          cluster.blocked =
              (from, to) ->
                  new SplittableRandom((from.getHost() + to.getHost()).hashCode() ^ salt).nextInt(4)
                      == 0;
        }
        case 2, 3, 4 -> cluster.blocked = (from, to) -> false;
        case 5 ->
            cluster.crossSite =
                new PathConditions(
                    random.nextLong(100 * MS),
                    random.nextLong(20 * MS),
                    random.nextInt(3) * 0.02,
                    random.nextInt(3) * 200_000L);
        case 6 -> {
          process.pause();
          cluster.world.schedule(random.nextLong(2 * SECOND), process::resume);
        }
        case 7 -> restartNode(node);
        case 8, 9 -> electOwner(selectRandom(partitions), random.nextBoolean());
        case 10 -> process.stepWallClock(random.nextLong(-5_000, 5_000));
        default -> process.setClockRate(random.nextBoolean() ? 0.9995 : 1.0005);
      }
    }

    private void restartNode(SimulatedLoop node) {
      if (node.isAlive()) {
        node.crash(random.nextBoolean());
        cluster.world.schedule(random.nextLong(SECOND), () -> cluster.startNode(node.getHost()));
      }
    }

    /** Elects a replica. A former owner that does not step down at once does so within 500 ms. */
    private void electOwner(PartitionInfo partition, boolean stepDown) {
      ModelTable formerTable = cluster.getOwnerTable(partition.id());
      cluster.moveOwnership(partition.id(), selectRandom(partition.replicas()), stepDown);
      for (ModelNode node : cluster.listNodes()) {
        Runnable check =
            () -> {
              if (node.tables.get(partition.id()) == formerTable) {
                node.setTable(partition.id(), null);
              }
            };
        cluster.world.schedule(500 * MS, () -> node.loop.execute(check));
      }
    }
  }
}
