package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.MS;
import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorType;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Condition;
import io.tieline.engine.rule.book.ProvenValue;
import io.tieline.engine.rule.book.ScanReply;
import io.tieline.engine.rule.book.ScanRequest;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of a region while its partitions activate a topology change one after another. */
final class ScanTopologyTest {
  private final RuleFixture fixture = new RuleFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScanCountsEachMeterOnceDuringASwap(boolean swapsMeters) {
    fixture
        .cluster
        .getNetwork()
        .setBaseConditions(PathConditions.withDelay(MS), PathConditions.withDelay(40 * MS));
    fixture.startGateway(0, 30, 1, "");
    fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(REGION, 0);
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse(REGION));
    ScanRequest request = createRequest(partitionId);
    SimulatedNode node = fixture.findOwner(REGION);
    PartitionClient partitions =
        new PartitionClient(
            new AdminClient(node.getLoop(), node.getNode().getControlClient(), 0),
            fixture.cluster::getMergedMap);
    List<ProvenValue> results = new ArrayList<>();

    if (swapsMeters) {
      fixture.firstMeters[2] = 30;
      fixture.firstMeters[3] = 20;
    } else {
      fixture.sites[2] = "b";
      fixture.sites[3] = "a";
    }
    CompletableFuture<Boolean> change = fixture.startTopologyChange("b");
    while (!change.isDone()) {
      ViewTable views = Objects.requireNonNull(findState(partitionId).getGraph()).getViews();
      WireWriter arguments =
          request
              .write(new WireWriter())
              .writeVarLong(0)
              .writeList(List.of(ActorAddress.parse(REGION)), MapCodec::writeAddress)
              .writeLong(views.findDefinedVersion(ActorAddress.parse(REGION)));
      var _ =
          partitions
              .callOwnerOnce(partitionId, "rule.scan", arguments, new ScanReply()::addReply)
              .thenAccept(reply -> results.add(reply.proven()));
      fixture.runFor(5);
    }

    assertThat(results)
        .filteredOn(proven -> proven.sourceCount == 40 && proven.heldCount == 0)
        .map(proven -> proven.value)
        .containsOnly(130L);
  }

  private PartitionState findState(int partitionId) {
    return Objects.requireNonNull(
        fixture.findOwner(REGION).getNode().getPartitionHost().findOwnedState(partitionId));
  }

  private ScanRequest createRequest(int partitionId) {
    PartitionState state = findState(partitionId);
    ActorGraph graph = Objects.requireNonNull(state.getGraph());
    ActorType type = graph.getType(graph.getSettings().findTypeIndex("region"));
    Condition condition =
        Condition.create(state.getRules().getRules().iterator().next(), Action.SHED, type);
    return new ScanRequest(
        ScanRequest.Scope.VALUE, Action.SHED, condition, null, ScanRequest.NO_SETTLEMENT);
  }
}
