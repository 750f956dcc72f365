package io.tieline.testkit.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.Graph;
import io.tieline.engine.catalog.operation.ClusterDefinition;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with a generated grid, whose sites are 80 ms apart. */
final class GridFixture {
  static final long MS = 1_000_000;
  static final long SECOND = 1_000 * MS;
  static final String HOME = "site-a";
  static final int METER_TYPE = 0;

  /** The answers of one look-up, and the time that each took. */
  record Lookup(long[] locations, long[] durationsNs) {}

  final SimulatedWorld world;
  final SimulatedCluster cluster;
  final Graph graph;
  final AdminClient admin;
  private @Nullable IntToDoubleFunction utilizationFunction;

  /** Starts the nodes, without {@code cluster init}. */
  GridFixture(long seed, int siteCount, int nodesPerSite, int meterCount) {
    GridShape shape = GridShape.create(meterCount, meterCount / 4, siteCount, seed);
    world = new SimulatedWorld(seed);
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
    cluster =
        new SimulatedCluster(world, new GridApplication(), 64 << 10, ReplicationLimits.DEFAULT);
    cluster.getNetwork().setBaseConditions(PathConditions.LOCAL, PathConditions.withDelay(40 * MS));
    graph = GridGraph.build(TopologyGenerator.generate(shape));
    shape.listSites().forEach(site -> cluster.addNodes(site, nodesPerSite));
    // The catalog ignores the utilization of a process that is still warming up.
    cluster.listNodes().forEach(node -> node.getLoop().addBusyTime(60 * SECOND));
    admin = cluster.createAdminClient(HOME);
  }

  GridFixture initialize() {
    cluster.initialize(
        graph, Map.of(), definition -> definition.withThresholds(1_000, 6_000, 5_000));
    return this;
  }

  /** Charges each owner's loop a share of one core for each partition that it owns. */
  void setUtilizationPerPartition(IntToDoubleFunction function) {
    boolean charging = utilizationFunction != null;
    utilizationFunction = function;
    if (!charging) {
      chargeOwners();
    }
  }

  private void chargeOwners() {
    for (PartitionInfo partition : getHomeSite().partitions()) {
      SimulatedNode owner = cluster.findOwner(partition.id());
      if (owner != null && utilizationFunction != null) {
        owner
            .getLoop()
            .addBusyTime((long) (utilizationFunction.applyAsDouble(partition.id()) * 100 * MS));
      }
    }
    world.schedule(100 * MS, this::chargeOwners);
  }

  ClusterDefinition createDefinition() {
    return ClusterDefinition.create(
            cluster.listNodes().stream().map(SimulatedNode::getInfo).toList(),
            graph,
            new GridApplication(),
            Map.of())
        .withLimits(SimulatedCluster.SMALL_PARTITIONS);
  }

  MembershipEditor createEditor() {
    return new MembershipEditor(admin, getMap(), message -> {});
  }

  /** Starts a node in the home site and adds it to the cluster. */
  void addNode() {
    cluster.waitForResult(createEditor().addNode(cluster.addNodes(HOME, 1).getFirst().getInfo()));
  }

  List<String> listMeters(String site) {
    return graph.views().stream()
        .filter(view -> view.site().equals(site))
        .flatMap(view -> view.sourceIds().stream())
        .toList();
  }

  /** Returns the map with the newest version of the home site that a running node has. */
  ClusterMap getMap() {
    return cluster.listNodes(HOME).stream()
        .filter(SimulatedNode::isRunning)
        .map(node -> node.getNode().getDirectory().getMap())
        .filter(Objects::nonNull)
        .map(ClusterMap.class::cast)
        .max((first, second) ->
            Long.compare(
                first.getSites().getFirst().version(), second.getSites().getFirst().version()))
        .orElseThrow();
  }

  SiteMap getHomeSite() {
    return getMap().getSites().getFirst();
  }

  ClusterStatus collectStatus() {
    return cluster.waitForResult(ClusterStatus.collect(admin, getMap()));
  }

  /** Locates meters, and checks that each gets exactly one answer. */
  Lookup locateMeters(Directory directory, List<String> ids) {
    Lookup lookup = new Lookup(new long[ids.size()], new long[ids.size()]);
    long startNs = world.getTimeNs();
    int[] answerCount = {0};
    directory.locate(
        METER_TYPE,
        ids,
        (index, location) -> {
          assertThat(lookup.locations()[index]).as("an earlier answer").isZero();
          lookup.locations()[index] = location;
          lookup.durationsNs()[index] = world.getTimeNs() - startNs;
          answerCount[0]++;
        });
    cluster.waitUntil("every id has an answer", 10 * SECOND, () -> answerCount[0] == ids.size());
    return lookup;
  }

  /** Checks each location against the state of the partition's owner. */
  void checkLocations(List<String> ids, Lookup lookup) {
    for (int index = 0; index < ids.size(); index++) {
      long location = lookup.locations()[index];
      assertThat(location).as("location of %s", ids.get(index)).isPositive();
      int partitionId = Directory.getPartitionId(location);
      String id = ids.get(index);
      assertThat(
              cluster.listNodes().stream()
                  .map(node -> node.getNode().getPartitionHost().findActorIndex(partitionId))
                  .filter(Objects::nonNull)
                  .map(actors -> Objects.requireNonNull(actors).findHandle(METER_TYPE, id))
                  .distinct())
          .containsExactly(Directory.getHandle(location));
    }
  }
}
