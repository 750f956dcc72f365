package io.tieline.testkit.partition;

import static io.tieline.testkit.partition.ScriptedCluster.createReading;
import static io.tieline.testkit.partition.ScriptedCluster.createTransformer;
import static io.tieline.testkit.partition.ScriptedCluster.createView;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.ActorIndex;
import io.tieline.engine.partition.TopologyCommands;
import io.tieline.engine.partition.explain.InputList;
import io.tieline.grid.GridApplication;
import io.tieline.runtime.control.ControlCallback;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DefinitionTest {
  private final ScriptedCluster cluster = new ScriptedCluster(new GridApplication(), 1);
  private final ScriptedPartition partition = cluster.getPartition(0);

  @Test
  void chunksSurviveFailoverAndServeNothingBeforeTheActivation() {
    String[] meterIds =
        IntStream.range(0, 60_000).mapToObj(index -> "meter-é-" + index).toArray(String[]::new);
    List<byte[]> commands = encode(createTransformer("T", 0, meterIds));
    assertThat(commands).hasSize(3);
    assertThat(submit(commands.subList(0, 1))).isEmpty();
    assertThat(submit(commands.subList(2, 3)))
        .singleElement()
        .asString()
        .contains("chunk 1 of 2 is missing");
    assertThat(partition.getHost().findActorIndex(0)).isNull();
    assertThat(partition.getHost().findOwnedTable(0)).isNull();
    partition.restartFollowerFromSnapshot();
    partition.failOver();
    assertThat(submit(commands.subList(1, 3))).isEmpty();
    assertThat(submit(commands)).isEmpty();

    ActorIndex index = requireNonNull(partition.getHost().findActorIndex(0));
    assertThat(Arrays.stream(meterIds).mapToInt(id -> index.findHandle(0, id)).toArray())
        .isEqualTo(IntStream.range(0, meterIds.length).toArray());
    assertThat(index.findHandle(0, "T")).isEqualTo(-1);
    assertThat(index.listInputs(ActorAddress.parse("transformer/T"), 1))
        .isEqualTo(new InputList(List.of(new ActorAddress("meter", meterIds[0])), meterIds.length));
    assertThat(index.listIds(0, "meter-é-10", "", 3))
        .containsExactly("meter-é-100", "meter-é-1000", "meter-é-10000");
  }

  @Test
  void invalidDefinitionIsRefusedAndLeavesRoomForAValidOne() {
    assertThat(submit(encode(createTransformer("T1", 0, "M"), createTransformer("T2", 0, "M"))))
        .singleElement()
        .asString()
        .contains("'M' is defined twice");
    assertThat(submit(encode(createView("region/R"), createView("substation/S", "region/R"))))
        .singleElement()
        .asString()
        .contains("substation/S cannot link region/R");
    assertThat(submit(encode(createView("region/R", "transformer/T", "transformer/T"))))
        .singleElement()
        .asString()
        .contains("twice");
    assertThat(submit(encode(createTransformer("T1", 0, "M")))).isEmpty();
    assertThat(submit(encode(createTransformer("T1", 0, "N")))).hasSize(2);
  }

  /** An owner can log a batch after the edit that moves its partition's last view away. */
  @Test
  void aFollowerOfAPartitionWithoutViewsAppliesABatch() {
    ScriptedCluster beforeMove =
        new ScriptedCluster(List.of(List.of(createTransformer("T", 0, "M"))));
    beforeMove.submit(
        0,
        "",
        false,
        IntStream.range(1, 100).mapToObj(index -> createReading("M", index, 1)).toList());
    assertThat(submit(encode())).isEmpty();
    cluster.runForMs(100);

    partition.getReplica().proposals.addAll(beforeMove.getPartition(0).getReplica().proposals);
    partition.commitProposals();

    assertThat(partition.writeFollowerSnapshot()).isEqualTo(partition.writeLeaderSnapshot());
    partition.failOver();
    cluster.runForMs(100);
    assertThat(partition.getHost().findOwnedTable(0)).isNotNull();
  }

  @Test
  void truncatedAndForeignCommandsAreRefused() {
    byte[] activation = encode(createTransformer("T", 0, "M")).getLast();
    assertThat(submit(List.of(Arrays.copyOf(activation, 3), new byte[0], new byte[] {3, 1, 1})))
        .hasSize(3);
  }

  @Test
  void newOwnerLogsItsTimeBeforeAnAdministrativeCommand() {
    List<byte[]> commands = encode(createTransformer("T", 0, "M"));
    assertThat(submit(commands)).isEmpty();
    partition.failOver();
    assertThat(partition.getHost().findOwnedTable(0)).isNull();
    // No timer has run, so only the command can have caused the tick that makes the owner serve.
    assertThat(submit(commands)).isEmpty();
    assertThat(partition.getHost().findOwnedTable(0)).isNotNull();
  }

  private List<byte[]> encode(ViewDefinition... views) {
    return TopologyCommands.encodeDefinition(cluster.settings, 1, List.of(views), address -> 7);
  }

  /** Commits the commands and returns the failures. */
  private List<String> submit(List<byte[]> commands) {
    List<String> failures = new ArrayList<>();
    commands.forEach(command ->
        partition
            .getHost()
            .submitCommand(0, command, ControlCallback.of(reply -> {}, failures::add)));
    partition.commitProposals();
    return failures;
  }
}
