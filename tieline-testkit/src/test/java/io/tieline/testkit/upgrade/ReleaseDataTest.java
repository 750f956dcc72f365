package io.tieline.testkit.upgrade;

import static io.tieline.api.ActorSchema.NULL;
import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts this release on the data directories that release 0.1.0 was killed on, and compares its
 * answers with that release's own. The resource {@code create-data.py} wrote both.
 */
@Tag("slow")
final class ReleaseDataTest {
  private static final long UNREACHABLE_METER_POWER_W = -700;
  private static final List<String> TRANSFORMERS = List.of("T1", "T2", "T3", "T4");
  private static final Map<String, EventResult> RESULTS =
      Map.of(
          "saved",
          EventResult.SAVED,
          "duplicate",
          EventResult.DUPLICATE,
          "unknown_meter",
          EventResult.UNKNOWN_SOURCE);

  private final JsonNode answers = JsonMapper.shared().readTree(openResource("answers.json"));
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(world, new GridApplication(), 64 << 10, ReplicationLimits.DEFAULT);

  @Test
  void keepsValuesVersionsDeduplicationAndRuleState() throws IOException {
    startOnReleaseData();
    BlockingClient client = new BlockingClient(cluster, "site-b");
    checkViews(client);

    // The second start reads a mix of both releases' files, and elects other owners.
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntilHealthy();
    checkViews(client);
    checkProbes(client);
    checkRules(client);
    checkGlobalRegions(client);
  }

  /** The upgrade step: export the topology, and apply it. */
  private void checkGlobalRegions(BlockingClient client) {
    cluster.waitForResult(
        new TopologyEditor(cluster.createAdminClient("site-a"), cluster.getNewestMap("site-a"))
            .applyChange(
                id -> true,
                current ->
                    TopologyPlanner.planChange(
                        current, GridGraph.build(GridGraph.extractTopology(current.toGraph())))));
    world.runFor(2 * SECOND_NS);

    ViewSnapshot region = client.readView("region/R1");
    for (String site : List.of("site-a", "site-b")) {
      ViewSnapshot global = client.readView("region_global/R1@" + site);
      assertThat(client.getFreshness(global).reason()).as("%s", global).isNull();
      for (String field : List.of("meter_count", "reading_count", "power_w", "energy_wh")) {
        assertThat(global.getField(field))
            .as("%s of %s", field, global)
            .isEqualTo(region.getField(field));
      }
    }
  }

  private void startOnReleaseData() throws IOException {
    if (Boolean.getBoolean("tieline.log")) {
      world.setLogSink(System.out::println);
    }
    new ReleaseArchive(openResource("data.zip")).startNodes(cluster, "site-a", "site-b");
    waitUntilHealthy();
  }

  private void waitUntilHealthy() {
    cluster.waitUntil(
        "every node is ready",
        30 * SECOND_NS,
        () -> cluster.listNodes().stream().allMatch(SimulatedNode::isReady));
    // The answers were recorded once every meter was silent.
    world.runFor(8 * SECOND_NS);
    ClusterStatus status =
        cluster.waitForResult(
            ClusterStatus.collect(
                cluster.createAdminClient("site-a"), cluster.getNewestMap("site-a")));
    assertThat(status.healthy()).as("%s", status).isTrue();
    assertThat(status.featureLevel()).isEqualTo(SiteSettings.SUPPORTED_FEATURE_LEVEL);
  }

  private void checkViews(BlockingClient client) {
    for (JsonNode expected : answers.get("views")) {
      ViewSnapshot view = client.readView(expected.get("view").asString());
      assertThat(view.getVersion())
          .as("%s", view)
          .isGreaterThanOrEqualTo(expected.get("version").asLong());
      getExpectedValue(expected)
          .forEachEntry((field, value) ->
              assertThat(view.getField(field))
                  .as("%s of %s", field, view)
                  .isEqualTo(readLong(value)));
    }
    for (JsonNode expected : answers.get("acknowledged")) {
      long count = expected.get("reading_count").asLong();
      assertThat(
              client
                  .readView("meter/" + expected.get("meter_id").asString())
                  .getField("reading_count"))
          .isBetween(count, count + 1);
    }
  }

