package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tieline.api.Graph;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.state.SourceTable;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HeapCheckTest {
  /** Fits 5,000 meters, and not 10,000. */
  private static final long HEAP_BYTES = 8 << 20;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);

  HeapCheckTest() {
    world.setMaxHeapBytes(HEAP_BYTES);
    cluster.addNodes("a", 1);
  }

  @Test
  void initRefusesATopologyAboveTheHeapAndAcceptsItWithTheNamedHeap() {
    assertThatThrownBy(() -> initializeCluster(10_000))
        .hasMessageContaining("node a-1 would hold 10000 sources")
        .hasMessageContaining("at least 11 MiB");
    assertThat(cluster.getNode("a-1").getNode().getDirectory().getMap()).isNull();

    world.setMaxHeapBytes(11 << 20);
    initializeCluster(10_000);

    PartitionHost host = cluster.getNode("a-1").getNode().getPartitionHost();
    long tableBytes = host.listPartitionIds().stream().mapToLong(host::countTableBytes).sum();
    assertThat(
            10_000
                * SourceTable.computeMinSourceBytes(
                    cluster.getNewestMap("a").getSettings().schemas()))
        .isBetween(tableBytes * 3 / 4, tableBytes);
  }

  @Test
  void applyRefusesOnlyAChangeThatGrowsANodeBeyondItsHeap() {
    initializeCluster(2_000);
    applyGraph(buildGraph(5_000, 0, 0));
    long version = cluster.getNewestMap("a").sumTopologyVersions();

    assertThatThrownBy(() -> applyGraph(buildGraph(10_000, 0, 0)))
        .hasMessageContaining("node a-1 would hold 10000 sources");
    assertThat(cluster.getNewestMap("a").sumTopologyVersions()).isEqualTo(version);

    // Every meter changes its transformer, and then every meter is replaced.
    applyGraph(buildGraph(5_000, 0, 1));
    applyGraph(buildGraph(5_000, 5_000, 1));
  }

  @Test
  void aDeadNodeIsReplacedOnlyOnceTheSpareHasTheHeapOfTheOthers() {
    cluster.addNodes("a", 3);
    initializeCluster(2_000);
    ClusterMap map = cluster.getNewestMap("a");
    String deadName = map.getSites().getFirst().partitions().getFirst().replicas().getLast();
    BooleanSupplier isReplaced =
        () ->
            cluster.getNewestMap("a").getSites().getFirst().partitions().stream()
                .noneMatch(partition -> partition.replicas().contains(deadName));
    List<String> replicas = map.getSites().getFirst().partitions().getFirst().replicas();
    SimulatedNode spare =
        cluster.listNodes().stream()
            .filter(node -> !replicas.contains(node.getName()))
            .findFirst()
            .orElseThrow();
    // Every heap is below the estimate, as it can be after an upgrade.
    world.setMaxHeapBytes(3 << 19);
    spare.getLoop().setMaxHeapBytes(1 << 20);

    cluster.getNode(deadName).kill();
    world.runFor((map.getSettings().replaceAfterMs() + 10_000) * 1_000_000);

    assertThat(isReplaced.getAsBoolean()).isFalse();
    spare.getLoop().setMaxHeapBytes(0);
    cluster.waitUntil("the node is replaced", 10_000_000_000L, isReplaced);
  }

  @Test
  void aDrainGivesNoReplicaToANodeWithTooSmallAHeap() {
    cluster.addNodes("a", 3);
    initializeCluster(2_000);
    SiteMap site = cluster.getNewestMap("a").getSites().getFirst();
    List<String> replicas = site.partitions().getFirst().replicas();
    String drainedName = replicas.getLast();
    SimulatedNode spare =
        cluster.listNodes().stream()
            .filter(node -> !replicas.contains(node.getName()))
            .findFirst()
            .orElseThrow();
    spare.getLoop().setMaxHeapBytes(1 << 20);
    AdminClient admin = cluster.createAdminClient("a");
    MembershipEditor editor = new MembershipEditor(admin, cluster.getNewestMap("a"), _ -> {});

    assertThatThrownBy(() -> cluster.waitForResult(editor.drainNode(drainedName)))
        .hasMessageContaining("would exceed the heap of " + spare.getName());

    // The spare can also restart with that heap after the command's check.
    cluster.waitForResult(
        admin.updateSite(
            site, current -> current.withNodes(current.nodes(), List.of(drainedName))));
    world.runFor(10_000_000_000L);
    assertThat(cluster.getNewestMap("a").getSites().getFirst().partitions())
        .noneMatch(partition -> partition.replicas().contains(spare.getName()));
    spare.getLoop().setMaxHeapBytes(0);
    cluster.waitForResult(editor.drainNode(drainedName));
  }

  @Test
  void viewsCountToo() {
    List<Transformer> transformers = createSingleMeterTransformers(2_000);
    initializeCluster(50);

    assertThatThrownBy(
            () -> applyGraph(GridGraph.build(new Topology(transformers), List.of("a"), Map.of())))
        .hasMessageContaining("which need a heap of at least 18 MiB");
  }

  @Test
  void aFileOfChangesCountsTheViewsThatItDoesNotRead(@TempDir Path directory) throws IOException {
    cluster.addNodes("b", 1);
    List<String> meterIds = IntStream.range(0, 1_501).mapToObj(number -> "N" + number).toList();
    List<Transformer> transformers = new ArrayList<>(createSingleMeterTransformers(780));
    transformers.add(new Transformer("Tb", "Sb", "R0", "b", 0, meterIds));
    cluster.initialize(
        GridGraph.build(new Topology(transformers), cluster.listSites(), Map.of()),
        Map.of(),
        definition -> definition.withLimits(PlacementLimits.DEFAULT));
    Path file =
        Files.writeString(
            directory.resolve("changes.csv"),
            meterIds.stream()
                .skip(1)
                .map(id -> id + ",T0\n")
                .collect(Collectors.joining("", "meter_id,transformer_id\n", "")));
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getNewestMap("a"), "a");
    TopologyPlan plan =
        cluster.waitForResult(
            editor.planChangesOnce(MeterChanges.read(file, cluster.listSites(), Map.of())));

    assertThatThrownBy(() -> cluster.waitForResult(editor.applyPlan(plan)))
        .hasMessageContaining("would hold 2280 sources and 78");
  }

  /** At this ratio of meters to heap, the fourth replacement exhausts a real heap of 128 MiB. */
  @Test
  void repeatedReplacementsAreRefusedBeforeTombstonesExhaustTheHeap() {
    int meterCount = 3_250;
    initializeCluster(meterCount);

    Throwable refusal =
        catchThrowable(() -> {
          for (int changeNumber = 1; changeNumber <= 4; changeNumber++) {
            applyGraph(buildGraph(meterCount, changeNumber * meterCount, 0));
          }
        });

    KnownIssue.expectFailure("refusal", () -> assertThat(refusal).as("refusal").isNotNull());
  }

  /** Node a-1 has 600 transformers, and their substation has 500 more inputs from site b. */
  @Test
  void initCountsRemoteInputsLikeApply() {
    List<Transformer> transformers = new ArrayList<>(createSingleMeterTransformers(600));
    for (int number = 0; number < 500; number++) {
      transformers.add(new Transformer("U" + number, "S0", "R0", "b", 0, List.of("N" + number)));
    }
    List<String> meterIds = IntStream.range(0, 1_000).mapToObj(number -> "P" + number).toList();
    transformers.add(new Transformer("V", "S0", "R0", "a", 0, meterIds));
    Graph graph = GridGraph.build(new Topology(transformers), List.of("a", "b"), Map.of());
    cluster.addNodes("b", 1);
    initializeCluster(50);
    assertThatThrownBy(() -> applyGraph(graph)).hasMessageContaining("node a-1 would hold");

    SimulatedWorld emptyWorld = new SimulatedWorld(1);
    emptyWorld.setMaxHeapBytes(HEAP_BYTES);
    SimulatedCluster emptyCluster =
        new SimulatedCluster(
            emptyWorld, new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
    cluster.listSites().forEach(site -> emptyCluster.addNodes(site, 1));
    Throwable refusal =
        catchThrowable(() ->
            emptyCluster.initialize(
                graph, Map.of(), definition -> definition.withLimits(PlacementLimits.DEFAULT)));

    KnownIssue.expectFailure("refusal", () -> assertThat(refusal).as("refusal").isNotNull());
  }

  private static List<Transformer> createSingleMeterTransformers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            number -> new Transformer("T" + number, "S0", "R0", "a", 0, List.of("M" + number)))
        .toList();
  }

  private void initializeCluster(int meterCount) {
    cluster.initialize(
        buildGraph(meterCount, 0, 0),
        Map.of(),
        definition -> definition.withLimits(PlacementLimits.DEFAULT));
  }

  private void applyGraph(Graph graph) {
    cluster.waitForResult(
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getNewestMap("a"), "a")
            .applyChange(_ -> true, current -> TopologyPlanner.planChange(current, graph)));
  }

  private static Graph buildGraph(int meterCount, int firstMeter, int transformerOffset) {
    int transformerCount = meterCount / 50;
    List<Transformer> transformers =
        IntStream.range(0, transformerCount)
            .mapToObj(number ->
                new Transformer(
                    "T" + (number + transformerOffset) % transformerCount,
                    "S0",
                    "R0",
                    "a",
                    0,
                    IntStream.range(0, 50)
                        .mapToObj(meter -> "M" + (firstMeter + 50 * number + meter))
                        .toList()))
            .toList();
    return GridGraph.build(new Topology(transformers), List.of("a"), Map.of());
  }
}
