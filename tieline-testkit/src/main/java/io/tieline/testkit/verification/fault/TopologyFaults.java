package io.tieline.testkit.verification.fault;

import io.tieline.admin.AdminSession;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.testkit.grid.ChangeFile;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Topology changes that leave the meters of every watched view the same. The checks therefore stay
 * as they are, and find a moved meter that a view counts twice or not at all.
 */
public final class TopologyFaults {
  private final AdminSession admin;
  private final List<String> urls;
  private final List<Transformer> transformers;
  private final Set<String> watchedAddresses;
  private final SplittableRandom random;
  private FaultScope.Step moveCompletion = () -> {};

  TopologyFaults(
      AdminSession admin,
      List<String> urls,
      Topology topology,
      List<WatchedView> views,
      SplittableRandom random) {
    this.admin = admin;
    this.urls = urls;
    this.random = random;
    transformers = new ArrayList<>(topology.transformers());
    watchedAddresses = views.stream().map(WatchedView::address).collect(Collectors.toSet());
  }

  /**
   * Commits a change that exchanges the meters of random pairs of transformers that feed the same
   * watched views. The nodes then carry it out by themselves.
   *
   * @param isCut whether sites are unreachable. A file of changes that lists their meters waits for
   *     the heal, so the whole topology is then applied
   */
  void commitMove(boolean isCut) throws IOException, InterruptedException {
    Collections.shuffle(transformers, random);
    List<Transformer> before = List.copyOf(transformers);
    // A file of changes is planned in place only if it lists few meters.
    boolean listsChanges = random.nextBoolean() && !isCut;
    int candidateCount = listsChanges ? transformers.size() / 3 : transformers.size();
    Map<List<String>, Integer> unpairedIndexes = new HashMap<>();
    for (int index = 0; index < candidateCount; index++) {
      Transformer transformer = transformers.get(index);
      List<String> key =
          List.of(
              transformer.site(),
              transformer.regionId(),
              keepIfWatched("substation/" + transformer.substationId()),
              keepIfWatched("transformer/" + transformer.id()));
      Integer otherIndex = unpairedIndexes.remove(key);
      if (otherIndex == null) {
        unpairedIndexes.put(key, index);
      } else {
        transformers.set(index, replaceMeters(transformer, transformers.get(otherIndex)));
        transformers.set(otherIndex, replaceMeters(transformers.get(otherIndex), transformer));
      }
    }
    moveCompletion =
        listsChanges
            ? commitChanges(before)
            : commitTopology(admin, urls, new Topology(transformers));
  }

  private FaultScope.Step commitChanges(List<Transformer> before)
      throws IOException, InterruptedException {
    List<String> sites = before.stream().map(Transformer::site).distinct().sorted().toList();
    TopologyChanges changes = ChangeFile.createChanges(before, transformers, sites, Map.of());
    return commitPlan(
        admin,
        urls,
        (client, editor) ->
            client.retryStep("plan the changes", attempt -> editor.planChangesOnce(changes)));
  }

  /** Changes the cluster's topology to {@code topology}, and waits until that is finished. */
  public static void applyTopology(AdminSession admin, List<String> urls, Topology topology)
      throws IOException, InterruptedException {
    commitTopology(admin, urls, topology).run();
  }

  /** Returns a step that waits until the committed change is finished. */
  private static FaultScope.Step commitTopology(
      AdminSession admin, List<String> urls, Topology topology)
      throws IOException, InterruptedException {
    Graph target = GridGraph.build(topology);
    return commitPlan(
        admin,
        urls,
        (client, editor) ->
            editor
                .readTopology()
                .thenApply(current -> TopologyPlanner.planChange(current, target)));
  }

  private static FaultScope.Step commitPlan(
      AdminSession admin,
      List<String> urls,
      BiFunction<AdminClient, TopologyEditor, CompletableFuture<TopologyPlan>> planner)
      throws IOException, InterruptedException {
    ClusterMap map = admin.fetchMap(urls);
    TopologyEditor editor =
        admin.runOperation(
            client -> CompletableFuture.completedFuture(new TopologyEditor(client, map)));
    TopologyPlan plan = admin.runOperation(client -> planner.apply(client, editor));
    if (plan.isEmpty()) {
      return () -> {};
    }
    var change = admin.runOperation(client -> editor.commitPlan(plan));
    return () -> admin.runOperation(client -> editor.waitUntilFinished(plan, change));
  }

  void repeatLastChange() throws IOException, InterruptedException {
    applyTopology(admin, urls, new Topology(transformers));
  }

  /** Waits until the last change of {@link #commitMove} is finished. */
  void waitForMove() throws IOException, InterruptedException {
    moveCompletion.run();
  }

  private String keepIfWatched(String address) {
    return watchedAddresses.contains(address) ? address : "";
  }

  private static Transformer replaceMeters(Transformer target, Transformer source) {
    return new Transformer(
        target.id(),
        target.substationId(),
        target.regionId(),
        target.site(),
        target.ratingVa(),
        source.meterIds());
  }

  /** Splits the site's first partition, unless the site has more partitions than nodes. */
  void splitPartition(String site) throws IOException, InterruptedException {
    ClusterMap map = admin.fetchMap(urls);
    List<PartitionInfo> partitions = Objects.requireNonNull(map.findSite(site)).partitions();
    if (partitions.size() <= Objects.requireNonNull(map.findSite(site)).nodes().size()) {
      admin.runOperation(client ->
          new PartitionSplitter(client, map, line -> {})
              .splitPartition(partitions.getFirst().id(), 2));
    }
  }
}
