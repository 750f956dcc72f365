package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two sites of 20 nodes, of which the last five have no replicas. */
class DedicatedRelayTest {
  private static final int OWNER_COUNT = 15;

  private final LinkTestCluster cluster = new LinkTestCluster(1, 2, 20, OWNER_COUNT);
  private final List<ModelActor> regions =
      IntStream.range(0, OWNER_COUNT).mapToObj(index -> cluster.getRegion("a" + index)).toList();

  private void startClients(int count) {
    for (int index = 0; index < count; index++) {
      LinkTestCluster.Client client = cluster.startClient("b", true);
      regions.forEach(region -> cluster.subscribe(client, region));
    }
  }

  /** Returns the node of site b that subscribes at the owner for {@code subscriberName}. */
  private String findRelay(String subscriberName, ModelActor region) {
    return cluster.getNode(subscriberName).links.getPath(region.partitionId).reversed().get(1);
  }

  private List<String> listRelays(String subscriberName) {
    return regions.stream().map(region -> findRelay(subscriberName, region)).toList();
  }

  private void assertStaysFresh(long durationNs) {
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += 40 * MS) {
      cluster.runFor(40 * MS);
      assertThat(cluster.readers).allMatch(CheckedReader::isFresh);
    }
  }

  @Test
  void relayThatGetsReplicasHandsOverItsLinksAndNoOthersMove() {
    startClients(6);
    cluster.waitUntilCurrent(2 * SECOND);
    cluster.subscribeAll("b0", regions);
    cluster.runFor(SECOND);
    List<String> formerRelays = listRelays("b0");
    assertThat(formerRelays).contains("b17").allMatch(name -> name.matches("b1[5-9]"));

    cluster.replaceReplicas("b4", "b17");
    assertStaysFresh(2 * SECOND);

    List<String> relays = listRelays("b0");
    assertThat(relays).doesNotContain("b17");
    for (int index = 0; index < OWNER_COUNT; index++) {
      if (!formerRelays.get(index).equals("b17")) {
        assertThat(relays.get(index)).isIn(formerRelays.get(index), "b4");
      }
    }
  }

  @Test
  void ownersRelayOnceEveryDedicatedRelayIsDead() {
    startClients(4);
    cluster.subscribe("b0", cluster.getRegion("b7"));
    cluster.waitUntilCurrent(2 * SECOND);
    List<String> relayNames = List.of("b15", "b16", "b17", "b18", "b19");
    relayNames.forEach(name -> cluster.getNode(name).loop.crash(false));
    cluster.runFor(SECOND);

    cluster.setSlowNodes("b", relayNames);
    regions.forEach(cluster::addEvent);
    cluster.waitUntilCurrent(2 * SECOND);
  }

  @Test
  void rowsThatAreNotUrgentShareAFrameEvery30Ms() {
    cluster.subscribeAll("b0", regions);
    cluster.startTraffic(regions, 20, () -> true);
    cluster.runFor(SECOND);
    List<String> senderNames = new ArrayList<>();
    cluster.world.setFrameFilter((from, to, service, frame) -> {
      if (to.getHost().equals("b0") && from.getHost().equals("b17")) {
        senderNames.add(from.getHost());
      }
      return frame;
    });
    cluster.runFor(SECOND);

    // Each of the relay's partitions commits 100 times. A frame also follows each of 10 credits.
    assertThat(senderNames.size()).isBetween(30, 50);
  }

  @Test
  void lostPathMovesOnlyItsPartition() {
    cluster.subscribeAll("b0", regions);
    cluster.runFor(2 * SECOND);
    List<String> formerRelays = listRelays("b0");
    String relayName = formerRelays.getFirst();
    assertThat(formerRelays.subList(3, OWNER_COUNT)).contains(relayName);

    // The relay hears neither the first partition's three replicas nor another relay.
    cluster.blocked =
        (from, to) -> from.getHost().matches("a[0-2]|b1[5-9]") && to.getHost().equals(relayName);
    cluster.runFor(3 * SECOND);

    assertThat(listRelays("b0").getFirst()).isNotEqualTo(relayName);
    assertThat(listRelays("b0").subList(3, OWNER_COUNT))
        .isEqualTo(formerRelays.subList(3, OWNER_COUNT));
  }

  @Test
  void newClientsGetPinnedViewsDuringACutWithTwoRelaysDown() {
    cluster.runFor(2 * SECOND);
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.getNode("b15").loop.crash(false);
    cluster.getNode("b16").loop.crash(true);
    cluster.runFor(SECOND);

    // Some of them prefer the dead nodes, and then one that holds only some of the views.
    startClients(10);
    cluster.waitUntil(() -> cluster.readers.stream().allMatch(CheckedReader::hasCopy), 2 * SECOND);
  }

  @Test
  void tenThousandLinksHealWhileRowsChange() {
    List<ModelActor> actors = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      actors.addAll(cluster.addActors("transformer", "a" + index, 1_000));
    }
    LinkTestCluster.Client client = cluster.startClient("b", true);
    actors.forEach(actor -> cluster.subscribe(client, actor));
    cluster.waitUntilCurrent(3 * SECOND);
    cluster.blocked = LinkTestCluster::isCrossSite;
    actors.forEach(cluster::addEvent);
    cluster.world.runFor(6 * SECOND);

    cluster.blocked = (from, to) -> false;
    cluster.startTraffic(actors, 200, () -> true);
    cluster.waitUntil(() -> cluster.readers.stream().allMatch(CheckedReader::isFresh), SECOND);
  }

  @Test
  void idleConnectionsDoNotRaiseTheFrameBudget() {
    LinkTestCluster small = new LinkTestCluster(1, 1, 3);
    small.connectClientsToFirstNode();
    ModelActor region = small.getRegion("a0");
    for (int index = 0; index < 20; index++) {
      small.subscribe(small.startClient("a", true), region);
    }
    // Each of these clients stays connected for 5 s after its last copy has been dropped.
    List<CheckedReader> formerReaders =
        IntStream.range(0, 60)
            .mapToObj(index -> small.subscribe(small.startClient("a", true), region))
            .toList();
    small.startTraffic(List.of(region), 1, () -> true);
    small.runFor(500 * MS);
    formerReaders.forEach(reader -> reader.subscription.close());
    small.readers.removeAll(formerReaders);
    small.runFor(4_500 * MS);

    long startCount = small.getNode("a0").loop.getSentFrameCount();
    small.runFor(SECOND);
    assertThat(small.getNode("a0").links.getServer().getSubscriberCount()).isGreaterThan(80);
    // 25 frames for each of 20 clients, and some for the other nodes.
    assertThat(small.getNode("a0").loop.getSentFrameCount() - startCount).isBetween(450L, 650L);
  }
}
