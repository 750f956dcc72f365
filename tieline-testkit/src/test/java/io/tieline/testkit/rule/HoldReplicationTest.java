package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a running hold costs the replicas of its partition. */
final class HoldReplicationTest {
  private static final String VIEW = "transformer/T0";

  /** The owner logs the hold five times a second. Under a light load, followers apply every 5 s. */
  @Test
  void followerThatIsNotTheSuccessorOnlyStoresTheProgressOfAHold() {
    RuleFixture fixture = new RuleFixture();
    fixture.startGateway(0, 10, 500, "");
    fixture.applyPowerRule(VIEW, 6_000);
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse(VIEW));
    Map<String, Set<Long>> eventCountsByNode = new HashMap<>();

    for (int step = 0; step < 20; step++) {
      fixture.runFor(200);
      for (SimulatedNode node : fixture.cluster.listNodes("a")) {
        ActorIndex actors =
            Objects.requireNonNull(node.getNode().getPartitionHost().findActorIndex(partitionId));
        eventCountsByNode
            .computeIfAbsent(node.getName(), _ -> new HashSet<>())
            .add(actors.getAppliedEventCount());
      }
    }

    assertThat(eventCountsByNode.values()).anyMatch(eventCounts -> eventCounts.size() <= 2);
    fixture.runFor(4_000);
    assertThat(fixture.listCommands()).hasSize(1);
  }
}
