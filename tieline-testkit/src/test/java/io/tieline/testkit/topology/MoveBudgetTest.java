package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.MovingGrid;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Meters leave a partition of site a with more recent readings than a change may hold. */
@Tag("slow")
final class MoveBudgetTest {
  private static final int METER_COUNT = 8;
  private static final int BUDGET_BYTES = 8_000;
  private static final int MAX_UNSEALED_BYTES = BUDGET_BYTES + METER_COUNT * 256 + 2_000;

  private final MoveFixture fixture = new MoveFixture(METER_COUNT, PlacementLimits.DEFAULT);
  private final SimulatedCluster cluster = fixture.cluster;
  private final MovingGrid grid = fixture.grid;
  private final ReadingLedger ledger = fixture.ledger;
  private long maxUnsealedBytes;

  MoveBudgetTest() {
    fixture.world.replaceConstant(16 << 20, BUDGET_BYTES);
    fixture.runForSeconds(20);
  }

  /** No step of the import succeeds before site a is destroyed. */
  @Test
  void aMoveAfterABacklogWaitsForTheStandbyAndSurvivesATakeover() {
    int destinationId = fixture.locateMeter("F4");
    sendBacklogs();
    grid.limitImportSteps(0);

    long startNs = fixture.world.getTimeNs();
    waitWhileMeasuring(grid.startMove(grid.listMovingMeterIds(), 4), List.of(destinationId));

    assertThat(maxUnsealedBytes).isLessThan(MAX_UNSEALED_BYTES);
    assertThat(fixture.world.getTimeNs() - startNs).isLessThan(7_000 * MS);
    takeOverOriginAndCheck();
  }

  @Test
  void aSplitAfterABacklogStaysWithinTheBudget() {
    grid.moveMeters(List.of("M0", "M1", "M2", "M3"), 1);
    sendBacklogs();

    waitWhileMeasuring(
        startSplit(),
        List.of(cluster.getNewestMap("a").getSites().getFirst().partitions().getLast().id() + 1));

    assertThat(fixture.locateMeter("M0")).isNotEqualTo(fixture.locateMeter("M4"));
    assertThat(maxUnsealedBytes).isPositive().isLessThan(MAX_UNSEALED_BYTES);
    ledger.checkMeters(Long.MAX_VALUE);
  }

  @Test
  void aLargeMoveIsRefusedUntilTheStandbyHasItsReadings() {
    int originId = fixture.locateMeter("M0");
    corruptCopies(true);
    sendBacklogs();
    fixture.runForSeconds(40);

    assertThatThrownBy(() -> fixture.moveMeters(4))
        .hasMessageContaining("cannot move 8 sources from partition " + originId)
        .hasMessageContaining("exceed the budget");
    assertThat(fixture.locateMeter("M0")).isEqualTo(originId);
    ledger.sendCurrentReading("M0");
    ledger.waitForResults();

    corruptCopies(false);
    grid.limitImportSteps(0);
    fixture.runForSeconds(35);
    fixture.moveMeters(4);
    takeOverOriginAndCheck();
  }

  /** The standby has none of the readings, which all move with the states. */
  @Test
  void aSmallMoveNeedsNoStandbyAndSurvivesATakeover() {
    corruptCopies(true);
    grid.listMovingMeterIds().forEach(id -> ledger.sendBacklog(id, 20));
    fixture.runForSeconds(80);
    grid.limitImportSteps(0);

    fixture.moveMeters(4);

    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    corruptCopies(false);
    fixture.runForSeconds(35);
    takeOverOriginAndCheck();
  }

