package io.tieline.testkit.topology;

import static io.tieline.testkit.topology.MeterGateway.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.standby.CheckpointClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.admin.StandbyReport;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Stalled disks and wrong clocks at the nodes and commands that copy site a. Node b-2 is its first
 * holder.
 */
final class StandbyFaultTest {
  private final SiteLossFixture fixture = new SiteLossFixture(1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNode holder = cluster.getNode("b-2");

  @Test
  void anotherNodeCopiesWhileTheDiskOfTheFirstHolderIsStalled() {
    holder.getDisk().stallSyncs(100_000 * MS);
    for (int second = 0; second < 22; second++) {
      fixture.world.runFor(1_000 * MS);
      assertThat(getLagMs()).isLessThan(15_000);
    }
  }

  @Test
  void aTakeoverOmitsANodeWhoseDiskIsStalled() {
    holder.getDisk().stallSyncs(1_000_000 * MS);
    fixture.destroySite("a");
    var takeover = fixture.startTakeover("a");
    cluster.waitUntil("the takeover ends", 15_000 * MS, takeover::isDone);
    fixture.waitUntilFresh(10_000);
    fixture.checkExactAfterReplay(takeover.join().completeUnixMs());
  }

  @Test
  void aHolderThatRestartsWithASlowClockDoesNotDisplaceANewerCopy() {
    holder.kill();
    fixture.world.runFor(20_000 * MS);
    long lossUnixMs = getUnixMs();
    fixture.destroySite("a");
    restartHolderWithSlowClock();
    fixture.world.runFor(3_000 * MS);
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).completeUnixMs())
        .isBetween(lossUnixMs - 15_000, lossUnixMs);
  }

  @Test
  void theFastClockOfACommandDoesNotAdvanceTheTimeOfItsCopy() {
    AdminClient admin = cluster.createAdminClient("c");
    ((SimulatedLoop) admin.getLoop()).stepWallClock(60_000);
    long startUnixMs = getUnixMs();
    assertThat(
            cluster
                .waitForResult(new CheckpointClient(admin, fixture::getMap).captureSite(0, 0, 1))
                .copy()
                .completeUnixMs())
        .isBetween(startUnixMs - 2_000, startUnixMs);
  }

  @Test
  void nodesThatReplaceTheHoldersOfALostSiteGetItsCopy() {
    fixture.destroySite("a");
    // The nodes b-10 to b-12 sort before the holders, and become the only candidates.
    cluster.waitForResult(
        fixture
            .createMembershipEditor()
            .addNodes(
                cluster.addNodes("b", 9).stream().skip(6).map(SimulatedNode::getInfo).toList()));
    for (String name : List.of("b-2", "b-3")) {
      cluster.waitForResult(fixture.createMembershipEditor().removeNode(name));
      cluster.getNode(name).kill();
    }
    assertThat(cluster.waitForResult(fixture.startTakeover("a")).hostSite()).isEqualTo("b");
  }

  @Test
  void aHolderServesAnArchiveThatItHasRepaired() {
    fixture.world.runFor(3_000 * MS);
    var files = holder.getDisk().attach(holder.getLoop()).getBlockingOperations();
    List<String> archiveNames =
        files.listFiles().stream().filter(name -> name.matches("checkpoint-.*-0")).toList();
    assertThat(archiveNames).hasSize(1);
    files.deleteFile(archiveNames.getFirst());
    SimulatedNode secondHolder = cluster.getNode("b-3");
    secondHolder.kill();
    secondHolder.getDisk().erase();
    secondHolder.start();
    fixture.world.runFor(15_000 * MS);
    assertThat(
            cluster
                .waitForResult(
                    StandbyReport.collectReports(
                        cluster.createAdminClient("b"),
                        List.of(secondHolder.getInfo()),
                        fixture.getMap().getSites().getFirst()))
                .getFirst()
                .copy())
        .isNotNull();
  }

  /** To a holder that starts, a later time in its file is the same as a slow clock. */
  private void restartHolderWithSlowClock() {
    SimulatedLoop loop = cluster.addClient("b").getLoop();
    AtomicFile file = new AtomicFile(loop, holder.getDisk().attach(loop), "standby-0", 2);
    SiteCopy copy = SiteCopy.read(Objects.requireNonNull(file.read()));
    file.write(
        new SiteCopy(copy.id(), copy.epoch(), copy.completeUnixMs() + 60_000, copy.checkpoints())
            .write(new WireWriter()),
        () -> {});
    fixture.world.runFor(500 * MS);
    holder.start();
  }

  private long getUnixMs() {
    return SimulatedWorld.convertToWallClockMs(fixture.world.getTimeNs());
  }

  private @Nullable Long getLagMs() {
    return Objects.requireNonNull(fixture.getStatus().sites().getFirst().standby()).lagMs();
  }
}
