package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A simulated cluster under load, with a reader of every possible actor in each site. Each update
 * is checked: versions increase, a version has one value, and a copy that is not stale covers the
 * meters of one topology, each once and with all readings that are older than its age.
 */
final class TopologyFixture {
  final GridDraft draft;
  final SimulatedCluster cluster;
  final SimulatedWorld world;

  /** False in a test that adds a removed meter again, whose readings the checks cannot count. */
  boolean checksUpdates = true;

  /** False while lost readings have not been sent again. Versions are still checked. */
  boolean checksCounts = true;

  /** The number of updates that were stale because their inputs disagreed. */
  int mixedUpdateCount;

  private final Map<String, String> settings;
  private final List<MeterGateway> gateways = new ArrayList<>();
  private final Map<String, SimulatedClient> readers = new TreeMap<>();
  private final Map<String, ViewSubscription> subscriptions = new HashMap<>();
  private final Map<String, Long> versions = new HashMap<>();
  private final Map<String, long[]> rowsByVersion = new HashMap<>();

  /** The meters of each actor, in every topology that may have been committed. */
  private final List<Map<ActorAddress, Long>> history = new ArrayList<>();

  private long activeMeters;

  TopologyFixture(long seed, Map<String, String> settings, boolean usesFeeds) {
    this(seed, settings, usesFeeds, new GridDraft());
  }

  TopologyFixture(long seed, Map<String, String> settings, boolean usesFeeds, GridDraft draft) {
    this(seed, settings, usesFeeds, draft, false);
  }

  TopologyFixture(
      long seed,
      Map<String, String> settings,
      boolean usesFeeds,
      GridDraft draft,
      boolean hasClocks) {
    this(new SimulatedWorld(seed), settings, usesFeeds, draft, hasClocks);
  }

  /**
   * A meter without a clock is held for 10 s after its readings were lost, so tests of losses set
   * {@code hasClocks}.
   */
  TopologyFixture(
      SimulatedWorld world,
      Map<String, String> settings,
      boolean usesFeeds,
      GridDraft draft,
      boolean hasClocks) {
    this.draft = draft;
    this.settings = settings;
    this.world = world;
    cluster =
        new SimulatedCluster(
            world,
            new GridApplication(),
            16 << 10,
            new ReplicationLimits(16 << 10, 4 << 10, 256 << 10, 32 << 10, 128 << 10));
    GridDraft.SITES.forEach(site -> cluster.addNodes(site, 3));
    // Each meter's power is one bit of a mask, whatever the rating.
    Map<String, String> clusterSettings = new HashMap<>(settings);
    clusterSettings.put(GridTypes.MAX_RATING_FACTOR, "0");
    cluster.initialize(recordDraft(), clusterSettings, definition -> definition);
    activateMeters();
    for (String site : GridDraft.SITES) {
      // A gateway keeps the meters that its site had at first, wherever they move.
      long siteMeters = List.of(0xFFFL | -1L << 24, 0x3FL << 12, 0x3FL << 18).get(gateways.size());
      gateways.add(
          new MeterGateway(
              cluster,
              site,
              usesFeeds ? "feed-" + site : "",
              hasClocks,
              () -> activeMeters & siteMeters));
      readers.put(site, cluster.addClient(site));
      GridDraft.listAddresses()
          .forEach(address ->
              subscriptions.put(
                  site + " " + address,
                  getReader(site)
                      .getLinkClient()
                      .subscribe(address, subscription -> checkUpdate(site, subscription))));
    }
    world.runFor(2_000 * MS);
  }

  /** Call in a test that deletes or evicts segments. */
  void allowDeletedSegments() {
    gateways.forEach(gateway -> gateway.allowsExpiry = true);
  }

  void stopRepeatedReadings() {
    gateways.forEach(gateway -> gateway.repeatsReadings = false);
  }

  MeterGateway getGateway(String site) {
    return gateways.get(GridDraft.SITES.indexOf(site));
  }

  MeterGateway getGateway(int meter) {
    return gateways.get(meter < 12 || meter >= 24 ? 0 : meter < 18 ? 1 : 2);
  }

  Graph buildDraft() {
    return draft.buildGraph(settings);
  }

  /** Returns the draft's graph, and accepts its sums from now on. */
  Graph recordDraft() {
    Graph graph = buildDraft();
    history.add(GridDraft.computeMasks(graph));
    return graph;
  }

