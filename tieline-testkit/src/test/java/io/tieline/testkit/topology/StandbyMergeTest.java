package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.protocol.admin.SiteCopy;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a is lost, and each of its two holders has a checkpoint that the other lacks. */
final class StandbyMergeTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNode firstHolder = cluster.getNode("b-2");
  private final SimulatedNode secondHolder = cluster.getNode("b-3");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopySurvivesADifferentDamagedFileAtEachHolder(boolean waitsForRepair) {
    fixture.world.runFor(3_000 * MS);
    fixture.destroySite("a");
    SiteCopy copy = getCopy(firstHolder);
    assertThat(getCopy(secondHolder)).isEqualTo(copy);
    flipBit(firstHolder, copy, 0);
    flipBit(secondHolder, copy, 1);
    if (waitsForRepair) {
      fixture.world.runFor(40_000 * MS);
      firstHolder.kill();
      firstHolder.getDisk().erase();
      firstHolder.start();
    }
    checkTakeover(copy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("slow")
  void anOlderCopyReplacesOnlyTheDamagedCheckpoint(boolean isOlderCopyDamaged) {
    fixture.world.runFor(3_000 * MS);
    SiteCopy older = getCopy(secondHolder);
    if (isOlderCopyDamaged) {
      flipBit(secondHolder, older, 0);
    }
    secondHolder.kill();
    cluster.getNode("b-1").getDisk().corruptWrites(name -> name.startsWith("checkpoint-"));
    fixture.world.runFor(30_000 * MS);
    fixture.destroySite("a");
    flipBit(firstHolder, getCopy(firstHolder), 1);
    cluster.getNode("b-1").getDisk().corruptWrites(name -> false);
    secondHolder.start();
    fixture.world.runFor(10_000 * MS);
    checkTakeover(older);
  }

  @Test
  void aDamagedBaseOfADeltaCausesAWholeCopy() {
    fixture.world.runFor(20_000 * MS);
    SiteCopy damaged = getCopy(firstHolder);
    flipBit(firstHolder, damaged, 0);
    flipBit(secondHolder, damaged, 0);

    cluster.waitUntil(
        "the next copy arrives", 9_000 * MS, () -> !getCopy(firstHolder).equals(damaged));

    fixture.world.runFor(2_000 * MS);
    fixture.destroySite("a");
    checkTakeover(getCopy(firstHolder));
  }

  @Test
  void aTakeoverCombinesAPartialCopyWithALaterFullOne() {
    fixture.world.runFor(3_000 * MS);
    firstHolder.kill();
    cluster.getNode("b-1").getDisk().corruptWrites(name -> name.startsWith("checkpoint-"));
    fixture.world.runFor(10_000 * MS);
    SiteCopy full = getCopy(secondHolder);
    secondHolder.kill();
    fixture.discardReplicas(full.listPartitionCheckpoints().getLast().groupId());
    firstHolder.start();
    fixture.world.runFor(35_000 * MS);
    fixture.destroySite("a");
    assertThat(getCopy(firstHolder).completeUnixMs()).isLessThan(full.completeUnixMs());
    cluster.getNode("b-1").getDisk().corruptWrites(name -> false);
    secondHolder.start();
    fixture.world.runFor(5_000 * MS);
    checkTakeover(full);
  }

  @Test
  void aRefusedTakeoverDeletesNoFileOfADamagedCopy() {
    fixture.world.runFor(3_000 * MS);
    fixture.destroySite("a");
    SiteCopy copy = getCopy(firstHolder);
    flipBit(firstHolder, copy, 0);
    flipBit(secondHolder, copy, 0);
    assertThatThrownBy(() -> cluster.waitForResult(fixture.startTakeover("a")))
        .hasMessageContaining("no reachable node has a copy of site a");
    fixture.world.runFor(5_000 * MS);
    flipBit(secondHolder, copy, 0);
    checkTakeover(copy);
  }

  /** Expects the time of {@code expectedCopy}, and a loss below 15 s in the first partition. */
  private void checkTakeover(SiteCopy expectedCopy) {
    long completeUnixMs = cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs();
    fixture.waitUntilFresh(30_000);
    assertThat(fixture.countLostReadings(0)).as("lost readings of M0").isLessThan(75);
    assertThat(completeUnixMs)
        .isBetween(expectedCopy.completeUnixMs() - 500, expectedCopy.completeUnixMs());
    fixture.checkExactAfterReplay(completeUnixMs);
  }

  private SiteCopy getCopy(SimulatedNode node) {
    return Objects.requireNonNull(fixture.getStandbyReport(node).copy());
  }

  private static void flipBit(SimulatedNode node, SiteCopy copy, int partitionIndex) {
    String name = copy.listPartitionCheckpoints().get(partitionIndex).getFileNameIn(copy.id());
    var files = node.getDisk().attach(node.getLoop()).getBlockingOperations();
    byte[] bytes = files.readFile(name);
    assertThat(bytes).as(name).isNotNull();
    Objects.requireNonNull(bytes)[0] ^= 1;
    files.writeFile(name, 0, bytes, 0, bytes.length);
    files.syncFile(name);
  }
}
