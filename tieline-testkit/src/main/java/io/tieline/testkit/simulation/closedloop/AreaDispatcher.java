package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.GateOracle.Interruption;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Merges, splits and renames the rules of an {@link AreaGrid}, moves its transformers, and takes a
 * dispatcher's actions, one at a time. Each may fail.
 */
final class AreaDispatcher {
  private enum Operation {
    MERGE_OR_SPLIT,
    RENAME,
    MOVE,
    INHIBIT_ALL,
    INHIBIT_RULE,
    INHIBIT_VIEW,
    RELEASE,
    RESTORE_ALL,
    SHED,
    RESTORE
  }

  static final long HOLD_MS = 500;
  static final long MAX_CLOCK_LAG_MS = (AreaGrid.MAX_REPORT_INTERVAL_S + 2) * 1_000L;

  private static final ActorAddress ALL_VIEWS = ActorAddress.parse("transformer/*");
  private static final long MAX_GAP_NS = 6_000_000_000L;
  private static final long EXPIRY_MS = 6_000;
  private static final long SHED_EFFECT_MS = 1_000;

  final Restoration restoration;
  final long restoreAfterMs;
  final GateOracle oracle;

  /** The views that a dispatcher has tried to shed. */
  final Set<ActorAddress> manualViews = new HashSet<>();

  int operationCount;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final AreaGrid grid;
  private final AdminClient admin;

  /** A run has only some operations, so that their combinations are frequent. */
  private final List<Operation> operations = new ArrayList<>(List.of(Operation.RELEASE));

  /** The inhibits that may be in force, and those of them that are acknowledged. */
  private final List<OperatorRequest> inhibits = new ArrayList<>();

