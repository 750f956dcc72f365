package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.Input;
import io.tieline.api.ReportIntervals;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.book.Rule;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import io.tieline.testkit.simulation.workload.ReadingWriter;
import io.tieline.testkit.simulation.workload.RequestWriter;
import io.tieline.testkit.simulation.workload.RuleWorkload;
import io.tieline.testkit.simulation.workload.StreamWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Meters, gateways, readers and rules on one region. They are checked continuously from
 * construction.
 */
public final class GroundTruthWorkload {
  private static final long NS_PER_MS = 1_000_000;
  private static final long MEAN_READ_INTERVAL_NS = 120 * NS_PER_MS;
  private static final long RATING_VA = 250_000;
  private static final long[] HOLDS_MS = {0, 500, 2_000, 4_000, 11_000};

  /** Within every run's silence timeout, and three of it exceed that. */
  private static final int REPORT_INTERVAL_S = 3;

  /** Longer than any run, so no command expires. */
  private static final long EXPIRY_MS = 300_000;

  private record Link(SimulatedClient reader, ViewTruth view, ViewSubscription subscription) {}

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Disruptions disruptions;
  private final long silentAfterNs;
  private final List<Integer> partitionIds;
  private final List<Gateway> gateways = new ArrayList<>();
  private final Map<String, MeterDevice> devices = new LinkedHashMap<>();
  private final Map<ActorAddress, ViewTruth> views = new LinkedHashMap<>();
  private final Map<String, RuleTruth> rules = new LinkedHashMap<>();
  private final Map<String, Long> clockErrorsNs = new HashMap<>();
  private final Set<String> idsWithInterval = new HashSet<>();
  private final List<Link> links = new ArrayList<>();
  private List<Optional<SimulatedNode>> owners = List.of();
  private long readCount;

  public GroundTruthWorkload(
      SimulatedCluster cluster, Graph graph, Disruptions disruptions, long silentAfterMs) {
    this.cluster = cluster;
    this.disruptions = disruptions;
    world = cluster.getWorld();
    random = world.getRandom().split();
    silentAfterNs = silentAfterMs * NS_PER_MS;
    partitionIds =
        cluster.getNewestMap(cluster.listSites().getFirst()).getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .map(partition -> partition.id())
            .toList();
    for (ViewDefinition view : graph.views()) {
      ReportIntervals intervals = ReportIntervals.fromParameters(view.parameters());
      view.sourceIds().stream()
          .filter(id -> intervals.findIntervalS(id) > 0)
          .forEach(idsWithInterval::add);
    }
    for (String site : cluster.listSites()) {
      addDevices(
          site,
          graph.views().stream()
              .filter(view -> view.site().equals(site))
              .flatMap(view -> view.sourceIds().stream())
              .toList());
    }
    graph.views().forEach(this::addView);
    applyRules();
    for (String site : cluster.listSites()) {
      disruptions.exemptSite(site, world.getTimeNs() + Disruptions.CLIENT_START_NS);
      boolean readsFromOwners = random.nextInt(3) == 0;
      SimulatedClient client = cluster.addClient(site, readsFromOwners);
      if (readsFromOwners) {
        disruptions.addDirectReader(client.getName());
      }
      addReader(client);
    }
    devices.values().forEach(MeterDevice::startReporting);
    switchLoad(random.nextBoolean());
    sampleRules();
    checkReads();
  }

  /** Returns one region of 20 to 45 meters, so that one or two of them are at most 10%. */
  public static Graph createGraph(
      RandomGenerator random, List<String> sites, Map<String, String> settings) {
    List<Transformer> transformers = new ArrayList<>();
    int minMeterCount = random.nextInt(20, 36);
    boolean declaresIntervals = minMeterCount % 5 == 0;
    for (int meterCount = 0; meterCount < minMeterCount || transformers.size() < sites.size(); ) {
      List<String> ids =
          IntStream.rangeClosed(
                  meterCount + 1, meterCount + random.nextInt(1, random.nextBoolean() ? 4 : 12))
              .mapToObj(number -> "M" + number)
              .toList();
      meterCount += ids.size();
      transformers.add(
          new Transformer(
              "T" + (transformers.size() + 1),
              "S" + random.nextInt(2),
              "R1",
              sites.get(transformers.size() % sites.size()),
              RATING_VA,
              ids,
              false,
              declaresIntervals ? selectReportIntervals(ids) : Map.of()));
    }
    return GridGraph.build(new Topology(transformers), settings);
  }

