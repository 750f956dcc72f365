package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.rule.book.Action;
import io.tieline.grid.GridApplication;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site b loses a move of rules during the next change, so every site is reconciled. */
final class ReconciledRuleTest {
  private final RuleFixture fixture =
      new RuleFixture(new GridApplication(), List.of("a", "b", "c"));

  @BeforeEach
  void moveTransformerToThirdSite() {
    moveTransformer(1, "c");
  }

  private void moveTransformer(int index, String site) {
    fixture.sites[index] = site;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
  }

  /** T1 moves from site c to site a, and site b is rolled back after the commit. */
  private void rollBackDuringMove(List<Map<String, byte[]>> images) {
    fixture.sites[1] = "a";
    var unused = fixture.startTopologyChange();
    int partitionId = fixture.cluster.locatePartition(ActorAddress.parse("transformer/T1"));
    PartitionHost host = fixture.findOwner("transformer/T1").getNode().getPartitionHost();
    fixture.cluster.waitUntil(
        "the origin knows of the commit",
        10_000 * RuleFixture.MS,
        () ->
            Objects.requireNonNull(host.findOwnedState(partitionId))
                .getChange()
                .getStatus()
                .isInProgress());
    fixture.rollBackSite("b", images);
    fixture.runFor(25_000);
  }

  @Test
  void aHealthySiteForgetsOnlyTheStatesThatItTakesFromAnArchive() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 10, 200, "");
    fixture.startGateway(10, 40, 10, "");
    fixture.applyPowerRule("transformer/*", 500);
    fixture.waitForCommand();
    fixture.runFor(1_000);
    var images = fixture.captureImages("b");
    moveTransformer(2, "b");

    rollBackDuringMove(images);

    assertThat(fixture.listStates())
        .extracting(status -> status.command().state())
        .containsExactly(Action.SHED, Action.NONE, Action.NONE, Action.NONE);
    gateway.powerW = 10;
    fixture.waitForCommand();
    assertThat(fixture.listCommands()).containsExactly("RESTORE T0", "SHED T0");
  }

  @Test
  void anArchiveReturnsNoRuleThatAHealthySiteHasRemoved() {
    fixture.startGateway(0, 40, 10, "");
    fixture.applyPowerRule("transformer/T2", 500);
    var images = fixture.captureImages("b");
    moveTransformer(2, "b");
    moveTransformer(2, "a");
    fixture.name = "other";
    fixture.applyPowerRule("transformer/T1", 500);

    rollBackDuringMove(images);

    assertThat(fixture.listStates())
        .extracting(status -> status.rule().name())
        .containsExactly("other");
  }
}
