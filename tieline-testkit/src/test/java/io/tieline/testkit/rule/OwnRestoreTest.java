package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shed never justifies its own restore, and its load has a way back. */
final class OwnRestoreTest {
  private final RuleFixture fixture = new RuleFixture();

  private void sendLastGasps(Gateway gateway) {
    gateway.voltageMv = 0;
    gateway.powerW = 0;
    fixture.runFor(200);
    gateway.heartbeatsOnly = true;
  }

  private Gateway shedRegion() {
    Gateway gateway = fixture.startGateway(0, 40, 200, "feed");
    fixture.applyPowerRule(REGION, 1_000);
    fixture.waitForCommand();
    return gateway;
  }

  private void assertAwaitingRestore(boolean expected) {
    assertThat(fixture.listActions()).containsOnly(Action.SHED);
    assertThat(fixture.getStatus().command().awaitingRestore()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"40, 50", "12, 50", "12, 100", "0, 50"})
  void darkMetersAreRestoredOnlyAfterTheTimeout(int lastGaspCount, int maxHeldPercent) {
    fixture.restoreAfterMs = 20_000;
    fixture.maxHeldPercent = maxHeldPercent;
    Gateway gateway = shedRegion();
    gateway.endMeter = lastGaspCount;
    sendLastGasps(gateway);
    fixture.runFor(10_000);
    assertAwaitingRestore(true);
    long dueUnixMs = fixture.getStatus().command().restoreDueUnixMs();
    assertThat(fixture.waitForCommand()).isBetween(9_500L, 18_500L);
    Decision restore = fixture.commands.getLast();
    assertThat(restore.justification().cause()).isEqualTo(Cause.RESTORE_AFTER);
    assertThat(restore.decidedUnixMs()).isBetween(dueUnixMs - 10, dueUnixMs + 1_200);
  }

  /** The sum with the former 500 W is first 850 W, and then 780 W. */
  @ParameterizedTest
  @CsvSource({
    "region/R1, none",
    "region/R1, failover",
    "region/R1, restart",
    "region/R1, move",
    "transformer/T3, move"
  })
  void aMeterAtZeroCountsWithItsPowerAtTheShed(String view, String fault) {
    if (view.equals(REGION)) {
      fixture.startGateway(0, 30, 0, "");
    }
    Gateway others = fixture.startGateway(30, 37, 100, "");
    Gateway vacant = fixture.startGateway(37, 38, 5_000, "");
    Gateway switched = fixture.startGateway(38, 40, 250, "");
    vacant.powerW = 0;
    fixture.applyPowerRule(view, 0);
    fixture.runFor(1_000);
    switched.powerW = 0;
    others.powerW = 50;
    fixture.runFor(1_000);
    injectFault(fault);
    fixture.runFor(10_000);
    assertAwaitingRestore(true);
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.DEPENDS_ON_SHED);

