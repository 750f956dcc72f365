package io.tieline.testkit.identity;

import static io.tieline.testkit.identity.ConformanceRun.NS_PER_MS;
import static io.tieline.testkit.identity.ConformanceRun.SITE;
import static io.tieline.testkit.identity.ConformanceRun.STANDBY_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The engine gives the reference's verdict, shown reading, liveness and proven age for every
 * reading of every {@link Behaviour}. The system properties {@code tieline.identity.firstSeed} and
 * {@code tieline.identity.seedCount} select other seeds.
 */
@ParameterizedClass(name = "-Dtieline.identity.firstSeed={0}")
@MethodSource("listSeeds")
@Tag("slow")
final class IdentityConformanceTest {
  private static final int MIXED_TRACE_COUNT = 6;
  private static final int TEST_COUNT = 5;

  private final long seed;

  IdentityConformanceTest(long seed) {
    this.seed = seed;
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("tieline.identity.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("tieline.identity.seedCount", 1));
  }

  /** Runs every behaviour to a random time among its faults. Each test has other traces. */
  private ConformanceRun runToRandomTime(int testIndex) {
    List<Behaviour> behaviours = new ArrayList<>(Behaviour.SINGLE);
    Collections.nCopies(MIXED_TRACE_COUNT, Behaviour.MIXED).forEach(behaviours::addAll);
    ConformanceRun run = new ConformanceRun(seed * TEST_COUNT + testIndex, behaviours);
    run.world.runFor(run.world.getRandom().nextLong(120_000, 340_000) * NS_PER_MS);
    run.waitForResults();
    return run;
  }

  @Test
  void conformsAcrossAFailover() {
    ConformanceRun run = runToRandomTime(0);
    SimulatedNode owner = run.getFirstOwnerNode();
    owner.losePower();
    run.world.schedule(3_000 * NS_PER_MS, owner::start);
    run.finishTraces();
  }

  @Test
  void conformsAcrossARestartOfTheSite() {
    ConformanceRun run = runToRandomTime(1);
    run.cluster.listNodes(SITE).forEach(SimulatedNode::losePower);
    run.cluster.listNodes(SITE).forEach(SimulatedNode::start);
    run.recordSiteRestart();
    run.finishTraces();
  }

  @Test
  void conformsAcrossAMoveToAnotherSite() {
    ConformanceRun run = runToRandomTime(2);
    SimulatedCluster cluster = run.cluster;
    TopologyEditor editor =
        new TopologyEditor(cluster.createAdminClient(SITE), cluster.getNewestMap(SITE));
    cluster.waitForResult(
        editor.applyPlan(
            TopologyPlanner.planChange(
                cluster.waitForResult(editor.readTopology()), run.createGraph(STANDBY_SITE))));
    run.finishTraces();
    assertThat(run.getFirstOwnerNode().getSite()).isEqualTo(STANDBY_SITE);
  }

  @Test
  void conformsAcrossATakeoverWithReplay() {
    ConformanceRun run = runToRandomTime(3);
    SimulatedCluster cluster = run.cluster;
    cluster.listNodes(SITE).forEach(SimulatedNode::losePower);
    cluster.listNodes(SITE).forEach(SimulatedNode::markRemoved);
    run.recordSiteLoss();
    cluster.waitForResult(
        new SiteTakeover(
                cluster.createAdminClient(STANDBY_SITE),
                cluster.getNewestMap(STANDBY_SITE),
                SITE,
                null)
            .takeOverSite());
    run.finishTraces();
  }

  @Test
  void conformsWhileRetentionDeletesReadings() {
    ConformanceRun run = new ConformanceRun(seed * TEST_COUNT + 4, Behaviour.AFTER_RETENTION);
    ClusterMap map = run.cluster.getNewestMap(SITE);
    run.cluster.waitForResult(
        run.cluster
            .createAdminClient(SITE)
            .changeSettings(map, map.getSites().getFirst(), Map.of("retention_ms", "90000")));
    run.finishTraces();
    assertThat(run.getResults()).contains(EventResult.EXPIRED);
  }
}
