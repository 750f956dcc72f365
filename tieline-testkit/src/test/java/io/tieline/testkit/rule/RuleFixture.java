package io.tieline.testkit.rule;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.engine.identity.Timestamps;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.RuleFilter;
import io.tieline.engine.rule.RuleFilter.Selection;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A region that site a owns, with the meters M0 to M39, ten under each of T0 to T3. T0 to T2 are in
 * site a, and T3 is in site b.
 */
final class RuleFixture {
  /** Meters whose readings start old, or become so, are live after this time at a steady delay. */
  static final long PROBATION_MS = 31_000;

  static final long MS = 1_000_000;
  static final String REGION = "region/R1";

  String[] sites = {"a", "a", "a", "b"};
  final int[] firstMeters = {0, 10, 20, 30, 40};
  final List<Decision> commands = new ArrayList<>();
  final List<Long> attemptTimesMs = new ArrayList<>();
  final SimulatedCluster cluster;
  String name = "rule";

  /** The administration uses the map in which this site is newest. */
  String mapSite = "a";

  boolean armed = true;
  int transformerCount = 4;

  /** By transformer; null gives each site one substation. */
  String @Nullable [] substationIds;

  /** By transformer; null puts all into {@link #REGION}. */
  String @Nullable [] regionIds;

  int criticalIndex = -1;
  Map<String, Integer> reportIntervalsS = Map.of();
  int addedMeterCount;
  long ratingVa;
  int maxHeldPercent = Rule.DEFAULT_MAX_HELD_PERCENT;
  long maxClockLagMs = Rule.DEFAULT_MAX_CLOCK_LAG_MS;
  boolean acceptUnproven;
  long restoreAfterMs = Rule.DEFAULT_RESTORE_AFTER_MS;

  /** The fixture's receiver changes no load. */
  long shedEffectMs;

  @Nullable Restoration restoration;
  @Nullable ActorAddress below;
  long clockTickMs = 1;
  int removedMeter = -1;
  UnaryOperator<Graph> graphEditor = UnaryOperator.identity();
  String webhookUrl = "http://receiver";
  String webhookFailure = "";
  Delivery failedDelivery = Delivery.REJECTED;
  long answerDelayMs = 5;
  long retryAfterMs;
  long expiryMs = 5_000;

  /** Reports the same values for a range of meters periodically, while {@link #running}. */
  final class Gateway {
    long powerW;
    long voltageMv = 230_000;
    long energyWh = ActorSchema.NULL;

    /** Only every reading with a sequence that is a multiple of this has a voltage. */
    int voltageStride = 1;

    int endMeter;
    long periodMs = 200;
    long sequence;
    long timestampAgeMs;

    /** The age of {@code measured_ms}; {@code NULL} omits it. */
    long measuredAgeMs = ActorSchema.NULL;

    boolean hasSequences = true;
    boolean running = true;
    boolean backfill;
    boolean heartbeatsOnly;

    /** Whether it keeps passing its last token, as a gateway that is behind does. */
    boolean lagging;

    private final SimulatedClient client;
    private final int firstMeter;
    private final String feed;

    private @Nullable FeedToken token;

    private Gateway(int firstMeter, int endMeter, String feed) {
      this.firstMeter = firstMeter;
      this.endMeter = endMeter;
      this.feed = feed;
      client = cluster.addClient(sites[firstMeter / 10]);
      cluster.waitUntil("the map", 5_000 * MS, () -> client.getDirectory().getMap() != null);
    }

    /** Sends one reading per meter with {@code lastPowerW}, and stops. */
    void stopAfterReading(long lastPowerW) {
      powerW = lastPowerW;
      running = false;
      sendReadings();
    }

    private void runPeriod() {
      if (running) {
        sendReadings();
      }
      client
          .getLoop()
          .createTimer(this::runPeriod)
          .scheduleBy(client.getLoop().getNowNs() + periodMs * MS);
    }

