package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Six regions that each link a sixth of all partitions, and that every node reads. Prints the costs
 * per node; {@code -Dlink.nodesPerSite=250} measures 1,000 nodes.
 */
class LinkScaleTest {
  private static final int REGION_COUNT = 6;

  /** Starts a client for each node of site b, times {@code factor}, that reads {@code region}. */
  private static void startClients(LinkTestCluster cluster, ModelActor region, int factor) {
    for (int index = 0; index < factor * cluster.listNodes().size() / 2; index++) {
      cluster.subscribe(cluster.startClient("b", true), region);
    }
  }

  @Test
  void probesOfACutOwnerAreSpreadOverTheSite() {
    LinkTestCluster cluster = new LinkTestCluster(1, 2, 64);
    ModelActor region = cluster.getRegion("a0");
    cluster.addEvent(region);
    cluster.runFor(SECOND);
    cluster.blocked = LinkTestCluster::isCrossSite;
    cluster.runFor(2 * SECOND);
    startClients(cluster, region, 4);

    cluster.waitUntil(() -> cluster.readers.stream().allMatch(CheckedReader::hasCopy), 2 * SECOND);
    cluster.runFor(SECOND);
    // A relay that all 256 clients and 64 nodes probed would have over 300.
    assertThat(cluster.listNodes())
        .allMatch(node -> node.links.getServer().getSubscriberCount() < 60);
    cluster.blocked = (from, to) -> false;
    cluster.waitUntilCurrent(2 * SECOND);
  }

  @Test
  void subscribersOfALargeSiteSurviveAnyTwoCrashes() {
    for (int seed = 0; seed < 20; seed++) {
      LinkTestCluster cluster = new LinkTestCluster(seed, 2, 17 + seed);
      ModelActor region = cluster.getRegion("a" + cluster.world.getRandom().nextInt(17 + seed));
      startClients(cluster, region, 2);
      cluster.waitUntilCurrent(3 * SECOND);
      // The nodes on a reader's path matter most.
      for (int crashCount = 0; crashCount < 2; crashCount++) {
        ModelNode entry =
            cluster.listNodes().reversed().stream()
                .filter(node -> node.loop.isAlive())
                .findFirst()
                .orElseThrow();
        List<String> path = entry.links.getPath(region.partitionId);
        List<String> candidateNames = path.stream().filter(name -> name.startsWith("b")).toList();
        (candidateNames.isEmpty()
                ? entry
                : cluster.getNode(candidateNames.get(seed % candidateNames.size())))
            .loop.crash(seed % 2 == 0);
        cluster.addEvent(region);
        cluster.runFor(100 * MS);
        cluster.waitUntilCurrent(3 * SECOND);
      }
    }
  }

  @Test
  void peersOfANodeAreItsRowAndColumn() {
    int nodesPerSite = Integer.getInteger("link.nodesPerSite", 30);
    LinkTestCluster cluster = new LinkTestCluster(4, 4, nodesPerSite);
    List<String> names =
        cluster.getMap().getSites().stream()
            .flatMap(site -> site.nodes().stream())
            .map(NodeInfo::name)
            .toList();
    List<String> regionOwners =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(index -> names.get(index * names.size() / REGION_COUNT))
            .toList();
    List<ModelActor> actors = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      List<ModelActor> transformers = cluster.addActors("transformer", name, 2);
      cluster.subscribeAll(regionOwners.get(index % REGION_COUNT), transformers);
      cluster.subscribeAll(name, regionOwners.stream().map(cluster::getRegion).toList());
      actors.addAll(transformers);
      actors.add(cluster.getRegion(name));
    }
    cluster.waitUntilCurrent(3 * SECOND);
    // Probes of the start have closed by then.
    cluster.world.runFor(SECOND);
    cluster.startTraffic(actors, 2 * actors.size(), () -> true);

    Map<SimulatedLoop, Set<String>> peers = new HashMap<>();
    cluster.blocked =
        (from, to) -> {
          peers.computeIfAbsent(from, key -> new HashSet<>()).add(to.getHost());
          return false;
        };
    List<SimulatedLoop> loops = cluster.listNodes().stream().map(node -> node.loop).toList();
    long[] startFrames = loops.stream().mapToLong(SimulatedLoop::getSentFrameCount).toArray();
    cluster.runFor(SECOND);

    LongSummaryStatistics peerCounts =
        peers.values().stream().mapToLong(Set::size).summaryStatistics();
    LongSummaryStatistics frameCounts =
        IntStream.range(0, loops.size())
            .mapToLong(index -> loops.get(index).getSentFrameCount() - startFrames[index])
            .summaryStatistics();
    long maxLagMs =
        cluster.readers.stream().mapToLong(CheckedReader::getLagNs).max().orElseThrow() / MS;
    System.out.printf(
        "%d nodes: peers mean %.1f max %d; connections max %d; frames/s mean %.0f max %d; lag max %d ms%n",
        loops.size(),
        peerCounts.getAverage(),
        peerCounts.getMax(),
        loops.stream().mapToInt(SimulatedLoop::getConnectionCount).max().orElseThrow(),
        frameCounts.getAverage(),
        frameCounts.getMax(),
        maxLagMs);
    assertThat(cluster.readers).allMatch(CheckedReader::isFresh);
    int rowAndColumn = 2 * ((int) Math.ceil(Math.sqrt(nodesPerSite)) - 1);
    int otherSites = 3;
    int adjacentRelays = 4;
    assertThat(peerCounts.getMax()).isLessThanOrEqualTo(rowAndColumn + otherSites + adjacentRelays);
  }
}
