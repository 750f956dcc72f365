package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.timeline.SampleRequest;
import io.tieline.engine.timeline.SampleSeries;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

final class Format4DataTest extends FormatDataChecks {
  private static final long SECOND_NS = 1_000_000_000L;

  Format4DataTest() throws IOException {
    super("format-4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsReadingsEventsSamplesAndInhibits(boolean usesBackup) throws IOException {
    ReleaseArchive archive = selectSingleSite("dispatched-");
    if (usesBackup) {
      restoreBackup(archive, "a");
    } else {
      archive.startNodes(cluster, "a");
      checkHealthy();
    }

    List<String> meterIds = List.copyOf(answers.get("sequences").propertyNames());
    ReadBackChecker.readMeters(
        cluster,
        meterIds,
        (index, page) ->
            assertThat(page.readings())
                .hasSize(answers.get("sequences").get(meterIds.get(index)).asInt()));
    TimelineService timeline = cluster.listNodes().getFirst().getNode().getTimelineService();
    assertThat(cluster.waitForResult(timeline.readEvents(EventQuery.ALL.withLimit(1_000))).events())
        .map(event -> event.id())
        .startsWith(
            answers.get("event_ids").valueStream().map(JsonNode::asString).toArray(String[]::new));
    checkSamples(timeline);
    assertThat(
            cluster
                .waitForResult(
                    new RuleAdministration(
                            cluster.createAdminClient("a"), cluster.getNewestMap("a"))
                        .listRules())
                .inhibits())
        .map(Inhibit::reason)
        .containsExactly("crew on site");
  }

  /** Ta0 is low through its shed, Ta1 is inhibited, and a dispatcher has shed Ta2. */
  @Test
  void commandsOnlyTheTransformerThatIsNewlyOverloaded() throws IOException {
    selectSingleSite("dispatched-").startNodes(cluster, "a");
    checkHealthy();
    BlockingClient client = new BlockingClient(cluster, "a");
    long[] powersW = {500, 2_000, 500, 2_000};

    for (int round = 1; round <= 10; round++) {
      for (String meterId : answers.get("sequences").propertyNames()) {
        long sequence = answers.get("sequences").get(meterId).asLong() + round;
        long powerW = powersW[meterId.charAt(2) - '0'];
        assertThat(
                client.writeEvent(
                    meterId, 0, sequence, client.getWallClockMs(), powerW, 230_000, NULL))
            .isEqualTo(EventResult.SAVED);
      }
      cluster.getWorld().runFor(SECOND_NS);
    }

    assertThat(sentCommands).containsExactly("SHED transformer/Ta3");
  }

  /** From format 4 on, the log of a-3 shows writes that the recovery lacks, so the groups wait. */
  @Override
  void startRecoveredSite() throws IOException {
    super.startRecoveredSite();
    cluster.getWorld().runFor(5 * SECOND_NS);
    ReplicationHost host = cluster.getNode("a-1").getNode().getReplicationHost();
    for (GroupStatus status : host.getStatuses()) {
      if (status.leaderName().isEmpty()) {
        assertThat(status.conflictingMembers()).containsExactly("a-3");
        CompletableFuture<String> failure = new CompletableFuture<>();
        host.forceRecovery(
            status, ControlCallback.of(reply -> failure.complete(""), failure::complete));
        assertThat(cluster.waitForResult(failure)).isEmpty();
      }
    }
    cluster.getWorld().runFor(10 * SECOND_NS);
    new SimulatedSalvage(cluster, "a").salvageHistories(SalvageOptions.DEFAULT);
    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(
            cluster.createAdminClient("a"), cluster.getNewestMap("a")));
  }

  private void checkSamples(TimelineService timeline) {
    List<JsonNode> expected = answers.get("samples").valueStream().toList();
    ActorAddress region = new ActorAddress(GridTypes.REGION, "R1");
    int field =
        cluster.getNewestMap("a").getSettings().schemas().stream()
            .filter(schema -> schema.name().equals(region.type()))
            .findFirst()
            .orElseThrow()
            .fields()
            .indexOf("power_w");
    SampleRequest request =
        new SampleRequest(
            region,
            field,
            expected.getFirst().get("unix_ms").asLong(),
            expected.getLast().get("unix_ms").asLong() + 9_999,
            10_000);
    assertThat(cluster.waitForResult(timeline.readSamples(request)).listSamples())
        .map(SampleSeries.Sample::mean)
        .containsExactlyElementsOf(
            expected.stream().map(sample -> sample.get("mean").asLong()).toList());
  }
}
