package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DetourRuleTest {
  @Test
  void ruleShedsAnOverloadBehindACutPair() {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a", "b", "c"));
    fixture.startGateway(0, 30, 10, "");
    Gateway remoteGateway = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 2_000);
    fixture.cluster.getNetwork().block(SimulatedNetwork.selectPaths(List.of("b"), List.of("a")));
    fixture.runFor(2_000);
    remoteGateway.powerW = 100;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 3_200L);
  }

  @Test
  void nodeWithoutAMapRefusesToRelayAScan() {
    RuleFixture fixture = new RuleFixture();
    SimulatedNode sender = fixture.findOwner(RuleFixture.REGION);
    SimulatedNode emptyNode = fixture.cluster.addNodes("a", 1).getFirst();
    CompletableFuture<?> reply =
        new AdminClient(sender.getLoop(), sender.getNode().getControlClient(), 0)
            .call(
                emptyNode.getInfo().endpoint(),
                "rule.relay-scan",
                new WireWriter()
                    .writeList(List.<String>of(), WireWriter::writeString)
                    .writeVarLong(1)
                    .writeBytes(new byte[0]));
    fixture.runFor(100);
    assertThatThrownBy(() -> reply.getNow(null)).hasMessageContaining("no cluster map");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void ruleShedsWhileThePathBetweenTwoOwnersIsCut(
      boolean cutsRuleOwnerOnly, boolean cutsSourceOwnerOnly) {
    RuleFixture fixture = new RuleFixture();
    fixture.startGateway(0, 30, 10, "");
    Gateway remoteGateway = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 2_000);
    List<String> first =
        List.of(cutsRuleOwnerOnly ? fixture.findOwner(RuleFixture.REGION).getInfo().name() : "a");
    List<String> second =
        List.of(cutsSourceOwnerOnly ? fixture.findOwner("transformer/T3").getInfo().name() : "b");
    fixture
        .cluster
        .getNetwork()
        .block(
            SimulatedNetwork.selectPaths(first, second)
                .or(SimulatedNetwork.selectPaths(second, first)));
    fixture.runFor(5_000);
    remoteGateway.powerW = 100;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 4_000L);
  }
}
