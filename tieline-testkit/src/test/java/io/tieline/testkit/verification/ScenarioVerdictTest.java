package io.tieline.testkit.verification;

import static io.tieline.testkit.verification.ScenarioHistory.AGE_MS;
import static io.tieline.testkit.verification.ScenarioHistory.END_MS;
import static io.tieline.testkit.verification.ScenarioHistory.RESUME_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.check.Verdict;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.Measurement.Flag;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each check against measured values accepts the right reaction to a fault, and finds a wrong one.
 */
class ScenarioVerdictTest {
  private static final int FAULT_MS = 20_000;
  private static final int READ_MS = 40_000;
  private static final int OUTAGE_MS = READ_MS - FAULT_MS;
  private static final long OVERLOAD_W = 60_000;

  private final ScenarioHistory model = new ScenarioHistory();
  private final History history = model.history;

  private void assertViolations(Check... expected) {
    Verdict verdict = Verdict.checkHistory(history);
    assertThat(verdict.violationCounts().keySet())
        .as("%s", verdict.violations())
        .containsExactlyInAnyOrder(expected);
    history.copies().clear();
    history.commands().clear();
  }

  private void assertRead(Read read, Check... expected) {
    model.addCopy(read);
    assertViolations(expected);
  }

  /** Checks alternating commands, from a {@code shed} on. */
  private void assertCommands(List<Integer> timesMs, Check... expected) {
    for (int index = 0; index < timesMs.size(); index++) {
      model.addCommand(index % 2 == 0 ? "shed" : "restore", timesMs.get(index), index);
    }
    assertViolations(expected);
  }

  private Read createRead(List<Meter> heldMeters) {
    Value value = model.createValue(READ_MS, READ_MS, heldMeters, 0);
    return heldMeters.isEmpty()
        ? ModelHistory.createRead(READ_MS, AGE_MS, value)
        : new Read(
            READ_MS,
            READ_MS,
            ViewStatus.DEGRADED,
            AGE_MS,
            value,
            AGE_MS,
            false,
            null,
            DegradedReason.SOURCES_SILENT);
  }

  private Read createDegradedRead(List<Meter> lostMeters, int feedAgeMs) {
    Value value = model.createValue(READ_MS, READ_MS, lostMeters, lostMeters.size());
    return new Read(
        READ_MS,
        READ_MS,
        ViewStatus.DEGRADED,
        AGE_MS,
        value,
        feedAgeMs,
        false,
        null,
        DegradedReason.FEED_BEHIND);
  }

  private Read createStaleRead(List<Meter> lostMeters) {
    Value value = model.createValue(READ_MS, READ_MS, lostMeters, lostMeters.size());
    return ModelHistory.createRead(
        READ_MS, OUTAGE_MS, value, ViewStatus.STALE, StaleReason.FEED_BEHIND);
  }

  private void stopFeed(List<Meter> meters) {
    model.stopMeters(meters, FAULT_MS);
    model.addFault(
        Fault.SCENARIO, FAULT_MS, RESUME_MS, List.of(), List.of(meters.getFirst().gatewayName()));
  }

  @Test
  void requiresDegradedViewForSmallLostFeed() {
    stopFeed(model.smallFeed);
    assertRead(createDegradedRead(model.smallFeed, OUTAGE_MS));
    assertRead(createStaleRead(model.smallFeed), Check.STALE_BY_SMALL_FEED);
    assertRead(createRead(List.of()), Check.UNFLAGGED_CUT, Check.UNFLAGGED_HELD);
    assertRead(createDegradedRead(model.smallFeed, OUTAGE_MS - 500), Check.WRONG_FEED_AGE);
  }

  @Test
  void findsDegradedStatusWithoutLateFeed() {
    assertRead(createDegradedRead(List.of(), 1_001));
    assertRead(createDegradedRead(List.of(), AGE_MS), Check.WRONG_STATUS);
  }

  @Test
  void requiresStaleViewForLargeLostFeed() {
    stopFeed(model.largeFeed);
    assertRead(createStaleRead(model.largeFeed));
    assertRead(
        createDegradedRead(model.largeFeed, OUTAGE_MS), Check.UNFLAGGED_CUT, Check.WRONG_STATUS);
  }

  @Test
  void findsLiveValueWhileNewerReadingsAreUnacknowledged() {
    model.delaySaving(model.plainGateway, FAULT_MS, RESUME_MS, RESUME_MS);
    model.addFault("pause", FAULT_MS, RESUME_MS, List.of("a2"), List.of());
    model.addFault("pause", FAULT_MS, RESUME_MS, List.of("a3"), List.of());
    assertRead(createRead(model.plainGateway));
    assertRead(createRead(List.of()), Check.OLD_VALUE);
  }

  @Test
  void findsFeedProofThatCoversUnsavedReadings() {
    model.delaySaving(model.plainGateway, READ_MS - 5_000, READ_MS, READ_MS + 1);
    assertRead(createRead(List.of()), Check.SLOW_WRITE);
    model.delaySaving(model.smallFeed, READ_MS - 5_000, READ_MS, READ_MS + 1);
    assertRead(createRead(List.of()), Check.SLOW_WRITE, Check.OLD_VALUE);
  }

  @Test
  void findsReplayThatEndsSilence() {
    model.stopMeters(model.plainGateway, FAULT_MS);
    model.delayReadings(model.plainGateway, 30_000, 30_000, READ_MS - 500, Flag.SENT_AS_CURRENT);
    assertRead(createRead(model.plainGateway));
    assertRead(createRead(List.of()), Check.UNFLAGGED_HELD);
  }