  private final Map<OperatorRequest, Interruption> interruptions = new HashMap<>();
  private String secondName = "rule-0";
  private boolean merged;
  private boolean stopped;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);

  AreaDispatcher(SimulatedCluster cluster, AreaGrid grid) {
    this.cluster = cluster;
    this.grid = grid;
    world = cluster.getWorld();
    random = world.getRandom().split();
    admin = cluster.createAdminClient(cluster.listSites().getFirst());
    long minShedMs = random.nextBoolean() ? 0 : random.nextLong(4_000, 16_000);
    restoration =
        new Restoration(
            random.nextBoolean() ? HOLD_MS : minShedMs,
            minShedMs,
            random.nextInt(3) == 0 ? 0 : random.nextLong(4_000, 16_000),
            false);
    restoreAfterMs = random.nextLong(3_000, 15_000);
    oracle = new GateOracle(world, restoration, restoreAfterMs);
    for (Operation operation : Operation.values()) {
      if (random.nextBoolean()) {
        operations.add(operation);
      }
    }
  }

  private ClusterMap getMap() {
    return cluster.getMergedMap();
  }

  RuleOperations createOperations() {
    return new RuleOperations(admin, getMap());
  }

  CompletableFuture<RuleList> listStates(@Nullable ActorAddress view) {
    return new RuleAdministration(admin, getMap())
        .listRules(new RuleFilter("", view, Selection.ALL, null), 100);
  }

  /** A merge of rules with different webhooks continues no shed. */
  private boolean hasTwoWebhooks() {
    return !operations.contains(Operation.MERGE_OR_SPLIT) && restoreAfterMs % 2 == 0;
  }

  private Rule createRule(String name, @Nullable String region) {
    return new Rule(
        name,
        ALL_VIEWS,
        "power_w",
        AreaTransformer.SHED_ABOVE_W,
        AreaTransformer.RESTORE_BELOW_W,
        HOLD_MS,
        true,
        hasTwoWebhooks() && AreaGrid.REGIONS.getLast().equals(region)
            ? "http://other-breaker"
            : "http://breaker",
        EXPIRY_MS,
        Rule.DEFAULT_MAX_HELD_PERCENT,
        MAX_CLOCK_LAG_MS,
        "",
        false,
        restoreAfterMs,
        SHED_EFFECT_MS,
        restoration,
        "",
        region == null ? null : new ActorAddress("region", region));
  }

  /** Applies one rule for each region, or the first one for both. */
  CompletableFuture<?> applyRules(boolean merges) {
    merged = merges;
    return new RuleAdministration(admin, getMap())
        .replaceRules(
            merges
                ? List.of(createRule("rule", null))
                : List.of(
                    createRule("rule", AreaGrid.REGIONS.getFirst()),
                    createRule(secondName, AreaGrid.REGIONS.getLast())));
  }

  void scheduleOperation() {
    world.schedule(random.nextLong(MAX_GAP_NS), this::runOperation);
  }

  /** Returns the operation that is still running. The oracle no longer expects any inhibit. */
  CompletableFuture<?> stopOperations() {
    stopped = true;
    return running.thenRun(() -> inhibits.forEach(this::endInterruption));
  }

  private void runOperation() {
    if (stopped) {
      return;
    }
    Operation operation =
        inhibits.size() > 2 ? Operation.RELEASE : operations.get(random.nextInt(operations.size()));
    operationCount++;
    world.writeLog("dispatcher", "starts " + operation);
    running =
        startOperation(operation)
            .handle((result, failure) -> {
              world.writeLog("dispatcher", operation + ": " + (failure == null ? result : failure));
              scheduleOperation();
              return true;
            });
  }

  private CompletableFuture<?> startOperation(Operation operation) {
    AreaTransformer transformer = grid.transformers.get(random.nextInt(grid.transformers.size()));
    String name =
        merged || transformer.region.equals(AreaGrid.REGIONS.getFirst()) ? "rule" : secondName;
    if (operation == Operation.SHED) {
      manualViews.add(transformer.view);
    }
    return switch (operation) {
      case MERGE_OR_SPLIT -> applyRules(!merged);
      case RENAME -> {
        String formerName = secondName;
        secondName = "rule-" + operationCount;
        yield applyRules(false)
            .whenComplete((_, failure) -> secondName = failure == null ? secondName : formerName);
      }
      case MOVE -> moveTransformer();
      case INHIBIT_ALL -> inhibitRules(createRequest("", null));
      case INHIBIT_RULE -> inhibitRules(createRequest(name, null));
      case INHIBIT_VIEW -> inhibitRules(createRequest(name, transformer.view));
      case RELEASE -> releaseInhibit();
      case RESTORE_ALL ->
          createOperations()
              .restoreViews(new OperatorRequest(name, ALL_VIEWS, "", oracle.startRequest()));
      case SHED, RESTORE ->
          createOperations()
              .decideAction(
                  createRequest(name, transformer.view),
                  operation == Operation.SHED ? Action.SHED : Action.RESTORE,
                  true);
    };
  }

  static OperatorRequest createRequest(String name, @Nullable ActorAddress view) {
    return new OperatorRequest(name, view, "", "test");
  }

  private CompletableFuture<?> moveTransformer() {
    grid.moveTransformer();
    Graph graph = grid.buildGraph();
    TopologyEditor editor = new TopologyEditor(admin, getMap());
    return editor
        .readTopology()
        .thenCompose(topology -> editor.applyPlan(TopologyPlanner.planChange(topology, graph)));
  }

  /** A dispatcher who inhibits a view checks that no other rule still covers it. */
  private CompletableFuture<?> inhibitRules(OperatorRequest request) {
    if (inhibits.contains(request)) {
      return CompletableFuture.completedFuture("skipped");
    }
    inhibits.add(request);
    return createOperations()
        .inhibitRules(request)
        .thenCompose(sites ->
            !sites.isEmpty() || request.view() == null
                ? CompletableFuture.completedFuture(sites.isEmpty())
                : listStates(request.view()).thenApply(list -> hasOnlyRule(list, request.name())))
        .thenApply(acknowledged -> {
          if (acknowledged) {
            interruptions.put(request, oracle.startInterruption(world.getTimeNs(), request));
          }
          return request.describeTarget() + ", acknowledged=" + acknowledged;
        });
  }

  private static boolean hasOnlyRule(RuleList list, String name) {
    return list.unreachableSites().isEmpty()
        && list.removedRules().isEmpty()
        && list.rules().stream().map(status -> status.rule().name()).toList().equals(List.of(name));
  }

  private void endInterruption(OperatorRequest inhibit) {
    Interruption interruption = interruptions.remove(inhibit);
    if (interruption != null) {
      interruption.endNs = world.getTimeNs();
    }
  }

  private CompletableFuture<?> releaseInhibit() {
    if (inhibits.isEmpty()) {
      return CompletableFuture.completedFuture("skipped");
    }
    OperatorRequest request = inhibits.remove(random.nextInt(inhibits.size()));
    endInterruption(request);
    return createOperations().releaseRules(request).thenApply(_ -> request.describeTarget());
  }
}
