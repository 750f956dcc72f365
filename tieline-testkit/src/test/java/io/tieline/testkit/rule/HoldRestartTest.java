package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.testkit.issue.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of sources that a condition does not need must not restart its hold. */
final class HoldRestartTest {
  private final RuleFixture fixture = new RuleFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMeterThatChangesToALostFeedDoesNotRestartAHold(boolean changesOwner) {
    RuleFixture.Gateway others = fixture.startGateway(0, 38, 10, "main");
    fixture.startGateway(38, 39, 0, "lagging").lagging = true;
    RuleFixture.Gateway roaming = fixture.startGateway(39, 40, 0, "", false, 0);
    fixture.applyPowerRule(RuleFixture.REGION, 10_000);
    fixture.runFor(15_000);
    others.powerW = 100;
    fixture.runFor(6_000);
    if (changesOwner) {
      fixture.findOwner("transformer/T3").kill();
    }
    fixture.runFor(2_000);
    roaming.running = false;
    fixture.startGateway(39, 40, 0, "lagging", false, 0).lagging = true;
    assertThat(fixture.waitForCommand()).isLessThan(5_000);
  }

  @Test
  void retiringTheFeedOfALastGaspDoesNotRestartAHold() {
    RuleFixture.Gateway others = fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway dark = fixture.startGateway(39, 40, 0, "dark");
    dark.voltageMv = 0;
    fixture.applyPowerRule(RuleFixture.REGION, 10_000);
    dark.heartbeatsOnly = true;
    fixture.runFor(20_000);
    others.powerW = 100;
    fixture.runFor(8_000);
    dark.running = false;
    new FeedAdministration(fixture.cluster.createAdminClient("b").getControlClient())
        .retireFeed(fixture.cluster.getNewestMap("b"), "dark", report -> {});
    assertThat(fixture.waitForCommand()).isLessThan(3_500);
  }

  /** The margin of 170 W is below the silent meter's power, and no further meter may be held. */
  @ParameterizedTest
  @CsvSource({"0, 7000", "0, 9000", "39, 7000", "39, 9000"})
  void aNewOwnerDoesNotSubtractAHeldMeterAgain(int meter, long failoverDelayMs) {
    RuleFixture.Gateway others =
        fixture.startGateway(meter == 0 ? 1 : 0, meter == 0 ? 40 : 39, 10, "");
    RuleFixture.Gateway silent = fixture.startGateway(meter, meter + 1, 300, "");
    fixture.maxHeldPercent = 3;
    fixture.applyPowerRule(RuleFixture.REGION, 15_000);
    others.powerW = 30;
    fixture.runFor(4_000);
    silent.running = false;
    fixture.runFor(failoverDelayMs);
    fixture.findOwner(RuleFixture.REGION).kill();
    assertThat(4_000 + failoverDelayMs + fixture.waitForCommand()).isBetween(15_000L, 18_000L);
  }

  @ParameterizedTest
  @CsvSource({"0, transformer/T0", "39, transformer/T3", "39, region/R1"})
  void anUnneededSpikeBeforeAChangeOfOwnerDoesNotRestartAHold(int meter, String failingView) {
    assertThat(measureDelayAfterSpike(meter, failingView, 3_000)).isBetween(9_000L, 11_999L);
  }

  /** No scan has confirmed the time of the spike before the records are lost. */
  @Test
  void anUnneededSpikeJustBeforeAChangeOfOwnerDoesNotRestartAHold() {
    long delayMs = measureDelayAfterSpike(39, "transformer/T3", 100);
    assertThat(delayMs).isBetween(9_000L, 19_000L);
    KnownIssue.expectFailure("to be less than", () -> assertThat(delayMs).isLessThan(12_000L));
  }

  @ParameterizedTest
  @CsvSource({"transformer/T3, 3000", "region/R1, 3000", "transformer/T3, 300", "region/R1, 300"})
  void aNeededSpikeBeforeAChangeOfOwnerRestartsAHold(String failingView, long failoverDelayMs) {
    RuleFixture.Gateway others = fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway spike = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 15_000);
    others.powerW = 30;
    fixture.runFor(6_000);
    spike.stopAfterReading(5_000);
    fixture.runFor(300);
    others.powerW = 10;
    fixture.runFor(400);
    others.powerW = 30;
    fixture.runFor(failoverDelayMs);
    fixture.findOwner(failingView).kill();
    assertThat(failoverDelayMs + fixture.waitForCommand()).isBetween(15_000L, 19_000L);
  }

  /** The copy shows the same margins as for a spike, but here the frozen value was needed. */
  @Test
  void aLoadThatFreezesJustBeforeAChangeOfOwnerRestartsAHold() {
    RuleFixture.Gateway others = fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway steady = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 15_000);
    steady.powerW = 5_000;
    fixture.runFor(6_000);
    others.stopAfterReading(10);
    steady.stopAfterReading(5_000);
    fixture.runFor(30);
    others.stopAfterReading(200);
    others.running = true;
    fixture.runFor(70);
    fixture.findOwner("transformer/T3").kill();
    assertThat(100 + fixture.waitForCommand()).isBetween(15_000L, 19_000L);
  }

  /** Returns the time from the spike to the command. */
  private long measureDelayAfterSpike(int meter, String failingView, long failoverDelayMs) {
    RuleFixture.Gateway others = fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway spike = fixture.startGateway(meter, meter + 1, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 15_000);
    others.powerW = 30;
    fixture.runFor(6_000);
    spike.stopAfterReading(5_000);
    fixture.runFor(failoverDelayMs);
    fixture.findOwner(failingView).kill();
    return failoverDelayMs + fixture.waitForCommand();
  }

  @Test
  void aSilentMeterDoesNotRestartAHoldOnUnreachableMeters() {
    fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway silent = fixture.startGateway(39, 40, 10, "");
    fixture.applyRule(RuleFixture.REGION, "unreachable_meter_count", 1, 5, 15_000);
    fixture.runFor(5_000);
    silent.running = false;
    assertThat(fixture.waitForCommand()).isLessThan(11_500);
  }
}
