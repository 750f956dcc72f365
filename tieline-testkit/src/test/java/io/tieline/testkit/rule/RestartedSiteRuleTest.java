package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.grid.GridApplication;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules in a site whose disks may have returned as old copies. */
class RestartedSiteRuleTest {
  private static final OperatorRequest ALL_RULES = new OperatorRequest("", null, "alice", "test");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatLostAnInhibitWaitsForTheOtherSiteHoweverLong(boolean splits) {
    RuleFixture fixture = new RuleFixture();
    SimulatedCluster cluster = fixture.cluster;
    RuleFixture.Gateway gateway = fixture.startGateway(0, 30, 50, "");
    fixture.applyPowerRule("transformer/*", 0);
    fixture.runFor(20_000);
    var images = fixture.captureImages("a");
    cluster.waitForResult(fixture.createOperations("b").inhibitRules(ALL_RULES));
    gateway.powerW = 200;
    RuleFaults.dropPolicyRequests(cluster);
    fixture.rollBackSite("a", images);
    fixture.runFor(10_000);
    if (splits) {
      cluster.waitForResult(
          new PartitionSplitter(
                  cluster.createAdminClient("a"), cluster.getNewestMap("a"), progress -> {})
              .splitPartition(cluster.locatePartition(ActorAddress.parse("transformer/T0")), 3));
    }
    fixture.runFor(20_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.listStates().getFirst().reason()).isEqualTo(Reason.INHIBITS_UNCONFIRMED);
    assertThat(fixture.listStatusProblems()).anyMatch(text -> text.contains("rules confirm"));

    cluster.getWorld().setFrameFilter((from, to, service, frame) -> frame);
    fixture.runFor(5_000);
    assertThat(fixture.commands).isEmpty();
    cluster.waitForResult(fixture.createOperations("a").releaseRules(ALL_RULES));
    fixture.runFor(3_000);
    assertThat(fixture.listCommands()).containsExactly("SHED T0", "SHED T1", "SHED T2");
  }

  @Test
  void anOperatorsConfirmationEndsTheWaitAndOutlastsAFailover() {
    RuleFixture fixture = new RuleFixture();
    SimulatedCluster cluster = fixture.cluster;
    RuleFixture.Gateway gateway = fixture.startGateway(0, 30, 50, "");
    fixture.applyPowerRule("transformer/T0", 0);
    cluster.getNetwork().isolate("b");
    fixture.rollBackSite("a", fixture.captureImages("a"));
    fixture.runFor(3_000);
    cluster.confirmSite(cluster.listNodes("a").getFirst());
    gateway.powerW = 200;
    fixture.runFor(20_000);
    assertThat(fixture.commands).isEmpty();

    assertThat(cluster.waitForResult(fixture.createOperations("a").confirmRules(ALL_RULES)))
        .containsExactly("b");
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    fixture.findOwner("transformer/T0").kill();
    gateway.powerW = 10;
    fixture.waitForCommand();
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
  }

  @Test
  void aRollbackOfTheOnlySiteMakesAStateUnknownAndSendsNoRestore() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
    RuleFixture.Gateway gateway = fixture.startGateway(0, 10, 50, "");
    fixture.restoreAfterMs = 5_000;
    fixture.applyPowerRule("transformer/*", 0);
    fixture.runFor(1_000);
    var images = fixture.captureImages("a");
    gateway.powerW = 200;
    fixture.waitForCommand();
    gateway.powerW = 10;
    fixture.rollBackSite("a", images);
    fixture.runFor(60_000);
    assertThat(fixture.listCommands()).containsExactly("SHED T0");
    assertThat(fixture.listStates())
        .hasSize(4)
        .allMatch(each -> each.command().state() == Action.NONE);

    OperatorRequest request =
        new OperatorRequest("rule", ActorAddress.parse("transformer/T0"), "alice", "it is open");
    fixture.cluster.waitForResult(
        fixture.createOperations("a").decideAction(request, Action.RESTORE, true));
    fixture.cluster.waitForResult(fixture.createOperations("a").confirmRules(ALL_RULES));
    fixture.runFor(1_000);
    assertThat(fixture.listCommands()).containsExactly("RESTORE T0", "SHED T0");
    assertThat(fixture.listStates()).allMatch(each -> each.command().state() == Action.RESTORE);
  }

  @Test
  void anInhibitOutlastsARollbackOfTheWholeCluster() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
    RuleFixture.Gateway gateway = fixture.startGateway(0, 10, 50, "");
    fixture.applyPowerRule("transformer/T0", 0);
    var images = fixture.captureImages("a");
    fixture.cluster.waitForResult(fixture.createOperations("a").inhibitRules(ALL_RULES));
    gateway.powerW = 200;

    fixture.rollBackSite("a", images);
    fixture.runFor(10_000);

    KnownIssue.expectFailure(
        "the commands", () -> assertThat(fixture.commands).as("the commands").isEmpty());
  }

  @Test
  void anOverloadIsShedAgainAfterARollbackHasLostTheRestore() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
    RuleFixture.Gateway gateway = fixture.startGateway(0, 10, 200, "");
    fixture.applyPowerRule("transformer/T0", 0);
    fixture.runFor(2_000);
    var images = fixture.captureImages("a");
    gateway.powerW = 10;
    fixture.waitForCommand();
    gateway.powerW = 200;
    fixture.rollBackSite("a", images);
    fixture.runFor(20_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE, Action.SHED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"transformer/*", "transformer/T0"})
  void aStateThatOldDisksLackIsUnknownWhenItReturns(String view) {
    RuleFixture fixture = new RuleFixture();
    RuleFixture.Gateway gateway = fixture.startGateway(0, 10, 200, "");
    fixture.runFor(20_000);
    var images = fixture.captureImages("a");
    fixture.applyPowerRule(view, 0);
    fixture.runFor(1_000);
    assertThat(fixture.listCommands()).containsExactly("SHED T0");
    gateway.powerW = 90;
    fixture.rollBackSite("a", images);
    fixture.runFor(10_000);
    fixture.applyPowerRule(view, 0);
    assertThat(fixture.listStates().getFirst().command().state()).isEqualTo(Action.NONE);

    fixture.cluster.waitForResult(fixture.createOperations("a").confirmRules(ALL_RULES));
    fixture.name = "later";
    fixture.applyPowerRule("transformer/T1", 0);
    assertThat(fixture.getStatus().command().state()).isEqualTo(Action.RESTORE);
  }

  @Test
  void theFirstRuleOfARestartedClusterIsRestored() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
    fixture.rollBackSite("a", fixture.captureImages("a"));
    fixture.applyPowerRule("transformer/T0", 0);
    assertThat(fixture.getStatus().command().state()).isEqualTo(Action.RESTORE);
  }

  @Test
  void aRollingRestartLeavesTheStateKnown() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a"));
    fixture.applyPowerRule("transformer/T0", 0);
    for (SimulatedNode node : fixture.cluster.listNodes("a")) {
      node.kill();
      node.start();
      fixture.runFor(5_000);
    }
    assertThat(fixture.getStatus().command().state()).isEqualTo(Action.RESTORE);
  }
}
