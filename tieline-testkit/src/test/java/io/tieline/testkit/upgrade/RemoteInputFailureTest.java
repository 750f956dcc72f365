package io.tieline.testkit.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.admin.ReplicaStatus;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.raft.ReplicationLimits;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RemoteInputFailureTest {
  private static final long SECOND_NS = 1_000_000_000L;

  @Test
  void anExceptionForAnInputInAnotherPartitionIsReported() {
    SensorApplication application =
        new SensorApplication(1, false, SensorApplication.Defect.ADD_VIEW_INPUT);
    SimulatedCluster cluster =
        new SimulatedCluster(
            new SimulatedWorld(1), application, 16 << 10, ReplicationLimits.DEFAULT);
    List.of("a", "b").forEach(site -> cluster.addNodes(site, 3));
    cluster.initialize(application.createGraph(), Map.of(), definition -> definition);
    SimulatedNode node = cluster.listNodes("a").getFirst();
    EventBuffer events = new EventBuffer(1);
    events.addEvent(
        "b",
        0,
        1,
        node.getLoop().getWallClockMs(),
        new long[] {SensorApplication.FAILING_VALUE},
        0);
    node.getNode()
        .getIngestRouter()
        .submit(new IngestRequest(0, events, "", false, null, SECOND_NS), reply -> {});
    cluster.getWorld().runFor(4 * SECOND_NS);

    CompletableFuture<Explanation> explanation = new CompletableFuture<>();
    new Explainer(node.getLoop(), node.getNode().getDirectory(), node.getNode().getControlClient())
        .explain(ActorAddress.parse("total/all"), explanation::complete);
    assertThat(cluster.waitForResult(explanation).toString()).contains("ADD_VIEW_INPUT");
    int partitionId = cluster.locatePartition(ActorAddress.parse("group/b"));
    NodeStatus status =
        cluster.waitForResult(
            cluster
                .createAdminClient("b")
                .getStatus(
                    Objects.requireNonNull(cluster.findOwner(partitionId)).getInfo().endpoint()));
    ReplicaStatus replica = Objects.requireNonNull(status.findReplica(partitionId));
    assertThat(replica.waitReason()).contains("ADD_VIEW_INPUT").doesNotContain("\n");
    assertThat(replica.owner()).isTrue();
  }
}
