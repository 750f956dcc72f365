package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.catalog.placement.SiteDigests;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.TopologyWriter;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that moves transformers is planned from a sample, whose size follows the file's. */
final class ChangeCostTest {
  private static final long ROUND_TRIP_MS = 60;

  @TempDir Path directory;

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 1 << 20, ReplicationLimits.DEFAULT);
  private final Random random = new Random(1);
  private final List<Transformer> transformers = new ArrayList<>();
  private Map<String, String> settings = Map.of();
  private long receivedBytes;

  @ParameterizedTest
  @ValueSource(ints = {400, 3_200})
  void theCountsOfAMoveDoNotGrowWithTheGrid(int transformerCount) throws IOException {
    startCluster(new GridShape(transformerCount, transformerCount, 24, 2, 4, 1));
    cluster
        .getNetwork()
        .setBaseConditions(PathConditions.LOCAL, PathConditions.withDelay(ROUND_TRIP_MS / 2 * MS));
    AdminClient admin = cluster.createAdminClient("site-a");
    TopologyEditor editor = new TopologyEditor(admin, cluster.getMergedMap());
    cluster.waitForResult(editor.applyPlan(planMoves(editor, 2, this::keepsSitesOfSubstations)));
    world.setFrameFilter((_, to, _, frame) -> {
      receivedBytes += to == admin.getLoop() ? frame.length : 0;
      return frame;
    });
    long startNs = world.getTimeNs();

    TopologyPlan plan = planMoves(editor, 4, this::keepsSitesOfSubstations);
    long planRoundTripCount = (world.getTimeNs() - startNs) / MS / ROUND_TRIP_MS;
    cluster.waitForResult(editor.applyPlan(plan));

    long roundTripCount = (world.getTimeNs() - startNs) / MS / ROUND_TRIP_MS;
    assertThat(receivedBytes).isLessThan(25_000);
    assertThat(planRoundTripCount).isLessThanOrEqualTo(3);
    assertThat(roundTripCount).isLessThanOrEqualTo(16);
    assertThat(cluster.waitForResult(editor.readTopology()).partitions().values())
        .filteredOn(part -> part.status().version() == plan.version())
        .hasSizeLessThanOrEqualTo(plan.edits().size() + cluster.listSites().size())
        .hasSizeLessThan(plan.base().partitions().size());
    assertThat(countViews(plan.base())).isLessThan(120);
    assertThat(plan.edits().values().stream().mapToInt(edit -> edit.views().size()).sum())
        .isLessThan(70);
    assertThat(plan.edits().values().stream().mapToInt(ChangeCostTest::countBytes).sum())
        .isLessThan(9_000);
    checkTopology(editor);
  }

  /** The moves also divide and unite substations, and change regions. */
  @ParameterizedTest
  @ValueSource(strings = {"transformers", "substations"})
  void eachFileGivesTheSameTopologyAsTheWholeOne(String regionInputs) throws IOException {
    settings = Map.of("region_inputs", regionInputs);
    startCluster(new GridShape(96, 48, 8, 2, 3, 1));
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient("site-a"), cluster.getMergedMap());
    int sampleCount = 0;
    int changeCount = 60;
    for (int change = 0; change < changeCount; change++) {
      TopologyPlan plan = planMoves(editor, 1 + change % 2, (_, _) -> true);
      sampleCount += plan.base().toGraph().countSources() < transformers.size() ? 1 : 0;
      cluster.waitForResult(editor.applyPlan(plan));

      checkTopology(editor);
    }
    assertThat(sampleCount).isBetween(changeCount / 4, changeCount - 3);
  }

  private void startCluster(GridShape shape) {
    transformers.addAll(TopologyGenerator.generate(shape).transformers());
    world.disableSlowTasks();
    shape.listSites().forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(
        buildGraph(),
        settings,
        definition -> definition.withLimits(new PlacementLimits(20, 200, 2_000)));
  }

  private Graph buildGraph() {
    return GridGraph.build(new Topology(transformers), cluster.listSites(), settings);
  }

  /** Accepts the storm's moves: within a region, and between sites that both substations keep. */
  private boolean keepsSitesOfSubstations(Transformer moved, Transformer neighbor) {
    return moved.regionId().equals(neighbor.regionId())
        && !moved.site().equals(neighbor.site())
        && countNeighbors(moved) > 4
        && countNeighbors(neighbor) > 4;
  }

  private long countNeighbors(Transformer member) {
    return transformers.stream()
        .filter(other -> other.substationId().equals(member.substationId()))
        .filter(other -> other.site().equals(member.site()))
        .count();
  }

  /**
   * Gives each of {@code moveCount} transformers the substation and site of an accepted neighbor.
   */
  private TopologyPlan planMoves(
      TopologyEditor editor, int moveCount, BiPredicate<Transformer, Transformer> filter)
      throws IOException {
    Map<Integer, Transformer> moves = new TreeMap<>();
    while (moves.size() < moveCount) {
      int index = random.nextInt(transformers.size());
      Transformer moved = transformers.get(index);
      Transformer neighbor = transformers.get(random.nextInt(transformers.size()));
      Transformer changed =
          new Transformer(
              moved.id(),
              neighbor.substationId(),
              neighbor.regionId(),
              random.nextInt(4) == 0 ? moved.site() : neighbor.site(),
              moved.ratingVa(),
              moved.meterIds());
      if (filter.test(moved, changed)) {
        moves.put(index, changed);
      }
    }
    moves.forEach(transformers::set);
    Path file = directory.resolve("changes.csv");
    TopologyWriter.write(new Topology(List.copyOf(moves.values())), Files.newBufferedWriter(file));
    return cluster.waitForResult(
        editor.planChangesOnce(MeterChanges.read(file, cluster.listSites(), settings)));
  }

  private static int countViews(ClusterTopology topology) {
    return topology.partitions().values().stream()
        .mapToInt(part -> part.topology().views().size())
        .sum();
  }

  private static int countBytes(PartitionEdit edit) {
    return edit.write(new WireWriter()).getLength();
  }

  private void checkTopology(TopologyEditor editor) {
    Graph graph = buildGraph();
    ClusterTopology current = cluster.waitForResult(editor.readTopology());
    assertThat(TopologyPlanner.planChange(current, graph).edits()).isEmpty();
    Map<ActorAddress, Integer> partitionIds = current.locateViews();
    SiteDigests digests =
        new SiteDigests(
            graph,
            cluster.listSites().size(),
            view -> PartitionInfo.getSiteIndex(partitionIds.getOrDefault(view, 0)));
    assertThat(current.map().getSites())
        .allMatch(site -> site.summary().hasSameDigests(digests.createSummary(site.getIndex())));
  }
}
