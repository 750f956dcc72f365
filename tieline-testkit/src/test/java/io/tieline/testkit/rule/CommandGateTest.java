package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.protocol.event.EventQuery;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers, stored requests and edits meet the same conditions as a rule's own decisions. */
final class CommandGateTest {
  private static final String ALL_VIEWS = "transformer/*";

  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;
  private final Gateway gateway = fixture.startGateway(0, 40, 200, "feed");

  private static OperatorRequest createRequest(String name, String view) {
    return new OperatorRequest(
        name, view.isEmpty() ? null : ActorAddress.parse(view), "alice", "crew on site");
  }

  private void inhibitRules(String name, String view) {
    cluster.waitForResult(fixture.createOperations("a").inhibitRules(createRequest(name, view)));
  }

  private void releaseRules(String name, String view) {
    cluster.waitForResult(fixture.createOperations("a").releaseRules(createRequest(name, view)));
  }

  private void restoreAllViews() {
    cluster.waitForResult(
        fixture.createOperations("a").restoreViews(createRequest("rule", ALL_VIEWS)));
  }

  private void waitForCommands(int count) {
    cluster.waitUntil(count + " commands", 60_000 * MS, () -> fixture.commands.size() >= count);
  }

  private void clearCommands() {
    fixture.commands.clear();
    fixture.attemptTimesMs.clear();
  }

  private void shedAllViews(Restoration restoration) {
    fixture.restoration = restoration;
    fixture.applyPowerRule(ALL_VIEWS, 500);
    waitForCommands(4);
    clearCommands();
  }

  private Rule createWildcard(String name, String below) {
    fixture.name = name;
    fixture.below = ActorAddress.parse(below);
    return fixture.createRule(ALL_VIEWS, "power_w", 1_000, 800, 500);
  }

  /** South is inhibited on T3, whose load then changes so that it needs the next action. */
  @ParameterizedTest
  @CsvSource({
    "merge, transformer/T3, RESTORE",
    "merge, '', RESTORE",
    "merge, transformer/T3, SHED",
    "move, transformer/T3, RESTORE",
    "move, transformer/T3, SHED",
    "removal, transformer/T3, RESTORE"
  })
  void anInhibitFollowsItsViewToAnotherRule(String change, String view, Action nextAction) {
    fixture.sites[2] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    gateway.powerW = nextAction == Action.RESTORE ? 200 : 10;
    fixture.runFor(2_000);
    Rule north = createWildcard("north", "substation/S-a");
    fixture.applyRules(north, createWildcard("south", "substation/S-b"));
    fixture.runFor(4_000);
    inhibitRules("south", view);
    if (change.equals("move")) {
      fixture.sites[3] = "a";
      cluster.waitForResult(fixture.startTopologyChange());
    } else {
      if (change.equals("removal")) {
        fixture.applyRules(north);
      }
      fixture.applyRules(createWildcard("north", "region/R1"));
    }
    fixture.runFor(10_000);
    cluster.listNodes().forEach(SimulatedNode::kill);
    cluster.listNodes().forEach(SimulatedNode::start);
    clearCommands();
    gateway.powerW = nextAction == Action.RESTORE ? 10 : 200;
    fixture.runFor(15_000);
    assertThat(fixture.listCommands())
        .contains(nextAction + " T0")
        .doesNotContain(nextAction + " T3");
    assertThat(fixture.listStates())
        .filteredOn(status -> status.rule().view().id().equals("T3"))
        .singleElement()
        .matches(status -> status.command().inhibited() && status.rule().name().equals("north"));
    releaseRules("south", view);
    fixture.runFor(3_000);
    assertThat(fixture.listCommands()).contains(nextAction + " T3");
  }

  /** North gets T3 some seconds before south drops it. */
  @Test
  void anOverloadedViewDoesNotEscapeItsInhibitByAMove() {
    gateway.powerW = 10;
    fixture.sites[2] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    fixture.applyRules(
        createWildcard("north", "substation/S-a"), createWildcard("south", "substation/S-b"));
    inhibitRules("south", "transformer/T3");
    gateway.powerW = 200;
    fixture.sites[3] = "a";
    cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(15_000);
    assertThat(fixture.listCommands()).contains("SHED T0").doesNotContain("SHED T3");
  }

