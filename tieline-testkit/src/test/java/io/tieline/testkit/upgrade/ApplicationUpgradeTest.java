package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static io.tieline.testkit.upgrade.SensorApplication.FAILING_VALUE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.operation.MembershipEditor;
import io.tieline.engine.catalog.operation.PartitionCreator;
import io.tieline.engine.node.Node;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.upgrade.SensorApplication.Defect;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes of the application and its settings. The client checks throughout that a version has one
 * row.
 */
final class ApplicationUpgradeTest extends UpgradeFixture {
  @Test
  void replayByOtherCodeGetsHigherVersions() {
    saveAmount("b", 30);
    long version = waitForAmount("sensor/b", 30).getVersion();
    cluster.listNodes().forEach(SimulatedNode::clearApplicationArchive);
    restartNodes(cluster.listNodes(), DOUBLING);

    acceptReplay();
    assertThat(waitForAmount("sensor/b", 60).getVersion()).isGreaterThan(version);
    waitForAmount("total/all", 60);
  }

  @ParameterizedTest
  @EnumSource(
      value = Defect.class,
      names = {"NONE", "NONDETERMINISTIC"})
  void followersReportOnlyANondeterministicType(Defect defect) {
    restartNodes(cluster.listNodes(), new SensorApplication(1, false, defect));
    for (int count = 0; count < 1_000; count++) {
      saveAmount("b", 1);
    }
    assertThat(
            cluster.listNodes("b").stream()
                .anyMatch(node -> node.getNode().getPartitionHost().getDivergenceCount() > 0))
        .isEqualTo(defect == Defect.NONDETERMINISTIC);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lastNodeWithTheActiveVersionCanBeRemoved(boolean hasFormerCode) {
    if (!hasFormerCode) {
      cluster.listNodes().forEach(SimulatedNode::clearApplicationArchive);
    }
    restartNodes(List.of(cluster.getNode("b-2")), DOUBLING);
    restartNodes(List.of(cluster.getNode("b-3")), DOUBLING);
    SimulatedNode added = cluster.addNodes("b", 1).getFirst();
    added.kill();
    added.clearApplicationArchive();
    added.setApplication(DOUBLING);
    added.start();
    MembershipEditor editor =
        new MembershipEditor(
            cluster.createAdminClient("b"), cluster.getNewestMap("b"), message -> {});
    cluster.waitForResult(editor.addNode(added.getInfo()));
    saveAmount("b", 30);

    cluster.waitForResult(editor.removeNode("b-1"));
    saveAmount("b", 1);
    assertThat(client.readView("sensor/b").getField("amount")).isEqualTo(32);
    assertThat(getGroup(collectStatus()).applicationVersion()).isEqualTo(DOUBLING.getVersion());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replayByOtherCodeKeepsEachResult(boolean hasFormerCode) {
    assertThat(client.writeEvent("b", 0, ++sequence, client.getWallClockMs(), 100))
        .isEqualTo(EventResult.IMPLAUSIBLE_VALUE);
    saveAmount("b", 200);
    if (!hasFormerCode) {
      cluster.listNodes().forEach(SimulatedNode::clearApplicationArchive);
    }

    restartNodes(cluster.listNodes(), DOUBLING);

    if (!hasFormerCode) {
      acceptReplay();
    }
    assertThat(client.readView("sensor/b").getField("amount")).isEqualTo(hasFormerCode ? 200 : 400);
  }

  @Test
  void versionActivatesWithTheLastVoterAndOlderNodesCannotOwn() {
    List<SimulatedNode> nodes = cluster.listNodes("b");
    long amount = 0;
    for (SimulatedNode node : nodes.subList(0, 2)) {
      restartNodes(List.of(node), DOUBLING);
      // Each upgraded replica saves snapshots of another mix of both versions.
      for (int count = 0; count < 100; count++) {
        saveAmount("b", 1);
      }
      amount += 100;
      transferOwnership(node);
      assertThat(cluster.findOwner(getPartitionId())).isNotEqualTo(node);
      waitForAmount("group/b", amount);
      assertThat(collectStatus().healthy()).isTrue();
    }

    restartNodes(nodes.subList(2, 3), DOUBLING);
    amount = client.readView("group/b").getField("amount");
    assertThat(amount).isBetween(200L, 400L);
    for (SimulatedNode node : nodes) {
      transferOwnership(node);
      assertThat(cluster.findOwner(getPartitionId())).isEqualTo(node);
      saveAmount("b", 1);
      amount += 2;
      waitForAmount("group/b", amount);
    }

    restartNodes(nodes.subList(0, 1), ORIGINAL);
    transferOwnership(nodes.getFirst());
    assertThat(cluster.findOwner(getPartitionId())).isIn(nodes.subList(1, 3));
    saveAmount("b", 1);
    waitForAmount("total/all", amount + 2);
    assertThat(getGroup(collectStatus()).applicationVersion()).isEqualTo(DOUBLING.getVersion());
  }

  /** The canary is withdrawn right after a snapshot, and then gets the ownership. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void withdrawnVersionLeavesNoTrace(int snapshotCount) {
    SimulatedNode owner = requireNonNull(cluster.findOwner(getPartitionId()));
    SimulatedNode canary =
        cluster.listNodes("b").stream().filter(node -> node != owner).findFirst().orElseThrow();
    restartNodes(List.of(canary), DOUBLING);
    Supplier<byte[]> snapshot =
        () ->
            canary
                .getDisk()
                .captureImage()
                .getOrDefault("snapshot-" + getPartitionId(), new byte[0]);
    for (int count = 0; count < snapshotCount; count++) {
      for (byte[] previous = snapshot.get(); Arrays.equals(previous, snapshot.get()); ) {
        assertThat(sequence).as("events before the canary's snapshots").isLessThan(10_000);
        saveAmount("b", 1);
      }
    }
    canary.kill();
    canary.setApplication(ORIGINAL);
    canary.start();
    cluster.waitUntil("the canary is ready", 5 * SECOND_NS, canary::isReady);
    transferOwnership(canary);
    waitForAmount("sensor/b", sequence);
    world.runFor(10 * SECOND_NS);
    transferOwnership(canary);
    assertThat(cluster.findOwner(getPartitionId())).isEqualTo(canary);
    saveAmount("b", 1);
    waitForAmount("sensor/b", sequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newPartitionGetsTheActiveVersion(boolean appendsFields) {
    SimulatedNode owner = requireNonNull(cluster.findOwner(getPartitionId()));
    List<SimulatedNode> canaries =
        cluster.listNodes("b").stream().filter(node -> node != owner).toList();
    canaries.forEach(node -> restartNodes(List.of(node), appendsFields ? EXTENDED : DOUBLING));
    ClusterMap map = requireNonNull(canaries.getFirst().getNode().getDirectory().getMap());
    cluster.waitForResult(
        new PartitionCreator(cluster.createAdminClient("b"), map)
            .createPartitions(requireNonNull(map.findSite("b")), 3, 1));
    world.runFor(2 * SECOND_NS);
    assertThat(collectStatus().sites().getLast().groups().stream().skip(1))
        .hasSize(4)
        .allSatisfy(group -> {
          assertThat(group.applicationVersion()).isEqualTo(ORIGINAL.getVersion());
          assertThat(group.problems()).isEmpty();
        });
  }

  @Test
  void commandsThroughACanaryStoreNoneOfItsSchemas() {
    List<ActorSchema> schemas = cluster.getNewestMap("a").getSettings().schemas();
    SimulatedNode canary = cluster.listNodes("b").getLast();
    restartNodes(List.of(canary), EXTENDED);
    ClusterMap map = requireNonNull(canary.getNode().getDirectory().getMap());
    SimulatedNode added = cluster.addNodes("b", 1).getFirst();
    cluster.waitForResult(
        new MembershipEditor(cluster.createAdminClient("b"), map, line -> {})
            .addNode(added.getInfo()));
    assertThat(requireNonNull(added.getNode().getDirectory().getMap()).getSettings().schemas())
        .isEqualTo(schemas);
    Backup backup =
        cluster.waitForResult(
            new BackupWriter(
                    cluster.createAdminClient("b"), map, new MemoryStorage(new HashMap<>()))
                .writeBackup());
    assertThat(backup.map().getSettings().schemas()).isEqualTo(schemas);
  }

  @Test
  void settingThatOnlyOneVersionKnowsIsRefused() {
    restartNodes(cluster.listNodes("a"), EXTENDED);
    assertThatThrownBy(() -> changeSettings("a", Map.of("unit", "x")))
        .hasMessageContaining("different application versions");
    changeSettings("a", Map.of("silent_after_ms", "7000"));
  }

  @Test
  void nodeStartsDespiteASettingThatItsVersionRefuses() {
    restartNodes(cluster.listNodes("a"), EXTENDED);
    cluster.getNetwork().isolate("b");
    changeSettings("a", Map.of("unit", "x"));
    cluster.getNetwork().heal();
    world.runFor(4 * SECOND_NS);
    restartNodes(cluster.listNodes("b"), ORIGINAL);
    saveAmount("b", 3);
    waitForAmount("group/b", 3);
  }

  @Test
  void rollbackRevertsOnlyTheSettingsThatItsVersionRefuses() {
    changeSettings("a", Map.of("scale", "3"));
    saveAmount("b", 5);
    waitForAmount("group/b", 15);
    restartNodes(cluster.listNodes(), DOUBLING);
    changeSettings("a", Map.of("unit", "x", "scale", "2"));
    waitForAmount("group/b", 2 * client.readView("sensor/b").getField("amount"));

    restartNodes(cluster.listNodes(), ORIGINAL);
    saveAmount("b", 0);
    long amount = client.readView("sensor/b").getField("amount");
    waitForAmount("group/b", 2 * amount);
    assertThat(collectStatus().healthy()).isTrue();
    changeSettings("a", Map.of("scale", "4"));
    waitForAmount("group/b", 4 * amount);

    restartNodes(cluster.listNodes(), DOUBLING);
    changeSettings("a", Map.of("scale", "20"));
    waitForAmount("group/b", 20 * amount);
    restartNodes(cluster.listNodes(), ORIGINAL);
    waitForAmount("group/b", 4 * amount);
    restartNodes(cluster.listNodes(), DOUBLING);
    waitForAmount("group/b", 20 * amount);
  }

  @Test
  void newVersionThatRefusesASettingWaitsForItsRemoval() {
    restartNodes(cluster.listNodes(), DOUBLING);
    changeSettings("a", Map.of("unit", "x"));
    world.runFor(4 * SECOND_NS);
    restartNodes(cluster.listNodes(), new SensorApplication(1, false, Defect.APPLY_EVENT));
    assertThat(getGroup(collectStatus()).applicationVersion()).isEqualTo(DOUBLING.getVersion());
    assertThat(getGroup(collectStatus()).problems())
        .anyMatch(problem -> problem.contains("[unit]") && problem.contains("--remove"));

    changeSettings("a", Map.of("unit", ClusterSettings.REMOVED_VALUE));
    saveAmount("b", 3);
    waitForAmount("total/all", 3);
  }

  @Test
  void upgradeKeepsTheEffectOfEarlierEvents() {
    saveAmount("b", 30);
    waitForAmount("sensor/b", 30);
    restartNodes(cluster.listNodes(), DOUBLING);
    assertThat(client.readView("sensor/b").getField("amount")).isEqualTo(30);
    saveAmount("b", 1);
    waitForAmount("total/all", 32);
    restartNodes(cluster.listNodes(), ORIGINAL);
    saveAmount("b", 1);
    waitForAmount("total/all", 33);
    restartNodes(cluster.listNodes(), new SensorApplication(3, true, Defect.NONE));
    saveAmount("b", 1);
    waitForAmount("total/all", 36);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneVoterWithTheFormerCodeKeepsTheEffectOfEarlierEvents(int voterIndex) {
    List<SimulatedNode> nodes = cluster.listNodes("b");
    for (SimulatedNode node : nodes) {
      for (int count = 0; count < 101; count++) {
        saveAmount("b", 1);
      }
      if (node != nodes.get(voterIndex)) {
        node.clearApplicationArchive();
      }
      restartNodes(List.of(node), DOUBLING);
    }
    saveAmount("b", 1);
    waitForAmount("total/all", 305);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPLY_EVENT", "ADD_INPUT", "IS_DEGRADED"})
  void correctedVersionAppliesOnlyFromTheFailingEventOn(Defect defect) {
    restartNodes(cluster.listNodes(), new SensorApplication(1, false, defect));
    saveAmount("b", 30);
    CompletableFuture<EventResult> result =
        client.sendEvent("b", 0, ++sequence, client.getWallClockMs(), FAILING_VALUE);
    world.runFor(2 * SECOND_NS);
    restartNodes(cluster.listNodes(), DOUBLING);
    assertThat(cluster.waitForResult(result).isAcknowledged()).isTrue();
    waitForAmount("total/all", 30 + 2 * FAILING_VALUE);
  }

  @Test
  void upgradeWithoutTheFormerCodeKeepsTheEffectOfEarlierEvents() {
    saveAmount("b", 30);
    waitForAmount("sensor/b", 30);
    cluster.listNodes().forEach(SimulatedNode::clearApplicationArchive);
    restartNodes(cluster.listNodes(), DOUBLING);
    world.runFor(30 * SECOND_NS);
    assertThat(client.readView("sensor/b").getField("amount")).isEqualTo(30);
    assertThat(client.getFreshness(client.readView("sensor/b")).status())
        .isEqualTo(ViewStatus.STALE);

    // A node that has run the former version once has its code.
    List<SimulatedNode> restoredNodes = List.of(cluster.getNode("b-2"));
    restartNodes(restoredNodes, ORIGINAL);
    restartNodes(restoredNodes, DOUBLING);
    saveAmount("b", 1);
    waitForAmount("total/all", 32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void schemaGrowsNodeByNode(boolean upgradesInputsFirst) {
    long amount = 0;
    for (SimulatedNode node :
        upgradesInputsFirst ? cluster.listNodes().reversed() : cluster.listNodes()) {
      restartNodes(List.of(node), EXTENDED);
      saveAmount("a", 1);
      saveAmount("b", 1);
      amount += 2;
      waitForAmount("total/all", amount);
      if (getGroup(collectStatus()).applicationVersion().equals(EXTENDED.getVersion())) {
        assertThat(
                new BlockingClient(cluster, "b")
                    .writeEvent("b", 0, ++sequence, client.getWallClockMs(), 0, 7))
            .isEqualTo(EventResult.SAVED);
      }
    }

    BlockingClient newClient = new BlockingClient(cluster, "a");
    assertThat(newClient.readView("sensor/a").getField("level")).isEqualTo(NULL);
    newClient.waitForView("total/all", view -> view.getField("min_level") == 7);
    TopologyEditor editor =
        new TopologyEditor(
            cluster.createAdminClient("a"),
            requireNonNull(cluster.getNode("a-1").getNode().getDirectory().getMap()));
    cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                cluster.waitForResult(editor.readTopology()), EXTENDED.createGraph())));
    assertThat(
            newClient
                .waitForView("report/all", view -> view.getField("min_level") == 7)
                .getField("amount"))
        .isEqualTo(amount);
  }

  @Test
  void aTakeoverOntoNodesWithoutAnAppendedFieldResumesAfterTheirUpgrade() {
    restartNodes(cluster.listNodes("b"), EXTENDED);
    saveAmount("b", 5);
    world.runFor(12 * SECOND_NS);
    cluster.listNodes("b").forEach(SimulatedNode::losePower);
    cluster.listNodes("b").forEach(SimulatedNode::markRemoved);
    SiteTakeover takeover =
        new SiteTakeover(
            cluster.createAdminClient("a").withRetryTimeout(5 * SECOND_NS),
            cluster.getNewestMap("a"),
            "b",
            null);

    assertThatThrownBy(() -> cluster.waitForResult(takeover.takeOverSite()))
        .hasMessageContaining("is committed")
        .hasMessageContaining("the fields of sensor must start with [amount, level]");

    saveAmount("a", 1);
    cluster.listNodes("a").forEach(node -> restartNodes(List.of(node), EXTENDED));
    saveAmount("b", 2);
    waitForAmount("total/all", 8);
  }

  @Test
  void removedFieldStopsThePartitionAndKeepsItsData() {
    restartNodes(cluster.listNodes(), EXTENDED);
    saveAmount("b", 5);

    restartNodes(cluster.listNodes("b"), ORIGINAL);
    assertThat(getGroup(collectStatus()).problems())
        .anyMatch(
            problem -> problem.contains("the fields of sensor must start with [amount, level]"));

    restartNodes(cluster.listNodes("b"), EXTENDED);
    waitForAmount("total/all", 5);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPLY_EVENT", "STACK_OVERFLOW", "ADD_INPUT", "IS_DEGRADED", "IS_PLAUSIBLE"})
  @Tag("slow")
  void exceptionStopsOnlyItsPartition(Defect defect) {
    SensorApplication defective = new SensorApplication(1, false, defect);
    restartNodes(cluster.listNodes(), defective);
    for (int count = 0; count < 100; count++) {
      saveAmount("b", 1);
    }
    waitForAmount("group/b", 100);
    CompletableFuture<EventResult> result =
        client.sendEvent("b", 0, ++sequence, client.getWallClockMs(), FAILING_VALUE);
    world.runFor(5 * SECOND_NS);
    checkStopped(defect);
    restartNodes(cluster.listNodes("b"), defective);
    checkStopped(defect);

    cluster.listNodes("b").forEach(node -> restartNodes(List.of(node), ORIGINAL));

    assertThat(cluster.waitForResult(result).isAcknowledged()).isTrue();
    waitForAmount("group/b", 100 + FAILING_VALUE);
    restartNodes(cluster.listNodes("a"), ORIGINAL);
    waitForAmount("total/all", 102 + FAILING_VALUE);
    assertThat(collectStatus().healthy()).isTrue();
  }

  private void checkStopped(Defect defect) {
    String cause = defect == Defect.STACK_OVERFLOW ? "StackOverflowError" : "defect in?" + defect;
    assertThat(cluster.listNodes()).allMatch(SimulatedNode::isReady);
    saveAmount("a", 1);
    assertThat(client.getFreshness(client.readView("group/b")).status())
        .isEqualTo(ViewStatus.STALE);
    assertThat(client.readView("group/b").getField("amount")).isEqualTo(100);
    assertThat(getGroup(collectStatus()).problems())
        .filteredOn(problem -> problem.contains(cause))
        .hasSize(3);

    Node node = cluster.getNode("a-1").getNode();
    CompletableFuture<Explanation> explanation = new CompletableFuture<>();
    new Explainer(cluster.getNode("a-1").getLoop(), node.getDirectory(), node.getControlClient())
        .explain(ActorAddress.parse("group/b"), explanation::complete);
    assertThat(cluster.waitForResult(explanation).message())
        .contains(cause, "with a corrected application");

    EventBuffer events = new EventBuffer(1);
    events.addEvent("b", 0, ++sequence, client.getWallClockMs(), new long[] {0}, 0);
    CompletableFuture<IngestReply> reply = new CompletableFuture<>();
    node.getIngestRouter()
        .submit(new IngestRequest(0, events, "", false, null, SECOND_NS), reply::complete);
    assertThat(cluster.waitForResult(reply).getResult(0)).isEqualTo(EventResult.OWNER_UNREACHABLE);
    assertThat(reply.join().stopMessage()).contains(cause, "with a corrected application");
  }

  @Test
  void followerThatStopsAloneKeepsVotingAndRecovers() {
    List<SimulatedNode> nodes = cluster.listNodes("b");
    restartNodes(nodes.subList(0, 1), new SensorApplication(1, false, Defect.APPLY_EVENT));
    saveAmount("b", FAILING_VALUE);
    nodes.get(1).kill();
    for (int count = 0; count < 200; count++) {
      saveAmount("b", 1);
    }
    restartNodes(nodes.subList(1, 2), ORIGINAL);
    assertThat(getGroup(collectStatus()).problems())
        .singleElement()
        .asString()
        .contains("b-1", "is stopped");

    restartNodes(nodes.subList(0, 1), ORIGINAL);
    transferOwnership(nodes.getFirst());
    assertThat(cluster.findOwner(getPartitionId())).isEqualTo(nodes.getFirst());
    saveAmount("b", 1);
    waitForAmount("total/all", FAILING_VALUE + 201);
  }

  @Test
  void versionThatRefusesTheLoggedDefinitionLosesNothing() {
    saveAmount("b", 5);
    restartNodes(cluster.listNodes("b"), new SensorApplication(1, false, Defect.INITIALIZE_ROW));
    assertThat(getGroup(collectStatus()).problems())
        .anyMatch(problem -> problem.contains("INITIALIZE_ROW"));

    restartNodes(cluster.listNodes("b"), ORIGINAL);
    waitForAmount("group/b", 5);
  }

  /**
   * Both versions compute the same rows, so every amount must count once whenever a node loses
   * power.
   */
  @Test
  void interruptedActivationsLoseNothing() {
    SplittableRandom random = new SplittableRandom(1);
    List<SimulatedNode> nodes = cluster.listNodes("b");
    for (int round = 1; round <= 40; round++) {
      SensorApplication application =
          round % 2 == 0 ? ORIGINAL : new SensorApplication(1, false, Defect.APPLY_EVENT);
      CompletableFuture<EventResult> result =
          client.sendEvent("b", 0, ++sequence, client.getWallClockMs(), 1);
      nodes.forEach(node -> node.setApplication(application));
      nodes.forEach(SimulatedNode::kill);
      nodes.forEach(SimulatedNode::start);
      CompletableFuture<String> activation = new CompletableFuture<>();
      world.setLogSink(line -> {
        if (line.contains("activating application version")) {
          activation.complete(line);
        }
      });
      cluster.waitForResult(activation);
      world.runFor(random.nextLong(5_000_000));
      SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
      node.losePower();
      node.start();
      assertThat(cluster.waitForResult(result).isAcknowledged()).isTrue();
      waitForAmount("total/all", round);
    }
  }

  @Test
  void settingsFromBothSidesOfASplitApplyEverywhere() {
    saveAmount("a", 1);
    saveAmount("b", 2);
    waitForAmount("total/all", 3);
    cluster.getNetwork().isolate("b");
    changeSettings("a", Map.of("silent_after_ms", "2000"));
    changeSettings("b", Map.of("scale", "10"));
    cluster.getNetwork().heal();
    waitForAmount("total/all", 30);
    world.runFor(5 * SECOND_NS);

    restartNodes(cluster.listNodes(), ORIGINAL);
    saveAmount("b", 1);
    assertThat(waitForAmount("group/b", 30).getField("silent_count")).isZero();
    world.runFor(3 * SECOND_NS);
    assertThat(client.readView("group/b").getField("silent_count")).isEqualTo(1);

    changeSettings("a", Map.of("scale", "2"));
    waitForAmount("total/all", 8);
  }

  @Test
  void invalidSettingsChangeNothing() {
    Map.of("scale", "x", "color", "1", "stale_after_ms", "5", "silent_after_ms", "1e3")
        .forEach((key, value) ->
            assertThatThrownBy(() -> changeSettings("a", Map.of(key, value)))
                .hasCauseInstanceOf(IllegalArgumentException.class));
    assertThat(cluster.getNewestMap("a").getSettingsRevision()).isZero();
  }

  @Test
  void aMoveToAPartitionWithoutAnAppendedFieldWaitsBeforeItsCommit() {
    restartNodes(cluster.listNodes("a"), EXTENDED);
    saveAmount("a", 30);
    Graph target =
        new Graph(
            ORIGINAL.createGraph().views().stream()
                .map(view ->
                    new ViewDefinition(
                        view.address(),
                        "b",
                        view.placementPath(),
                        view.parameters(),
                        view.sourceType(),
                        view.sourceIds(),
                        view.inputs(),
                        view.attributes()))
                .toList());

    CompletableFuture<TopologyPlan> change =
        new TopologyEditor(cluster.createAdminClient("a"), cluster.getNewestMap("a"))
            .applyChange(id -> true, current -> TopologyPlanner.planChange(current, target));
    world.runFor(3 * SECOND_NS);

    saveAmount("a", 4);
    restartNodes(cluster.listNodes("b"), EXTENDED);
    assertThat(cluster.waitForResult(change).isEmpty()).isFalse();
    waitForAmount("sensor/a", 34);
  }
}