    others.powerW = 40;
    assertThat(fixture.waitForCommand()).isLessThan(2_000);
    assertThat(fixture.commands.getLast().justification())
        .isEqualTo(Justification.createForCondition(800, 780));
  }

  @ParameterizedTest
  @CsvSource({"2, none", "19, none", "2, failover", "19, restart", "19, move"})
  void aPartialShedIsRestoredOnlyAfterTheTimeout(long remainingPowerW, String fault) {
    fixture.shedEffectMs = 3_000;
    fixture.restoreAfterMs = 40_000;
    Gateway gateway = shedRegion();
    fixture.runFor(2_500);
    gateway.powerW = remainingPowerW;
    fixture.runFor(10_000);
    injectFault(fault);
    fixture.runFor(10_000);
    assertAwaitingRestore(true);
    fixture.waitForCommand();
    assertThat(fixture.commands.getLast().justification().cause()).isEqualTo(Cause.RESTORE_AFTER);
  }

  /** The shed takes 400 W, so the sum with it is first 840 W, and then 760 W. */
  @Test
  void aFallAfterTheEffectOfAShedRestores() {
    fixture.shedEffectMs = 3_000;
    Gateway gateway = shedRegion();
    gateway.powerW = 190;
    fixture.runFor(11_000);
    injectFault("failover");
    gateway.powerW = 11;
    fixture.runFor(6_000);
    assertAwaitingRestore(true);
    gateway.powerW = 9;
    assertThat(fixture.waitForCommand()).isLessThan(3_000);
    assertThat(fixture.commands.getLast().justification())
        .isEqualTo(Justification.createForCondition(800, 760));
  }

  /**
   * The receiver takes 500 W of 1,200 W in two steps, long after {@code shed_effect_ms}. {@code
   * sign} -1 mirrors the rule.
   */
  @ParameterizedTest
  @CsvSource({"1, none", "-1, failover"})
  void aLateEffectDoesNotJustifyTheRestore(int sign, String fault) {
    fixture.shedEffectMs = 3_000;
    Gateway others = fixture.startGateway(0, 30, sign * 20, "");
    Gateway switched = fixture.startGateway(30, 40, sign * 60, "");
    fixture.applyRule(REGION, "power_w", sign * 1_000L, sign * 800L, 1_000);
    fixture.waitForCommand();
    injectFault(fault);
    fixture.runFor(12_000);
    switched.powerW = sign * 35;
    fixture.runFor(2_000);
    switched.powerW = sign * 10;
    fixture.runFor(11_000);
    assertAwaitingRestore(true);

    others.powerW = sign * 5;
    fixture.waitForCommand();
    assertThat(fixture.commands.getLast().justification())
        .isEqualTo(Justification.createForCondition(sign * 800L, sign * 750L));
  }

  /** The readings equal those of a fall in the demand, which must restore. */
  @Test
  void aLateSecondStageDoesNotJustifyTheRestore() {
    fixture.shedEffectMs = 1_000;
    Gateway gateway = shedRegion();
    gateway.powerW = 190;
    fixture.runFor(10_000);
    gateway.powerW = 5;
    fixture.runFor(3_000);
    KnownIssue.expectFailure(
        "RESTORE", () -> assertThat(fixture.listActions()).containsOnly(Action.SHED));
  }

  /** The voltages equal those of a recovery that the shed has not caused, which must restore. */
  @Test
  void aLateEffectOnAVoltageDoesNotJustifyTheRestore() {
    fixture.shedEffectMs = 1_000;
    Gateway gateway = fixture.startGateway(0, 10, 200, "");
    gateway.voltageMv = 190_000;
    fixture.applyRule("transformer/T0", "min_voltage_mv", 207_000, 215_000, 1_000);
    fixture.waitForCommand();
    fixture.runFor(10_000);
    gateway.powerW = 150;
    gateway.voltageMv = 230_000;
    fixture.runFor(3_000);
    KnownIssue.expectFailure(
        "RESTORE", () -> assertThat(fixture.listActions()).containsOnly(Action.SHED));
  }

  @ParameterizedTest
  @CsvSource({"region/R1, min_voltage_mv", "meter/M39, voltage_mv"})
  void onlyARecoveryAfterTheEffectOfAShedRestoresAVoltage(String view, String field) {
    fixture.shedEffectMs = 3_000;
    Gateway gateway = fixture.startGateway(0, 40, 200, "");
    gateway.voltageMv = 190_000;
    fixture.applyRule(view, field, 207_000, 215_000, 1_000);
    fixture.waitForCommand();
    gateway.powerW = 150;
    gateway.voltageMv = 230_000;
    fixture.runFor(15_000);
    assertAwaitingRestore(true);
    gateway.voltageMv = 190_000;
    fixture.runFor(3_000);
    gateway.voltageMv = 230_000;
    assertThat(fixture.waitForCommand()).isLessThan(3_000);
  }

  /**
   * The shed takes 500 W from five meters. {@code sign} -1 mirrors the rule, for a curtailment. A
   * later fall of 500 W, also below 0 W, is not the shed's.
   */
  @ParameterizedTest
  @CsvSource({"10, 1, none", "0, 1, failover", "-20, 1, move", "10, -1, none", "-20, -1, restart"})
  void aFallBelowZeroDoesNotJustifyTheRestore(long switchedPowerW, int sign, String fault) {
    fixture.shedEffectMs = 3_000;
    fixture.startGateway(0, 30, 0, "");
    Gateway others = fixture.startGateway(30, 35, sign * (220 - switchedPowerW), "");
    Gateway switched = fixture.startGateway(35, 40, sign * switchedPowerW, "");
    fixture.applyRule(REGION, "power_w", sign * 1_000L, sign * 800L, 1_000);
    fixture.waitForCommand();
    switched.powerW -= sign * 100L;
    fixture.runFor(11_000);
    injectFault(fault);
    fixture.runFor(10_000);
    assertAwaitingRestore(true);

    switched.powerW -= sign * 50L;
    others.powerW -= sign * 50L;
    fixture.waitForCommand();
    assertThat(fixture.commands.getLast().justification())
        .isEqualTo(Justification.createForCondition(sign * 800L, sign * 600L));
  }

  private Gateway startSlowMeters(long powerW) {
    Gateway gateway = startSlowMeters(powerW, "");
    gateway.periodMs = 30_000;
    return gateway;
  }

  private Gateway startSlowMeters(long powerW, String feed) {
    fixture.shedEffectMs = 3_000;
    fixture.maxClockLagMs = 40_000;
    fixture.reportIntervalsS =
        IntStream.range(0, 10).boxed().collect(Collectors.toMap(meter -> "M" + meter, _ -> 30));
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    Gateway gateway = fixture.startGateway(0, 10, powerW, feed);
    fixture.runFor(1_000);
    return gateway;
  }

  /** The meters stay live for 90 s, and their values are unproven after 40 s. */
  @Test
  void aTimedRestoreWaitsForOverdueSlowMetersAfterTheirFeedReturns() {
    fixture.restoreAfterMs = 20_000;
    Gateway gateway = startSlowMeters(130, "feed");
    fixture.applyPowerRule("transformer/T0", 1_000);
    fixture.waitForCommand();
    gateway.powerW = 60;
    fixture.runFor(3_000);
    gateway.running = false;
    fixture.runFor(42_000);

    gateway.heartbeatsOnly = true;
    gateway.running = true;
    fixture.runFor(8_000);

    assertAwaitingRestore(true);
    assertThat(fixture.waitForCommand()).isBetween(27_000L, 31_000L);
  }

  /** The shed takes 700 W of 1,300 W, and the rest later falls to 50 W. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "failover"})
  void theFirstReadingOfASlowMeterShowsTheEffectOfTheShed(String fault) {
    Gateway gateway = startSlowMeters(130);
    fixture.applyPowerRule("transformer/T0", 1_000);
    fixture.waitForCommand();
    gateway.powerW = 60;
    fixture.runFor(15_000);
    injectFault(fault);
    fixture.runFor(55_000);
    assertAwaitingRestore(true);
    gateway.powerW = 5;
    fixture.waitForCommand();
    assertThat(fixture.commands.getLast().justification())
        .isEqualTo(Justification.createForCondition(800, 750));
  }

  @ParameterizedTest
  @CsvSource({"transformer/T0, min_voltage_mv", "meter/M0, voltage_mv"})
  void aSlowMetersOldVoltageDoesNotShowThatTheShedHadNoEffect(String view, String field) {
    Gateway gateway = startSlowMeters(130);
    gateway.voltageMv = 190_000;
    fixture.applyRule(view, field, 207_000, 215_000, 1_000);
    fixture.waitForCommand();
    gateway.voltageMv = 230_000;
    fixture.runFor(45_000);
    assertAwaitingRestore(true);
  }

  @Test
  void theTimeoutWaitsForSlowMetersAfterTheirFeedReturns() {
    fixture.restoreAfterMs = 5_000;
    Gateway slow = startSlowMeters(130);
    slow.running = false;
    Gateway gateway = fixture.startGateway(0, 10, 130, "feed");
    gateway.sequence = 1_000;
    fixture.applyPowerRule("transformer/T0", 1_000);
    fixture.waitForCommand();
    gateway.running = false;
    fixture.runFor(100_000);
    gateway.heartbeatsOnly = true;
    gateway.running = true;
    fixture.runFor(29_000);
    gateway.heartbeatsOnly = false;
    fixture.runFor(15_000);
    assertAwaitingRestore(false);
  }

  private void injectFault(String fault) {
    switch (fault) {
      case "failover" -> {
        fixture.findOwner(REGION).kill();
        fixture.findOwner("transformer/T3").kill();
      }
      case "restart" -> {
        fixture.cluster.listNodes().forEach(SimulatedNode::kill);
        fixture.cluster.listNodes().forEach(SimulatedNode::start);
      }
      case "move" -> {
        fixture.sites[3] = "a";
        fixture.cluster.waitForResult(fixture.startTopologyChange());
      }
      default -> {}
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"failover", "move"})
  void theTimeoutContinuesAtANewOwner(String fault) {
    fixture.restoreAfterMs = 20_000;
    Gateway gateway = fixture.startGateway(0, 40, 200, "");
    fixture.applyPowerRule("transformer/T3", 1_000);
    fixture.waitForCommand();
    gateway.powerW = 0;
    fixture.runFor(10_000);
    injectFault(fault);
    fixture.waitForCommand();
    assertThat(fixture.attemptTimesMs.getLast() - fixture.attemptTimesMs.getFirst())
        .isBetween(20_000L, 24_000L);
  }

  @ParameterizedTest
  @CsvSource({
    "region/R1, overloaded_transformer_count, 2, 1, 200, 230000",
    "region/R1, min_voltage_mv, 207000, 215000, 200, 190000",
    "region/R1, power_w, -1000, -800, -200, 230000",
    "meter/M39, power_w, 100, 80, 200, 230000"
  })
  void noFieldIsRestoredByItsOwnShed(
      String view,
      String field,
      long threshold,
      long restoreThreshold,
      long powerW,
      long voltageMv) {
    fixture.ratingVa = 1_000;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.startGateway(0, 10, 10, "");
    Gateway switched = fixture.startGateway(10, 40, powerW, "feed");
    switched.voltageMv = voltageMv;
    fixture.applyRule(view, field, threshold, restoreThreshold, 1_000);
    fixture.waitForCommand();
    sendLastGasps(switched);
    fixture.runFor(15_000);
    assertAwaitingRestore(true);

    switched.powerW = 10;
    switched.voltageMv = 230_000;
    switched.heartbeatsOnly = false;
    assertThat(fixture.waitForCommand()).isLessThan(3_500);
  }

  @Test
  void theTimeoutRestoresNothingDuringAnOverload() {
    fixture.restoreAfterMs = 3_000;
    Gateway others = fixture.startGateway(0, 30, 100, "");
    Gateway switched = fixture.startGateway(30, 40, 100, "");
    fixture.applyPowerRule(REGION, 1_000);
    fixture.waitForCommand();
    switched.powerW = 0;
    fixture.runFor(10_000);
    assertAwaitingRestore(false);
    others.powerW = 30;
    assertThat(fixture.waitForCommand()).isBetween(3_000L, 5_500L);
  }

  @Test
  void theTimeoutRestoresNothingWhileTheViewIsStale() {
    fixture.restoreAfterMs = 5_000;
    Gateway gateway = shedRegion();
    sendLastGasps(gateway);
    gateway.running = false;
    fixture.runFor(20_000);
    assertAwaitingRestore(true);
    gateway.running = true;
    // The supply may be back, which the meters have one silence timeout to report.
    assertThat(fixture.waitForCommand()).isBetween(6_000L, 8_500L);
  }

  @Test
  void anOperatorRestoresAStaleViewOnce() {
    sendLastGasps(shedRegion());
    fixture.cluster.getNetwork().isolate("b");
    fixture.runFor(3_000);
    Decision decision = fixture.restoreRule("rule", true);
    fixture.runFor(500);
    assertThat(fixture.commands.getLast().id()).isEqualTo(decision.id());
    assertThat(decision.evidence().status()).isEqualTo(ViewStatus.STALE);
    assertThat(decision.justification())
        .extracting(Justification::cause, Justification::operator, Justification::reason)
        .containsExactly(Cause.OPERATOR, "dispatcher", "the cable is repaired");
    assertThatThrownBy(() -> fixture.restoreRule("rule", true))
        .hasMessageContaining("is restored already");
    assertThatThrownBy(() -> fixture.restoreRule("other", true))
        .hasMessageContaining("[b] did not answer");
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 3000"})
  void aShedThatARollbackLosesDoesNotJustifyItsRestore(long remainingPowerW, long shedEffectMs) {
    fixture.shedEffectMs = shedEffectMs;
    Gateway gateway = fixture.startGateway(0, 40, 10, "");
    fixture.applyPowerRule(REGION, 1_000);
    var images = fixture.captureImages("a");
    gateway.powerW = 200;
    fixture.waitForCommand();
    gateway.powerW = remainingPowerW;
    fixture.runFor(3_000);
    fixture.rollBackSite("a", images);
    fixture.runFor(15_000);
    assertAwaitingRestore(true);
  }

  /** The receiver executes both sheds, but the first expires unconfirmed. */
  @Test
  void aRepeatedShedKeepsThePowerOfTheFirst() {
    fixture.webhookFailure = "status 500";
    Gateway others = fixture.startGateway(0, 30, 100, "");
    Gateway switched = fixture.startGateway(30, 40, 100, "");
    fixture.applyPowerRule(REGION, 1_000);
    fixture.waitForCommand();
    switched.powerW = 0;
    fixture.runFor(5_500);
    fixture.webhookFailure = "";
    fixture.waitForCommand();
    others.powerW = 1;
    fixture.runFor(5_000);
    assertAwaitingRestore(true);
  }
}
