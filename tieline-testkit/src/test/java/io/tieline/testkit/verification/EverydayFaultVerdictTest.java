package io.tieline.testkit.verification;

import static io.tieline.testkit.verification.ModelHistory.AGE_MS;
import static io.tieline.testkit.verification.ModelHistory.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.testkit.verification.check.Verdict;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.Violation.Check;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The faults that a cluster must tolerate, in a history whose site b has five nodes. */
class EverydayFaultVerdictTest {
  private static final int START_MS = 20_000;
  private static final int END_MS = 60_000;

  private final ModelHistory model = new ModelHistory("b4", "b5", "c1");

  private void addFault(int startMs, int endMs, List<String> stoppedNodes, List<String> slowNodes) {
    model
        .history
        .faults()
        .add(
            new Fault(
                "test",
                startMs,
                startMs,
                endMs,
                endMs,
                List.of(),
                stoppedNodes,
                slowNodes,
                List.of(),
                false,
                false));
  }

  private void cutSitePair() {
    model
        .history
        .faults()
        .add(
            new Fault(
                "test",
                START_MS,
                START_MS,
                END_MS,
                END_MS,
                List.of(new Block("a", "b")),
                List.of(),
                List.of(),
                List.of(),
                false,
                false));
  }

  /** Checks a history whose copy gets nothing from {@code stallMs} until {@code resumeMs}. */
  private void assertViolations(int stallMs, int resumeMs, Check... expected) {
    model.addCopy(
        REGION,
        timeMs ->
            model.createRead(
                REGION,
                timeMs,
                AGE_MS + (timeMs > stallMs && timeMs < resumeMs ? timeMs - stallMs : 0)));
    model.addRegularSheds(timeMs -> timeMs >= START_MS && timeMs <= END_MS);
    assertThat(Verdict.checkHistory(model.history).violationCounts().keySet())
        .containsExactlyInAnyOrder(expected);
  }

  @Test
  void findsCopyThatSlowNodeMakesStaleAfterFailover() {
    addFault(START_MS, END_MS, List.of(), List.of("a1"));
    assertViolations(30_000, 31_700, Check.SLOW_FAILOVER);
  }

  @Test
  void acceptsShortStaleSpellBehindSlowNode() {
    addFault(START_MS, END_MS, List.of(), List.of("a1"));
    assertViolations(30_000, 31_400);
  }

  @Test
  void findsCopyThatTakesNoDetour() {
    cutSitePair();
    assertViolations(START_MS, START_MS + 2_100, Check.SLOW_FAILOVER);
  }

  @Test
  void acceptsFreshCopyAcrossCutPair() {
    cutSitePair();
    assertViolations(START_MS, START_MS + 1_900);
  }

  @Test
  void findsCopyThatWaitsForTwoOfFiveNodes() {
    addFault(START_MS, END_MS, List.of("b2", "b3"), List.of());
    assertViolations(START_MS, END_MS, Check.SLOW_FAILOVER);
  }

  @Test
  void acceptsCopyThatWaitsForTwoOfThreeNodes() {
    addFault(START_MS, END_MS, List.of("a2", "a3"), List.of());
    assertViolations(START_MS, END_MS);
  }

  @Test
  void findsCopyThatWaitsForRestartBesideDeadNode() {
    addFault(START_MS, END_MS, List.of("b2"), List.of());
    addFault(30_000, 35_000, List.of("b3"), List.of());
    assertViolations(30_000, 35_000, Check.SLOW_FAILOVER);
  }

  @Test
  void findsSiteThatWaitsForAbsentNodeAfterPowerLoss() {
    addFault(START_MS, END_MS, List.of("b2"), List.of());
    addFault(START_MS + 1, 25_000, List.of("b1", "b3", "b4", "b5"), List.of());
    assertViolations(START_MS, END_MS, Check.SLOW_HEAL);
  }
}
