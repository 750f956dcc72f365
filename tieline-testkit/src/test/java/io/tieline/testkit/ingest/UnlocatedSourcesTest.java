package io.tieline.testkit.ingest;

import static io.tieline.protocol.ingest.EventResult.OVERLOADED;
import static io.tieline.protocol.ingest.EventResult.SAVED;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.PathConditions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer that starts while a site is unreachable has no routes for that site's sources. */
final class UnlocatedSourcesTest {
  private static final int REMOTE_SOURCE_COUNT = 1_800;

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final IngestRouter router =
      cluster.createRouter(cluster.startClient(Role.INGEST), new RouterOptions(2000, 4 * MS, 1500));
  private final ScriptedGateway gateway = new ScriptedGateway(cluster, router, "gateway", false);

  private void writeRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      IntStream.range(0, REMOTE_SOURCE_COUNT).forEach(index -> gateway.writeEvent("b" + index));
      gateway.writeFor(500, "a1");
    }
  }

  @Test
  void moreUnreachableSourcesThanTheBufferTakesDelayNoOtherSource() {
    PathConditions healthy = cluster.crossSiteConditions;
    cluster.crossSiteConditions = PathConditions.BLOCKED;
    writeRounds(10);
    long startNs = cluster.world.getTimeNs();
    writeRounds(40);
    gateway.writeFor(50);
    assertThat(gateway.streamWrites("a").filter(write -> write.createdNs >= startNs))
        .allMatch(write -> write.result == SAVED && write.answeredNs - write.createdNs < 20 * MS);
    assertThat(cluster.partitions.get(0).getFeedAgeMs()).isLessThan(300);
    assertThat(gateway.streamWrites("b")).anyMatch(write -> write.result == OVERLOADED);

    cluster.crossSiteConditions = healthy;
    gateway.writeFor(3_000);
    long healedNs = cluster.world.getTimeNs();
    writeRounds(1);
    gateway.writeFor(3_000);
    assertThat(gateway.streamWrites("b").filter(write -> write.createdNs >= healedNs))
        .allMatch(write -> write.result == SAVED);
    assertThat(router.getBufferedCount()).isZero();
  }
}
