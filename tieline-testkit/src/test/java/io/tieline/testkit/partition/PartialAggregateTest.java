package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ViewDefinition;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.partition.ScriptedCluster.Reading;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A region in partition 0 links two substations of partition 1, of which one links partition 2. */
class PartialAggregateTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster(
          List.of(
              List.of(createView("region/R", "substation/S1", "substation/S2")),
              List.of(
                  createTransformer("A", 0, "MA"),
                  createView("substation/S1", "transformer/A"),
                  createView("substation/S2", "transformer/B")),
              List.of(createTransformer("B", 0, "MB"))));

  @Test
  void membersThatAreCutOffAloneOrTogetherAreCountedExactly() {
    cluster.save(createReading("MA", 1, 1));
    cluster.save(createReading("MB", 1, 20));
    checkStaleInputs(0, 0);

    cluster.cutPartitionIds.add(2);
    checkStaleInputs(1, 20);
    cluster.getPartition(0).restartFollowerFromSnapshot();
    cluster.getPartition(0).failOver();
    checkStaleInputs(1, 20);

    cluster.cutPartitionIds.add(1);
    checkStaleInputs(2, 21);
    cluster.cutPartitionIds.remove(1);
    checkStaleInputs(1, 20);
    cluster.cutPartitionIds.clear();
    checkStaleInputs(0, 0);
  }

  @Test
  void inputsBeyondOneAddressAreAllCounted() {
    List<ViewDefinition> transformers =
        IntStream.range(0, 400)
            .mapToObj(index -> createTransformer(index + "x".repeat(100), 0, "M" + index))
            .toList();
    ScriptedCluster wide =
        new ScriptedCluster(
            List.of(
                List.of(
                    createView(
                        "region/R",
                        transformers.stream()
                            .map(view -> view.address().toString())
                            .toArray(String[]::new))),
                transformers));
    wide.save(
        "", IntStream.range(0, 400).mapToObj(index -> createReading("M" + index, 1, 3)).toList());
    wide.runForMs(100);

    assertThat(wide.read("region/R").value()).containsEntry("power_w", 1_200L);
    assertThat(wide.read("region/R").status()).isEqualTo(ViewStatus.FRESH);
  }

  private void checkStaleInputs(long expectedCount, long expectedPowerW) {
    cluster.runForMs(1_300);
    assertThat(cluster.read("region/R").value())
        .containsEntry("power_w", 21L)
        .containsEntry("stale_input_count", expectedCount)
        .containsEntry("stale_power_w", expectedPowerW);
    assertThat(cluster.read("region/R").status() == ViewStatus.STALE).isEqualTo(expectedCount > 0);
  }

  @Test
  void partialThatIsReadDuringABacklogHasEveryMemberOfItsVersion() {
    List<ViewDefinition> transformers =
        List.of(
            createLargeTransformer("A", 50),
            createLargeTransformer("B", 50),
            createLargeTransformer("C", 2_000));
    ScriptedCluster busy =
        new ScriptedCluster(
            List.of(
                List.of(createView("region/R", "transformer/A", "transformer/B", "transformer/C")),
                transformers));
    List<Reading> readings =
        transformers.stream()
            .flatMap(view -> view.sourceIds().stream())
            .map(id -> createReading(id, 1, 1))
            .toList();
    commitBeforeBacklog(busy, 1, readings);
    busy.runForMs(400);

    assertThat(busy.read("region/R").value()).containsEntry("power_w", 2_100L);
  }

  @Test
  void viewThatIsSweptDuringABacklogHasLeftItsRemovedFeed() {
    ScriptedCluster busy =
        new ScriptedCluster(List.of(List.of(createLargeTransformer("C", 2_000))));
    busy.save("gateway", List.of(busy.createCurrentReading("C0", 1, 1)));
    busy.confirmFeed(0, "gateway");
    busy.runForMs(10);
    List<Reading> readings =
        IntStream.range(0, 2_000)
            .mapToObj(index -> busy.createCurrentReading("C" + index, 2, 1))
            .toList();
    commitBeforeBacklog(busy, 0, readings);

    assertThat(requireNonNull(busy.getPartition(0).getHost().findOwnedTable(0)).tryPrepareSweep())
        .isTrue();
    assertThat(busy.read("transformer/C").status()).isEqualTo(ViewStatus.FRESH);
  }

  /** Commits {@code readings} while so many copies wait that publishing is deferred. */
  private static void commitBeforeBacklog(
      ScriptedCluster busy, int partitionId, List<Reading> readings) {
    ScriptedPartition owner = busy.getPartition(partitionId);
    owner.stalled = true;
    busy.submit(partitionId, "", false, readings);
    int proposalCount = owner.getReplica().proposals.size();
    for (int count = 0; count < 200; count++) {
      busy.submit(partitionId, "", false, readings);
    }
    owner.commitProposals(proposalCount);
  }

  private static ViewDefinition createLargeTransformer(String id, int meterCount) {
    return createTransformer(
        id, 0, IntStream.range(0, meterCount).mapToObj(index -> id + index).toArray(String[]::new));
  }
}
