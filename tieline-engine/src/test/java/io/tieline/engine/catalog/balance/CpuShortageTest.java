package io.tieline.engine.catalog.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three replica sets, n10 to n24, in which node n10 owns partition 10; and the relays n25 to n29.
 */
final class CpuShortageTest {
  private static final long SECOND = 1_000_000_000;
  private static final double CPU_SHARE = 0.3;

  private SiteMap site =
      new SiteMap(
          "site",
          1,
          IntStream.range(10, 30)
              .mapToObj(number -> new NodeInfo("n" + number, "site", new Endpoint("n", number), ""))
              .toList(),
          new PartitionInfo(0, listReplicas(24)),
          IntStream.range(10, 25).mapToObj(id -> new PartitionInfo(id, listReplicas(id))).toList(),
          List.of());
  private final SiteObserver observer = new SiteObserver(5 * SECOND);
  private final Map<String, Double> waitShares = new HashMap<>();
  private final Map<String, Long> busyTimesNs = new HashMap<>();
  private final Map<Integer, String> electedOwners = new HashMap<>();
  private final List<MovePlanner.Move> moves = new ArrayList<>();
  private Map<Integer, String> successors = Map.of();
  private String silentName = "";
  private double usualWaitShare;
  private long eventsPerS;
  private long eventCount;
  private int second;

  @Test
  void nothingMovesWhileAllNodesWaitForCoresAlike() {
    usualWaitShare = 0.55;
    waitShares.put("n12", 0.65);
    runRounds(90);

    assertThat(moves).isEmpty();
    assertThat(site.slowNodes()).isEmpty();
  }

  @Test
  void onlyTheSlowestMemberOfASetLosesItsPartition() {
    waitShares.putAll(Map.of("n11", 0.5, "n12", 0.6, "n15", 0.5));
    runRounds(10);

    assertThat(site.slowNodes()).containsExactly("n12", "n15");
    assertThat(moves).extracting(move -> move.group().id()).containsOnly(12, 15);
  }

  @Test
  void partitionGoesToTheLeastBusyMember() {
    waitShares.putAll(Map.of("n10", 0.1, "n11", 0.1, "n12", 0.6, "n14", 0.1));
    runRounds(10);

    assertThat(moves.getFirst().group().replicas()).startsWith("n13");
  }

  @Test
  void spareReplacesANodeOnlyAfterMinutesOfSlowness() {
    waitShares.put("n12", 0.6);
    runRounds(10);
    moves.clear();

    runRounds(280);
    assertThat(moves).isEmpty();
    runRounds(20);
    assertThat(moves.getFirst().group().replicas()).contains("n25").doesNotContain("n12");
  }

  @Test
  void saturatedOwnerOfTwoPartitionsGivesOneToAnOwnerWithIdleTime() {
    site = site.withGroup(new PartitionInfo(12, listReplicas(11)));
    usualWaitShare = 0.28;
    waitShares.putAll(Map.of("n11", 0.47, "n12", 0.4, "n13", 0.1));
    runRounds(12);

    assertThat(moves).singleElement().matches(move -> move.group().replicas().indexOf("n13") == 0);
  }

  @Test
  void setWhoseMembersMostlyWaitKeepsItsOwners() {
    waitShares.putAll(Map.of("n10", 0.6, "n11", 0.6, "n12", 0.6));
    runRounds(10);

    assertThat(site.slowNodes()).isEmpty();
  }

  @Test
  void newOwnerGetsTimeToCompileItsCode() {
    runRounds(2);
    electedOwners.put(10, "n11");
    waitShares.put("n11", 0.6);

    runRounds(9);
    assertThat(site.slowNodes()).isEmpty();
    runRounds(2);
    assertThat(site.slowNodes()).containsExactly("n11");
  }

  @Test
  void onlyARelayThatIsSlowerThanTheOtherRelaysStopsRelaying() {
    IntStream.range(25, 30).forEach(number -> waitShares.put("n" + number, 0.35));
    waitShares.put("n26", 0.65);
    runRounds(10);

    ClusterMap map =
        new ClusterMap(
            new ClusterSettings(1, "test", Map.of(), List.of(), 1_000, 6_000, 5_000, 0),
            List.of(site));
    assertThat(RelayLayout.listDedicatedRelays(map, site))
        .extracting(NodeInfo::name)
        .containsExactly("n25", "n27", "n28", "n29");
    assertThat(RelayLayout.listDedicatedRelays(map, site))
        .as("the result is computed once per map")
        .isSameAs(RelayLayout.listDedicatedRelays(map, site));
    assertThat(RelayLayout.listRelays(map, site.partitions().getFirst(), site))
        .isSameAs(RelayLayout.listRelays(map, site.partitions().getFirst(), site));
  }

  @Test
  void deadNodeRelaysNothingUntilAMinuteAfterItsReturn() {
    silentName = "n26";
    runRounds(7);
    silentName = "";

    runRounds(59);
    assertThat(site.slowNodes()).containsExactly("n26");
    runRounds(2);
    assertThat(site.slowNodes()).isEmpty();
  }

  @Test
  void nodeThatHasTakenOverAPartitionIsNoSuccessorEvenInAPeak() {
    eventsPerS = 100_000;
    runRounds(10);
    assertThat(observer.isAtPeak()).isTrue();
    assertThat(successors).containsValue("n11");

    electedOwners.put(10, "n11");
    runRounds(1);

    assertThat(successors).doesNotContainValue("n11");
  }

  private static List<String> listReplicas(int ownerNumber) {
    return IntStream.range(0, 5)
        .mapToObj(offset -> "n" + (ownerNumber / 5 * 5 + (ownerNumber + offset) % 5))
        .toList();
  }

  private void runRounds(int count) {
    for (int round = 0; round < count; round++) {
      second++;
      eventCount += eventsPerS;
      Map<String, NodeStatus> statuses = new HashMap<>();
      site.nodes().forEach(node -> statuses.put(node.name(), createStatus(node)));
      statuses.remove(silentName);
      observer.recordRound(site, statuses, second * SECOND);
      site = site.withSlowNodes(observer.listSlowNodes(site));
      successors = SuccessorPlanner.planSuccessors(site, observer, successors);
      for (MovePlanner.Move move : new MovePlanner(site, observer, (_, _) -> true).planMoves()) {
        moves.add(move);
        site = site.withGroup(move.group());
      }
    }
  }

  private NodeStatus createStatus(NodeInfo node) {
    long warmUpNs = 100 * SECOND;
    double busyShare = CPU_SHARE + waitShares.getOrDefault(node.name(), usualWaitShare);
    return new NodeStatus(
        node,
        "test",
        "1",
        1,
        MapVersions.of(null),
        true,
        "",
        false,
        false,
        warmUpNs + busyTimesNs.merge(node.name(), (long) (busyShare * SECOND), Long::sum),
        warmUpNs + (long) (CPU_SHARE * second * SECOND),
        site.listGroups().stream()
            .filter(group -> group.replicas().contains(node.name()))
            .map(group -> createReplicaStatus(group, node.name()))
            .toList(),
        List.of(),
        List.of(),
        1L << 30);
  }

  private ReplicaStatus createReplicaStatus(PartitionInfo group, String nodeName) {
    return new ReplicaStatus(
        group.id(),
        0,
        electedOwners.getOrDefault(group.id(), group.replicas().getFirst()).equals(nodeName),
        true,
        group.replicas(),
        List.of(),
        "",
        "",
        0,
        eventCount,
        0,
        List.of(),
        0,
        0);
  }
}
