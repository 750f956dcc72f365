package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new owner must not count the parts of a logged hold that depended on old values. */
final class InheritedHoldTest {
  private static final long DAY_MS = 86_400_000;

  private final RuleFixture fixture = new RuleFixture();

  private void changeOwner(boolean killsOwner) {
    if (killsOwner) {
      fixture.findOwner(RuleFixture.REGION).kill();
    } else {
      fixture.transferOwnership("a", RuleFixture.REGION);
    }
  }

  /** Without the spike and the delayed meter, the load is 380 W. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 400", "true, 0", "true, 400"})
  void aFrozenSpikeAndAnEarlierDelayedValueDoNotPassAHold(boolean killsOwner, long delayMs) {
    fixture.startGateway(2, 39, 10, "");
    RuleFixture.Gateway firstSpike = fixture.startGateway(0, 1, 10, "");
    RuleFixture.Gateway secondSpike = fixture.startGateway(1, 2, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(39, 40, 10, "", true, DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 2_000);
    firstSpike.stopAfterReading(5_000);
    delayed.powerW = 2_000;
    fixture.runFor(5_000);
    secondSpike.stopAfterReading(5_000);
    delayed.powerW = 10;
    fixture.runFor(delayMs);
    changeOwner(killsOwner);
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
  }

  /** Scans fail while site b elects an owner, so none finds the unproven spike. */
  @ParameterizedTest
  @ValueSource(longs = {400, 600, 800})
  void anUnprovenSpikeBetweenTwoScansCoversNoFrozenSpike(long durationMs) {
    fixture.startGateway(2, 30, 10, "");
    RuleFixture.Gateway spike = fixture.startGateway(0, 1, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(1, 2, 10, "", true, 30_000);
    fixture.applyPowerRule(RuleFixture.REGION, 100);
    spike.stopAfterReading(5_000);
    fixture.runFor(1_000);
    fixture.findOwner("transformer/T3").losePower();
    fixture.runFor(100);
    delayed.powerW = 5_000;
    fixture.runFor(durationMs);
    delayed.powerW = 10;
    fixture.runFor(8_000);
    assertThat(fixture.commands).isEmpty();
  }

  /** Once no meter is delayed, scans confirm samples by records that contain the delayed values. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDelayThatHasEndedConfirmsNoPartOfAHold(boolean killsOwner) {
    RuleFixture.Gateway others = fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway spike = fixture.startGateway(0, 1, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(39, 40, 10, "", true, 30_000);
    fixture.applyPowerRule(RuleFixture.REGION, 8_000);
    spike.stopAfterReading(5_000);
    delayed.powerW = 2_000;
    fixture.runFor(3_000);
    others.powerW = 100;
    delayed.timestampAgeMs = 0;
    fixture.runFor(2_000);
    changeOwner(killsOwner);
    assertThat(2_000 + fixture.waitForCommand()).isBetween(8_000L, 14_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnneededDelayedMeterDoesNotRestartAHold(boolean killsOwner) {
    RuleFixture.Gateway others = fixture.startGateway(0, 39, 10, "");
    fixture.startGateway(39, 40, 500, "", true, DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 8_000);
    others.powerW = 30;
    fixture.runFor(5_000);
    changeOwner(killsOwner);
    assertThat(5_000 + fixture.waitForCommand()).isBetween(8_000L, 11_000L);
  }
}