    private void sendReadings() {
      EventBuffer events = new EventBuffer(3);
      sequence++;
      for (int meter = firstMeter; meter < endMeter && !heartbeatsOnly; meter++) {
        events.addEvent(
            "M" + meter,
            0,
            hasSequences ? sequence : ActorSchema.NULL,
            (client.getLoop().getWallClockMs() - timestampAgeMs) / clockTickMs * clockTickMs,
            measuredAgeMs == ActorSchema.NULL
                ? ActorSchema.NULL
                : client.getLoop().getWallClockMs() - measuredAgeMs,
            new long[] {
              powerW, sequence % voltageStride == 0 ? voltageMv : ActorSchema.NULL, energyWh
            },
            0);
      }
      client
          .getIngestRouter()
          .submit(
              new IngestRequest(0, events, feed, backfill, token, 1_000 * MS),
              reply -> token = lagging || reply.feedToken() == null ? token : reply.feedToken());
    }
  }

  RuleFixture() {
    this(new GridApplication());
  }

  /** {@code application} must have the grid's type names and events. */
  RuleFixture(Application application) {
    this(application, List.of("a", "b"));
  }

  RuleFixture(Application application, List<String> siteNames) {
    cluster =
        new SimulatedCluster(
            new SimulatedWorld(Long.getLong("rule.seed", 1)),
            application,
            16 << 10,
            ReplicationLimits.DEFAULT);
    sites[3] = siteNames.contains("b") ? "b" : "a";
    siteNames.forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(buildGraph(), Map.of(), definition -> definition);
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((rule, command, callback) -> {
              commands.add(command);
              attemptTimesMs.add(cluster.getWorld().getTimeNs() / MS);
              node.getLoop()
                  .createTimer(() ->
                      callback.completeAttempt(
                          webhookFailure.isEmpty() ? Delivery.CONFIRMED : failedDelivery,
                          webhookFailure,
                          retryAfterMs))
                  .scheduleBy(node.getLoop().getNowNs() + answerDelayMs * MS);
            }));
  }

  private Graph buildGraph() {
    List<Transformer> transformers = new ArrayList<>();
    for (int index = 0; index < transformerCount; index++) {
      List<String> meterIds =
          IntStream.concat(
                  IntStream.range(firstMeters[index], firstMeters[index] + 10),
                  IntStream.range(40, index == 0 ? 40 + addedMeterCount : 40))
              .filter(meter -> meter != removedMeter)
              .mapToObj(meter -> "M" + meter)
              .toList();
      transformers.add(
          new Transformer(
              "T" + index,
              substationIds == null ? "S-" + sites[index] : substationIds[index],
              regionIds == null ? "R1" : regionIds[index],
              sites[index],
              ratingVa,
              meterIds,
              index == criticalIndex,
              reportIntervalsS));
    }
    return graphEditor.apply(GridGraph.build(new Topology(transformers)));
  }

  /** {@code powerW} is that of each meter. {@code feed} is empty for none. */
  Gateway startGateway(int firstMeter, int endMeter, long powerW, String feed) {
    return startGateway(firstMeter, endMeter, powerW, feed, true, 0);
  }

  Gateway startGateway(
      int firstMeter,
      int endMeter,
      long powerW,
      String feed,
      boolean hasSequences,
      long timestampAgeMs) {
    Gateway gateway = new Gateway(firstMeter, endMeter, feed);
    gateway.hasSequences = hasSequences;
    gateway.timestampAgeMs = timestampAgeMs;
    gateway.powerW = powerW;
    gateway.runPeriod();
    if (timestampAgeMs > Timestamps.MAX_SKEW_MS) {
      runFor(PROBATION_MS);
    }
    return gateway;
  }

  CompletableFuture<Boolean> startTopologyChange() {
    return startTopologyChange("a");
  }

  CompletableFuture<Boolean> startTopologyChange(String site) {
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient(site), cluster.getNewestMap(site));
    Graph graph = buildGraph();
    return editor
        .readTopology()
        .thenCompose(topology -> editor.applyPlan(TopologyPlanner.planChange(topology, graph)));
  }

  /** Applies the topology from {@code site}, and skips the sites that it cannot reach. */
  void applyTopologyAt(String site) {
    Graph graph = buildGraph();
    cluster.waitForResult(
        new TopologyEditor(cluster.createAdminClient(site), cluster.getNewestMap(site), site)
            .applyChange(_ -> true, topology -> TopologyPlanner.planChange(topology, graph)));
  }

  RuleAdministration createAdministration() {
    return new RuleAdministration(cluster.createAdminClient("a"), cluster.getNewestMap(mapSite));
  }

  /** Applies an armed rule that sheds above 1,000 W and restores below 800 W. */
  void applyPowerRule(String view, long holdMs) {
    applyRule(view, "power_w", 1_000, 800, holdMs);
  }

  /** Applies an armed rule, once the gateways have reported. */
  void applyRule(String view, String field, long threshold, long restoreThreshold, long holdMs) {
    runFor(2_000);
    applyRules(createRule(view, field, threshold, restoreThreshold, holdMs));
  }

  void applyRules(Rule... rules) {
    cluster.waitForResult(createAdministration().replaceRules(List.of(rules)));
  }

  Rule createRule(String view, String field, long threshold, long restoreThreshold, long holdMs) {
    return new Rule(
        name,
        ActorAddress.parse(view),
        field,
        threshold,
        restoreThreshold,
        holdMs,
        armed,
        webhookUrl,
        expiryMs,
        maxHeldPercent,
        maxClockLagMs,
        "",
        acceptUnproven,
        restoreAfterMs,
        shedEffectMs,
        restoration == null ? Restoration.createDefault(holdMs) : restoration,
        "",
        below);
  }

  Decision restoreRule(String name, boolean sendsCommand) {
    return cluster.waitForResult(
        createOperations("a")
            .decideAction(
                new OperatorRequest(name, null, "dispatcher", "the cable is repaired"),
                Action.RESTORE,
                sendsCommand));
  }

  RuleOperations createOperations(String site) {
    return new RuleOperations(cluster.createAdminClient(site), cluster.getNewestMap(site));
  }

  RuleList listRules() {
    return cluster.waitForResult(createAdministration().listRules());
  }

  /** Returns the states of all rules, those of wildcard rules included. */
  List<RuleStatus> listStates() {
    RuleFilter filter = new RuleFilter("", null, Selection.ALL, null);
    return cluster.waitForResult(createAdministration().listRules(filter, 100)).rules();
  }

  /** Returns the action and the view's id of each attempt, in alphabetical order. */
  List<String> listCommands() {
    return commands.stream()
        .map(command -> command.action() + " " + command.evidence().view().id())
        .sorted()
        .toList();
  }

  /** Returns the status of the first rule. */
  RuleStatus getStatus() {
    return listRules().rules().getFirst();
  }

  /** Returns the decisions from the oldest on. */
  List<Decision> listDecisions() {
    return cluster.waitForResult(createAdministration().readAudit(1_000)).decisions().reversed();
  }

  List<String> listStatusProblems() {
    return cluster
        .waitForResult(
            ClusterStatus.collect(cluster.createAdminClient("a"), cluster.getNewestMap("a")))
        .sites()
        .stream()
        .flatMap(site -> site.groups().stream())
        .flatMap(group -> group.problems().stream())
        .toList();
  }

  SimulatedNode findOwner(String view) {
    return Objects.requireNonNull(
        cluster.findOwner(cluster.locatePartition(ActorAddress.parse(view))));
  }

  /** Hands the partition of {@code view} to another node of {@code site}. */
  void transferOwnership(String site, String view) {
    SimulatedNode owner = findOwner(view);
    SimulatedNode successor =
        cluster.listNodes(site).stream().filter(node -> node != owner).findFirst().orElseThrow();
    int partitionId = cluster.locatePartition(ActorAddress.parse(view));
    Objects.requireNonNull(owner.getNode().getReplicationHost().findReplica(partitionId))
        .transferLeadership(successor.getName());
  }

  void runFor(long durationMs) {
    cluster.getWorld().runFor(durationMs * MS);
  }

  /** Returns the time until the next delivery of a command, in milliseconds. */
  long waitForCommand() {
    long startNs = cluster.getWorld().getTimeNs();
    int commandCount = commands.size();
    cluster.waitUntil("a command", 60_000 * MS, () -> commands.size() > commandCount);
    return (cluster.getWorld().getTimeNs() - startNs) / MS;
  }

  List<Action> listActions() {
    return commands.stream().map(Decision::action).toList();
  }

  List<Map<String, byte[]>> captureImages(String site) {
    return cluster.listNodes(site).stream().map(node -> node.getDisk().captureImage()).toList();
  }

  void rollBackSite(String site, List<Map<String, byte[]>> images) {
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes.forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
  }
}