  private static Map<String, Integer> selectReportIntervals(List<String> ids) {
    return ids.stream()
        .filter(id -> id.hashCode() % 2 == 0)
        .collect(Collectors.toMap(id -> id, id -> REPORT_INTERVAL_S));
  }

  /** Returns the number of reads and commands that were checked. */
  public long getOperationCount() {
    return readCount + rules.values().stream().mapToLong(RuleTruth::getCommandCount).sum();
  }

  /** Fails if a reading that was sent by {@code timeNs} has no result, although its gateway ran. */
  public void checkResults(long timeNs) {
    for (MeterDevice device : devices.values()) {
      for (Measurement reading : device.getTruth().getMeasurements()) {
        if (reading.sentNs <= timeNs
            && !reading.hasResult()
            && !reading.gateway.wasInterruptedSince(timeNs)) {
          throw new Violation(
              "P5", device.getTruth().getId() + " has no result for reading " + reading);
        }
      }
    }
  }

  public void checkStoredReadings() {
    ReadBackChecker.checkMeters(
        cluster, devices.values().stream().map(MeterDevice::getTruth).toList());
  }

  /** Writes every reading of every meter to the log, and then the meter's state at its owner. */
  public void logReadings() {
    devices.forEach((id, device) -> {
      device
          .getTruth()
          .getMeasurements()
          .forEach(reading -> world.writeLog(id, reading.toString()));
      partitionIds.forEach(partitionId -> logOwnedState(partitionId, device.getTruth()));
    });
  }

  private void logOwnedState(int partitionId, MeterTruth meter) {
    SimulatedNode node = cluster.findOwner(partitionId);
    PartitionOwner owner =
        node == null ? null : node.getNode().getPartitionHost().findOwner(partitionId);
    if (owner == null) {
      return;
    }
    ActorGraph graph = owner.getGraph();
    int handle =
        graph.findHandle(graph.getSettings().findTypeIndex(GridTypes.METER), meter.getId());
    if (handle >= 0) {
      Input row = graph.readSource(handle);
      FeedTable.Feed feed = graph.getFeeds().findFeed(graph.getSources().getFeedId(handle));
      world.writeLog(
          meter.getId(),
          meter.computeBounds(world.getTimeNs(), world.getTimeNs()).describeState(row)
              + (feed == null ? "" : ", behind " + feed.getKey().replace('\0', '/')));
    }
  }

  List<Gateway> getGateways() {
    return gateways;
  }

  List<MeterDevice> listDevices() {
    return List.copyOf(devices.values());
  }

  List<ViewTruth> listAggregates() {
    return views.values().stream().filter(view -> !view.isMeter()).toList();
  }

  void recordRollback(String site, long imageNs) {
    devices.values().stream()
        .map(MeterDevice::getTruth)
        .filter(meter -> meter.getSite().equals(site))
        .forEach(meter -> meter.recordRollback(imageNs));
    getGateways().forEach(gateway -> gateway.recordRollback(site, imageNs));
    rules.values().forEach(rule -> rule.recordRollback(site, world.getTimeNs()));
  }

  /** Returns false if a node of {@code site} has a wrong clock already. */
  boolean recordClockError(String site, long errorMs) {
    return clockErrorsNs.putIfAbsent(site, errorMs * NS_PER_MS) == null;
  }

