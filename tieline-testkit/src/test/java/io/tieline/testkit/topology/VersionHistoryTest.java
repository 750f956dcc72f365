package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions and proofs across discontinuities, for single reads, sessions and the Java client. */
class VersionHistoryTest {
  private static final long SLOW_CLOCK_MS = -86_400_000;
  private static final ActorAddress TRANSFORMER = ActorAddress.parse("transformer/T4");
  private static final ActorAddress REGION = ActorAddress.parse("region/R0");

  private final GridDraft draft = createDraft();
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 16 << 10, ReplicationLimits.DEFAULT);
  private long powerW = 100;
  private long sequence;

  /** Site b owns the transformer, whose three meters each report {@link #powerW}. */
  @BeforeEach
  void startCluster() {
    GridDraft.SITES.forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(draft.buildGraph(Map.of()), Map.of(), definition -> definition);
    SimulatedClient gateway = cluster.addClient("b");
    cluster.waitUntil("a map", 5_000 * MS, () -> gateway.getDirectory().getMap() != null);
    sendReadings(gateway.getIngestRouter().openStream(0, "", false, (tag, result) -> {}));
    world.runFor(1_000 * MS);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, -86400000", "true, -86400000", "true, 8000000000000"})
  void readersGetTheNewValuesAfterASiteRollback(boolean losesJump, long clockErrorMs) {
    List<Map<String, byte[]>> images = captureImages("b");
    if (losesJump) {
      restartSite("b", images, 0);
    }
    SimulatedClient reader = cluster.addClient("c");
    ViewSubscription subscription = subscribe(reader, TRANSFORMER);
    world.runFor(5_000 * MS);
    HeldVersion held = readHeldVersion("c");

    restartSite("b", images, clockErrorMs);
    powerW = 200;
    world.runFor(1_000 * MS);
    cluster.waitUntil("a proof", 5_000 * MS, () -> !isStale(reader, subscription));
    waitForPower(subscription);

    waitForPower(subscribe(reader, REGION));
    ResumedLink resumed = resumeLink("a", held);
    assertThat(resumed.joined).isTrue();
    assertThat(resumed.getHeldVersion().version()).isBetween(held.version() + 1, (1L << 53) - 1);
    assertThat(Objects.requireNonNull(readView(getNode("c"), TRANSFORMER)).getField("power_w"))
        .isEqualTo(600);
    assertThat(collectStatus().healthy()).isFalse();
    assertThat(collectStatus().listPartitionsWithLoss())
        .contains(cluster.locatePartition(TRANSFORMER));

    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(
            cluster.createAdminClient("a"), cluster.getNewestMap("a")));
    world.runFor(1_000 * MS);
    assertThat(collectStatus().healthy()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void clientRecoversFromARollbackJustAfterRestarts(int restartCount) {
    SimulatedClient reader = cluster.addClient("b");
    // No running node holds the lost versions, so only the clock can pass the client's.
    isolateSite("b");
    ViewSubscription meter = subscribe(reader, ActorAddress.parse("meter/M12"));
    world.runFor((2_000 - reader.getLoop().getWallClockMs() % 1_000) * MS);
    List<Map<String, byte[]>> images = captureImages("b");

    for (int count = 0; count <= restartCount; count++) {
      long heldVersion = Objects.requireNonNull(meter.getSnapshot()).getVersion();
      restartSite("b", count == restartCount ? images : captureImages("b"), 0);
      cluster.confirmSite(cluster.listNodes("b").getFirst());
      cluster.waitUntil(
          "a version above " + heldVersion,
          10_000 * MS,
          () -> Objects.requireNonNull(meter.getSnapshot()).getVersion() > heldVersion);
    }

    cluster.waitUntil("a proof", 5_000 * MS, () -> !isStale(reader, meter));
  }

  @Test
  void rolledBackRowDoesNotInheritTheProofOfTheRowThatItReplaces() {
    String site =
        Objects.requireNonNull(cluster.findOwner(cluster.locatePartition(REGION))).getSite();
    List<Map<String, byte[]>> images = captureImages(site);
    SimulatedClient reader = cluster.addClient("c");
    ViewSubscription region = subscribe(reader, REGION);
    powerW = 200;
    world.runFor(3_000 * MS);

    // Without its inputs from site b, the region keeps their old rows and gets no new proof.
    isolateSite("b");
    restartSite(site, images, 0);
    cluster.confirmSite(cluster.listNodes(site).getFirst());
    cluster.waitUntil(
        "the old row",
        700 * MS,
        () -> Objects.requireNonNull(region.getSnapshot()).getField("power_w") == 300);

    assertThat(isStale(reader, region)).isTrue();
  }

  @Test
  void restartWithIntactDisksReportsNoLoss() {
    ViewSubscription subscription = subscribe(cluster.addClient("c"), TRANSFORMER);
    for (int count = 0; count < 2; count++) {
      HeldVersion held = readHeldVersion("c");
      restartSite("b", captureImages("b"), count * SLOW_CLOCK_MS);
      powerW += 100;
      waitForPower(subscription);
      world.runFor(2_000 * MS);

      assertThat(readHeldVersion("c").historyId()).isNotEqualTo(held.historyId());
      assertThat(collectStatus().healthy()).isTrue();
    }
  }

  @Test
  void higherVersionThatOnlyClientsHoldGetsNoProofAndMovesNoOwner() {
    List<Map<String, byte[]>> images = captureImages("b");
    restartSite("b", images, 0);
    SimulatedClient reader = cluster.addClient("b");
    ViewSubscription subscription = subscribe(reader, TRANSFORMER);
    world.runFor(3_000 * MS);
    HeldVersion held = readHeldVersion("c");

    restartSite("a", captureImages("a"), 0);
    restartSite("c", captureImages("c"), 0);
    restartSite("b", images, SLOW_CLOCK_MS);
    powerW = 200;
    world.runFor(5_000 * MS);

    HeldVersion current = readHeldVersion("b");
    assertThat(current.version()).isLessThan(held.version());
    assertThat(isStale(reader, subscription)).isTrue();
    assertThat(resumeLink("b", held).joined).isFalse();
    assertThat(
            resumeLink("c", new HeldVersion(HeldVersion.UNKNOWN_HISTORY, held.version(), false))
                .joined)
        .isFalse();
    assertThat(readHeldVersion("b").historyId()).isEqualTo(current.historyId());
    // The region's log has the transformer's row of the lost history.
    waitForPower(subscribe(reader, REGION));
  }

  @Test
  void aLostVersionThatOnlyAClientHoldsIsStaleAfterARollbackOntoSlowClocks() {
    List<Map<String, byte[]>> images = captureImages("b");
    restartSite("b", images, 0);
    SimulatedClient reader = cluster.addClient("b");
    ViewSubscription subscription = subscribe(reader, TRANSFORMER);
    world.runFor(3_000 * MS);
    assertThat(isStale(reader, subscription)).isFalse();

    restartSite("a", captureImages("a"), 0);
    restartSite("c", captureImages("c"), 0);
    restartSite("b", images, SLOW_CLOCK_MS);
    powerW = 200;
    world.runFor(15_000 * MS);
    waitForPower(subscribe(cluster.addClient("b"), TRANSFORMER));

    assertThat(isStale(reader, subscription)).as("the earlier subscription is stale").isTrue();
  }

  @Test
  void equalVersionOfAnotherHistoryGetsNoProof() {
    powerW = 0;
    world.runFor(10_000 * MS);
    HeldVersion held = readHeldVersion("c");

    assertThat(resumeLink("a", held).joined).isTrue();
    assertThat(resumeLink("a", new HeldVersion(held.historyId() + 1, held.version(), false)).joined)
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -SLOW_CLOCK_MS})
  void transformerAddedInAnotherSiteContinuesAboveAForcedRecovery(long clockErrorMs) {
    int partitionId = cluster.locatePartition(TRANSFORMER);
    cluster.listNodes("b").forEach(node -> node.getLoop().stepWallClock(clockErrorMs));
    world.runFor(500 * MS);
    cluster.listNodes("b").forEach(node -> cluster.getNetwork().isolate(node.getName()));
    world.runFor(3_000 * MS);
    ReplicationHost host = getNode("b").getNode().getReplicationHost();
    host.forceRecovery(
        Objects.requireNonNull(host.findStatus(partitionId)),
        ControlCallback.of(
            reply -> {},
            message -> {
              throw new AssertionError(message);
            }));
    cluster.getNetwork().heal();
    world.runFor(5_000 * MS);
    SimulatedClient reader = cluster.addClient("a");
    ViewSubscription subscription = subscribe(reader, TRANSFORMER);
    ResumedLink link = resumeLink("a", HeldVersion.NONE);
    HeldVersion held = link.getHeldVersion();
    assertThat(collectStatus().healthy()).isTrue();

    // The readers miss the removal, and site c cannot read the versions of site b.
    cluster.getNetwork().isolate(getNode("a").getName(), reader.getName());
    world.runFor(2_000 * MS);
    GridDraft removal = createDraft();
    removal.removeTransformer(4);
    applyDraft(removal, "b");
    world.runFor(2_000 * MS);
    isolateSite("b");
    draft.sites[4] = "c";
    applyDraft(draft, "c");
    cluster.getNetwork().heal();
    powerW = 200;

    waitForPower(subscription);
    ResumedLink resumed = resumeLink("a", held);
    assertThat(resumed.joined && link.joined).isTrue();
    assertThat(resumed.getHeldVersion().version()).isGreaterThan(held.version());
  }

  @Test
  void restartedNodeAnswersNoReadUntilItIsReady() {
    SimulatedNode owner =
        Objects.requireNonNull(cluster.findOwner(cluster.locatePartition(REGION)));
    List<SimulatedNode> followers = new ArrayList<>(cluster.listNodes(owner.getSite()));
    followers.remove(owner);
    SimulatedNode lagging = followers.getFirst();
    SimulatedNode restarted = followers.getLast();
    assertThat(readView(lagging, REGION)).isNotNull();
    SimulatedNetwork.Rule isolation = cluster.getNetwork().isolate(lagging.getName());
    world.runFor(3_000 * MS);
    long servedVersion = Objects.requireNonNull(readView(restarted, REGION)).getVersion();

    cluster.getNetwork().isolate(owner.getName());
    restarted.kill();
    isolation.remove();
    restarted.start();
    world.runFor(3_000 * MS);
    ResumedLink link = new ResumedLink(world, restarted, REGION, HeldVersion.NONE);
    assertThat(readView(restarted, REGION)).isNull();
    assertThat(link.joined).isFalse();

    List<Long> versions = new ArrayList<>();
    restarted
        .getNode()
        .getLinkService()
        .subscribe(
            REGION,
            update -> versions.add(Objects.requireNonNull(update.getSnapshot()).getVersion()));
    cluster.getNetwork().heal();
    cluster.waitUntil("an answer", 10_000 * MS, () -> link.joined && !versions.isEmpty());
    assertThat(versions.getFirst()).isGreaterThanOrEqualTo(servedVersion);
  }

  @Test
  void restartedNodeGivesAJavaClientNoRowUntilItIsReady() {
    SimulatedNode owner =
        Objects.requireNonNull(cluster.findOwner(cluster.locatePartition(REGION)));
    List<SimulatedNode> followers = new ArrayList<>(cluster.listNodes(owner.getSite()));
    followers.remove(owner);
    SimulatedNode lagging = followers.getFirst();
    SimulatedNode restarted = followers.getLast();
    SimulatedClient reader = cluster.addClient(owner.getSite());
    assertThat(readView(lagging, REGION)).isNotNull();
    SimulatedNetwork.Rule laggingIsolation = cluster.getNetwork().isolate(lagging.getName());
    world.runFor(3_000 * MS);
    long servedVersion = Objects.requireNonNull(readView(restarted, REGION)).getVersion();

    cluster
        .getNetwork()
        .block((from, to) ->
            from.getHost().equals(reader.getName()) && !to.getHost().equals(restarted.getName()));
    SimulatedNetwork.Rule ownerIsolation = cluster.getNetwork().isolate(owner.getName());
    restarted.kill();
    laggingIsolation.remove();
    restarted.start();
    world.runFor(3_000 * MS);
    // A read makes the node fetch the lagging follower's copy.
    readView(restarted, REGION);
    ViewSubscription subscription = subscribe(reader, REGION);
    world.runFor(5_000 * MS);
    assertThat(subscription.getSnapshot()).isNull();

    ownerIsolation.remove();
    cluster.waitUntil("a row", 10_000 * MS, () -> subscription.getSnapshot() != null);
    assertThat(Objects.requireNonNull(subscription.getSnapshot()).getVersion())
        .isGreaterThanOrEqualTo(servedVersion);
  }

  /** The transformer's substation has others in every site, so it can be edited across a cut. */
  private static GridDraft createDraft() {
    GridDraft created = new GridDraft();
    created.substations[5] = created.substations[4];
    created.substations[6] = created.substations[4];
    return created;
  }

  private void sendReadings(IngestStream stream) {
    EventBuffer events = new EventBuffer(3);
    sequence++;
    for (int meter = 12; meter < 15; meter++) {
      events.addEvent(
          "M" + meter,
          0,
          sequence,
          sequence,
          new long[] {powerW, ActorSchema.NULL, ActorSchema.NULL},
          0);
    }
    if (powerW > 0) {
      assertThat(stream.offer(events, 0)).isEqualTo(events.getCount());
      world.schedule(200 * MS, () -> sendReadings(stream));
    }
  }

  private List<Map<String, byte[]>> captureImages(String site) {
    return cluster.listNodes(site).stream().map(node -> node.getDisk().captureImage()).toList();
  }

  private void restartSite(String site, List<Map<String, byte[]>> images, long clockErrorMs) {
    for (int index = 0; index < images.size(); index++) {
      SimulatedNode node = cluster.listNodes(site).get(index);
      node.kill();
      node.getDisk().restoreImage(images.get(index));
      node.start();
      node.getLoop().stepWallClock(clockErrorMs);
    }
  }

  private void isolateSite(String site) {
    cluster
        .getNetwork()
        .block(
            (from, to) -> from.getPeer().site().equals(site) != to.getPeer().site().equals(site));
  }

  private void applyDraft(GridDraft target, String site) {
    TopologyEditor editor =
        new TopologyEditor(
            cluster.createAdminClient(site),
            Objects.requireNonNull(getNode(site).getNode().getDirectory().getMap()),
            site);
    cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                cluster.waitForResult(editor.readTopology()), target.buildGraph(Map.of()))));
  }

  private SimulatedNode getNode(String site) {
    return cluster.listNodes(site).getFirst();
  }

  private HeldVersion readHeldVersion(String site) {
    ResumedLink link = resumeLink(site, HeldVersion.NONE);
    link.close();
    assertThat(link.joined).isTrue();
    return link.getHeldVersion();
  }

  private ResumedLink resumeLink(String site, HeldVersion held) {
    ResumedLink link = new ResumedLink(world, getNode(site), TRANSFORMER, held);
    world.runFor(1_000 * MS);
    return link;
  }

  private @Nullable ViewSnapshot readView(SimulatedNode node, ActorAddress view) {
    CompletableFuture<ViewSource.ReadResult> result = new CompletableFuture<>();
    node.getNode().getLinkService().read(view, 0, result::complete);
    return cluster.waitForResult(result).snapshot();
  }

  private static ViewSubscription subscribe(SimulatedClient reader, ActorAddress view) {
    return reader.getLinkClient().subscribe(view, update -> {});
  }

  private static boolean isStale(SimulatedClient reader, ViewSubscription subscription) {
    return Objects.requireNonNull(subscription.getSnapshot())
            .getFreshness(reader.getLoop().getNowNs(), reader.getLoop().getWallClockMs())
            .status()
        == ViewStatus.STALE;
  }

  private void waitForPower(ViewSubscription subscription) {
    cluster.waitUntil(
        "the new power in " + subscription.getAddress(),
        10_000 * MS,
        () -> {
          ViewSnapshot snapshot = subscription.getSnapshot();
          return snapshot != null && snapshot.getField("power_w") == 3 * powerW;
        });
  }

  private ClusterStatus collectStatus() {
    return cluster.waitForResult(
        ClusterStatus.collect(cluster.createAdminClient("a"), cluster.getNewestMap("a")));
  }
}
