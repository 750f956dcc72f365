package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.RuleOperations;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.issue.KnownIssue;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.simulation.MemoryStorage;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b loses its last entries, which have changed what T3's rule must do. */
final class LostHistoryRuleTest {
  private static final String VIEW = "transformer/T3";

  private final RuleFixture fixture =
      new RuleFixture(new GridApplication(), List.of("a", "b", "c"));
  private final SimulatedCluster cluster = fixture.cluster;

  private void loseEntries(String loss, List<Map<String, byte[]>> images) {
    switch (loss) {
      case "rollback" -> fixture.rollBackSite("b", images);
      case "restart" -> fixture.rollBackSite("b", fixture.captureImages("b"));
      default -> {
        cluster.listNodes("b").forEach(SimulatedNode::kill);
        fixture.runFor(15_000);
        cluster.waitForResult(
            new SiteTakeover(cluster.createAdminClient("a"), cluster.getNewestMap("a"), "b", null)
                .takeOverSite());
        fixture.mapSite = "b";
      }
    }
  }

  /** A plain restart cannot be told from one with old disks, so the rule waits there too. */
  @ParameterizedTest
  @CsvSource({"takeover, 10", "rollback, 10", "restart, 0"})
  void aSlowMetersValueFromBeforeALossCausesNoShed(String loss, long expectedHeldCount) {
    fixture.maxClockLagMs = 1_000_000;
    fixture.reportIntervalsS =
        IntStream.range(30, 40).boxed().collect(Collectors.toMap(meter -> "M" + meter, _ -> 900));
    cluster.waitForResult(fixture.startTopologyChange());
    Gateway gateway = fixture.startGateway(30, 40, 200, "feed");
    fixture.applyPowerRule(VIEW, 30_000);
    gateway.heartbeatsOnly = true;
    fixture.runFor(20_000);
    var images = fixture.captureImages("b");
    if (loss.equals("rollback")) {
      gateway.powerW = 10;
      gateway.heartbeatsOnly = false;
      fixture.runFor(1_000);
      gateway.heartbeatsOnly = true;
    }
    loseEntries(loss, images);
    fixture.runFor(45_000);
    assertThat(fixture.commands).isEmpty();
    RuleStatus status = fixture.getStatus();
    assertThat(status.heldSourceCount()).isEqualTo(expectedHeldCount);
    assertThat(status.reason()).isIn(Reason.TOO_MANY_HELD, Reason.DEPENDS_ON_OLD);

    gateway.powerW = 200;
    gateway.heartbeatsOnly = false;
    assertThat(fixture.waitForCommand()).isBetween(30_000L, 33_000L);
  }

