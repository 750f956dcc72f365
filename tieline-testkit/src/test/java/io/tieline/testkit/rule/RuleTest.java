package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Phase;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The region is owned in site-a. Its load comes from the meter in site-b. */
class RuleTest {
  private static final long MS = 1_000_000;
  private static final ActorAddress REGION = new ActorAddress("region", "R1");

  private record Attempt(String nodeName, Decision command) {}

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          GridGraph.build(
              new Topology(
                  List.of(
                      new Transformer("T1", "S1", "R1", "site-a", 0, List.of("A1", "A2")),
                      new Transformer("T2", "S2", "R1", "site-b", 0, List.of("B1"))))));
  private final SimulatedClient nearGateway = cluster.addClient("site-a");
  private final SimulatedClient farGateway = cluster.addClient("site-b");
  private final List<Attempt> attempts = new ArrayList<>();
  private final RuleAdministration administration;
  private String webhookFailure = "";
  private long retryAfterMs;
  private long sequence;

  RuleTest() {
    cluster
        .listNodes()
        .forEach(node ->
            node.getNode()
                .getPartitionHost()
                .setWebhookSender((rule, command, callback) -> {
                  attempts.add(new Attempt(node.getName(), command));
                  node.getLoop()
                      .createTimer(() ->
                          callback.completeAttempt(
                              webhookFailure.isEmpty() ? Delivery.CONFIRMED : Delivery.REJECTED,
                              webhookFailure,
                              retryAfterMs))
                      .scheduleBy(node.getLoop().getNowNs() + 5 * MS);
                }));
    administration =
        new RuleAdministration(
            cluster.createAdminClient("site-a"),
            Objects.requireNonNull(
                cluster.listNodes().getFirst().getNode().getDirectory().getMap()));
    cluster.waitUntil(
        "the map",
        5_000 * MS,
        () ->
            nearGateway.getDirectory().getMap() != null
                && farGateway.getDirectory().getMap() != null);
    runAtPower(500, 2_000);
  }

  @Test
  void shedsAfterTheHoldAndRestoresBelowTheRestoreThreshold() {
    applyRule(2_000, true);
    runAtPower(1_200, 1_900);
    assertThat(attempts).isEmpty();
    runAtPower(1_200, 1_000);
    runAtPower(900, 4_000);
    assertThat(listActions()).containsExactly(Action.SHED);
    runAtPower(700, 3_000);
    assertThat(listActions()).containsExactly(Action.SHED, Action.RESTORE);
    assertThat(listOutcomes()).containsExactly(Outcome.ACKNOWLEDGED, Outcome.ACKNOWLEDGED);
    assertThat(attempts.getFirst().command().evidence().value()).isEqualTo(1_200);
  }

  @Test
  void oneVersionBelowTheThresholdRestartsTheHold() {
    applyRule(2_000, true);
    runAtPower(1_200, 1_500);
    runAtPower(900, 100);
    runAtPower(1_200, 1_900);
    assertThat(attempts).isEmpty();
    runAtPower(1_200, 1_000);
    assertThat(listActions()).containsExactly(Action.SHED);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 9_700})
  void aCutDuringTheHoldBlocksTheRuleAndResetsItsTimer(int cutAfterMs) {
    applyRule(10_000, true);
    runAtPower(1_200, cutAfterMs);
    cluster.getNetwork().isolate("site-b");
    runAtPower(1_200, 15_000);
    cluster.getNetwork().heal();
    runAtPower(1_200, 9_900);
    assertThat(attempts).isEmpty();
    assertThat(listOutcomes()).containsExactly(Outcome.BLOCKED);
    runAtPower(1_200, 3_000);
    assertThat(listActions()).containsExactly(Action.SHED);
  }

  @Test
  void tooManyHeldSourcesBlockTheRule() {
    applyRule(8_000, true);
    runAtPower(1_200, 500);
    cluster.getWorld().runFor(12_000 * MS);
    assertThat(attempts).isEmpty();
    assertThat(listDecisions())
        .singleElement()
        .satisfies(
            decision -> assertThat(decision.evidence().status()).isEqualTo(ViewStatus.DEGRADED));
  }

  @Test
  void shadowModeRecordsAndSendsNothingUntilArmed() {
    applyRule(0, false);
    runAtPower(1_200, 1_000);
    assertThat(attempts).isEmpty();
    assertThat(listOutcomes()).containsExactly(Outcome.SHADOW);
    applyRule(0, true);
    runAtPower(1_200, 500);
    applyRule(0, true);
    runAtPower(1_200, 500);
    assertThat(listActions()).containsExactly(Action.SHED);
  }

  @Test
  void twoTriggersAndAFailoverGiveOneCommandId() {
    applyRule(0, true);
    webhookFailure = "status 503";
    sendReading(nearGateway, "A1", 2_000);
    cluster.getWorld().runFor(MS);
    sendReading(nearGateway, "A2", 2_000);
    cluster.waitUntil("the first attempt", 1_000 * MS, () -> !attempts.isEmpty());
    sendReading(farGateway, "B1", 2_000);
    cluster.getWorld().runFor(100 * MS);
    findOwner().kill();
    webhookFailure = "";
    runAtPower(2_000, 3_000);
    assertThat(attempts.stream().map(Attempt::nodeName).distinct()).hasSize(2);
    assertThat(attempts.stream().map(Attempt::command).distinct()).hasSize(1);
    assertThat(listOutcomes())
        .endsWith(Outcome.ACKNOWLEDGED)
        .containsOnlyOnce(Outcome.ACKNOWLEDGED);
  }

  @Test
  void aDeposedOwnerSendsNothing() {
    applyRule(3_000, true);
    runAtPower(1_200, 2_000);
    SimulatedNode owner = findOwner();
    owner.getLoop().pause();
    runAtPower(500, 10_000);
    owner.getLoop().resume();
    runAtPower(500, 3_000);
    assertThat(attempts).isEmpty();
  }

  @Test
  void anExpiredCommandIsDecidedAnew() {
    applyRule(0, true);
    webhookFailure = "status 503";
    runAtPower(1_200, 7_000);
    assertThat(listOutcomes()).containsExactly(Outcome.EXPIRED, Outcome.PENDING);
    webhookFailure = "";
    runAtPower(1_200, 1_000);
    assertThat(listOutcomes()).containsExactly(Outcome.EXPIRED, Outcome.ACKNOWLEDGED);
  }

  @Test
  void retryAfterDelaysRetriesAndTheNextCommand() {
    applyRule(0, true);
    webhookFailure = "status 429";
    retryAfterMs = 7_000;
    runAtPower(1_200, 6_900);
    assertThat(attempts).hasSize(1);
    webhookFailure = "";
    runAtPower(1_200, 1_000);
    assertThat(listOutcomes()).containsExactly(Outcome.EXPIRED, Outcome.ACKNOWLEDGED);
  }

  @Test
  void listsThePhaseAndTheShedState() {
    applyRule(2_000, true);
    assertThat(getStatus().phase()).isEqualTo(Phase.IDLE);
    assertThat(getStatus().rule().webhookUrl()).isEmpty();
    long startMs = farGateway.getLoop().getWallClockMs();
    runAtPower(1_200, 1_000);
    assertThat(getStatus().phase()).isEqualTo(Phase.HOLDING);
    assertThat(getStatus().sinceUnixMs()).isBetween(startMs, startMs + 300);
    cluster.getWorld().runFor(2_000 * MS);
    assertThat(getStatus().phase()).isEqualTo(Phase.CONFIRMING);
    cluster.getWorld().runFor(5_000 * MS);
    assertThat(getStatus())
        .extracting(RuleStatus::phase, RuleStatus::reason, RuleStatus::heldSourceCount)
        .containsExactly(Phase.BLOCKED, Reason.TOO_MANY_HELD, 3L);
    sendReading(nearGateway, "A1", 0);
    sendReading(nearGateway, "A2", 0);
    cluster.getWorld().runFor(500 * MS);
    assertThat(getStatus().reason()).isEqualTo(Reason.DEPENDS_ON_HELD);
    runAtPower(1_200, 3_000);
    cluster.getNetwork().isolate("site-b");
    runAtPower(1_200, 2_000);
    assertThat(getStatus())
        .extracting(
            status -> status.command().state(),
            status -> status.command().sinceUnixMs(),
            RuleStatus::reason)
        .containsExactly(
            Action.SHED, attempts.getFirst().command().decidedUnixMs(), Reason.VIEW_STALE);
    assertThat(cluster.waitForResult(administration.listRules()).unreachableSites())
        .containsExactly("site-b");
  }

  @Test
  void refusesAnUnknownView() {
    Rule rule =
        new Rule(
            "typo", new ActorAddress("region", "R9"), "power_w", 1_000, 800, 0, false, "", 5_000);
    assertThatThrownBy(() -> cluster.waitForResult(administration.replaceRules(List.of(rule))))
        .hasMessageContaining("there is no view region/R9");
  }

  @Test
  void retriesTheLookUpOfAViewUntilItsSiteAnswers() {
    Rule rule =
        new Rule(
            "far",
            new ActorAddress("transformer", "T2"),
            "power_w",
            1_000,
            800,
            0,
            false,
            "",
            5_000);
    cluster.getNetwork().isolate("site-b");
    CompletableFuture<?> result = administration.replaceRules(List.of(rule));
    cluster.getWorld().runFor(10_000 * MS);
    assertThat(result).isNotDone();
    cluster.getNetwork().heal();
    cluster.waitForResult(result);
    assertThat(cluster.waitForResult(administration.readAudit(1)).ruleCount()).isEqualTo(1);
  }

  private void applyRule(long holdMs, boolean armed) {
    cluster.waitForResult(
        administration.replaceRules(
            List.of(
                new Rule(
                    "overload",
                    REGION,
                    "power_w",
                    1_000,
                    800,
                    holdMs,
                    armed,
                    "http://receiver",
                    5_000))));
  }

  private void runAtPower(long powerW, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      sendReading(nearGateway, "A1", 0);
      sendReading(nearGateway, "A2", 0);
      sendReading(farGateway, "B1", powerW);
      cluster.getWorld().runFor(100 * MS);
    }
  }

  private void sendReading(SimulatedClient gateway, String meterId, long powerW) {
    EventBuffer events = new EventBuffer(3);
    events.addEvent(
        meterId,
        0,
        ++sequence,
        gateway.getLoop().getWallClockMs(),
        new long[] {powerW, ActorSchema.NULL, ActorSchema.NULL},
        0);
    gateway
        .getIngestRouter()
        .submit(new IngestRequest(0, events, "", false, null, 1_000 * MS), reply -> {});
  }

  private RuleStatus getStatus() {
    return cluster.waitForResult(administration.listRules()).rules().getFirst();
  }

  private SimulatedNode findOwner() {
    return Objects.requireNonNull(cluster.findOwner(cluster.locatePartition(REGION)));
  }

  private List<Action> listActions() {
    return attempts.stream().map(attempt -> attempt.command().action()).toList();
  }

  private List<Decision> listDecisions() {
    return cluster.waitForResult(administration.readAudit(100)).decisions().reversed();
  }

  private List<Outcome> listOutcomes() {
    return listDecisions().stream().map(Decision::outcome).toList();
  }
}
