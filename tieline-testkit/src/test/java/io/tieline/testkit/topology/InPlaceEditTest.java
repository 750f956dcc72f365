package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.Partial;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.link.RowLayout;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An edit leaves alone what it does not name, and gives the state of a partition built anew. */
final class InPlaceEditTest {
  private static final int CHANGE_COUNT = 8;
  private static final int MOVE_COUNT = 4;

  /** What a partition's owner had before a change. */
  private record FormerState(
      PartitionOwner owner,
      Object rules,
      long feedRevision,
      Map<ActorAddress, Integer> viewIndexes,
      Map<String, Partial> partials) {}

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("topology.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("topology.seeds", 2));
  }

  @ParameterizedTest(name = "-Dtest=InPlaceEditTest -Dtopology.firstSeed={0} -Dtopology.seeds=1")
  @MethodSource("listSeeds")
  void anEditedStateEqualsOneBuiltFromItsDefinitions(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    TopologyFixture fixture =
        new TopologyFixture(
            seed, Map.of("region_inputs", seed % 2 == 0 ? "transformers" : "substations"), true);
    Map<Integer, Integer> maxViewCounts = new HashMap<>();
    for (int change = 0; change < CHANGE_COUNT; change++) {
      Map<Integer, Integer> formerViewCounts = new HashMap<>();
      listPartitionIds(fixture.cluster)
          .forEach(id ->
              formerViewCounts.put(id, getGraph(fixture.cluster, id).getViews().getOrder().length));
      fixture.draft.editRandomly(random);
      TopologyPlan plan = fixture.applyDraft();
      fixture.world.runFor(random.nextLong(200) * MS);

      assertThat(plan.edits().values()).allMatch(PartitionEdit::inPlace);
      formerViewCounts.forEach((id, formerCount) -> {
        compareWithRebuiltState(fixture.cluster, id);
        PartitionEdit edit = plan.edits().get(id);
        int neededCount = formerCount + (edit == null ? 0 : edit.views().size());
        assertThat(getGraph(fixture.cluster, id).getViews().getCount())
            .as("indexes in partition %d, which must reuse the free ones", id)
            .isLessThanOrEqualTo(maxViewCounts.merge(id, neededCount, Math::max));
      });
    }
    fixture.checkConvergence();
  }

  @Test
  void aMoveKeepsEveryOwnerAndWhatItDoesNotName() {
    MovingGrid grid = new MovingGrid(1);
    Map<Integer, FormerState> formerStates = new HashMap<>();
    listPartitionIds(grid.cluster)
        .forEach(id -> formerStates.put(id, captureState(grid.cluster, id)));

    TopologyPlan plan = grid.startChange(MOVE_COUNT);
    grid.finishChange();

    // A transformer is listed by itself, and as an input of its substation, of its region, and of
    // four region_global views; those and the region_local views are listed in the same way.
    assertThat(plan.edits().values().stream().mapToInt(edit -> edit.views().size()).sum())
        .as("listed views")
        .isLessThan(40 * MOVE_COUNT);
    int keptPartialCount = 0;
    for (Map.Entry<Integer, FormerState> entry : formerStates.entrySet()) {
      FormerState former = entry.getValue();
      FormerState present = captureState(grid.cluster, entry.getKey());
      assertThat(present.owner()).isSameAs(former.owner());
      assertThat(present.rules()).isSameAs(former.rules());
      former.viewIndexes().keySet().retainAll(present.viewIndexes().keySet());
      assertThat(present.viewIndexes()).containsAllEntriesOf(former.viewIndexes());
      former.partials().keySet().retainAll(present.partials().keySet());
      former
          .partials()
          .forEach((name, partial) -> assertThat(present.partials().get(name)).isSameAs(partial));
      keptPartialCount += former.partials().size();
      if (!relinksOwnedView(plan.edits().get(entry.getKey()), present.owner().getGraph())) {
        assertThat(present.feedRevision())
            .as("joins of the feeds of partition %d", entry.getKey())
            .isEqualTo(former.feedRevision());
      }
    }
    assertThat(keptPartialCount).isPositive();
  }

