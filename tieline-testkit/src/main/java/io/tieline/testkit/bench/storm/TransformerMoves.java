package io.tieline.testkit.bench.storm;

import io.tieline.admin.AdminSession;
import io.tieline.api.TopologyChanges;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyWriter;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.bench.storm.StormOptions.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The topology changes of a storm. Each moves transformers within their regions: half to the
 * nearest substation of their site, and half to a random one in another site, if there is one. A
 * transformer moves once, and every tenth has a marker meter.
 */
final class TransformerMoves {
  private static final int TRANSFORMERS_PER_MOVE = 800;
  private static final int MARKER_MOVE_PERIOD = 10;

  private final StormPlan plan;
  private final List<Long> durationsMs = new CopyOnWriteArrayList<>();

  /** For each change, the new definitions by transformer index. */
  private final List<Map<Integer, Transformer>> changes = new ArrayList<>();

  TransformerMoves(StormPlan plan) {
    this.plan = plan;
    Random random = new Random(plan.shape.seed() + 1);
    Set<Integer> markerTransformers =
        plan.markersByRegion.values().stream()
            .flatMap(List::stream)
            .map(plan::findTransformer)
            .collect(Collectors.toSet());
    // Each substation's first transformer in a site stays, so that no view is added or removed.
    Map<List<String>, Integer> anchors = new LinkedHashMap<>();
    List<Integer> marked = new ArrayList<>();
    List<Integer> unmarked = new ArrayList<>();
    for (int index = 0; index < plan.getTransformerCount(); index++) {
      Transformer transformer = plan.getTransformer(index);
      if (anchors.putIfAbsent(List.of(transformer.substationId(), transformer.site()), index)
          != null) {
        (markerTransformers.contains(index) ? marked : unmarked).add(index);
      }
    }
    Collections.shuffle(marked, random);
    Collections.shuffle(unmarked, random);
    int moveCount = Math.max(2, plan.getTransformerCount() / TRANSFORMERS_PER_MOVE);
    int changeCount = plan.options.includes(Part.MOVES) ? plan.schedule.getChangeCount() : 0;
    int totalCount = Math.min(moveCount * changeCount, marked.size() + unmarked.size());
    for (int move = 0; move < totalCount; move++) {
      if (move % moveCount == 0) {
        changes.add(new TreeMap<>());
      }
      boolean movesMarker =
          unmarked.isEmpty() || (!marked.isEmpty() && move / 2 % MARKER_MOVE_PERIOD == 0);
      int index = (movesMarker ? marked : unmarked).removeLast();
      changes.getLast().put(index, moveTransformer(index, anchors.values(), move % 2 == 0, random));
    }
  }

  private Transformer moveTransformer(
      int index, Collection<Integer> anchors, boolean isDistant, Random random) {
    Transformer moved = plan.getTransformer(index);
    List<Integer> candidates = new ArrayList<>(anchors);
    candidates.removeIf(anchor -> !plan.getTransformer(anchor).regionId().equals(moved.regionId()));
    Collections.shuffle(candidates, random);
    Transformer target =
        plan.getTransformer(
            Collections.min(
                candidates,
                Comparator.<Integer, Boolean>comparing(anchor ->
                        plan.getTransformer(anchor).substationId().equals(moved.substationId()))
                    .thenComparing(anchor ->
                        plan.getTransformer(anchor).site().equals(moved.site()) == isDistant)
                    .thenComparingInt(anchor -> isDistant ? 0 : Math.abs(anchor - index))));
    return new Transformer(
        moved.id(),
        target.substationId(),
        moved.regionId(),
        target.site(),
        moved.ratingVa(),
        moved.meterIds());
  }

  int getChangeCount() {
    return changes.size();
  }

  /** Returns the transformers after the first {@code changeCount} changes, in the plan's order. */
  List<Transformer> listTransformers(int changeCount) {
    List<Transformer> transformers = new ArrayList<>(plan.topology.transformers());
    changes.subList(0, changeCount).forEach(change -> change.forEach(transformers::set));
    return transformers;
  }

  /**
   * Applies each change when it is due and the previous one has finished, as {@code topology apply
   * --changes} does.
   */
  void applyChanges(
      AdminSession session,
      ClusterMap map,
      StormClock clock,
      ErrorLog errors,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    TopologyEditor editor =
        session.runOperation(
            admin -> CompletableFuture.completedFuture(new TopologyEditor(admin, map)));

    for (int index = 0;
        index < changes.size() && clock.getNowMs() < plan.schedule.windowMs();
        index++) {
      TopologyChanges change = createChanges(changes.get(index).values(), map);
      clock.sleepUntil((long) index * StormSchedule.MOVE_INTERVAL_MS);
      long startMs = clock.getNowMs();
      List<String> stepEnds = new CopyOnWriteArrayList<>();
      Consumer<String> recordEnd = step -> stepEnds.add(step + " " + (clock.getNowMs() - startMs));
      try {
        session.runOperation(admin ->
            admin.retryStep(
                "move the transformers",
                _ ->
                    editor
                        .planChangesOnce(change)
                        .whenComplete(
                            (_, failure) -> recordEnd.accept(describeEnd("plan", failure)))
                        .thenCompose(edits ->
                            editor
                                .commitPlanOnce(edits)
                                .whenComplete((_, failure) ->
                                    recordEnd.accept(describeEnd("commit", failure)))
                                .thenCompose(status -> editor.waitUntilFinished(edits, status)))));
      } catch (IOException exception) {
        errors.addError("a topology change failed", exception::toString);
        break;
      }
      durationsMs.add(clock.getNowMs() - startMs);
      progress.accept(
          "the topology change at "
              + startMs
              + " ms took "
              + durationsMs.getLast()
              + " ms "
              + stepEnds);
    }
  }

  private static String describeEnd(String step, @Nullable Throwable failure) {
    return failure == null
        ? step
        : step + " failed (" + AdminClient.unwrapFailure(failure).getMessage() + ")";
  }

  /** Returns the durations of the changes that have finished. */
  List<Long> listDurationsMs() {
    return List.copyOf(durationsMs);
  }

  private static TopologyChanges createChanges(Collection<Transformer> moved, ClusterMap map)
      throws IOException {
    Path file = Files.createTempFile("tieline-changes", ".csv");
    try {
      TopologyWriter.write(new Topology(List.copyOf(moved)), Files.newBufferedWriter(file));
      return MeterChanges.read(file, map.listSiteNames(), map.getSettings().applicationSettings());
    } finally {
      Files.delete(file);
    }
  }
}