  /** The site's first gateway has one or two meters, and the others have shares of any size. */
  private void addDevices(String site, List<String> meterIds) {
    List<String> ids = new ArrayList<>(meterIds);
    if (random.nextInt(3) == 0) {
      Collections.shuffle(ids, random);
    }
    for (int gatewayIndex = 0; !ids.isEmpty(); gatewayIndex++) {
      int count = gatewayIndex == 3 ? ids.size() : random.nextInt(1, gatewayIndex == 0 ? 3 : 25);
      List<String> gatewayIds = ids.subList(0, Math.min(count, ids.size()));
      Gateway gateway = addGateway(site);
      boolean sendsSequences = random.nextBoolean();
      world.writeLog("workload", gateway + " in " + site + " has " + gatewayIds);
      for (String id : gatewayIds) {
        long timeoutNs =
            idsWithInterval.contains(id)
                ? 3 * REPORT_INTERVAL_S * 1_000 * NS_PER_MS
                : silentAfterNs;
        MeterDevice device =
            new MeterDevice(
                world, id, gateway, sendsSequences, silentAfterNs, timeoutNs, disruptions);
        devices.put(id, device);
        ActorAddress address = new ActorAddress(GridTypes.METER, id);
        views.put(address, new ViewTruth(address, site, List.of(device.getTruth()), disruptions));
      }
      gatewayIds.clear();
    }
  }

  private Gateway addGateway(String site) {
    boolean isFeed = random.nextInt(3) > 0;
    boolean usesHttp = random.nextInt(3) == 0;
    String name = (usesHttp ? "http-" : "java-") + (isFeed ? "feed-" : "plain-") + gateways.size();
    Gateway peer =
        isFeed && world.getRandom().nextInt(4) == 0
            ? gateways.reversed().stream()
                .filter(other -> other.isFeed() && other.getPeer() == null)
                .findFirst()
                .orElse(null)
            : null;
    String feed = peer != null ? peer.toString() : isFeed ? name : "";
    ReadingWriter writer =
        usesHttp
            ? new RequestWriter(world, () -> cluster.listNodes(site), disruptions, feed)
            : new StreamWriter(world, cluster.addClient(site), feed);
    gateways.add(new Gateway(world, name, site, isFeed, writer, disruptions));
    if (peer != null) {
      world.writeLog("fault", name + " uses the feed name " + feed);
      peer.shareNameWith(gateways.getLast());
    }
    return gateways.getLast();
  }

  private void addView(ViewDefinition definition) {
    List<MeterTruth> meters = new ArrayList<>();
    definition
        .sourceIds()
        .forEach(id -> meters.add(Objects.requireNonNull(devices.get(id)).getTruth()));
    definition
        .inputs()
        .forEach(input -> meters.addAll(Objects.requireNonNull(views.get(input)).getMeters()));
    views.put(
        definition.address(),
        new ViewTruth(definition.address(), definition.site(), meters, disruptions));
    world.writeLog(
        "workload",
        definition.address()
            + " in "
            + definition.site()
            + " has "
            + meters.stream().map(MeterTruth::getId).toList());
  }

  private void addReader(SimulatedClient reader) {
    for (ViewTruth view : views.values()) {
      if (view.getAddress().type().equals(GridTypes.REGION)
          || random.nextInt(view.isMeter() ? 6 : 2) == 0) {
        ViewSubscription subscription =
            reader
                .getLinkClient()
                .subscribe(
                    view.getAddress(),
                    updated -> {
                      ViewSnapshot snapshot = updated.getSnapshot();
                      if (snapshot != null) {
                        view.checkVersion(reader.getName(), snapshot);
                      }
                    });
        links.add(new Link(reader, view, subscription));
      }
    }
  }

  private void applyRules() {
    List<Rule> definitions = new ArrayList<>();
    for (ViewTruth view : listAggregates()) {
      int count = view.getAddress().type().equals(GridTypes.REGION) ? 2 : random.nextInt(4) / 3;
      for (int index = 0; index < count; index++) {
        Rule rule = createRule("rule-" + definitions.size(), view);
        definitions.add(rule);
        rules.put(rule.name(), new RuleTruth(rule, view, disruptions, silentAfterNs));
      }
    }
    RuleWorkload.applyRules(
        cluster,
        definitions,
        (sender, command, callback) -> {
          world.writeLog("webhook", command.toString());
          Objects.requireNonNull(rules.get(command.rule()))
              .checkCommand(
                  command,
                  clockErrorsNs.getOrDefault(sender.getPeer().site(), 0L),
                  world.getTimeNs());
          sender.execute(() -> callback.accept(""));
        });
  }

