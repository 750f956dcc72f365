package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.RuleAdministration;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.testkit.issue.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules across repeated restarts and a rollback. */
final class RuleFaultTest {
  private final RuleFixture fixture = new RuleFixture();

  private RuleList listRules() {
    return fixture.cluster.waitForResult(fixture.createAdministration().listRules());
  }

  @Test
  void anEmptyListNamesTheSiteOfItsMissingRule() {
    fixture.applyPowerRule("transformer/T3", 0);
    int emptyCount = 0;
    for (int round = 0; round < 4; round++) {
      var nodes = fixture.cluster.listNodes("b");
      nodes.forEach(node -> node.kill());
      nodes.forEach(node -> node.start());
      for (int poll = 0; poll < 20; poll++) {
        RuleList list = listRules();
        if (list.rules().isEmpty()) {
          emptyCount++;
          assertThat(list.unreachableSites()).containsExactly("b");
        }
        fixture.runFor(50);
      }
    }
    assertThat(emptyCount).isPositive();
    fixture.runFor(3_000);
    assertThat(listRules().rules()).hasSize(1);
  }

  @Test
  void aCompleteListNeverShowsALostShedAsRestored() {
    RuleFixture.Gateway gateway = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule("transformer/T3", 0);
    fixture.runFor(1_000);
    var images = fixture.captureImages("b");
    gateway.powerW = 200;
    fixture.waitForCommand();
    gateway.running = false;
    fixture.runFor(1_000);
    fixture.rollBackSite("b", images);
    RuleAdministration administration =
        new RuleAdministration(
            fixture.cluster.createAdminClient("b"), fixture.cluster.getNewestMap("a"));
    List<CompletableFuture<RuleList>> lists = new ArrayList<>();
    for (int poll = 0; poll < 600; poll++) {
      lists.add(administration.listRules());
      fixture.runFor(5);
    }
    assertThat(
            lists.stream()
                .map(fixture.cluster::waitForResult)
                .filter(list -> list.unreachableSites().isEmpty()))
        .isNotEmpty()
        .allMatch(list -> list.rules().getFirst().command().state() == Action.NONE);
  }

  /**
   * Each change of owner pauses the hold, which starts anew after the pauses that exceed 2 s in
   * all.
   */
  @Test
  void sixChangesOfOwnerDoNotResetAHold() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "feed");
    fixture.applyPowerRule(RuleFixture.REGION, 14_000);
    gateway.powerW = 100;
    for (int round = 0; round < 6; round++) {
      fixture.runFor(1_200);
      var owner = fixture.findOwner(RuleFixture.REGION);
      owner.losePower();
      fixture.runFor(1_000);
      owner.start();
    }
    long delayMs = 13_200 + fixture.waitForCommand();
    assertThat(delayMs).isBetween(14_000L, 30_000L);
    KnownIssue.expectFailure("to be less than", () -> assertThat(delayMs).isLessThan(20_000L));
  }

  /**
   * The rollback leaves the same state whether the meters stayed dark, or {@code supplyReturns} and
   * they stop reporting under load. So their last gasps are held in both histories.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void darkMetersOfALostMoveAreHeld(boolean supplyReturns) {
    fixture.startGateway(0, 20, 10, "");
    RuleFixture.Gateway live = fixture.startGateway(20, 22, 10, "");
    RuleFixture.Gateway dark = fixture.startGateway(22, 30, 0, "feed");
    fixture.runFor(1_000);
    dark.voltageMv = 0;
    fixture.runFor(1_000);
    dark.heartbeatsOnly = true;
    fixture.applyPowerRule("transformer/T2", 2_000);
    var images = fixture.captureImages("b");
    fixture.sites[2] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(8_000);
    assertThat(listRules().rules().getFirst().reason()).isEqualTo(Reason.NONE);

    if (supplyReturns) {
      dark.voltageMv = 230_000;
      dark.powerW = 100;
      dark.heartbeatsOnly = false;
    }
    fixture.runFor(1_000);
    dark.heartbeatsOnly = true;
    fixture.runFor(1_000);
    fixture.rollBackSite("b", images);
    fixture.runFor(20_000);
    live.powerW = 1_000;
    fixture.runFor(20_000);
    assertThat(fixture.getStatus().heldSourceCount()).isEqualTo(8);
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.TOO_MANY_HELD);
    assertThat(fixture.commands).isEmpty();

    fixture.maxHeldPercent = 100;
    fixture.applyPowerRule("transformer/T2", 2_000);
    assertThat(fixture.waitForCommand()).isLessThan(3_000);
    assertThat(fixture.commands.getFirst().justification().provenValue()).isEqualTo(2_000);
  }
}
