package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.RuleStatus.Phase;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command needs a proven value, which each partition computes from one of its versions. */
final class ProvenValueTest {
  /** Unproven, but too little to hold a meter. */
  private static final long DELAY_MS = 30_000;

  private final RuleFixture fixture = new RuleFixture();

  /** The proven load is 950 W. The unproven one changes between each scan and the rule's rows. */
  @ParameterizedTest
  @CsvSource({"0, false", "39, false", "0, true", "39, true"})
  void anUnprovenValueThatChangesDuringAScanCausesNoCommand(
      int meter, boolean alternatesWithBackfill) {
    Gateway current = fixture.startGateway(1, 39, 25, "");
    Gateway delayed = fixture.startGateway(meter, meter + 1, 10, "", true, DELAY_MS);
    fixture.applyPowerRule(REGION, 0);
    fixture
        .cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("b")),
            _ -> PathConditions.withDelay(40 * RuleFixture.MS));
    Random random = new Random(1);
    for (int round = 0; round < 600; round++) {
      delayed.backfill = alternatesWithBackfill && random.nextBoolean();
      delayed.stopAfterReading(30_000 - 300L * (round % 100));
      fixture.runFor(random.nextLong(5, 60));
    }
    assertThat(fixture.commands).isEmpty();

    current.powerW = 27;
    assertThat(fixture.waitForCommand()).isLessThan(1_000);
    assertThat(fixture.commands.getFirst().justification())
        .isEqualTo(Justification.createForCondition(1_000, 38 * 27));
  }

  /** The slow meter stays live, but its 500 W may have ended long ago. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2_000})
  void noCommandRestsOnAMeterWithALongReportInterval(long holdMs) {
    fixture.reportIntervalsS = Map.of("M0", 900);
    fixture.acceptUnproven = true;
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    fixture.cluster.waitUntil("the change", 30_000 * RuleFixture.MS, change::isDone);
    Gateway current = fixture.startGateway(1, 40, 25, "");
    fixture.applyPowerRule(REGION, holdMs);
    fixture.startGateway(0, 1, 10, "").stopAfterReading(500);
    fixture.runFor(20_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(1);

    current.powerW = 27;
    assertThat(fixture.waitForCommand()).isLessThan(holdMs + 1_500);
  }

  /** A rule waits for the next reading of a 5-second meter, as it does without the interval. */
  @Test
  void aMeterThatReportsWithinTheSilenceTimeoutIsProven() {
    Gateway slow = startSlowMeter(5);
    fixture.applyPowerRule(REGION, 2_000);
    slow.stopAfterReading(500);
    fixture.runFor(20_000);
    assertThat(fixture.commands).isEmpty();

    slow.running = true;
    assertThat(fixture.waitForCommand()).isBetween(5_000L, 11_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2_000})
  void aRuleActsOnASlowMeterUpToTheAgeThatItAccepts(long holdMs) {
    fixture.maxClockLagMs = 40_000;
    Gateway slow = startSlowMeter(30);
    slow.stopAfterReading(500);
    fixture.runFor(40_000);
    fixture.applyPowerRule(REGION, holdMs);
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(1);

    slow.stopAfterReading(500);
    assertThat(fixture.waitForCommand()).isBetween(holdMs, holdMs + 1_500);
  }

  /**
   * The proven load is 925 W. M0 freezes at a spike, M1 has an unproven one, and then M2 freezes
   * too.
   */
  @Test
  void anOutdatedValueDoesNotStandInForAnEarlierUnprovenOne() {
    fixture.reportIntervalsS = Map.of("M0", 5);
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    fixture.cluster.waitUntil("the change", 30_000 * RuleFixture.MS, change::isDone);
    fixture.startGateway(3, 40, 25, "");
    Gateway slow = fixture.startGateway(0, 1, 1, "");
    Gateway delayed = fixture.startGateway(1, 2, 1, "", true, DELAY_MS);
    Gateway last = fixture.startGateway(2, 3, 1, "");
    fixture.applyPowerRule(REGION, 2_000);
    fixture.runFor(2_000);

    slow.stopAfterReading(500);
    fixture.runFor(2_000);
    delayed.stopAfterReading(500);
    fixture.runFor(3_500);
    last.stopAfterReading(500);
    fixture.runFor(200);
    delayed.stopAfterReading(1);
    fixture.runFor(20_000);

    assertThat(fixture.commands).isEmpty();
  }

  /** Returns the gateway of M0. The other meters draw 975 W. */
  private Gateway startSlowMeter(int intervalS) {
    fixture.reportIntervalsS = Map.of("M0", intervalS);
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    fixture.cluster.waitUntil("the change", 30_000 * RuleFixture.MS, change::isDone);
    fixture.startGateway(1, 40, 25, "");
    Gateway slow = fixture.startGateway(0, 1, 10, "");
    slow.periodMs = 1_000L * intervalS;
    return slow;
  }

  /** The scan of a former hold waits for site b while the second hold needs the unproven value. */
  @Test
  void aHoldDoesNotCountTheTimeBeforeItsFirstScan() {
    fixture.startGateway(1, 40, 25, "");
    Gateway delayed = fixture.startGateway(0, 1, 10, "", true, DELAY_MS);
    fixture.applyPowerRule(REGION, 2_000);
    fixture.runFor(3_000);
    SimulatedNetwork.Rule cut = fixture.cluster.getNetwork().isolate("b");
    for (long powerW : new long[] {100, 10, 100}) {
      delayed.stopAfterReading(powerW);
      fixture.runFor(50);
    }
    fixture.runFor(450);
    delayed.timestampAgeMs = 0;
    delayed.stopAfterReading(100);
    delayed.running = true;
    cut.remove();
    assertThat(fixture.waitForCommand()).isGreaterThanOrEqualTo(2_000);
  }

  /** With {@code sign} -1, the rule limits an export. */
  @ParameterizedTest
  @ValueSource(longs = {1, -1})
  void anUnprovenValueCountsWhereItOpposesACommand(long sign) {
    Gateway current = fixture.startGateway(0, 39, sign * 30, "");
    Gateway delayed = fixture.startGateway(39, 40, sign * -500, "", true, DELAY_MS);
    fixture.applyRule(REGION, "power_w", sign * 1_000, sign * 800, 0);
    fixture.runFor(3_000);
    assertThat(fixture.commands).isEmpty();
    current.powerW = sign * 40;
    fixture.waitForCommand();

    delayed.powerW = sign * 500;
    fixture.runFor(1_000);
    current.powerW = sign * 10;
    fixture.runFor(3_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    current.powerW = sign * 25;
    fixture.runFor(1_000);
    delayed.powerW = sign * -500;
    fixture.runFor(3_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);

    current.powerW = sign * 10;
    assertThat(fixture.waitForCommand()).isLessThan(1_000);
  }

  @Test
  void anUnprovenSagPreventsARestoreAndCausesNoShed() {
    Gateway current = fixture.startGateway(0, 39, 10, "");
    Gateway delayed = fixture.startGateway(39, 40, 10, "", true, DELAY_MS);
    delayed.voltageMv = 190_000;
    fixture.applyRule(REGION, "min_voltage_mv", 207_000, 215_000, 1_000);
    fixture.runFor(4_000);
    assertThat(fixture.commands).isEmpty();
    current.voltageMv = 200_000;
    fixture.waitForCommand();
    assertThat(fixture.commands.getFirst().evidence().value()).isEqualTo(190_000);
    assertThat(fixture.commands.getFirst().justification().provenValue()).isEqualTo(200_000);

    current.voltageMv = 230_000;
    fixture.runFor(4_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    delayed.voltageMv = 220_000;
    assertThat(fixture.waitForCommand()).isBetween(1_000L, 2_500L);
  }

  @ParameterizedTest
  @CsvSource({"20000, 0, true", "-20000, 0, true", "0, 20000, false", "0, -20000, false"})
  void theMeasuredTimeReplacesTheTimestampAsProof(
      long timestampAgeMs, long measuredAgeMs, boolean proven) {
    Gateway gateway = fixture.startGateway(0, 40, 10, "", true, timestampAgeMs);
    gateway.measuredAgeMs = measuredAgeMs;
    fixture.applyPowerRule(REGION, 1_000);
    gateway.powerW = 200;
    fixture.runFor(2_500);
    assertThat(fixture.commands).hasSize(proven ? 1 : 0);
  }

  @Test
  void lateLastGaspsDoNotBlockAShedThatProvenValuesJustify() {
    Gateway dark = fixture.startGateway(0, 30, 10, "feed");
    Gateway others = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(REGION, 1_000);
    dark.heartbeatsOnly = true;
    fixture.runFor(9_000);
    dark.timestampAgeMs = 8_000;
    dark.voltageMv = 0;
    dark.heartbeatsOnly = false;
    dark.stopAfterReading(0);
    dark.heartbeatsOnly = true;
    dark.running = true;
    fixture.runFor(7_000);
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(30);
    others.powerW = 200;
    assertThat(fixture.waitForCommand()).isBetween(1_000L, 2_500L);
  }

  @Test
  void anIdleRuleCountsItsUnprovenSources() {
    fixture.startGateway(0, 37, 10, "");
    Gateway delayed = fixture.startGateway(37, 40, 10, "", true, DELAY_MS);
    fixture.applyPowerRule(REGION, 1_000);
    fixture.runFor(500);
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(3);
    assertThat(fixture.getStatus().phase()).isEqualTo(Phase.IDLE);
    assertThat(fixture.listStatusProblems()).isEmpty();
    delayed.timestampAgeMs = 0;
    fixture.runFor(3_000);
    assertThat(fixture.getStatus().unprovenSourceCount()).isZero();
  }
}
