package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the four transformers of a wildcard rule restore. Each has shed at the start. */
class RestorationTest {
  private final RuleFixture fixture = new RuleFixture();
  private final RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 200, "");

  private void shedLoad(Restoration restoration) {
    fixture.restoration = restoration;
    fixture.applyPowerRule("transformer/*", 500);
    fixture.cluster.waitUntil(
        "four sheds", 2_000 * RuleFixture.MS, () -> fixture.commands.size() == 4);
    fixture.commands.clear();
    fixture.attemptTimesMs.clear();
  }

  /** Returns the times of the restores, from the call. */
  private List<Long> waitForRestores() {
    long startMs = fixture.cluster.getWorld().getTimeNs() / RuleFixture.MS;
    fixture.cluster.waitUntil(
        "four restores", 60_000 * RuleFixture.MS, () -> fixture.commands.size() == 4);
    assertThat(fixture.listActions()).containsOnly(Action.RESTORE);
    return fixture.attemptTimesMs.stream().map(timeMs -> timeMs - startMs).toList();
  }

  private static void assertSpread(List<Long> timesMs) {
    assertThat(timesMs.getLast() - timesMs.getFirst()).isBetween(5_000L, 20_000L);
  }

  @Test
  void aRestoreHasItsOwnHold() {
    shedLoad(new Restoration(5_000, 0, 0, false));
    gateway.powerW = 10;
    assertThat(waitForRestores()).allMatch(timeMs -> timeMs >= 5_000 && timeMs < 6_000);
  }

  @Test
  void theMinimumShedTimeOutlastsAChangeOfOwner() {
    shedLoad(new Restoration(500, 20_000, 0, false));
    gateway.powerW = 10;
    fixture.runFor(10_000);
    assertThat(fixture.listStates()).map(RuleStatus::reason).containsOnly(Reason.RESTORE_DELAYED);
    fixture.transferOwnership("a", "transformer/T0");
    assertThat(waitForRestores()).allMatch(timeMs -> timeMs >= 10_000 && timeMs < 12_000);
  }

  @Test
  void restoresByValueAreSpread() {
    shedLoad(new Restoration(500, 0, 20_000, false));
    gateway.powerW = 10;
    assertSpread(waitForRestores());
  }

  @Test
  void restoresAfterTheTimeoutAreSpreadAndKeepTheMinimumShedTime() {
    fixture.restoreAfterMs = 1_000;
    shedLoad(new Restoration(500, 10_000, 20_000, false));
    gateway.powerW = 0;
    List<Long> timesMs = waitForRestores();
    assertSpread(timesMs);
    assertThat(timesMs.getFirst()).isGreaterThan(10_000);
  }

  @Test
  void aManualRuleRestoresOnlyAtOneRequestForAllViews() {
    fixture.restoreAfterMs = 1_000;
    shedLoad(new Restoration(500, 0, 20_000, true));
    gateway.powerW = 0;
    fixture.runFor(30_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.listStates()).allMatch(status -> status.command().awaitingRestore());
    OperatorRequest request =
        new OperatorRequest(
            "rule", ActorAddress.parse("transformer/*"), "alice", "the peak is over");
    assertThat(fixture.cluster.waitForResult(fixture.createOperations("a").restoreViews(request)))
        .isEmpty();
    fixture.transferOwnership("a", "transformer/T0");
    assertSpread(waitForRestores());
    assertThat(fixture.commands)
        .allMatch(command -> command.justification().operator().equals("alice"));
  }
}