  /**
   * Release 0.1.0 stopped counting a meter behind a lost feed as stale once it was silent. Each
   * transformer has one such meter among eight, so it is now a stale input of every area.
   */
  private static JsonNode getExpectedValue(JsonNode answer) {
    ObjectNode value = (ObjectNode) answer.get("value").deepCopy();
    if (value.has("stale_input_count")) {
      String view = answer.get("view").asString();
      value.put(
          "stale_input_count",
          view.startsWith("region_local/") ? 1 : value.get("unreachable_meter_count").asLong());
      value.put(
          "stale_power_w",
          view.startsWith("transformer/")
              ? UNREACHABLE_METER_POWER_W
              : value.get("power_w").asLong());
    }
    return value;
  }

  private void checkProbes(BlockingClient client) {
    for (JsonNode probe : answers.get("probes")) {
      JsonNode reading = probe.get("reading");
      EventResult result =
          client.writeEvent(
              reading.get("meter_id").asString(),
              readLong(reading.path("generation")),
              readLong(reading.path("sequence")),
              readLong(reading.path("timestamp_ms")),
              readLong(reading.path("power_w")),
              readLong(reading.path("voltage_mv")),
              readLong(reading.path("energy_wh")));
      assertThat(result).as("%s", reading).isEqualTo(RESULTS.get(probe.get("result").asString()));
    }
  }

  /** Each rule had shed. One that had lost that state would not restore. */
  private void checkRules(BlockingClient client) {
    assertThat(readDecisions())
        .extracting(Decision::id)
        .containsAll(
            answers
                .get("decisions")
                .valueStream()
                .map(decision -> decision.get("id").asString())
                .toList());
    List<String> meterIds =
        answers
            .get("views")
            .valueStream()
            .map(view -> view.get("view").asString())
            .filter(view -> view.startsWith("meter/"))
            .map(view -> view.substring("meter/".length()))
            .toList();
    for (int sequence = 200; sequence < 205; sequence++) {
      for (String id : meterIds) {
        assertThat(
                client.writeEvent(
                    id,
                    id.endsWith("generation") ? 1 : 0,
                    id.endsWith("timestamp") ? NULL : sequence,
                    client.getWallClockMs(),
                    10,
                    230_000,
                    NULL))
            .as(id)
            .isEqualTo(EventResult.SAVED);
      }
      world.runFor(SECOND_NS);
    }
    ViewSnapshot region = client.readView("region/R1");
    assertThat(region.getField("power_w")).isEqualTo(10L * meterIds.size());
    assertThat(client.getFreshness(region).status())
        .as("%s with the row %s", client.getFreshness(region), Arrays.toString(region.copyRow()))
        .isEqualTo(ViewStatus.FRESH);
    for (String rule : TRANSFORMERS) {
      List<Decision> decisions =
          readDecisions().stream()
              .filter(decision ->
                  decision.rule().equals(rule) && decision.outcome() == Decision.Outcome.SHADOW)
              .toList();
      assertThat(decisions)
          .as(rule)
          .extracting(Decision::action)
          .containsExactly(Action.RESTORE, Action.SHED);
      assertThat(decisions.getFirst().sequence()).isGreaterThan(decisions.getLast().sequence());
    }
  }

  private List<Decision> readDecisions() {
    return cluster
        .waitForResult(
            new RuleAdministration(
                    cluster.createAdminClient("site-a"), cluster.getNewestMap("site-a"))
                .readAudit(1_000))
        .decisions();
  }

  private static long readLong(JsonNode value) {
    return value.isNumber() ? value.asLong() : NULL;
  }

  private static InputStream openResource(String name) {
    return requireNonNull(ReleaseDataTest.class.getResourceAsStream("/release-0.1.0/" + name));
  }
}
