package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds and shed states across stale spells, changes of owner and topology changes. */
class RuleContinuityTest {
  private static final String TRANSFORMER = "transformer/T2";

  private final RuleFixture fixture = new RuleFixture();

  @ParameterizedTest
  @ValueSource(strings = {REGION, "transformer/T0"})
  void repeatedEditsDoNotRestartAHold(String view) {
    Gateway gateway = fixture.startGateway(0, 40, 10, "feed");
    fixture.applyPowerRule(view, 10_000);
    gateway.powerW = 200;
    for (int editCount = 0; editCount < 3; editCount++) {
      fixture.runFor(500);
      fixture.addedMeterCount++;
      CompletableFuture<Boolean> change = fixture.startTopologyChange();
      fixture.runFor(2_500);
      assertThat(change).isCompleted();
    }
    assertThat(fixture.waitForCommand()).isBetween(1_000L, 3_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 39})
  void aRemovedFrozenSpikeIsNoPartOfAHold(int meter) {
    Gateway others = fixture.startGateway(1, 39, 10, "");
    Gateway spike = fixture.startGateway(meter, meter + 1, 10, "");
    fixture.applyPowerRule(REGION, 6_000);
    spike.stopAfterReading(2_000);
    fixture.runFor(3_000);
    others.powerW = 30;
    fixture.runFor(500);
    fixture.removedMeter = meter;
    CompletableFuture<Boolean> change = fixture.startTopologyChange();
    fixture.runFor(5_400);
    assertThat(change).isCompleted();
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.waitForCommand()).isLessThan(3_000);
  }

  @Test
  void aFailoverPausesAHold() {
    Gateway gateway = fixture.startGateway(0, 40, 10, "");
    fixture.applyPowerRule(REGION, 10_000);
    SimulatedNode owner = fixture.findOwner(REGION);
    gateway.powerW = 30;
    fixture.runFor(7_000);
    owner.kill();
    assertThat(fixture.waitForCommand()).isBetween(3_200L, 6_000L);
  }

  @Test
  void aNewOwnerRemovesFrozenTimeFromTheHold() {
    fixture.startGateway(1, 39, 10, "");
    Gateway first = fixture.startGateway(39, 40, 10, "");
    Gateway second = fixture.startGateway(0, 1, 10, "");
    fixture.applyPowerRule(REGION, 8_000);
    SimulatedNode owner = fixture.findOwner(REGION);
    first.stopAfterReading(2_000);
    fixture.runFor(4_000);
    second.powerW = 2_000;
    fixture.runFor(500);
    owner.kill();
    assertThat(fixture.waitForCommand()).isBetween(7_500L, 11_500L);
  }

  /** Two spells exceed 2 s, so only the 3 s before the last one count. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHoldSpansAtMostTwoSecondsOfStaleSpells(int spellCount) {
    Gateway gateway = fixture.startGateway(0, 30, 10, "");
    fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(REGION, 10_000);
    gateway.powerW = 40;
    for (int spell = 0; spell < spellCount; spell++) {
      fixture.runFor(3_000);
      fixture.cluster.getNetwork().isolate("b");
      fixture.runFor(1_100);
      fixture.cluster.getNetwork().heal();
    }
    assertThat(fixture.waitForCommand()).isBetween(7_000L, 9_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {TRANSFORMER, "meter/M20"})
  void aRuleAndItsShedStateMoveWithTheView(String view) {
    Gateway gateway = fixture.startGateway(0, 40, 2_000, "");
    fixture.applyPowerRule(view, 1_000);
    fixture.waitForCommand();
    for (String site : List.of("b", "a")) {
      fixture.sites[2] = site;
      fixture.cluster.waitForResult(fixture.startTopologyChange());
      fixture.runFor(4_000);
      gateway.powerW = 2_001 - gateway.powerW;
      fixture.waitForCommand();
    }
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE, Action.SHED);
    assertThat(fixture.commands).extracting(Decision::sequence).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aPendingCommandKeepsItsIdAcrossAMove() {
    fixture.webhookFailure = "status 503";
    fixture.startGateway(0, 40, 200, "");
    fixture.applyPowerRule(TRANSFORMER, 1_000);
    fixture.waitForCommand();
    fixture.sites[2] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.webhookFailure = "";
    fixture.runFor(8_000);
    assertThat(fixture.commands.stream().map(Decision::id).distinct()).hasSize(1);
    assertThat(
            fixture.cluster.waitForResult(fixture.createAdministration().readAudit(10)).decisions())
        .extracting(Decision::outcome)
        .containsExactly(Decision.Outcome.ACKNOWLEDGED);
  }

  @Test
  void rulesCanBeChangedAtEveryPointOfAMove() {
    fixture.startGateway(0, 40, 200, "");
    fixture.applyPowerRule(TRANSFORMER, 0);
    fixture.runFor(1_000);
    for (int delayMs = 0; delayMs < 2_000; delayMs += 50) {
      Rule rule = createRule("rule", 1_001 + delayMs / 50, true);
      fixture.sites[2] = fixture.sites[2].equals("a") ? "b" : "a";
      CompletableFuture<Boolean> change = fixture.startTopologyChange();
      fixture.runFor(delayMs);
      fixture.cluster.waitForResult(
          fixture
              .createAdministration()
              .replaceRules(List.of(rule, createRule("other-" + delayMs, 9_000, false))));
      fixture.cluster.waitForResult(change);
      assertThat(
              fixture
                  .cluster
                  .waitForResult(fixture.createAdministration().readAudit(1))
                  .ruleCount())
          .isEqualTo(2);
    }
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @ParameterizedTest
  @CsvSource({"1, 40, 2000", "200, 40, 2000", "1, 30, 0", "200, 30, 0"})
  void aNewCommandFollowsAShedThatARollbackLoses(int laterPowerW, int meterCount, int downtimeMs) {
    Gateway gateway = fixture.startGateway(0, meterCount, 0, "");
    fixture.applyPowerRule(REGION, 0);
    fixture.runFor(1_000);
    List<SimulatedNode> nodes = fixture.cluster.listNodes("a");
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.runFor(30_000);
    gateway.powerW = 200;
    fixture.waitForCommand();
    nodes.forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    gateway.powerW = laterPowerW;
    // Until the other site has the new readings, its current values justify another shed.
    fixture.runFor(downtimeMs);
    nodes.forEach(SimulatedNode::start);
    fixture.runFor(10_000);
    if (laterPowerW == 1) {
      // The lost shed may have been a manual one, so only a dispatcher ends it.
      assertThat(fixture.listActions()).containsExactly(Action.SHED);
      assertThat(fixture.getStatus().reason()).isEqualTo(Reason.MANUAL_RESTORE);
      fixture.restoreRule("rule", true);
      fixture.runFor(1_000);
    }

    assertThat(fixture.listActions())
        .containsExactly(Action.SHED, laterPowerW == 1 ? Action.RESTORE : Action.SHED);
    assertThat(fixture.commands).extracting(Decision::sequence).isSorted().doesNotHaveDuplicates();
    assertThat(fixture.commands).extracting(Decision::id).doesNotHaveDuplicates();
  }

  @Test
  void aPermanentRefusalIsNotRetried() {
    List<Rule> rules =
        IntStream.range(0, RuleBook.MAX_RULE_COUNT + 1)
            .mapToObj(index -> createRule("rule-" + index, 1_000, false))
            .toList();
    CompletableFuture<?> result = fixture.createAdministration().replaceRules(rules);
    fixture.runFor(3_000);
    assertThat(result).isDone();
    assertThatThrownBy(result::join)
        .hasMessageContaining("a partition takes 10000 rules, got 10001");
  }

  private static Rule createRule(String name, long threshold, boolean armed) {
    return new Rule(
        name,
        ActorAddress.parse(TRANSFORMER),
        "power_w",
        threshold,
        800,
        0,
        armed,
        "http://receiver",
        5_000);
  }
}