  /** Lets exactly the meters of the last recorded draft report. */
  void activateMeters() {
    activeMeters =
        history.getLast().values().stream().reduce(0L, (first, second) -> first | second);
  }

  TopologyEditor createEditor(AdminClient admin) {
    return new TopologyEditor(admin, cluster.getNewestMap("a"));
  }

  TopologyEditor createEditor(String site) {
    ClusterMap map = cluster.listNodes(site).getFirst().getNode().getDirectory().getMap();
    return new TopologyEditor(cluster.createAdminClient(site), Objects.requireNonNull(map), site);
  }

  TopologyPlan planDraft(TopologyEditor editor) {
    return TopologyPlanner.planChange(cluster.waitForResult(editor.readTopology()), recordDraft());
  }

  /** Applies the draft from site a, and checks that applying it again would change nothing. */
  TopologyPlan applyDraft() {
    TopologyEditor editor = createEditor("a");
    TopologyPlan plan = planDraft(editor);
    cluster.waitForResult(editor.applyPlan(plan));
    if (plan.diff().isPreliminary()) {
      return applyDraft();
    }
    activateMeters();
    assertThat(planDraft(editor).edits()).isEmpty();
    return plan;
  }

  ViewSubscription getSubscription(String site, String view) {
    return Objects.requireNonNull(subscriptions.get(site + " " + view));
  }

  ViewSnapshot getSnapshot(String site, String view) {
    return Objects.requireNonNull(getSubscription(site, view).getSnapshot(), view);
  }

  Freshness getFreshness(String site, String view) {
    SimulatedLoop loop = getReader(site).getLoop();
    return getSnapshot(site, view).getFreshness(loop.getNowNs(), loop.getWallClockMs());
  }

