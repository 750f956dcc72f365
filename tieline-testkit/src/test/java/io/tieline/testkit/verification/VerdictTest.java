package io.tieline.testkit.verification;

import static io.tieline.testkit.verification.ModelHistory.AGE_MS;
import static io.tieline.testkit.verification.ModelHistory.REGION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.check.Verdict;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Post;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each check fails on a history with one defect, and passes on the correct one. */
class VerdictTest {
  private static final String OWN_TRANSFORMER = "transformer/T5";
  private static final int CUT_MS = 20_000;
  private static final int HEAL_MS = 30_000;

  private final ModelHistory model = new ModelHistory();
  private final History history = model.history;

  private Verdict assertViolations(Check... expected) {
    model.addRegularSheds(
        timeMs -> history.faults().stream().anyMatch(fault -> fault.overlaps(timeMs, timeMs)));
    Verdict verdict = Verdict.checkHistory(history);
    assertThat(verdict.violationCounts().keySet())
        .as("%s", verdict.violations())
        .containsExactlyInAnyOrder(expected);
    return verdict;
  }

  /** Adds a correct copy of the region, with {@code read} in place of the one at its time. */
  private void addCopyWith(Read read) {
    model.addCopy(
        REGION,
        timeMs -> timeMs == read.startMs() ? read : model.createRead(REGION, timeMs, AGE_MS));
  }

  /** Adds a copy that gets nothing from {@code CUT_MS} until {@code resumeMs}. */
  private void addStalledCopy(String view, int resumeMs) {
    model.addCopy(
        view,
        timeMs ->
            model.createRead(
                view,
                timeMs,
                AGE_MS + (timeMs > CUT_MS && timeMs < resumeMs ? timeMs - CUT_MS : 0)));
  }

  private void addFault(List<Block> blocks, List<String> nodes, List<String> feeds) {
    history
        .faults()
        .add(
            new Fault(
                "test", CUT_MS, CUT_MS, HEAL_MS, HEAL_MS, blocks, nodes, List.of(), feeds, false,
                false));
  }

  /** Adds a change from 5 s to 5.1 s, which ends before the next read. */
  private void addTopologyChange() {
    history
        .faults()
        .add(
            new Fault(
                "move", 5_000, 5_000, 5_100, 5_100, List.of(), List.of(), List.of(), List.of(),
                false, true));
  }

  /** Returns a read that is flagged {@code topology_changing} and has no readings. */
  private Read createPartialRead(int timeMs, long version, ViewStatus status) {
    return ModelHistory.createRead(
        timeMs,
        AGE_MS,
        model.createValue(REGION, version, meter -> 0),
        status,
        StaleReason.TOPOLOGY_CHANGING);
  }

  private void addOneWayCut() {
    addFault(List.of(new Block("a", "b")), List.of(), List.of());
  }

  @Test
  void acceptsCorrectPartitionAndMeasuresIt() {
    addOneWayCut();
    addStalledCopy(REGION, HEAL_MS + 500);
    addStalledCopy(OWN_TRANSFORMER, 0);
    history.posts().add(new Post("b1", "a", 21_000, 22_400, 503, 0));
    history.posts().add(new Post("b1", "b", 21_000, 21_010, 200, 4));
    model.addShed("first", 5_000, 5_050, AGE_MS);
    model.addShed("first", 5_000, 5_050, AGE_MS);

    Verdict verdict = assertViolations();
    assertThat(verdict.staleFlagMaxMs()).isEqualTo(900);
    assertThat(verdict.healMaxMs()).containsEntry("test", 500L);
    assertThat(verdict.commandP99Ms()).isEqualTo(55);
    assertThat(verdict.faultCount()).isEqualTo(1);
  }

  @Test
  void findsIdleMeterThatIsNotSilent() {
    int idleMs = ModelHistory.LOAD_END_MS - 9_000;
    int meterIndex = 5;
    for (List<int[]> timesMs : List.of(history.sentMs(), history.acknowledgedMs())) {
      int[] meterTimesMs = timesMs.get(meterIndex);
      Arrays.setAll(
          meterTimesMs,
          index -> meterTimesMs[index] < idleMs + 100 ? meterTimesMs[index] : History.NEVER);
    }
    model.addCopy(
        OWN_TRANSFORMER,
        timeMs ->
            ModelHistory.createRead(
                timeMs,
                AGE_MS,
                model.createValue(OWN_TRANSFORMER, Math.min(timeMs - AGE_MS, idleMs))));
    assertViolations(Check.UNFLAGGED_SILENCE);
  }

  @Test
  void findsUnderstatedAge() {
    model.addCopy(
        REGION,
        timeMs -> ModelHistory.createRead(timeMs, AGE_MS, model.createValue(REGION, timeMs - 300)));
    assertViolations(Check.MISSING_READING);
  }