  /** Each restart advances the owner time by 12 s. */
  @ParameterizedTest
  @CsvSource({"10, 40000, 900000", "0, 0, 40000"})
  void restartsShortenNoWait(long powerW, long minShedMs, long restoreAfterMs) {
    fixture.restoreAfterMs = restoreAfterMs;
    fixture.restoration = new Restoration(500, minShedMs, 0, false);
    fixture.applyPowerRule("transformer/T0", 500);
    fixture.waitForCommand();
    gateway.powerW = powerW;
    for (int round = 0; round < 2; round++) {
      fixture.runFor(5_000);
      cluster.listNodes().forEach(SimulatedNode::kill);
      cluster.listNodes().forEach(SimulatedNode::start);
    }
    fixture.waitForCommand();
    assertThat(fixture.attemptTimesMs.getLast() - fixture.attemptTimesMs.getFirst())
        .isBetween(40_000L, 44_000L);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "rule, false", "'', true"})
  void aSecondInhibitCancelsARestoreOfAllViews(String name, boolean moves) {
    shedAllViews(new Restoration(500, 0, 40_000, true));
    gateway.powerW = 90;
    inhibitRules("rule", "");
    restoreAllViews();
    waitForCommands(1);
    fixture.sites[0] = moves ? "b" : "a";
    var change = fixture.startTopologyChange();
    inhibitRules(name, "");
    cluster.waitForResult(change);
    clearCommands();
    fixture.runFor(45_000);
    releaseRules(name, "");
    fixture.runFor(45_000);
    assertThat(fixture.commands).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "move"})
  void aLaterInhibitStopsTheAttemptsOfARestoreOfAllViews(String fault) {
    fixture.expiryMs = 30_000;
    shedAllViews(new Restoration(500, 0, 0, true));
    gateway.powerW = 90;
    inhibitRules("", "");
    fixture.webhookFailure = "status 503";
    restoreAllViews();
    waitForCommands(8);
    inhibitRules("rule", "transformer/T0");
    clearCommands();
    if (fault.equals("failover")) {
      fixture.findOwner("transformer/T0").kill();
    } else if (fault.equals("move")) {
      fixture.sites[0] = "b";
      cluster.waitForResult(fixture.startTopologyChange());
    }
    fixture.runFor(5_000);
    fixture.webhookFailure = "";
    fixture.runFor(5_000);
    assertThat(fixture.listCommands()).contains("RESTORE T1").doesNotContain("RESTORE T0");
  }

  @Test
  void aRestoreOfAllViewsReplacesTheCommandsThatAnInhibitHasStopped() {
    shedAllViews(new Restoration(500, 0, 0, true));
    gateway.powerW = 90;
    fixture.webhookFailure = "status 503";
    restoreAllViews();
    waitForCommands(8);
    inhibitRules("", "");
    fixture.webhookFailure = "";
    clearCommands();
    restoreAllViews();
    fixture.runFor(2_000);
    assertThat(fixture.listCommands())
        .containsExactly("RESTORE T0", "RESTORE T1", "RESTORE T2", "RESTORE T3");
  }

  @Test
  void aRestoreOfAllViewsDelaysNoShedAfterARestart() {
    gateway.powerW = 10;
    fixture.restoration = new Restoration(500, 0, 60_000, false);
    fixture.applyPowerRule(ALL_VIEWS, 500);
    cluster.listNodes().forEach(SimulatedNode::kill);
    cluster.listNodes().forEach(SimulatedNode::start);
    fixture.runFor(10_000);
    restoreAllViews();
    gateway.powerW = 200;
    fixture.runFor(2_000);
    assertThat(fixture.listCommands()).contains("SHED T0", "SHED T1", "SHED T2", "SHED T3");
    clearCommands();
    fixture.runFor(65_000);
    assertThat(fixture.commands).isEmpty();
  }

  @Test
  void aRestartLogsEachRequestedRestoreThatItCancels() {
    shedAllViews(new Restoration(500, 0, 3_600_000, true));
    gateway.powerW = 90;
    restoreAllViews();
    cluster.listNodes().forEach(SimulatedNode::kill);
    cluster.listNodes().forEach(SimulatedNode::start);
    fixture.runFor(10_000);
    TimelineService timeline = fixture.findOwner("transformer/T0").getNode().getTimelineService();
    assertThat(cluster.waitForResult(timeline.readEvents(EventQuery.ALL.withLimit(1_000))).events())
        .filteredOn(event -> "cancel_restore".equals(event.value().get("action")))
        .hasSize(4)
        .allMatch(event -> "alice".equals(event.value().get("token")));
  }

  @Test
  void aRestoreOfAllViewsOmitsAViewWithItsOwnInhibit() {
    shedAllViews(new Restoration(500, 0, 0, true));
    gateway.powerW = 90;
    inhibitRules("", "");
    inhibitRules("rule", "transformer/T1");
    restoreAllViews();
    fixture.runFor(2_000);
    releaseRules("rule", "transformer/T1");
    fixture.runFor(2_000);
    assertThat(fixture.listCommands()).containsExactly("RESTORE T0", "RESTORE T2", "RESTORE T3");
  }

  @ParameterizedTest
  @CsvSource({"inhibit, 0", "feed, 0", "restart, 0", "feed, 10"})
  void restoresStaySpreadAfterAnInterruption(String interruption, long powerW) {
    fixture.restoreAfterMs = 5_000;
    shedAllViews(new Restoration(500, 0, 20_000, false));
    gateway.powerW = powerW;
    fixture.runFor(1_500);
    clearCommands();
    switch (interruption) {
      case "inhibit" -> inhibitRules("", "");
      case "feed" -> gateway.running = false;
      default -> cluster.listNodes().forEach(SimulatedNode::kill);
    }
    fixture.runFor(40_000);
    switch (interruption) {
      case "inhibit" -> releaseRules("", "");
      case "feed" -> gateway.running = true;
      default -> cluster.listNodes().forEach(SimulatedNode::start);
    }
    fixture.runFor(30_000);
    List<Long> timesMs = fixture.attemptTimesMs;
    assertThat(timesMs).hasSizeGreaterThan(2);
    assertThat(timesMs.getLast() - timesMs.getFirst()).isGreaterThan(5_000);
  }

  @Test
  void theMinimumShedTimeCountsFromALateDelivery() {
    fixture.expiryMs = 30_000;
    fixture.restoration = new Restoration(15_000, 15_000, 0, false);
    fixture.webhookFailure = "status 500";
    fixture.applyPowerRule("transformer/T0", 500);
    fixture.waitForCommand();
    gateway.powerW = 10;
    fixture.runFor(8_000);
    fixture.webhookFailure = "";
    fixture.waitForCommand();
    assertThat(fixture.waitForCommand()).isBetween(15_000L, 17_500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRestoreTimerDoesNotRunWhileDisarmed(boolean removed) {
    fixture.restoreAfterMs = 15_000;
    fixture.applyPowerRule("transformer/T0", 500);
    fixture.waitForCommand();
    gateway.powerW = 0;
    fixture.runFor(2_000);
    if (removed) {
      fixture.applyRules();
    } else {
      fixture.armed = false;
      fixture.applyPowerRule("transformer/T0", 500);
    }
    fixture.runFor(20_000);
    fixture.armed = true;
    fixture.applyPowerRule("transformer/T0", 500);
    assertThat(fixture.waitForCommand()).isBetween(14_500L, 17_500L);
  }

  @Test
  void aRejectedRestoreDoesNotEndAManualShed() {
    gateway.powerW = 10;
    fixture.applyPowerRule("transformer/T0", 500);
    cluster.waitForResult(
        fixture.createOperations("a").decideAction(createRequest("rule", ""), Action.SHED, true));
    fixture.runFor(1_000);
    fixture.webhookFailure = "status 409";
    fixture.restoreRule("rule", true);
    fixture.runFor(7_000);
    fixture.webhookFailure = "";
    clearCommands();
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();

    fixture.restoreRule("rule", true);
    gateway.powerW = 200;
    fixture.runFor(3_000);
    gateway.powerW = 10;
    fixture.runFor(3_000);
    assertThat(fixture.listActions()).containsExactly(Action.RESTORE, Action.SHED, Action.RESTORE);
  }

  @Test
  void aReturningFeedDoesNotRestoreAnOverloadedView() {
    fixture.restoreAfterMs = 10_000;
    fixture.applyPowerRule("transformer/T0", 500);
    fixture.waitForCommand();
    gateway.running = false;
    fixture.runFor(25_000);
    gateway.heartbeatsOnly = true;
    gateway.running = true;
    fixture.runFor(4_000);
    gateway.heartbeatsOnly = false;
    fixture.runFor(15_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }
}