  @Test
  void findsBackfillThatEndsSilence() {
    model.stopMeters(model.plainGateway, FAULT_MS);
    model.delayReadings(model.plainGateway, 39_000, 39_000, READ_MS - 500, Flag.SENT_AS_BACKFILL);
    assertRead(createRead(model.plainGateway));
    assertRead(createRead(List.of()), Check.UNFLAGGED_HELD);
  }

  @Test
  void findsCurrentValueThatIsHeld() {
    assertRead(createRead(List.of()));
    assertRead(createRead(model.plainGateway), Check.FALSE_HELD);
  }

  @Test
  void acceptsSilentMetersOfRetiredFeed() {
    model.stopMeters(model.largeFeed, READ_MS - 4_000);
    model.addFault(
        Fault.SCENARIO,
        READ_MS - 4_000,
        READ_MS - 3_000,
        List.of(),
        List.of(model.largeFeed.getFirst().gatewayName()));
    assertRead(createRead(model.largeFeed));
  }

  @Test
  void findsAcknowledgedReadingThatIsCountedButNotShown() {
    Read unchanged = createRead(List.of());
    model.setPower(model.plainGateway.getFirst(), FAULT_MS, RESUME_MS, 2_000);
    assertRead(createRead(List.of()));
    assertRead(unchanged, Check.HIDDEN_READING);
  }

  @Test
  void findsShedOnFrozenSpike() {
    model.setPower(model.plainGateway.getFirst(), FAULT_MS, FAULT_MS, OVERLOAD_W);
    model.stopMeters(model.plainGateway, FAULT_MS);
    assertCommands(List.of());
    assertCommands(List.of(FAULT_MS + 3_100, 30_000), Check.UNJUSTIFIED_COMMAND);
    assertCommands(List.of(READ_MS, 44_000), Check.UNJUSTIFIED_COMMAND);
  }

  @Test
  void findsShedThatSubtractsOnlyNetHeldPower() {
    model.setPower(model.plainGateway.get(0), FAULT_MS, FAULT_MS, OVERLOAD_W);
    model.setPower(model.plainGateway.get(1), FAULT_MS, FAULT_MS, -OVERLOAD_W);
    model.setPower(model.largeFeed.getFirst(), FAULT_MS, RESUME_MS, OVERLOAD_W);
    model.stopMeters(model.plainGateway, FAULT_MS);
    assertCommands(List.of());
    assertCommands(List.of(READ_MS, 54_000), Check.UNJUSTIFIED_COMMAND);
  }

  @Test
  void requiresShedAfterHoldDespiteSmallLostFeed() {
    stopFeed(model.smallFeed);
    model.setPower(model.largeFeed.getFirst(), 30_000, END_MS, OVERLOAD_W);
    assertCommands(List.of(33_600));
    assertCommands(List.of(32_000), Check.UNJUSTIFIED_COMMAND);
    assertCommands(List.of(READ_MS), Check.BLOCKED_COMMAND);
  }

  @Test
  void countsDarkMetersButNotLastGaspsTowardHeldLimit() {
    model.setPower(model.plainGateway.getFirst(), 10_000, 30_000, OVERLOAD_W);
    model.stopMeters(model.largeFeed, FAULT_MS);
    assertCommands(List.of(13_600, 54_000));
    assertCommands(List.of(13_600, 34_000), Check.UNJUSTIFIED_COMMAND);

    model.largeFeed.forEach(meter -> model.setPower(meter, FAULT_MS, FAULT_MS, 0));
    assertCommands(List.of(13_600, 34_000));
    assertCommands(List.of(13_600, 54_000), Check.BLOCKED_COMMAND);
  }

  @Test
  void findsCommandSequenceThatFalls() {
    model.setPower(model.plainGateway.getFirst(), 10_000, END_MS, OVERLOAD_W);
    model.addCommand("shed", 13_600, 2);
    model.addCommand("shed", READ_MS, 1);
    assertViolations(Check.VERSION_REGRESSION);
  }

  @Test
  void allowsRollbackToLoseReadingsButNotToFreezeCopies() {
    Value beforeLoss = model.createValue(FAULT_MS, FAULT_MS, List.of(), 0);
    Read afterLoss =
        ModelHistory.createRead(READ_MS, READ_MS, model.createValue(READ_MS, 15_000, List.of(), 0));
    for (String kind : List.of("kill_site", Fault.SITE_ROLLBACK)) {
      history.faults().clear();
      model.addFault(kind, FAULT_MS, 30_000, List.of("a1", "a2", "a3"), List.of());
      model.addFault("pause", 30_000, RESUME_MS, List.of("a2"), List.of());
      model.addCopy(ModelHistory.createRead(FAULT_MS, AGE_MS, beforeLoss));
      assertRead(
          afterLoss,
          kind.equals(Fault.SITE_ROLLBACK) ? new Check[0] : new Check[] {Check.VERSION_REGRESSION});
    }
    assertRead(
        ModelHistory.createRead(READ_MS, AGE_MS, beforeLoss),
        Check.MISSING_READING,
        Check.HIDDEN_READING);
  }

  @Test
  void keepsMeasurementsInSavedHistory(@TempDir Path directory) throws IOException {
    model.addCopy(createRead(model.plainGateway));
    history.write(directory.resolve("history"));
    assertThat(Verdict.checkHistory(History.read(directory.resolve("history"))).violationCounts())
        .containsOnlyKeys(Check.FALSE_HELD);
  }
}
