package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A saved value that may be a code for "no data" justifies no command. M39 sends it. */
final class NoDataCodeRuleTest {
  private final RuleFixture fixture = new RuleFixture();
  private final Gateway others = fixture.startGateway(0, 39, 10, "");
  private final Gateway faulty = fixture.startGateway(39, 40, 10, "");

  /** 65,400 W is an export of 136 W that was read as unsigned. */
  @ParameterizedTest
  @CsvSource({
    "region/R1, power_w, 20000, 65535, 0",
    "region/R1, power_w, 20000, 32767, 2000",
    "transformer/T3, load_percent, 80, 65400, 2000",
    "meter/M39, power_w, 20000, 99999, 0",
    "region/R1, overloaded_transformer_count, 0, 655350, 2000"
  })
  void aPowerCodeCausesNoShed(String view, String field, long threshold, long codeW, long holdMs) {
    fixture.ratingVa = 50_000;
    fixture.acceptUnproven = true;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.applyRule(view, field, threshold, threshold - 1, holdMs);
    faulty.powerW = codeW;
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.getStatus().value()).isGreaterThan(threshold);
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.NO_DATA_CODE);
    faulty.powerW = 60_000;
    assertThat(fixture.waitForCommand()).isBetween(holdMs, holdMs + 1_500);
  }

  @Test
  void aCodeDoesNotDelayAShedThatOtherMetersJustify() {
    fixture.applyPowerRule(REGION, 2_000);
    faulty.powerW = 65_535;
    fixture.runFor(3_000);
    others.powerW = 100;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 3_500L);
    assertThat(fixture.commands.getFirst().justification().provenValue()).isEqualTo(3_900);
  }

  @Test
  void aPowerCodeDoesNotBlockARuleOnTheVoltage() {
    fixture.applyRule(REGION, "min_voltage_mv", 207_000, 215_000, 1_000);

    faulty.powerW = 65_535;
    faulty.voltageMv = 190_000;

    assertThat(fixture.waitForCommand()).isLessThan(2_500);
  }

  @ParameterizedTest
  @CsvSource({"power_w, 1000, 800", "min_voltage_mv, 207000, 215000"})
  void aCodeLeavesTheRestoreToTheTimer(String field, long threshold, long restoreThreshold) {
    fixture.restoreAfterMs = 5_000;
    fixture.applyRule(REGION, field, threshold, restoreThreshold, 500);
    others.powerW = 100;
    others.voltageMv = 190_000;
    fixture.waitForCommand();

    faulty.powerW = 65_535;
    faulty.voltageMv = 65_535;
    fixture.runFor(10_000);
    assertThat(fixture.commands).hasSize(1);
    others.powerW = 10;
    others.voltageMv = 230_000;

    assertThat(fixture.waitForCommand()).isBetween(5_000L, 10_000L);
    assertThat(fixture.commands.getLast().justification().cause()).isEqualTo(Cause.RESTORE_AFTER);
  }

  @Test
  void aVoltageCodeBlocksOnlyARuleOnTheVoltage() {
    faulty.voltageMv = 65_535;
    fixture.applyRule(REGION, "min_voltage_mv", 207_000, 215_000, 1_000);
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    fixture.applyPowerRule(REGION, 1_000);
    faulty.powerW = 5_000;
    assertThat(fixture.waitForCommand()).isLessThan(2_500);
  }
}
