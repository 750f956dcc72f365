package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dispatcher's actions on a wildcard rule that sheds above 1,000 W and restores below 800 W. */
class DispatcherTest {
  private final RuleFixture fixture = new RuleFixture();
  private final SimulatedCluster cluster = fixture.cluster;
  private final RuleFixture.Gateway gateway = fixture.startGateway(0, 30, 50, "");
  private final RuleFixture.Gateway remoteGateway = fixture.startGateway(30, 40, 50, "");

  DispatcherTest() {
    fixture.applyPowerRule("transformer/*", 500);
  }

  private static OperatorRequest createRequest(String name, String transformer) {
    return new OperatorRequest(
        name,
        transformer.isEmpty() ? null : new ActorAddress("transformer", transformer),
        "alice",
        "work on the line");
  }

  private List<String> inhibitRules(String site, String name, String transformer) {
    return cluster.waitForResult(
        fixture.createOperations(site).inhibitRules(createRequest(name, transformer)));
  }

  private List<String> releaseRules(String site, String name, String transformer) {
    return cluster.waitForResult(
        fixture.createOperations(site).releaseRules(createRequest(name, transformer)));
  }

  private Decision decideAction(Action action, String transformer) {
    return cluster.waitForResult(
        fixture
            .createOperations("a")
            .decideAction(createRequest("rule", transformer), action, true));
  }

  private List<String> runAtPower(long powerW) {
    gateway.powerW = powerW;
    remoteGateway.powerW = powerW;
    fixture.runFor(4_000);
    List<String> commands = fixture.listCommands();
    fixture.commands.clear();
    return commands;
  }

  @Test
  void anInhibitOutlastsAFailoverAMoveAndAnEditUntilItsOwnRelease() {
    assertThat(inhibitRules("b", "rule", "T0")).isEmpty();
    assertThat(inhibitRules("a", "", "")).isEmpty();
    fixture.findOwner("transformer/T0").kill();
    assertThat(runAtPower(200)).isEmpty();
    fixture.sites[0] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    fixture.applyPowerRule("transformer/*", 400);
    assertThat(runAtPower(200)).isEmpty();
    assertThat(fixture.listStates()).map(RuleStatus::reason).containsOnly(Reason.INHIBITED);
    assertThat(fixture.listRules().inhibits())
        .hasSize(2)
        .allMatch(inhibit ->
            inhibit.operator().equals("alice") && inhibit.reason().equals("work on the line"));

    assertThatThrownBy(() -> releaseRules("a", "rule", ""))
        .hasMessageContaining("no inhibit names exactly rule rule");
    releaseRules("a", "", "");
    assertThat(runAtPower(200)).containsExactly("SHED T1", "SHED T2", "SHED T3");
    releaseRules("a", "rule", "T0");
    assertThat(runAtPower(200)).containsExactly("SHED T0");
  }

  @Test
  void anInhibitNamesACutOffSiteAndReachesItAfterTheHeal() {
    cluster.getNetwork().isolate("b");
    assertThat(inhibitRules("a", "", "")).containsExactly("b");
    assertThat(runAtPower(200)).containsExactly("SHED T3");
    cluster.getNetwork().heal();
    fixture.runFor(10_000);
    assertThat(runAtPower(10)).isEmpty();
  }

  @Test
  void aReleaseDoesNotEndAnInhibitFromTheOtherSideOfACut() {
    inhibitRules("a", "rule", "");
    cluster.getNetwork().isolate("b");
    inhibitRules("a", "rule", "");
    assertThat(releaseRules("b", "rule", "")).containsExactly("a");
    cluster.getNetwork().heal();
    fixture.runFor(10_000);
    assertThat(runAtPower(200)).isEmpty();
  }

  @Test
  void aSiteThatReturnsWithOldDisksKeepsALaterInhibit() {
    fixture.applyPowerRule("transformer/T3", 0);
    fixture.runFor(20_000);
    var images = fixture.captureImages("b");
    inhibitRules("a", "", "");
    remoteGateway.powerW = 200;
    // Without offers, only the site's own request can bring the inhibit back.
    RuleFaults.dropOffers(cluster);
    fixture.rollBackSite("b", images);
    fixture.runFor(20_000);
    assertThat(fixture.commands).isEmpty();
    releaseRules("a", "", "");
    assertThat(runAtPower(200)).containsExactly("SHED T3");
  }