  @Test
  void findsLateSiteThatTheSumsHide() {
    model.addCopy(
        REGION,
        timeMs ->
            ModelHistory.createRead(
                timeMs,
                600,
                model.createValue(
                    REGION,
                    timeMs,
                    meter ->
                        ModelHistory.findSequence(
                            meter, timeMs - (meter.index() == 4 ? 800 : 0)))));
    assertViolations(Check.MISSING_READING);
  }

  @Test
  void findsReadingThatIsCountedTwice() {
    model.addCopy(
        REGION,
        timeMs ->
            ModelHistory.createRead(
                timeMs,
                AGE_MS,
                model.createValue(
                    REGION,
                    timeMs,
                    meter ->
                        ModelHistory.findSequence(meter, timeMs) + (meter.index() == 1 ? 1 : 0))));
    assertViolations(Check.EXTRA_READING, Check.NO_RECOVERY);
  }

  @Test
  void findsVersionWithTwoValues() {
    Value value = model.createValue(REGION, 4_900);
    addCopyWith(model.createRead(REGION, 5_000, AGE_MS));
    addCopyWith(
        ModelHistory.createRead(
            5_000,
            AGE_MS,
            new Value(
                value.version(),
                value.readingCount(),
                value.powerW(),
                value.energyWh(),
                value.maxVoltageMv(),
                value.meterCount(),
                0,
                value.held(),
                value.hash() + 1)));
    assertViolations(Check.TWO_VALUES);
  }

  @Test
  void findsOlderVersionOnLink() {
    addCopyWith(model.createRead(REGION, 5_000, 500));
    assertViolations(Check.VERSION_REGRESSION);
  }

  @Test
  void findsOlderContentInHigherVersion() {
    Value older =
        model.createValue(REGION, 4_850, meter -> ModelHistory.findSequence(meter, 4_500));
    addCopyWith(ModelHistory.createRead(5_000, 500, older));
    assertViolations(Check.VERSION_REGRESSION);
  }

  @Test
  void findsFreshStatusWithHighAge() {
    addCopyWith(
        ModelHistory.createRead(
            5_000, 1_001, model.createValue(REGION, 4_900), ViewStatus.FRESH, null));
    assertViolations(Check.WRONG_STATUS);
  }

  @Test
  void findsFreshCopyAcrossCut() {
    addOneWayCut();
    addStalledCopy(REGION, 0);
    assertViolations(Check.UNFLAGGED_CUT);
  }

  @Test
  void findsFreshCopyOfSiteWithoutQuorum() {
    addFault(List.of(), List.of("b2", "b3"), List.of());
    addStalledCopy(OWN_TRANSFORMER, 0);
    assertViolations(Check.UNFLAGGED_CUT);
  }

  @Test
  void findsFreshCopyBehindLostFeed() {
    addFault(List.of(), List.of(), List.of("java_feed@b"));
    addStalledCopy(OWN_TRANSFORMER, 0);
    assertViolations(Check.UNFLAGGED_CUT, Check.WRONG_FEED_AGE);
  }

  @Test
  void findsOwnViewThatPartitionMakesStale() {
    addOneWayCut();
    addStalledCopy(OWN_TRANSFORMER, CUT_MS + 3_500);
    assertViolations(Check.FALSE_STALE);
  }

  @Test
  void findsFrequentShortStaleness() {
    model.addCopy(
        REGION,
        timeMs ->
            timeMs % 5_000 == 0
                ? Read.createUnavailable(timeMs, timeMs)
                : model.createRead(REGION, timeMs, AGE_MS));
    assertViolations(Check.FALSE_STALE, Check.LOST_COPY);
  }

  @Test
  void acceptsPartialSumThatIsFlaggedInTopologyChange() {
    addTopologyChange();
    addCopyWith(createPartialRead(5_000, 4_850, ViewStatus.STALE));
    assertViolations();
  }

  @Test
  void findsTopologyFlagLongAfterChange() {
    addTopologyChange();
    addCopyWith(createPartialRead(50_000, 49_850, ViewStatus.STALE));
    assertViolations(Check.WRONG_STATUS);
  }

  @Test
  void findsFreshStatusWithTopologyFlag() {
    addTopologyChange();
    addCopyWith(createPartialRead(5_000, 4_850, ViewStatus.FRESH));
    assertViolations(Check.WRONG_STATUS);
  }

  @Test
  void findsReusedVersionInTopologyChange() {
    addTopologyChange();
    addCopyWith(createPartialRead(5_000, 4_000, ViewStatus.STALE));
    assertViolations(Check.TWO_VALUES, Check.VERSION_REGRESSION);
  }