  /** Both thresholds are near or between the view's sums at low and at high load. */
  private Rule createRule(String name, ViewTruth view) {
    long lowW = sumPower(view, false);
    long rangeW = sumPower(view, true) - lowW;
    long lowerW = lowW + (long) (rangeW * random.nextDouble(-0.03, 0.45));
    long upperW = lowW + (long) (rangeW * random.nextDouble(0.5, 1.05));
    boolean shedsAbove = random.nextInt(4) > 0;
    return new Rule(
        name,
        view.getAddress(),
        "power_w",
        shedsAbove ? upperW : lowerW,
        shedsAbove ? lowerW : upperW,
        HOLDS_MS[random.nextInt(HOLDS_MS.length)],
        true,
        "http://webhook",
        EXPIRY_MS,
        random.nextBoolean() ? Rule.DEFAULT_MAX_HELD_PERCENT : random.nextInt(30),
        lowerW % 2 == 0 ? Rule.DEFAULT_MAX_CLOCK_LAG_MS : RuleTruth.UNLIMITED_CLOCK_LAG_MS,
        "");
  }

  private long sumPower(ViewTruth view, boolean highLoad) {
    return view.getMeters().stream()
        .mapToLong(meter -> Objects.requireNonNull(devices.get(meter.getId())).getPowerW(highLoad))
        .sum();
  }

  private void switchLoad(boolean highLoad) {
    world.writeLog("workload", "the load is " + (highLoad ? "high" : "low"));
    devices.values().forEach(device -> device.setHighLoad(highLoad));
    world.schedule(random.nextLong(1_000, 28_000) * NS_PER_MS, () -> switchLoad(!highLoad));
  }

  private void sampleRules() {
    rules.values().forEach(rule -> rule.recordSample(world.getTimeNs()));
    world.schedule(RuleTruth.SAMPLE_INTERVAL_NS, this::sampleRules);
  }

  private void detectOwnerChange() {
    List<Optional<SimulatedNode>> previous = owners;
    owners = partitionIds.stream().map(id -> Optional.ofNullable(cluster.findOwner(id))).toList();
    for (int index = 0; index < owners.size(); index++) {
      Optional<SimulatedNode> former =
          index < previous.size() ? previous.get(index) : Optional.empty();
      if (!owners.get(index).equals(former)) {
        String site = owners.get(index).or(() -> former).orElseThrow().getSite();
        disruptions.recordOwnerChange(site, world.getTimeNs());
      }
    }
  }

  private void detectUnverifiedSites() {
    for (int partitionId : partitionIds) {
      for (SimulatedNode node : cluster.listNodes()) {
        PartitionState state =
            node.isRunning() ? node.getNode().getPartitionHost().findOwnedState(partitionId) : null;
        if (state != null && state.getChange().getVerification().blocksServing()) {
          disruptions.recordUnverifiedSite(node.getSite(), world.getTimeNs());
        }
      }
    }
  }

  private void checkReads() {
    long nowNs = world.getTimeNs();
    detectOwnerChange();
    detectUnverifiedSites();
    for (Link link : links) {
      ViewSnapshot snapshot = link.subscription().getSnapshot();
      SimulatedLoop loop = link.reader().getLoop();
      if (snapshot != null) {
        readCount++;
        link.view()
            .checkRead(
                link.reader(),
                snapshot,
                snapshot.getFreshness(loop.getNowNs(), loop.getWallClockMs()),
                nowNs);
      } else if (!link.view().mayBeCutOff(link.reader(), nowNs)) {
        throw new Violation(
            "FALSE_STALE", link.reader() + " has no copy of " + link.view().getAddress());
      }
    }
    world.schedule(random.nextLong(2 * MEAN_READ_INTERVAL_NS), this::checkReads);
  }
}