  private static boolean relinksOwnedView(@Nullable PartitionEdit edit, ActorGraph graph) {
    return edit != null
        && (!edit.departures().isEmpty()
            || !edit.linkChanges().addedSiteLinks().isEmpty()
            || edit.linkChanges().addedLinks().stream()
                .anyMatch(link -> graph.findHandle(link.input()) >= 0));
  }

  private static FormerState captureState(SimulatedCluster cluster, int partitionId) {
    ActorGraph graph = getGraph(cluster, partitionId);
    Map<ActorAddress, Integer> viewIndexes = new HashMap<>();
    for (int view : graph.getViews().getOrder()) {
      viewIndexes.put(graph.getViews().getNode(view).address(), view);
    }
    Map<String, Partial> partials = new HashMap<>();
    graph
        .getPartials()
        .listPartials()
        .forEach(partial -> partials.put(describePartial(partial), partial));
    PartitionHost host = getHost(cluster, partitionId);
    return new FormerState(
        Objects.requireNonNull(host.findOwner(partitionId)),
        Objects.requireNonNull(host.findRuleEvaluator(partitionId)),
        graph.getFeeds().getRevision(),
        viewIndexes,
        partials);
  }

  /** A restored state derives its links and partials anew, and then recomputes every row. */
  private static void compareWithRebuiltState(SimulatedCluster cluster, int partitionId) {
    PartitionHost host = getHost(cluster, partitionId);
    PartitionState edited = Objects.requireNonNull(host.findOwnedState(partitionId));
    ActorGraph graph = Objects.requireNonNull(edited.getGraph());
    WireWriter snapshot = new WireWriter();
    edited.writeSnapshot(snapshot);
    PartitionState restored = host.createState();
    restored.restoreSnapshot(graph.appliedIndex, new WireReader(snapshot.toByteArray()));
    ActorGraph rebuilt = Objects.requireNonNull(restored.getGraph());
    WireWriter secondSnapshot = new WireWriter();
    restored.writeSnapshot(secondSnapshot);
    rebuilt.adaptRows();

    assertThat(secondSnapshot.toByteArray()).isEqualTo(snapshot.toByteArray());
    assertThat(describeViews(graph)).isEqualTo(describeViews(rebuilt));
    assertThat(
            graph.getPartials().listPartials().stream()
                .map(InPlaceEditTest::describePartial)
                .toList())
        .isEqualTo(
            rebuilt.getPartials().listPartials().stream()
                .map(InPlaceEditTest::describePartial)
                .toList());
    assertThat(edited.describeTopology(TopologyQuery.ALL_SOURCES, 0, Integer.MAX_VALUE))
        .isEqualTo(restored.describeTopology(TopologyQuery.ALL_SOURCES, 0, Integer.MAX_VALUE));
  }

  private static List<String> describeViews(ActorGraph graph) {
    ViewTable views = graph.getViews();
    List<String> descriptions = new ArrayList<>();
    long[] row = new long[RowLayout.MAX_LENGTH];
    for (int view = 0; view < views.getCount(); view++) {
      ViewNode node = views.getNode(view);
      int length = views.readPublishedRow(view, row);
      descriptions.add(
          node + " " + views.isStale(view) + Arrays.toString(Arrays.copyOf(row, length)));
    }
    return descriptions;
  }

  private static String describePartial(Partial partial) {
    return partial.getParent() + " " + partial.getPartitionId() + " " + partial.getAddress();
  }

  private static List<Integer> listPartitionIds(SimulatedCluster cluster) {
    return cluster.getMergedMap().getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  private static PartitionHost getHost(SimulatedCluster cluster, int partitionId) {
    return Objects.requireNonNull(cluster.findOwner(partitionId)).getNode().getPartitionHost();
  }

  private static ActorGraph getGraph(SimulatedCluster cluster, int partitionId) {
    return Objects.requireNonNull(getHost(cluster, partitionId).findOwner(partitionId)).getGraph();
  }
}
