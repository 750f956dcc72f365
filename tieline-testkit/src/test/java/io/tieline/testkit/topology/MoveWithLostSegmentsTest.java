package io.tieline.testkit.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.query.ReadingPage;
import io.tieline.engine.topology.LossAcknowledgement;
import io.tieline.protocol.admin.ClusterStatus;
import io.tieline.store.SegmentName;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.moves.ReadingLedger;
import io.tieline.testkit.simulation.oracle.ReadBackChecker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Meter M0 leaves a partition that has lost the segments with its two backlogs. */
@Tag("slow")
final class MoveWithLostSegmentsTest {
  private final MoveFixture fixture = new MoveFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final ReadingLedger ledger = fixture.ledger;
  private final int originId = fixture.locateMeter("M0");
  private final Map<String, byte[]> lostFiles = new HashMap<>();
  private final long firstBacklogEndMs;

  MoveWithLostSegmentsTest() {
    ledger.sendBacklog("M0", 10);
    fixture.runForSeconds(12);
    firstBacklogEndMs =
        fixture.getHistory(originId).getCatalog().listPrimarySegments().getLast().maxSavedMs();
    ledger.sendBacklog("M0", 10);
    fixture.runForSeconds(12);
    deleteSegmentFiles();
    fixture.runForSeconds(30);
    assertThat(listPartitionsWithLoss()).containsExactly(originId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReadingsFollowTheMeterWhenTheirFilesReturn(boolean movesAgain) {
    fixture.moveMeters(2);
    fixture.runForSeconds(50);
    if (movesAgain) {
      fixture.moveMeters(4);
      fixture.runForSeconds(5);
    }
    ledger.resendReadings("M0");
    assertThat(listPartitionsWithLoss()).containsExactly(originId, fixture.locateMeter("M0"));
    assertThat(readPage().retainedFromUnixMs()).isGreaterThan(firstBacklogEndMs);

    restoreFiles(name -> name.maxSavedMs() <= firstBacklogEndMs);
    assertThat(readPage().readings()).hasSize(10);
    assertThat(readPage().retainedFromUnixMs()).isGreaterThan(firstBacklogEndMs);
    restoreFiles(_ -> true);

    assertThat(listPartitionsWithLoss()).isEmpty();
    assertThat(readPage().retainedFromUnixMs()).isZero();
    ledger.checkMeters(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResendIntoAnAcknowledgedLossIsListedOnceAfterTheFilesReturn(boolean acknowledgesFirst) {
    if (acknowledgesFirst) {
      acknowledgeLosses();
    }
    fixture.moveMeters(2);
    fixture.runForSeconds(5);
    if (!acknowledgesFirst) {
      acknowledgeLosses();
    }
    assertThat(listPartitionsWithLoss()).isEmpty();
    ledger.setResendsMayBeSaved(true);
    ledger.resendReadings("M0");
    ledger.waitForResults();
    ledger.setResendsMayBeSaved(false);
    assertThat(readPage().readings()).hasSize(20);

    restoreFiles(_ -> true);

    assertThat(readPage().retainedFromUnixMs()).isZero();
    ledger.checkMeters(Long.MAX_VALUE);
  }

  @Test
  void theImportOfALostRangeEndsWithItsExpiry() {
    fixture.moveMeters(2);
    fixture.runForSeconds(5);
    acknowledgeLosses();

    fixture.grid.setRetentionMs(20_000);
    fixture.runForSeconds(10);

    assertThat(fixture.getHistory(fixture.locateMeter("M0")).countImportingSources()).isZero();
    assertThat(readPage().retainedFromUnixMs()).isGreaterThan(firstBacklogEndMs);
    ledger.setResendsMayBeSaved(true);
    ledger.checkMeters(20_000);
  }

  private ReadingPage readPage() {
    List<ReadingPage> pages = new ArrayList<>();
    ReadBackChecker.readMeters(cluster, List.of("M0"), (_, page) -> pages.add(page));
    return pages.getFirst();
  }

  private List<Integer> listPartitionsWithLoss() {
    return cluster
        .waitForResult(
            ClusterStatus.collect(cluster.createAdminClient("c"), cluster.getNewestMap("c")))
        .listPartitionsWithLoss();
  }

  private void acknowledgeLosses() {
    cluster.waitForResult(
        LossAcknowledgement.acknowledgeLosses(
            cluster.createAdminClient("c"), cluster.getNewestMap("c")));
  }

  private void deleteSegmentFiles() {
    cluster.listNodes().forEach(SimulatedNode::losePower);
    for (SimulatedNode node : cluster.listNodes()) {
      Map<String, byte[]> keptFiles = new HashMap<>();
      node.getDisk()
          .captureImage()
          .forEach((fileName, bytes) -> {
            SegmentName name = SegmentName.parse(fileName);
            (name != null && name.groupId() == originId ? lostFiles : keptFiles)
                .put(fileName, bytes);
          });
      node.getDisk().restoreImage(keptFiles);
    }
    cluster.listNodes().forEach(SimulatedNode::start);
  }

  private void restoreFiles(Predicate<SegmentName> selector) {
    SimulatedNode node = cluster.getNode("a-1");
    node.losePower();
    Map<String, byte[]> files = new HashMap<>(node.getDisk().captureImage());
    lostFiles.forEach((fileName, bytes) -> {
      if (SegmentName.parse(fileName) instanceof SegmentName name && selector.test(name)) {
        files.put(fileName, bytes);
      }
    });
    node.getDisk().restoreImage(files);
    node.start();
    fixture.runForSeconds(20);
  }
}