  /** A long interval is no reason to refuse the move, since the standby copies on request. */
  @Test
  void aStandbyWithALongIntervalCopiesForAMove() {
    grid.changeSettings(Map.of("standby_interval_ms", "86400000"));
    fixture.runForSeconds(5);
    sendBacklogs();
    fixture.runForSeconds(40);
    grid.limitImportSteps(0);

    fixture.moveMeters(4);

    takeOverOriginAndCheck();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aLargeMoveWithinASiteEndsWithoutTheStandby(int outageS) {
    grid.moveMeters(List.of("M0", "M1", "M2", "M3"), 1);
    cluster.waitForResult(startSplit());
    fixture.moveMeters(0);
    assertThat(fixture.locateMeter("M0")).isNotEqualTo(fixture.locateMeter("F1"));
    List<String> nodeNames = cluster.listNodes("b").stream().map(SimulatedNode::getName).toList();
    cluster.getNetwork().block(SimulatedNetwork.selectBoundary(nodeNames));
    fixture.runForSeconds(outageS);
    sendBacklogs();

    grid.moveMeters(grid.listMovingMeterIds(), 1);

    cluster.getNetwork().heal();
    ledger.checkMeters(Long.MAX_VALUE);
  }

  /** The standby fails too late for the check before the commit. */
  @Test
  void aMoveWaitsForAFailingStandbyForAMinuteAndThenWarns() {
    List<String> logLines = new ArrayList<>();
    fixture.world.setLogSink(logLines::add);
    int originId = fixture.locateMeter("M0");
    corruptCopies(true);
    sendBacklogs();

    var _ = grid.startMove(grid.listMovingMeterIds(), 4);
    fixture.runForSeconds(55);
    assertThat(fixture.locateMeter("M0")).isEqualTo(originId);
    fixture.runForSeconds(15);

    assertThat(fixture.locateMeter("M0")).isNotEqualTo(originId);
    assertThat(logLines).filteredOn(line -> line.contains("its standby may lack")).hasSize(1);
    ledger.checkMeters(Long.MAX_VALUE);
  }

  @Test
  void aTakeoverAfterAMoveThatWarnedKeepsTheMovedReadings() {
    corruptCopies(true);
    sendBacklogs();
    grid.limitImportSteps(0);
    int originId = fixture.locateMeter("M0");
    var _ = grid.startMove(grid.listMovingMeterIds(), 4);
    fixture.runForSeconds(70);
    assertThat(fixture.locateMeter("M0")).isNotEqualTo(originId);

    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    corruptCopies(false);
    fixture.runForSeconds(35);
    fixture.takeOverSite("a");
    grid.resumeImports();

    KnownIssue.expectFailure(
        "READING_NOT_STORED",
        () -> assertThatCode(() -> ledger.checkMeters(Long.MAX_VALUE)).doesNotThrowAnyException());

    // The takeover would have lost the same readings without the move, and a resend brings them.
    ledger.setResendsMayBeSaved(true);
    grid.listMovingMeterIds().forEach(ledger::resendReadings);
    ledger.waitForResults();
    ledger.checkMeters(Long.MAX_VALUE);
  }

  /** The same faults as above lose the same readings if no meter moves. */
  @Test
  void aTakeoverBesideAFailedStandbyLosesTheReadingsWithoutAMove() {
    corruptCopies(true);
    sendBacklogs();
    fixture.runForSeconds(70);

    cluster.listNodes("a").forEach(SimulatedNode::losePower);
    corruptCopies(false);
    fixture.runForSeconds(35);
    fixture.takeOverSite("a");

    assertThatThrownBy(() -> ledger.checkMeters(Long.MAX_VALUE))
        .hasMessageContaining("READING_NOT_STORED");
  }

  private CompletableFuture<?> startSplit() {
    return new PartitionSplitter(cluster.createAdminClient("a"), cluster.getNewestMap("a"), _ -> {})
        .splitPartition(fixture.locateMeter("F0"), 2);
  }

  private void sendBacklogs() {
    grid.listMovingMeterIds().forEach(id -> ledger.sendBacklog(id, 1_500));
    ledger.waitForResults();
  }

  private void corruptCopies(boolean corrupts) {
    for (SimulatedNode holder : cluster.listNodes("b")) {
      holder.getDisk().corruptWrites(name -> corrupts && name.startsWith("checkpoint-"));
    }
  }

  private void waitWhileMeasuring(CompletableFuture<?> change, List<Integer> partitionIds) {
    cluster.waitUntil(
        "the change is finished",
        60_000 * MS,
        () -> {
          for (int id : partitionIds) {
            if (cluster.findOwner(id) != null) {
              maxUnsealedBytes =
                  Math.max(maxUnsealedBytes, fixture.getHistory(id).getUnsealedBytes());
            }
          }
          return change.isDone();
        });
    change.join();
  }

  private void takeOverOriginAndCheck() {
    fixture.takeOverSite("a");
    grid.resumeImports();
    ledger.checkMeters(Long.MAX_VALUE);
  }
}
