package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule's state is what its receiver was told. */
final class ShedStateTest {
  private static final String VIEW = "transformer/T2";

  private final RuleFixture fixture = new RuleFixture();
  private final Gateway gateway = fixture.startGateway(0, 40, 200, "");

  private void applyRule(String name, String view, boolean armed) {
    replaceRules(
        List.of(
            new Rule(
                name,
                ActorAddress.parse(view),
                "power_w",
                1_000,
                800,
                1_000,
                armed,
                armed ? "http://receiver" : "",
                5_000)));
  }

  private void replaceRules(List<Rule> rules) {
    fixture.cluster.waitForResult(fixture.createAdministration().replaceRules(rules));
  }

  private void shedLoad() {
    applyRule("rule", VIEW, true);
    fixture.waitForCommand();
    fixture.runFor(100);
  }

  private Action getState() {
    return fixture.getStatus().command().state();
  }

  @Test
  void aDisarmedRuleStaysShedAndRestoresOnceItIsArmed() {
    shedLoad();
    applyRule("rule", VIEW, false);
    gateway.powerW = 10;
    fixture.runFor(5_000);
    assertThat(getState()).isEqualTo(Action.SHED);
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.DISARMED);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    applyRule("rule", VIEW, true);
    fixture.runFor(3_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
    assertThat(getState()).isEqualTo(Action.RESTORE);
  }

  @Test
  void aRenamedRuleContinuesTheShedAtEveryPointOfAMove() {
    shedLoad();
    for (int delayMs = 0; delayMs <= 1_500; delayMs += 75) {
      fixture.sites[2] = fixture.sites[2].equals("a") ? "b" : "a";
      CompletableFuture<Boolean> change = fixture.startTopologyChange();
      fixture.runFor(delayMs);
      applyRule("rule-" + delayMs, VIEW, true);
      fixture.cluster.waitForResult(change);
      assertThat(getState()).isEqualTo(Action.SHED);
      assertThat(fixture.listRules().removedRules()).isEmpty();
    }
    gateway.powerW = 10;
    fixture.waitForCommand();
    assertThat(fixture.commands).map(Decision::rule).containsExactly("rule", "rule-1500");
  }

  private static Rule createStage(String name, long threshold) {
    return new Rule(
        name,
        ActorAddress.parse(VIEW),
        "power_w",
        threshold,
        threshold - 200,
        1_000,
        true,
        "http://receiver",
        5_000);
  }

  @Test
  void onlyItsOwnRenamingContinuesAShed() {
    shedLoad();
    replaceRules(List.of(createStage("emergency", 5_000), createStage("warning", 1_000)));
    assertThat(fixture.listRules().rules())
        .map(status -> status.command().state())
        .containsExactly(Action.RESTORE, Action.SHED);
    replaceRules(List.of(createStage("unrelated", 9_000)));
    assertThat(fixture.listRules().removedRules()).hasSize(1);
    replaceRules(List.of(createStage("first", 1_000), createStage("second", 1_000)));
    assertThat(fixture.listRules().removedRules())
        .map(status -> status.rule().name())
        .containsExactly("warning");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedRuleIsListedUntilAnOperatorRestoresIt(boolean sendsCommand) {
    shedLoad();
    replaceRules(List.of());
    gateway.powerW = 10;
    fixture.sites[2] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.findOwner(VIEW).kill();
    fixture.runFor(5_000);
    assertThat(fixture.listRules().rules()).isEmpty();
    assertThat(fixture.listRules().removedRules())
        .map(status -> status.command().state())
        .containsExactly(Action.SHED);
    assertThat(fixture.commands).hasSize(1);

    fixture.restoreRule("rule", sendsCommand);
    fixture.runFor(500);
    assertThat(fixture.listActions()).endsWith(sendsCommand ? Action.RESTORE : Action.SHED);
    assertThat(fixture.listDecisions().getLast().outcome())
        .isEqualTo(sendsCommand ? Outcome.ACKNOWLEDGED : Outcome.RECORDED);
    assertThat(fixture.listRules().removedRules()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"transformer/T1", "transformer/T3"})
  void aRuleWithAnotherViewKeepsTheShedOfItsFormerView(String otherView) {
    shedLoad();
    applyRule("rule", otherView, true);
    fixture.waitForCommand();
    assertThatThrownBy(() -> fixture.restoreRule("rule", true))
        .hasMessageContainingAll(VIEW, otherView, "select one");
    applyRule("rule", VIEW, true);
    assertThat(getState()).isEqualTo(Action.SHED);
    assertThat(fixture.listRules().removedRules())
        .map(status -> status.rule().view().toString())
        .containsExactly(otherView);
  }

  @Test
  void anUnconfirmedRestoreIsNotRestored() {
    shedLoad();
    fixture.webhookFailure = "status 503";
    gateway.powerW = 10;
    fixture.waitForCommand();
    assertThat(getState()).isEqualTo(Action.SHED);
    applyRule("rule", VIEW, false);
    assertThat(getState()).isEqualTo(Action.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1_300, 5_500})
  void aLateAnswerConfirmsACommand(long answerDelayMs) {
    fixture.answerDelayMs = answerDelayMs;
    shedLoad();
    assertThat(fixture.getStatus().command().delivery()).isEqualTo(Delivery.NOT_CONFIRMED);
    fixture.runFor(answerDelayMs);
    assertThat(fixture.getStatus().command().delivery()).isEqualTo(Delivery.CONFIRMED);
    assertThat(fixture.listDecisions().getLast().outcome()).isEqualTo(Outcome.ACKNOWLEDGED);
  }

  @Test
  void anAttemptThatHangsIsRepeated() {
    fixture.answerDelayMs = 600_000;
    shedLoad();
    fixture.answerDelayMs = 5;
    fixture.runFor(1_300);
    assertThat(fixture.getStatus().command().delivery()).isEqualTo(Delivery.CONFIRMED);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_DELIVERED", "REJECTED", "NOT_CONFIRMED"})
  void anExpiredCommandHasTheResultOfItsAttempts(Delivery delivery) {
    fixture.webhookFailure = "failure";
    fixture.failedDelivery = delivery;
    shedLoad();
    fixture.runFor(5_500);
    assertThat(listExpiredDeliveries()).containsExactly(delivery);
  }

  @Test
  void aNewOwnerDoesNotClaimThatAnInheritedCommandWasNotDelivered() {
    fixture.answerDelayMs = 600_000;
    shedLoad();
    fixture.findOwner(VIEW).kill();
    fixture.answerDelayMs = 5;
    fixture.webhookFailure = "connection refused";
    fixture.failedDelivery = Delivery.NOT_DELIVERED;
    fixture.runFor(5_500);
    assertThat(listExpiredDeliveries()).containsExactly(Delivery.NOT_CONFIRMED);
  }

  private List<Delivery> listExpiredDeliveries() {
    return fixture.listDecisions().stream()
        .filter(decision -> decision.outcome() == Outcome.EXPIRED)
        .map(Decision::delivery)
        .toList();
  }
}
