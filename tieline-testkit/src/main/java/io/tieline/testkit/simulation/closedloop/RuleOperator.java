package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Edits the one rule, restores it and moves its meters, one command at a time. Each may fail. */
final class RuleOperator {
  private enum Operation {
    ARM,
    RENAME,
    DISARM,
    REMOVE,
    RESTORE,
    MOVE
  }

  private static final long MAX_GAP_NS = 8_000_000_000L;
  private static final long EXPIRY_MS = 3_000;
  private static final long SHED_EFFECT_MS = 1_000;
  private static final long[] HOLDS_MS = {0, 0, 500, 2_000};

  final long holdMs;
  final long restoreAfterMs;
  int operationCount;

  /** The highest number that a restore has had as its reason. */
  int restoreCount;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SwitchedGrid grid;
  private final AdminClient admin;
  private final boolean watchesRegion;
  private final int maxHeldPercent;
  private final SimulatedCluster cluster;
  private int nameIndex;

  /** An inhibit can refuse a renaming. To disarm under the new name would then be a removal. */
  private int appliedNameIndex;

  private boolean armed = true;
  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  RuleOperator(SimulatedCluster cluster, SwitchedGrid grid) {
    this.cluster = cluster;
    this.grid = grid;
    world = cluster.getWorld();
    random = world.getRandom().split();
    admin = cluster.createAdminClient(cluster.listSites().getFirst());
    holdMs = HOLDS_MS[random.nextInt(HOLDS_MS.length)];
    restoreAfterMs = random.nextLong(4_000, 12_000);
    watchesRegion = random.nextBoolean();
    maxHeldPercent = random.nextBoolean() ? Rule.DEFAULT_MAX_HELD_PERCENT : 100;
  }

  String getRuleName() {
    return "rule-" + nameIndex;
  }

  ActorAddress getView() {
    return ActorAddress.parse(watchesRegion ? "region/R1" : "transformer/T0");
  }

  RuleAdministration createAdministration() {
    return new RuleAdministration(admin, getMap());
  }

  /** Each command of an operator starts with a current map. */
  private ClusterMap getMap() {
    return cluster.getMergedMap();
  }

  /** Each call also changes the rule's expiry slightly. */
  CompletableFuture<?> applyRule(boolean arms) {
    armed = arms;
    // The other transformers are critical, so a wildcard covers the same view.
    boolean wildcard = !watchesRegion && random.nextInt(4) > 0;
    boolean scoped = random.nextInt(4) == 0;
    int scale = watchesRegion ? SwitchedGrid.TRANSFORMER_COUNT : 1;
    Rule rule =
        new Rule(
            getRuleName(),
            wildcard ? ActorAddress.parse("transformer/*") : getView(),
            "power_w",
            scale * SwitchedGrid.SHED_ABOVE_W,
            scale * SwitchedGrid.RESTORE_BELOW_W,
            holdMs,
            arms,
            arms ? "http://breaker" : "",
            EXPIRY_MS + random.nextInt(100),
            maxHeldPercent,
            Rule.DEFAULT_MAX_CLOCK_LAG_MS,
            "",
            false,
            restoreAfterMs,
            SHED_EFFECT_MS,
            Restoration.createDefault(holdMs),
            "",
            wildcard && scoped ? ActorAddress.parse("region/R1") : null);
    return createAdministration()
        .replaceRules(List.of(rule))
        .thenRun(() -> appliedNameIndex = nameIndex);
  }

  void scheduleOperation() {
    world.schedule(random.nextLong(armed ? MAX_GAP_NS : MAX_GAP_NS / 4), this::runOperation);
  }

  /** Returns the command that is still running. */
  CompletableFuture<?> stopOperations() {
    stopped = true;
    return running;
  }

  private void runOperation() {
    if (stopped) {
      return;
    }
    Operation operation =
        !armed && random.nextBoolean()
            ? Operation.ARM
            : Operation.values()[random.nextInt(Operation.values().length)];
    operationCount++;
    world.writeLog("operator", "starts " + operation);
    running =
        startOperation(operation)
            .handle((result, failure) -> {
              world.writeLog(
                  "operator", operation + (failure == null ? " succeeded" : " failed: " + failure));
              scheduleOperation();
              return true;
            });
  }

  private CompletableFuture<?> startOperation(Operation operation) {
    return switch (operation) {
      case ARM -> applyRule(true);
      case DISARM -> applyRule(appliedNameIndex != nameIndex);
      case RENAME -> {
        nameIndex++;
        yield applyRule(true);
      }
      case REMOVE -> {
        armed = false;
        yield createAdministration().replaceRules(List.of());
      }
      case RESTORE ->
          new RuleOperations(admin, getMap())
              .decideAction(
                  new OperatorRequest(
                      getRuleName(), getView(), "", Integer.toString(++restoreCount)),
                  Action.RESTORE,
                  true);
      case MOVE -> {
        grid.moveTransformer();
        Graph graph = grid.buildGraph();
        TopologyEditor editor = new TopologyEditor(admin, getMap());
        yield editor
            .readTopology()
            .thenCompose(topology -> editor.applyPlan(TopologyPlanner.planChange(topology, graph)));
      }
    };
  }
}