  /**
   * Runs the simulation, and checks every 10 ms that no view in {@code views} is stale in the site.
   */
  void runWhileLive(long durationMs, String site, String... views) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      world.runFor(10 * MS);
      for (String view : views) {
        assertThat(getFreshness(site, view).reason())
            .as("%s after %d ms", view, elapsedMs)
            .isNull();
      }
    }
  }

  /** Returns the status in a partition's owner; null while it has none. */
  @Nullable ChangeStatus findStatus(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? null : state.getChange().getStatus();
  }

  /** Returns the state in a partition's owner; null while it has none. */
  @Nullable PartitionState findState(int partitionId) {
    SimulatedNode owner = cluster.findOwner(partitionId);
    return owner == null ? null : owner.getNode().getPartitionHost().findOwnedState(partitionId);
  }

  /** Returns the action that restarts the site from its present disks. */
  Runnable captureDisks(String site) {
    List<SimulatedNode> nodes = cluster.listNodes(site);
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    return () -> {
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).losePower();
        nodes.get(index).getDisk().restoreImage(images.get(index));
      }
      nodes.forEach(SimulatedNode::start);
    };
  }

  /** Cuts the nodes of {@code site} from all other nodes. Clients still reach both sides. */
  void isolateNodes(String site) {
    List<String> isolatedNodes =
        cluster.listNodes(site).stream().map(SimulatedNode::getName).toList();
    List<String> otherNodes =
        cluster.listNodes().stream()
            .map(SimulatedNode::getName)
            .filter(name -> !isolatedNodes.contains(name))
            .toList();
    cluster.getNetwork().block(SimulatedNetwork.selectPaths(isolatedNodes, otherNodes));
    cluster.getNetwork().block(SimulatedNetwork.selectPaths(otherNodes, isolatedNodes));
  }

  /** Applies the draft to the sites that {@code site} can reach. */
  TopologyPlan applyDraftFrom(String site) {
    Graph graph = recordDraft();
    TopologyEditor editor = createEditor(site);
    TopologyPlan plan =
        TopologyPlanner.planChange(cluster.waitForResult(editor.readTopology()), graph);
    cluster.waitForResult(editor.applyPlan(plan));
    return plan;
  }

  /** Like {@link #applyDraftFrom}, but plans again after a conflict, as the command does. */
  void applyDraftBesideRelinking(String site) {
    Graph graph = recordDraft();
    cluster.waitForResult(
        createEditor(site)
            .applyChange(_ -> true, current -> TopologyPlanner.planChange(current, graph)));
  }

  /** Heals the network, and waits as long as P5 allows until the nodes have relinked all views. */
  void healAndWaitForRepair() {
    cluster.getNetwork().heal();
    long healNs = world.getTimeNs();
    cluster.waitUntil(
        "no site has skipped another, and every view is fresh",
        10_000 * MS,
        () ->
            GridDraft.SITES.stream()
                    .map(site -> Objects.requireNonNull(cluster.getNewestMap(site).findSite(site)))
                    .allMatch(site -> site.summary().skippedSites().isEmpty())
                && history.getLast().keySet().stream().allMatch(view -> isProven(view, healNs)));
  }

  private boolean isProven(ActorAddress view, long timeNs) {
    if (getSubscription("a", view.toString()).getSnapshot() == null) {
      // An added actor is looked up again only after a delay.
      return false;
    }
    Freshness freshness = getFreshness("a", view.toString());
    return freshness.reason() == null && world.getTimeNs() - freshness.ageMs() * MS > timeNs;
  }

  /** Waits until a partition has reached {@code phase} of {@code plan}. */
  void waitForPhase(TopologyPlan plan, int partitionId, Phase phase) {
    cluster.waitUntil(
        "the phase " + phase,
        20_000 * MS,
        () -> {
          ChangeStatus status = findStatus(partitionId);
          return status != null
              && status.version() == plan.version()
              && !status.phase().isBefore(phase);
        });
  }

  /** Checks that each of {@code meters} gets a reading acknowledged within the next second. */
  void checkSaving(int... meters) {
    long startNs = world.getTimeNs();
    world.runFor(1_000 * MS);
    for (int meter : meters) {
      assertThat(countAcknowledged(1L << meter, world.getTimeNs()))
          .as("acknowledged readings of M%d", meter)
          .isGreaterThan(countAcknowledged(1L << meter, startNs));
    }
  }

  private long countAcknowledged(long mask, long timeNs) {
    return sumOverMeters(mask, (gateway, meter) -> gateway.countAcknowledged(meter, timeNs));
  }

  /**
   * Stops the load, and checks that every copy shows the last draft, and that each reading is
   * counted and stored once.
   */
  void checkConvergence() {
    world.runFor(3_000 * MS);
    gateways.forEach(MeterGateway::stop);
    cluster.waitUntil(
        "every reading has a result",
        10_000 * MS,
        () -> gateways.stream().allMatch(MeterGateway::isIdle));
    world.runFor(2_000 * MS);
    for (ActorAddress address : GridDraft.listAddresses()) {
      long mask = history.getLast().getOrDefault(address, 0L);
      for (String site : GridDraft.SITES) {
        String view = address.toString();
        assertThat(getSubscription(site, view).getState())
            .as("%s in %s", view, site)
            .isEqualTo(
                mask == 0 ? ViewSubscription.State.NOT_FOUND : ViewSubscription.State.PRESENT);
        if (mask != 0) {
          assertThat(getFreshness(site, view).reason()).as("%s in %s", view, site).isNull();
          assertThat(getSnapshot(site, view).getField("power_w")).as(view).isEqualTo(mask);
          assertThat(getSnapshot(site, view).getField("reading_count"))
              .as(view)
              .isEqualTo(sumOverMeters(mask, MeterGateway::getSentCount));
          assertThat(sumOverMeters(mask, (gateway, meter) -> gateway.isRejected(meter) ? 1 : 0))
              .as("rejections under %s", view)
              .isZero();
        }
      }
    }
    StoredReadings readings = new StoredReadings(this);
    for (int meter = 0; meter < GridDraft.MAX_METER_COUNT; meter++) {
      if (history.getLast().containsKey(new ActorAddress("meter", "M" + meter))) {
        readings.checkMeter(meter, getGateway(meter).allowsExpiry);
      }
    }
  }

  /**
   * Checks that the cluster's topology is that of a valid file, and that each view counts its
   * meters once and is not stale. Returns the ids of all meters.
   */
  List<String> checkMergedTopology() {
    Graph merged = cluster.waitForResult(createEditor("c").readTopology()).toReconciledGraph();
    Topology grid = GridGraph.extractTopology(merged);
    assertThat(grid.transformers())
        .allMatch(transformer ->
            !transformer.substationId().isEmpty() && !transformer.regionId().isEmpty());
    List<String> meterIds =
        grid.transformers().stream().flatMap(member -> member.meterIds().stream()).toList();
    assertThat(meterIds).doesNotHaveDuplicates();
    Map<ActorAddress, Long> masks =
        GridDraft.computeMasks(GridGraph.build(grid, GridDraft.SITES, settings));
    assertThat(GridDraft.computeMasks(merged)).containsAllEntriesOf(masks);
    for (ViewDefinition view : merged.views()) {
      String address = view.address().toString();
      assertThat(getSnapshot("c", address).getField("meter_count"))
          .as(address)
          .isEqualTo(Long.bitCount(masks.getOrDefault(view.address(), 0L)));
      assertThat(getFreshness("c", address).status())
          .as("%s: %s", address, getFreshness("c", address))
          .isNotEqualTo(ViewStatus.STALE);
    }
    return meterIds;
  }

  private void checkUpdate(String site, ViewSubscription subscription) {
    ViewSnapshot snapshot = subscription.getSnapshot();
    if (snapshot == null || !checksUpdates) {
      return;
    }
    ActorAddress address = snapshot.getAddress();
    Long previousVersion = versions.put(site + " " + address, snapshot.getVersion());
    assertThat(snapshot.getVersion())
        .as("%s in %s", address, site)
        .isGreaterThanOrEqualTo(previousVersion == null ? 0 : previousVersion);
    assertThat(snapshot.copyRow())
        .as("%s", snapshot)
        .isEqualTo(rowsByVersion.computeIfAbsent(snapshot.toString(), key -> snapshot.copyRow()));
    Freshness freshness = getFreshness(site, address.toString());
    mixedUpdateCount += freshness.reason() == StaleReason.TOPOLOGY_CHANGING ? 1 : 0;
    if (checksCounts && freshness.status() != ViewStatus.STALE) {
      long provenNs = world.getTimeNs() - freshness.ageMs() * MS;
      assertThat(
              history.reversed().stream()
                  .anyMatch(
                      masks -> coversMeters(snapshot, masks.getOrDefault(address, 0L), provenNs)))
          .as(() ->
              snapshot
                  + " in "
                  + site
                  + " with "
                  + freshness
                  + " and the row "
                  + Arrays.toString(snapshot.copyRow())
                  + " matches one of "
                  + describeHistory(address, provenNs))
          .isTrue();
    }
  }

  private List<String> describeHistory(ActorAddress address, long provenNs) {
    return history.stream()
        .map(masks -> masks.getOrDefault(address, 0L))
        .distinct()
        .map(mask ->
            mask
                + " W with "
                + sumOverMeters(
                    mask, (gateway, meter) -> gateway.countAcknowledged(meter, provenNs))
                + " to "
                + sumOverMeters(mask, MeterGateway::getSentCount)
                + " readings")
        .toList();
  }

  private boolean coversMeters(ViewSnapshot snapshot, long mask, long provenNs) {
    long reportedMask = Math.max(0, snapshot.getField("power_w"));
    long readingCount = snapshot.getField("reading_count");
    return (snapshot.getSchema().isSource() ? 1 : snapshot.getField("meter_count"))
            == Long.bitCount(mask)
        && (reportedMask & ~mask) == 0
        && sumOverMeters(
                mask & ~reportedMask,
                (gateway, meter) -> gateway.countAcknowledged(meter, provenNs))
            == 0
        && readingCount
            >= sumOverMeters(mask, (gateway, meter) -> gateway.countAcknowledged(meter, provenNs))
        && readingCount <= sumOverMeters(mask, MeterGateway::getSentCount);
  }

  private long sumOverMeters(long mask, ToIntBiFunction<MeterGateway, Integer> counter) {
    long sum = 0;
    for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
      for (MeterGateway gateway : gateways) {
        sum += counter.applyAsInt(gateway, Long.numberOfTrailingZeros(remaining));
      }
    }
    return sum;
  }

  private SimulatedClient getReader(String site) {
    return Objects.requireNonNull(readers.get(site));
  }

  /** Checks that the feed age of a fresh copy covers the time since its last new reading. */
  void checkFeedAge(String site, String meter, int durationMs) {
    long readingCount = -1;
    int lastReadingMs = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      world.runFor(10 * MS);
      long newReadingCount = getSnapshot(site, meter).getField("reading_count");
      if (newReadingCount != readingCount) {
        readingCount = newReadingCount;
        lastReadingMs = elapsedMs;
      }
      Freshness freshness = getFreshness(site, meter);
      if (freshness.status() == ViewStatus.FRESH) {
        assertThat(freshness.feedAgeMs())
            .as("%s after %d ms", freshness, elapsedMs)
            .isGreaterThanOrEqualTo(elapsedMs - lastReadingMs - 200);
      }
    }
  }
}