  @ParameterizedTest
  @CsvSource({"transformer/T3, true", "transformer/T3, false", "transformer/*, true"})
  void aRuleFromATakeoversBackupSendsNothingUntilItIsApplied(String view, boolean removesRule) {
    Gateway gateway = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(view, 0);
    Backup backup = writeBackup();
    if (removesRule) {
      fixture.applyRules();
    }
    cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runFor(15_000);
    gateway.powerW = 200;
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("a"), cluster.getNewestMap("a"), "b", backup)
            .takeOverSite());
    fixture.mapSite = "b";
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.listRules().rules())
        .map(RuleStatus::reason)
        .isEqualTo(view.equals(VIEW) ? List.of(Reason.RESTORED_FROM_BACKUP) : List.of());

    fixture.applyPowerRule(VIEW, 0);
    fixture.runFor(3_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOperatorRestoresTheShedOfARuleThatIsDisarmedAfterATakeoverFromABackup(
      boolean removesRule) {
    Gateway gateway = fixture.startGateway(30, 40, 200, "");
    fixture.applyPowerRule(VIEW, 500);
    fixture.waitForCommand();
    fixture.runFor(1_000);
    takeOverFromBackup(writeBackup());
    gateway.powerW = 10;
    if (removesRule) {
      fixture.applyRules();
    } else {
      fixture.armed = false;
      fixture.applyPowerRule(VIEW, 500);
    }
    fixture.runFor(15_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);

    cluster.waitForResult(
        new RuleOperations(cluster.createAdminClient("a"), cluster.getNewestMap("b"))
            .decideAction(
                new OperatorRequest("rule", null, "alice", "repaired"), Action.RESTORE, true));
    fixture.runFor(1_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedRuleOfAViewThatMovedAfterTheBackupSendsNothing(boolean inhibitsRules) {
    Gateway gateway = fixture.startGateway(20, 30, 10, "");
    fixture.applyPowerRule("transformer/T2", 500);
    Backup backup = writeBackup();
    fixture.sites[2] = "b";
    cluster.waitForResult(fixture.startTopologyChange());
    fixture.applyRules();
    fixture.runFor(10_000);
    gateway.powerW = 200;
    if (inhibitsRules) {
      cluster.listNodes("b").forEach(SimulatedNode::kill);
      cluster.waitForResult(
          fixture
              .createOperations("a")
              .inhibitRules(new OperatorRequest("", null, "alice", "takeover")));
    }
    takeOverFromBackup(backup);
    fixture.runFor(15_000);
    Runnable assertion =
        () -> assertThat(fixture.listActions()).as("commands of the removed rule").isEmpty();
    if (inhibitsRules) {
      assertion.run();
    } else {
      KnownIssue.expectFailure("commands of the removed rule", assertion);
    }
  }

  private Backup writeBackup() {
    MemoryStorage storage = new MemoryStorage(new HashMap<>());
    return cluster.waitForResult(
        new BackupWriter(cluster.createAdminClient("a"), cluster.getNewestMap("a"), storage)
            .writeBackup());
  }

  private void takeOverFromBackup(Backup backup) {
    cluster.listNodes("b").forEach(SimulatedNode::kill);
    fixture.runFor(15_000);
    cluster.waitForResult(
        new SiteTakeover(cluster.createAdminClient("a"), cluster.getNewestMap("a"), "b", backup)
            .takeOverSite());
    fixture.mapSite = "b";
  }

  @Test
  void aSilenceTimeoutThatWasRaisedAfterTheCopyLeavesNoMeterLive() {
    Gateway gateway = fixture.startGateway(30, 40, 200, "");
    fixture.applyPowerRule(VIEW, 30_000);
    fixture.runFor(20_000);
    gateway.running = false;
    cluster.listNodes("b").forEach(SimulatedNode::kill);
    ClusterMap map = cluster.getNewestMap("a");
    cluster.waitForResult(
        cluster
            .createAdminClient("a")
            .changeSettings(map, map.getSites().getFirst(), Map.of("silent_after_ms", "300000")));
    loseEntries("takeover", List.of());
    fixture.runFor(5_000);
    assertThat(fixture.getStatus().heldSourceCount()).isEqualTo(10);
  }

  @Test
  void aConfirmationEndsTheWaitWithoutACommand() {
    fixture.shedEffectMs = 1_000;
    fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(VIEW, 500);
    fixture.runFor(20_000);
    loseEntries("takeover", List.of());
    fixture.runFor(10_000);
    assertThat(fixture.getStatus().command().awaitingRestore()).isTrue();
    cluster.waitForResult(
        new RuleOperations(cluster.createAdminClient("a"), cluster.getNewestMap("b"))
            .confirmRules(new OperatorRequest("", null, "", "checked")));
    assertThat(fixture.getStatus().command().state()).isEqualTo(Action.RESTORE);
    assertThat(fixture.commands).isEmpty();
  }

  @Test
  void aLowValueEndsNoLostManualShed() {
    fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(VIEW, 500);
    fixture.runFor(20_000);
    var images = fixture.captureImages("b");
    OperatorRequest request = new OperatorRequest("rule", null, "alice", "oil temperature");
    cluster.waitForResult(fixture.createOperations("a").decideAction(request, Action.SHED, true));
    fixture.runFor(1_000);

    loseEntries("rollback", images);
    fixture.runFor(15_000);

    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    assertThat(fixture.getStatus().reason()).isEqualTo(Reason.MANUAL_RESTORE);
  }

  /**
   * The takeover loses no shed, and the rollback loses a manual one. The meters are dark in both.
   */
  @ParameterizedTest
  @ValueSource(strings = {"takeover", "rollback"})
  void theTimerRestoresNoViewThatWasRestoredBeforeALoss(String loss) {
    fixture.restoreAfterMs = 5_000;
    Gateway gateway = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(VIEW, 500);
    fixture.runFor(20_000);
    var images = fixture.captureImages("b");
    if (loss.equals("rollback")) {
      OperatorRequest request =
          new OperatorRequest("rule", ActorAddress.parse(VIEW), "alice", "oil temperature");
      cluster.waitForResult(fixture.createOperations("a").decideAction(request, Action.SHED, true));
    }
    gateway.powerW = 0;
    fixture.runFor(1_000);
    loseEntries(loss, images);
    fixture.runFor(30_000);
    assertThat(fixture.listActions()).doesNotContain(Action.RESTORE);
    assertThat(fixture.getStatus().command().state()).isEqualTo(Action.NONE);
    assertThat(fixture.getStatus().command().awaitingRestore()).isTrue();

    gateway.powerW = 200;
    fixture.waitForCommand();
    gateway.powerW = 0;
    assertThat(fixture.waitForCommand()).isBetween(5_000L, 8_000L);
  }
}
