package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.ClusterRestorer;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which commands reach the webhook across restarts, topology changes and restores. */
final class CommandDeliveryTest {
  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;

  private RuleFixture.Gateway startPendingCommand(long expiryMs) {
    fixture.webhookFailure = "status 503";
    fixture.expiryMs = expiryMs;
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 200, "");
    fixture.applyPowerRule("transformer/T2", 0);
    fixture.runFor(1_000);
    assertThat(fixture.commands).isNotEmpty();
    return gateway;
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aRestartOfAllReplicasDoesNotShortenTheValidityOfACommand(String laterSite) {
    startPendingCommand(30_000);
    long endNs = cluster.getWorld().getTimeNs() + 26_000 * RuleFixture.MS;
    cluster.listNodes("a").forEach(SimulatedNode::kill);
    cluster.listNodes("a").forEach(SimulatedNode::start);
    fixture.runFor(5_000);
    fixture.sites[2] = laterSite;
    cluster.waitForResult(fixture.startTopologyChange());
    cluster.getWorld().runFor(endNs - cluster.getWorld().getTimeNs());
    fixture.webhookFailure = "";
    fixture.runFor(1_000);
    assertThat(cluster.waitForResult(fixture.createAdministration().readAudit(10)).decisions())
        .filteredOn(decision -> decision.id().equals(fixture.commands.getFirst().id()))
        .map(Decision::outcome)
        .containsExactly(Decision.Outcome.ACKNOWLEDGED);
  }

  @Test
  void retryAfterOutlastsATopologyChange() {
    fixture.retryAfterMs = 10_000;
    startPendingCommand(60_000);
    fixture.sites[1] = "b";
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    fixture.waitForCommand();
    assertThat(fixture.attemptTimesMs.get(1) - fixture.attemptTimesMs.getFirst())
        .isBetween(10_000L, 10_200L);
    assertThat(change).isCompleted();
  }

  @Test
  void aRestoredRuleSendsNothingUntilItIsAppliedAgain() {
    startPendingCommand(600_000).running = false;
    Backup backup =
        cluster.waitForResult(
            new BackupWriter(
                    cluster.createAdminClient("a"),
                    cluster.getNewestMap("a"),
                    new MemoryStorage(new HashMap<>()))
                .writeBackup());
    cluster.listNodes().forEach(SimulatedNode::kill);
    fixture.commands.clear();
    for (SimulatedNode node : cluster.listNodes()) {
      node.getDisk().erase();
      node.start();
    }
    cluster.setInitialMap(
        cluster.waitForResult(
            new ClusterRestorer(
                    cluster.createAdminClient("a"),
                    backup,
                    cluster.listNodes().stream().map(SimulatedNode::getInfo).toList())
                .restoreCluster()));
    fixture.startGateway(0, 40, 1, "", false, 0);
    fixture.runFor(5_000);
    ClusterMap map = cluster.getNewestMap("a");
    cluster.waitForResult(
        cluster
            .createAdminClient("a")
            .changeSettings(map, map.getSites().getFirst(), Map.of("degraded_percent", "5")));
    fixture.sites[2] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(5_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(cluster.waitForResult(fixture.createAdministration().listRules()).rules())
        .map(status -> status.reason().name())
        .containsExactly("RESTORED_FROM_BACKUP");
    assertThat(fixture.listStatusProblems()).singleElement().asString().contains("rules apply");
    OperatorRequest request =
        new OperatorRequest("rule", ActorAddress.parse("transformer/*"), "alice", "test");
    assertThatThrownBy(
            () -> cluster.waitForResult(fixture.createOperations("a").restoreViews(request)))
        .hasMessageContaining("comes from a backup");

    fixture.webhookFailure = "";
    fixture.applyPowerRule("transformer/T2", 0);
    fixture.runFor(2_000);
    assertThat(fixture.listActions()).containsExactly(Action.RESTORE);
    assertThat(fixture.listStatusProblems()).isEmpty();
  }

  @Test
  @Tag("slow")
  void aPartitionTakesAllItsRulesWithOneLargeCaFile() {
    String webhookCa = "A".repeat(4_000);
    List<Rule> rules =
        IntStream.range(0, RuleBook.MAX_RULE_COUNT)
            .mapToObj(index ->
                new Rule(
                    "rule-" + index,
                    ActorAddress.parse("transformer/T2"),
                    "power_w",
                    1_000,
                    800,
                    0,
                    true,
                    "https://receiver",
                    5_000,
                    50,
                    Rule.DEFAULT_MAX_CLOCK_LAG_MS,
                    webhookCa))
            .toList();
    cluster.waitForResult(fixture.createAdministration().replaceRules(rules));
    fixture.sites[2] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    assertThat(cluster.waitForResult(fixture.createAdministration().readAudit(1)).ruleCount())
        .isEqualTo(rules.size());
  }

  @Test
  void sequencesRiseAfterARollbackThatLosesTopologyChanges() {
    RuleFixture oneSite = new RuleFixture(new GridApplication(), List.of("a"));
    RuleFixture.Gateway gateway = oneSite.startGateway(0, 40, 0, "");
    oneSite.applyPowerRule("transformer/T0", 0);
    List<Map<String, byte[]>> images = oneSite.captureImages("a");
    for (oneSite.addedMeterCount = 1; oneSite.addedMeterCount < 3; oneSite.addedMeterCount++) {
      oneSite.cluster.waitForResult(oneSite.startTopologyChange());
    }
    gateway.powerW = 200;
    oneSite.waitForCommand();
    gateway.running = false;
    oneSite.rollBackSite("a", images);
    oneSite.startGateway(0, 40, 200, "", false, 0);
    oneSite.waitForCommand();
    assertThat(oneSite.commands.getLast().sequence())
        .isGreaterThan(oneSite.commands.getFirst().sequence())
        .isLessThan(1L << 53);
  }

  @Test
  void anExpiredCommandStaysUndeliveredAfterItsViewMoves() {
    fixture.webhookFailure = "status 500";
    fixture.startGateway(20, 30, 200, "");
    fixture.applyPowerRule("transformer/T2", 20_000);
    fixture.waitForCommand();
    fixture.runFor(6_000);
    fixture.sites[2] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(2_000);
    assertThat(fixture.cluster.waitForResult(fixture.createAdministration().listRules()).rules())
        .extracting(status -> status.command().unconfirmedAction())
        .containsExactly(Action.SHED);
  }
}
