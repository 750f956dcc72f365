package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.raft.ReplicationLimits;
import io.tieline.runtime.wire.WireReader;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the data directories, standby copies and backup of one disk format, from {@code
 * create-format-data.py}.
 */
abstract class FormatDataChecks {
  private final String directory;
  private final ReleaseArchive archive;
  JsonNode answers;
  private final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 64 << 10, ReplicationLimits.DEFAULT);

  final List<String> sentCommands = new ArrayList<>();
  private String clientSite = "b";

  FormatDataChecks(String directory) throws IOException {
    this.directory = directory;
    answers = JsonMapper.shared().readTree(openResource("answers.json"));
    archive = new ReleaseArchive(openResource("data.zip"));
    cluster.addNodeStartListener(node ->
        node.getNode()
            .getPartitionHost()
            .setWebhookSender((rule, command, callback) -> {
              sentCommands.add(command.action() + " " + rule.view());
              node.getLoop()
                  .createTimer(() -> callback.accept(""))
                  .scheduleBy(node.getLoop().getNowNs());
            }));
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
  }

  @Test
  void salvagesTheReadingsThatABackupLacks() {
    archive.startNodes(cluster, "a", "b", "c");
    List<SimulatedNode> lostNodes = cluster.listNodes("a");
    lostNodes.forEach(SimulatedNode::losePower);
    lostNodes.forEach(SimulatedNode::markRemoved);
    world.runFor(10 * SECOND_NS);
    cluster.waitForResult(
        new SiteTakeover(
                cluster.createAdminClient("b"),
                cluster.getNewestMap("b"),
                "a",
                Backup.open(archive))
            .takeOverSite());

    SalvageReport report =
        new SimulatedSalvage(cluster, "b")
            .salvageDirectory(archive.createDisk(world, "a-1"), SalvageOptions.DEFAULT);

    assertThat(report.isComplete()).as("%s", report).isTrue();
    assertThat(report.savedCount()).isEqualTo(5 * 16);
    checkRows("rows");
  }

  /** Release 0.3.0 reads version 3 of that file, and stops at a later one. */
  @Test
  void rewritesTheMapFileInAVersionThatEarlierReleasesRefuse() {
    archive.startNodes(cluster, "a", "b", "c");
    world.runFor(SECOND_NS);
    for (SimulatedNode node : cluster.listNodes()) {
      byte[] content = Objects.requireNonNull(node.getDisk().captureImage().get("cluster-map"));
      // The envelope's magic and checksum precede its version.
      assertThat(new WireReader(content, 8, Integer.BYTES).readInt()).isGreaterThan(3);
    }
  }

  @Test
  void keepsRowsDuplicateDetectionAndTheShedState() {
    archive.startNodes(cluster, "a", "b", "c");
    checkHealthy();
    checkRows("rows");
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    checkHealthy();
    assertThat(replayReadings()).containsOnly(EventResult.DUPLICATE);
    checkRows("rows");

    BlockingClient client = new BlockingClient(cluster, clientSite);
    for (int index = 0; index < 20; index++) {
      assertThat(
              client.writeEvent(
                  "Ma0" + index % 4, 0, 21 + index / 4, client.getWallClockMs(), 10, NULL, NULL))
          .isEqualTo(EventResult.SAVED);
      world.runFor(SECOND_NS / 4);
    }
    assertThat(sentCommands).containsExactly("RESTORE transformer/Ta0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesOverASiteThatNeverRanThisRelease(boolean usesBackup) {
    archive.startNodes(cluster, "a", "b", "c");
    List<SimulatedNode> lostNodes = cluster.listNodes("a");
    lostNodes.forEach(SimulatedNode::losePower);
    lostNodes.forEach(SimulatedNode::markRemoved);
    world.runFor(10 * SECOND_NS);
    cluster.waitForResult(
        new SiteTakeover(
                cluster.createAdminClient("b"),
                cluster.getNewestMap("b"),
                "a",
                usesBackup ? Backup.open(archive) : null)
            .takeOverSite());
    world.runFor(10 * SECOND_NS);
    if (usesBackup) {
      // The backup lacks the last five readings of the 16 meters of site a.
      assertThat(replayReadings())
          .filteredOn(result -> result != EventResult.DUPLICATE)
          .containsOnly(EventResult.SAVED)
          .hasSize(5 * 16);
    }
    checkRows("rows");
    assertThat(listCommands()).containsExactly(Action.SHED);
  }

  @Test
  void keepsAForcedRecoveryBesideALogThatPrecedesIt() throws IOException {
    startRecoveredSite();
    checkHealthy();
    checkRows("rows");
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    checkHealthy();
    assertThat(replayReadings()).containsOnly(EventResult.DUPLICATE);
    checkRows("rows");
  }

  @Test
  void restoresTheBackup() {
    List<String> logLines = new ArrayList<>();
    world.setLogSink(logLines::add);
    restoreBackup(archive, "a", "b", "c");
    assertThat(logLines).noneMatch(line -> line.contains("may get the effect"));
    checkRows("backup_rows");
    assertThat(
            cluster
                .waitForResult(
                    new RuleAdministration(
                            cluster.createAdminClient("b"), cluster.getNewestMap("b"))
                        .listRules())
                .rules())
        .map(RuleStatus::reason)
        .containsExactly(RuleStatus.Reason.RESTORED_FROM_BACKUP);
    assertThat(replayReadings()).allMatch(EventResult::isAcknowledged);
    checkRows("rows");
    assertThat(listCommands()).containsExactly(Action.SHED);
  }

  void startRecoveredSite() throws IOException {
    selectSingleSite("recovered-").startNodes(cluster, "a");
  }

  /** Continues with the resources whose names start with {@code prefix}. */
  ReleaseArchive selectSingleSite(String prefix) throws IOException {
    answers = JsonMapper.shared().readTree(openResource(prefix + "answers.json"));
    clientSite = "a";
    return new ReleaseArchive(openResource(prefix + "data.zip"));
  }

  void restoreBackup(ReleaseArchive source, String... sites) {
    List.of(sites).forEach(site -> cluster.addNodes(site, 3));
    world.runFor(SECOND_NS);
    List<NodeInfo> nodes = cluster.listNodes().stream().map(SimulatedNode::getInfo).toList();
    cluster.setInitialMap(
        cluster.waitForResult(
            new ClusterRestorer(cluster.createAdminClient(clientSite), Backup.open(source), nodes)
                .restoreCluster()));
    world.runFor(10 * SECOND_NS);
  }

  void checkHealthy() {
    world.runFor(15 * SECOND_NS);
    ClusterStatus status =
        cluster.waitForResult(
            ClusterStatus.collect(
                cluster.createAdminClient(clientSite), cluster.getNewestMap(clientSite)));
    assertThat(status.healthy()).as("%s", status).isTrue();
  }

  void checkRows(String member) {
    world.runFor(SECOND_NS);
    BlockingClient client = new BlockingClient(cluster, clientSite);
    answers
        .get(member)
        .forEachEntry((address, row) -> {
          ViewSnapshot view =
              client.waitForView(address, copy -> client.getFreshness(copy).reason() == null);
          row.forEachEntry((field, value) ->
              assertThat(view.getField(field))
                  .as("%s of %s", field, view)
                  .isEqualTo(value.asLong()));
        });
  }

  /** Each reading is a meter id, a timestamp, a sequence and a power. */
  private List<EventResult> replayReadings() {
    BlockingClient client = new BlockingClient(cluster, clientSite);
    return answers
        .get("readings")
        .valueStream()
        .map(reading ->
            client.writeEvent(
                reading.get(0).asString(),
                0,
                reading.get(2).asLong(),
                reading.get(1).asLong(),
                reading.get(3).asLong(),
                NULL,
                NULL))
        .toList();
  }

  private List<Action> listCommands() {
    return cluster
        .waitForResult(
            new RuleAdministration(cluster.createAdminClient("b"), cluster.getNewestMap("b"))
                .readAudit(1_000))
        .decisions()
        .stream()
        .filter(decision -> decision.outcome() != Decision.Outcome.BLOCKED)
        .map(Decision::action)
        .toList();
  }

  private InputStream openResource(String name) {
    return requireNonNull(FormatDataChecks.class.getResourceAsStream("/" + directory + "/" + name));
  }
}
