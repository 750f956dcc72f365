package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A shed that follows another one without a confirmed restore between. */
final class RepeatedShedTest {
  private static final String VIEW = "transformer/T0";

  private final RuleFixture fixture = new RuleFixture();
  private final Gateway gateway = fixture.startGateway(0, 10, 10, "");

  private void shedManually() {
    OperatorRequest request = new OperatorRequest("rule", null, "alice", "oil temperature alarm");
    fixture.cluster.waitForResult(
        fixture.createOperations("a").decideAction(request, Action.SHED, true));
  }

  private void setPower(long powerW, long durationMs) {
    gateway.powerW = powerW;
    fixture.runFor(durationMs);
  }

  private long countOwnRestores() {
    return fixture.commands.stream()
        .filter(command -> command.action() == Action.RESTORE)
        .filter(command -> command.justification().cause() != Cause.OPERATOR)
        .count();
  }

  /** The first shed takes 30 W from each meter, and the second one nothing. */
  @ParameterizedTest
  @ValueSource(strings = {"restart", "rejected restore", "unconfirmed shed"})
  void aSecondShedKeepsTheReductionOfTheFirst(String cause) {
    fixture.shedEffectMs = 2_000;
    fixture.applyPowerRule(VIEW, 500);
    fixture.webhookFailure = cause.equals("unconfirmed shed") ? "no answer" : "";
    gateway.powerW = 120;
    fixture.waitForCommand();
    setPower(90, 25_000);
    if (cause.equals("restart")) {
      fixture.rollBackSite("a", fixture.captureImages("a"));
    } else if (cause.equals("rejected restore")) {
      fixture.webhookFailure = "status 409";
      fixture.restoreRule("rule", true);
      fixture.runFor(7_000);
    }
    fixture.webhookFailure = "";
    fixture.commands.clear();
    setPower(130, 30_000);
    setPower(75, 5_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);

    setPower(45, 3_000);
    assertThat(fixture.commands.getLast().justification().provenValue()).isEqualTo(750);
  }

  @Test
  void aSecondShedDoesNotReplaceALostBaseline() {
    fixture.shedEffectMs = 2_000;
    fixture.restoreAfterMs = 20_000;
    fixture.applyPowerRule(RuleFixture.REGION, 500);
    fixture.startGateway(10, 40, 1, "");
    fixture.runFor(2_000);
    var images = fixture.captureImages("a");
    gateway.powerW = 160;
    fixture.waitForCommand();
    setPower(130, 3_000);
    fixture.rollBackSite("a", images);
    fixture.runFor(30_000);
    setPower(75, 10_000);
    assertThat(fixture.listActions()).hasSizeGreaterThan(1).containsOnly(Action.SHED);
    fixture.waitForCommand();
    assertThat(fixture.commands.getLast().justification().cause()).isEqualTo(Cause.RESTORE_AFTER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSupersededRestoreEndsAManualShedIfItIsConfirmed(boolean confirmed) {
    fixture.shedEffectMs = 2_000;
    fixture.applyPowerRule(VIEW, 500);
    shedManually();
    fixture.runFor(1_000);
    fixture.answerDelayMs = 3_000;
    fixture.webhookFailure = confirmed ? "" : "status 409";
    fixture.restoreRule("rule", true);
    setPower(200, 3_500);
    fixture.webhookFailure = "";
    fixture.answerDelayMs = 5;
    setPower(170, 20_000);
    setPower(10, 3_000);
    assertThat(countOwnRestores()).isEqualTo(confirmed ? 1 : 0);
    String restoreId = fixture.commands.get(1).id();
    assertThat(fixture.listDecisions())
        .filteredOn(decision -> decision.id().equals(restoreId))
        .extracting(Decision::delivery)
        .containsExactly(confirmed ? Delivery.CONFIRMED : Delivery.NOT_CONFIRMED);
  }

  /** The restore expires, is superseded, or is superseded before its owner fails. */
  @ParameterizedTest
  @CsvSource({"8000, false", "0, false", "0, true"})
  void theRulesOwnShedEndsAManualOneWhoseRestoreHasNoAnswer(long delayMs, boolean failsOver) {
    fixture.applyPowerRule(VIEW, 500);
    shedManually();
    fixture.runFor(1_000);
    fixture.webhookFailure = "no answer";
    fixture.failedDelivery = Delivery.NOT_CONFIRMED;
    fixture.answerDelayMs = failsOver ? 30_000 : 5;
    fixture.restoreRule("rule", true);
    fixture.runFor(delayMs);
    assertThat(countOwnRestores()).isZero();

    setPower(200, 3_000);
    fixture.webhookFailure = "";
    fixture.answerDelayMs = 5;
    if (failsOver) {
      fixture.findOwner(VIEW).kill();
    }
    fixture.runFor(3_000);
    setPower(10, 3_000);

    assertThat(countOwnRestores()).isOne();
  }

  @Test
  void aLateConfirmationDoesNotEndALaterManualShed() {
    fixture.applyPowerRule(VIEW, 500);
    shedManually();
    fixture.runFor(1_000);
    fixture.answerDelayMs = 3_000;
    fixture.restoreRule("rule", true);
    fixture.runFor(500);
    shedManually();
    fixture.runFor(15_000);
    assertThat(countOwnRestores()).isZero();
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.MANUAL_RESTORE);
  }
}
