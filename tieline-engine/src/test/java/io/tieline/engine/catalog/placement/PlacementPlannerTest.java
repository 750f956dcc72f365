package io.tieline.engine.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.api.Graph;
import io.tieline.api.LinkPriority;
import io.tieline.api.ViewDefinition;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlacementPlannerTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          1,
          "test",
          Map.of(),
          List.of(
              new ActorSchema(
                  "source",
                  List.of(),
                  LinkPriority.LOW,
                  false,
                  new EventSchema("events", "id", List.of())),
              new ActorSchema("leaf", List.of(), LinkPriority.NORMAL, false, null),
              new ActorSchema("root", List.of(), LinkPriority.HIGH, true, null)),
          1_000,
          6_000);
  private static final PlacementLimits LIMITS = new PlacementLimits(50, 4_000, 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 7, 30, 250})
  void balancesOwnersAndReplicasOverFewPeers(int nodeCount) {
    Placement placement = plan(createLeaves(6_000), createNodes("a", nodeCount));
    SiteMap site = placement.sites().getFirst();

    int replicaCount = nodeCount >= 5 ? 5 : Math.min(3, nodeCount);
    int ownerCount = nodeCount - nodeCount % replicaCount;
    int partitionsPerNode = site.partitions().size() / ownerCount;

    assertThat(partitionsPerNode).isPositive();
    assertThat(site.listGroups()).allMatch(group -> group.replicas().size() == replicaCount);
    for (NodeInfo node : site.nodes().subList(0, ownerCount)) {
      List<PartitionInfo> hosted =
          site.partitions().stream()
              .filter(group -> group.replicas().contains(node.name()))
              .toList();
      assertThat(hosted).hasSize(replicaCount * partitionsPerNode);
      assertThat(hosted)
          .filteredOn(group -> group.replicas().getFirst().equals(node.name()))
          .hasSize(partitionsPerNode);
      assertThat(hosted.stream().flatMap(group -> group.replicas().stream()).distinct())
          .hasSize(replicaCount);
    }
    List<Long> sizes =
        placement.viewsByPartition().values().stream()
            .map(views -> new Graph(views).countSources())
            .toList();
    double meanSize = sizes.stream().mapToLong(Long::longValue).average().orElseThrow();
    assertThat(sizes)
        .allSatisfy(size ->
            assertThat((double) size).isBetween(0.7 * meanSize, Math.min(1.3 * meanSize, 4_800)));
  }

  @ParameterizedTest
  @CsvSource({
    "AABC, 1, 3",
    "AABBCC, 2, 5",
    "AAAAABBBBBCCCCC, 2, 15",
    "AAAAAAAABC, 1, 5",
    "AAAAAABBCC, 2, 8",
    "AAAAABBBBB, 3, 10",
    "AAAAA, 5, 5"
  })
  void spreadsEachGroupOverRacks(String racks, long maxCountPerRack, int usedNodeCount) {
    List<NodeInfo> nodes = new ArrayList<>();
    createNodes("a", racks.length())
        .forEach(node -> nodes.add(node.withRack(racks.substring(nodes.size(), nodes.size() + 1))));
    List<PartitionInfo> groups = plan(createLeaves(600), nodes).sites().getFirst().listGroups();

    for (PartitionInfo group : groups) {
      assertThat(
              nodes.stream()
                  .filter(node -> group.replicas().contains(node.name()))
                  .collect(Collectors.groupingBy(NodeInfo::rack, Collectors.counting()))
                  .values())
          .allMatch(count -> count <= maxCountPerRack);
    }
    assertThat(groups.stream().flatMap(group -> group.replicas().stream()).distinct())
        .hasSize(usedNodeCount);
  }

  @Test
  void keepsASmallPlacementGroupInOnePartition() {
    List<ViewDefinition> views = createLeaves(3_000);
    Placement placement = plan(views, createNodes("a", 3));

    assertThat(placement.viewsByPartition()).hasSizeGreaterThan(3);
    assertThat(
            views.stream()
                .collect(
                    Collectors.groupingBy(
                        ViewDefinition::placementPath,
                        Collectors.mapping(
                            view -> placement.partitionsByView().get(view.address()),
                            Collectors.toSet())))
                .values())
        .allSatisfy(partitionIds -> assertThat(partitionIds).hasSize(1));
  }

  /** The site has about 6,300 sources, and nodes for three sets. */
  @ParameterizedTest
  @CsvSource({"10000, 5, 1", "4000, 10, 10", "2500, 15, 15", "100, 15, 15"})
  void usesOneSetForEachShareOfSources(int ownerSourceCount, int nodeCount, int ownerCount) {
    List<PartitionInfo> groups =
        PlacementPlanner.planPlacement(
                new Graph(createLeaves(600)),
                createNodes("a", 15),
                SETTINGS,
                new PlacementLimits(50, 4_000, ownerSourceCount))
            .sites()
            .getFirst()
            .listGroups();

    assertThat(groups.stream().flatMap(group -> group.replicas().stream()).distinct())
        .hasSize(nodeCount);
    assertThat(groups.stream().map(group -> group.replicas().getFirst()).distinct())
        .hasSize(ownerCount);
  }

  @Test
  void givesAWideViewsPartitionAnEqualShareOfSources() {
    List<ViewDefinition> views = createLeaves(600);
    ActorAddress root = new ActorAddress("root", "R");
    views.add(
        new ViewDefinition(
            root,
            "a",
            List.of(),
            List.of(),
            "",
            List.of(),
            views.subList(0, 356).stream().map(ViewDefinition::address).toList(),
            Map.of()));
    Placement placement = plan(views, createNodes("a", 3));

    List<Long> sizes =
        placement.viewsByPartition().values().stream()
            .map(group -> new Graph(group).countSources())
            .toList();
    assertThat(placement.partitionsByView()).containsEntry(root, 1);
    assertThat(sizes.getFirst()).isBetween(sizes.getLast() - 300, sizes.getLast() + 300);
    assertThat(placement.sites().getFirst().pinnedViews())
        .singleElement()
        .satisfies(view -> assertThat(view.address()).isEqualTo(root));
  }

  @Test
  void givesATinyOrEmptySiteOnePartition() {
    List<NodeInfo> nodes = new ArrayList<>(createNodes("b", 3));
    nodes.addAll(createNodes("a", 6));
    Placement placement = plan(createLeaves(2), nodes);

    assertThat(placement.sites())
        .extracting(site -> site.name() + ":" + site.partitions().size())
        .containsExactly("a:1", "b:1");
    assertThat(plan(createLeaves(2), nodes.reversed())).isEqualTo(placement);
  }

  @Test
  void splitsARunningPartitionBetweenItsNarrowestGroups() {
    List<ViewDefinition> leaves = createLeaves(240);
    List<ViewDefinition> views = new ArrayList<>(leaves);
    for (int group = 0; group <= 40; group++) {
      int remainder = group;
      // The last view links every leaf, and each other one links six.
      List<ActorAddress> inputs =
          IntStream.range(0, 240)
              .filter(index -> remainder == 40 || index % 40 == remainder)
              .mapToObj(index -> leaves.get(index).address())
              .toList();
      views.add(
          new ViewDefinition(
              new ActorAddress("root", "G" + group),
              "a",
              List.of(),
              List.of(),
              "",
              List.of(),
              inputs,
              Map.of()));
    }
    List<List<ActorAddress>> parts = SplitPlanner.splitViews(views, 3);

    assertThat(parts).hasSize(3).allSatisfy(part -> assertThat(part).hasSizeBetween(70, 120));
    assertThat(parts.stream().flatMap(List::stream))
        .containsExactlyInAnyOrderElementsOf(views.stream().map(ViewDefinition::address).toList());
    assertThat(parts.getFirst()).contains(views.getLast().address());
    for (ViewDefinition group : views.subList(240, 280)) {
      assertThat(parts)
          .filteredOn(part -> part.contains(group.address()))
          .singleElement()
          .satisfies(part -> assertThat(part).containsAll(group.inputs()));
    }
  }

  @Test
  void namesTheCauseOfInconsistentInput() {
    List<NodeInfo> nodes = createNodes("a", 1);
    ViewDefinition leaf = createLeaves(1).getFirst();
    ActorAddress other = new ActorAddress("leaf", "other");

    assertThatThrownBy(() -> plan(List.of(leaf), createNodes("b", 1)))
        .hasMessageContaining("site 'a', which has no node");
    assertThatThrownBy(() -> plan(List.of(leaf), List.of(nodes.getFirst(), nodes.getFirst())))
        .hasMessageContaining("both have the name");
    assertThatThrownBy(() -> plan(List.of(leaf, leaf), nodes))
        .hasMessageContaining("defined twice");
    assertThatThrownBy(() ->
            plan(
                List.of(
                    leaf,
                    new ViewDefinition(
                        other,
                        "a",
                        List.of(),
                        List.of(),
                        "source",
                        leaf.sourceIds(),
                        List.of(),
                        Map.of())),
                nodes))
        .hasMessageContaining("listed twice");
    assertThatThrownBy(() ->
            plan(
                List.of(
                    new ViewDefinition(
                        other,
                        "a",
                        List.of(),
                        List.of(),
                        "",
                        List.of(),
                        List.of(leaf.address()),
                        Map.of())),
                nodes))
        .hasMessageContaining("not defined before it");
  }

  private static Placement plan(List<ViewDefinition> views, List<NodeInfo> nodes) {
    return PlacementPlanner.planPlacement(new Graph(views), nodes, SETTINGS, LIMITS);
  }

  private static List<NodeInfo> createNodes(String site, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new NodeInfo(site + index, site, new Endpoint(site + index, 1), ""))
        .toList();
  }

  /** Returns views of uneven size, whose placement groups of about ten are interleaved. */
  private static List<ViewDefinition> createLeaves(int count) {
    Random random = new Random(1);
    List<ViewDefinition> views = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String id = "L" + index;
      List<String> sourceIds =
          IntStream.range(0, 1 + random.nextInt(20)).mapToObj(number -> id + "-" + number).toList();
      List<String> path = List.of("R", "S" + random.nextInt(1 + count / 10));
      views.add(
          new ViewDefinition(
              new ActorAddress("leaf", id),
              "a",
              path,
              List.of(),
              "source",
              sourceIds,
              List.of(),
              Map.of()));
    }
    return views;
  }

  /** Each character of {@code hosts} and of {@code racks} belongs to one node; '-' is no rack. */
  @ParameterizedTest
  @CsvSource({
    "aaaabbbbcccc, ------------, 5, 2",
    "aabbccddee, ----------, 5, 1",
    "aaabc, -----, 3, 1",
    "aaabbb, ------, 5, 3",
    "aaaaa, -----, 5, 5",
    "aabbccddeeff, 111122223333, 5, 1",
    "aabbccddee, 1111112233, 5, 2",
    "aabbcc, 111111, 5, 2"
  })
  void spreadsEachReplicaSetOverHosts(
      String hosts, String racks, int replicaCount, int maxCountPerHost) {
    Map<String, NodeInfo> nodes = new LinkedHashMap<>();
    for (NodeInfo node : createNodes("a", hosts.length())) {
      int index = nodes.size();
      nodes.put(
          node.name(),
          node.withHost(hosts.substring(index, index + 1))
              .withRack(racks.substring(index, index + 1).replace("-", "")));
    }

    assertThat(new ReplicaPolicy(List.copyOf(nodes.values()), List.of()).createReplicaSets())
        .isNotEmpty()
        .allSatisfy(set -> {
          List<String> setHosts =
              nodes.values().stream()
                  .filter(node -> set.contains(node.name()))
                  .map(NodeInfo::host)
                  .toList();
          assertThat(setHosts)
              .hasSize(replicaCount)
              .allMatch(host -> Collections.frequency(setHosts, host) <= maxCountPerHost);
        });
  }
}