  @Test
  void findsCopyThatDisappearsInPartition() {
    addOneWayCut();
    model.addCopy(
        REGION,
        timeMs ->
            timeMs > CUT_MS && timeMs < HEAL_MS
                ? Read.createUnavailable(timeMs, timeMs)
                : model.createRead(REGION, timeMs, AGE_MS));
    assertViolations(Check.LOST_COPY);
  }

  @Test
  void acceptsFailoverAndMeasuresIt() {
    addFault(List.of(), List.of("b2"), List.of());
    addStalledCopy(OWN_TRANSFORMER, CUT_MS + 2_500);
    assertThat(assertViolations().failoverMaxMs()).isEqualTo(2_500);
  }

  @Test
  void findsCopyThatWaitsForFailedNode() {
    addFault(List.of(), List.of("b2"), List.of());
    addStalledCopy(OWN_TRANSFORMER, HEAL_MS);
    assertViolations(Check.SLOW_FAILOVER);
  }

  @Test
  void findsWriteThatWaitsForIsolatedNode() {
    addFault(List.of(new Block("a1", "a2"), new Block("a3", "a1")), List.of(), List.of());
    history.acknowledgedMs().getFirst()[250] = HEAL_MS;
    assertViolations(Check.SLOW_FAILOVER);
  }

  @Test
  void findsRuleThatStopsActing() {
    model.addRegularSheds(timeMs -> timeMs > CUT_MS && timeMs < HEAL_MS);
    assertThat(Verdict.checkHistory(history).violationCounts())
        .containsOnlyKeys(Check.MISSING_COMMAND);
  }

  @Test
  void findsSlowHeal() {
    addOneWayCut();
    addStalledCopy(REGION, HEAL_MS + 10_100);
    assertViolations(Check.SLOW_HEAL);
  }

  @Test
  void findsAcknowledgementAcrossCut() {
    addOneWayCut();
    history.posts().add(new Post("b1", "a", 21_000, 21_010, 200, 1));
    assertViolations(Check.ACKNOWLEDGED_ACROSS_CUT);
  }

  @Test
  void findsSlowRefusal() {
    addOneWayCut();
    history.posts().add(new Post("b1", "a", 21_000, 22_501, 503, 0));
    assertViolations(Check.SLOW_REPLY);
  }

  @Test
  void findsSiteThatStopsSavingInPartition() {
    addOneWayCut();
    history.acknowledgedMs().getFirst()[250] = HEAL_MS;
    assertViolations(Check.SLOW_WRITE);
  }

  @Test
  void judgesAReplayedReadingByItsFirstAcknowledgement() {
    int firstMs = history.acknowledgedMs().getFirst()[250];
    history.acknowledgedMs().getFirst()[250] = HEAL_MS;
    history.withdrawnMs().put(0, Map.of(250, firstMs));
    assertViolations();
    history.withdrawnMs().put(0, Map.of(250, firstMs + 3_000));
    assertViolations(Check.SLOW_WRITE);
  }

  @Test
  void findsReadingWithoutResult() {
    history.acknowledgedMs().getFirst()[250] = History.NEVER;
    assertViolations(Check.NO_RECOVERY);
  }

  @Test
  void findsCommandOnOutdatedValue() {
    model.addShed("late", 5_000, 5_600, AGE_MS);
    assertViolations(Check.STALE_COMMAND);
  }

  @Test
  void findsCommandDuringCut() {
    addFault(List.of(new Block("a", "b"), new Block("b", "a")), List.of(), List.of());
    model.addShed("cut", 25_000, 25_050, AGE_MS);
    assertViolations(Check.STALE_COMMAND);
  }

  @Test
  void findsDecisionWithTwoIds() {
    model.addShed("first", 5_000, 5_050, AGE_MS);
    model.addShed("second", 5_300, 5_350, AGE_MS);
    assertViolations(Check.DUPLICATE_COMMAND);
  }

  @Test
  void checksSavedHistoryAgainstFaultFile(@TempDir Path directory) throws IOException {
    addStalledCopy(REGION, HEAL_MS);
    model.addRegularSheds(timeMs -> timeMs > CUT_MS && timeMs < HEAL_MS);
    history.write(directory.resolve("history"));
    History saved = History.read(directory.resolve("history"));
    String faults =
        """
        [{"kind": "cut", "start_ms": 20000, "active_ms": 20000, "undo_ms": 30000, "end_ms": 30000,
          "blocks": [{"from": "a", "to": "b"}]}]\
        """;
    Path file = Files.writeString(directory.resolve("faults"), faults);

    assertThat(Verdict.checkHistory(saved).violationCounts()).containsKey(Check.FALSE_STALE);
    assertThat(Verdict.checkHistory(saved.addExternalFaults(file)).violations()).isEmpty();
    Files.writeString(file, faults.replace("\"b\"", "\"c\""));
    assertThatThrownBy(() -> saved.addExternalFaults(file)).hasMessageContaining("names [c]");
  }
}