  @Test
  void anInhibitEndsTheRetriesOfAPendingCommand() {
    fixture.webhookFailure = "status 503";
    gateway.powerW = 200;
    fixture.waitForCommand();
    inhibitRules("a", "rule", "");
    fixture.commands.clear();
    assertThat(runAtPower(200)).isEmpty();
  }

  @Test
  void aRenamingDoesNotEndAnInhibit() {
    inhibitRules("a", "rule", "T1");
    fixture.name = "other";
    assertThatThrownBy(() -> fixture.applyPowerRule("transformer/*", 500))
        .hasMessageContaining("which is inhibited");
    assertThatThrownBy(() -> inhibitRules("a", "other", ""))
        .hasMessageContaining("there is no rule other");
    assertThat(runAtPower(200)).containsExactly("SHED T0", "SHED T2", "SHED T3");
  }

  @Test
  void aRefusedWildcardDoesNotReachTheViewOfAnInhibitedRule() {
    fixture.applyPowerRule("transformer/T3", 500);
    inhibitRules("a", "rule", "");
    fixture.name = "other";
    assertThatThrownBy(() -> fixture.applyPowerRule("transformer/*", 500))
        .hasMessageContaining("which is inhibited");
    fixture.runFor(10_000);
    assertThat(runAtPower(200)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRefusedApplyDoesNotRemoveLaterRulesWhenASiteReturns(boolean reachesStaging) {
    fixture.applyPowerRule("transformer/T0", 500);
    inhibitRules("a", "rule", "");
    if (reachesStaging) {
      RuleFaults.isolateSiteAtFrame(fixture.cluster, "b", "renamed-rule");
    } else {
      fixture.cluster.getNetwork().isolate("b");
    }
    AdminClient admin = fixture.cluster.createAdminClient("a");
    SimulatedLoop process = (SimulatedLoop) admin.getLoop();
    Rule renamed =
        new Rule(
            "renamed-rule",
            ActorAddress.parse("transformer/T0"),
            "power_w",
            1_000,
            800,
            500,
            true,
            "http://receiver",
            5_000);
    CompletableFuture<?> refusal =
        new RuleAdministration(admin, fixture.cluster.getNewestMap("a"))
            .replaceRules(List.of(renamed));
    assertThatThrownBy(() -> fixture.cluster.waitForResult(refusal))
        .hasMessageContaining(reachesStaging ? "which is inhibited" : "no rule was changed");
    process.pause();

    fixture.cluster.getNetwork().heal();
    fixture.applyPowerRule("transformer/*", 500);
    process.resume();
    fixture.runFor(10_000);

    assertThat(fixture.listRules().wildcards()).hasSize(1);
  }

  @Test
  void onlyADispatcherRestoresADispatchersShed() {
    assertThatThrownBy(() -> decideAction(Action.SHED, "")).hasMessageContaining("select one view");
    inhibitRules("a", "", "");
    assertThat(decideAction(Action.SHED, "T3").justification().operator()).isEqualTo("alice");
    releaseRules("a", "", "");
    fixture.runFor(10_000);
    assertThat(runAtPower(10)).containsExactly("SHED T3");
    assertThat(fixture.listStates().getLast().reason()).isEqualTo(Reason.MANUAL_RESTORE);
    decideAction(Action.RESTORE, "T3");
    assertThat(runAtPower(10)).containsExactly("RESTORE T3");
    assertThat(runAtPower(200)).hasSize(4);
    assertThat(runAtPower(10)).hasSize(4);
  }

  @Test
  void aDispatchersShedAddsNoBlockedRestore() {
    decideAction(Action.SHED, "T3");
    fixture.runFor(10_000);
    assertThat(runAtPower(10)).containsExactly("SHED T3");
    assertThat(fixture.listDecisions()).map(Decision::action).containsExactly(Action.SHED);
  }

  @Test
  void retriesDoNotDisplaceDecisions() {
    fixture.webhookFailure = "status 503";
    gateway.powerW = 200;
    fixture.waitForCommand();
    String firstId = fixture.commands.getFirst().id();
    fixture.runFor(60_000);
    assertThat(fixture.commands.stream().map(Decision::id).distinct().count()).isGreaterThan(3 * 8);
    assertThat(fixture.listDecisions()).hasSize(3 * 3).map(Decision::id).contains(firstId);
  }
}
