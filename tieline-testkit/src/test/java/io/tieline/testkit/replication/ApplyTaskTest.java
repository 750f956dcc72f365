package io.tieline.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.raft.ReplicationLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How committed commands are divided among the tasks of the event loop. */
class ApplyTaskTest {
  private static final int GROUP_ID = 1;
  private static final List<String> VOTERS = List.of("a", "b", "c");

  private long taskNumber;

  @Test
  void commandThatNeedsItsOwnTaskSharesItWithNoOther() {
    TestCluster cluster = new TestCluster(1, VOTERS.size(), ReplicationLimits.DEFAULT);
    cluster.createGroup(GROUP_ID, VOTERS);
    cluster.commitCommands(GROUP_ID, 1);
    cluster.waitForReplication(GROUP_ID, VOTERS);
    cluster.world.setTaskRunner((loop, task) -> {
      taskNumber++;
      task.run();
    });
    List<List<Long>> taskNumbersByNode = new ArrayList<>();
    for (TestNode node : cluster.nodes) {
      List<Long> taskNumbers = new ArrayList<>();
      node.applyListener = () -> taskNumbers.add(taskNumber);
      taskNumbersByNode.add(taskNumbers);
    }

    HashMachine leader = cluster.waitForLeader(GROUP_ID).getMachine(GROUP_ID);
    leader.replica.propose(new byte[8]);
    leader.replica.propose(new byte[HashMachine.OWN_TASK_COMMAND_BYTES]);
    leader.replica.propose(new byte[8]);

    cluster.waitUntil(
        "three commands on each node",
        () -> taskNumbersByNode.stream().allMatch(numbers -> numbers.size() == 3));
    assertThat(taskNumbersByNode)
        .allSatisfy(numbers -> assertThat(numbers).doesNotHaveDuplicates());
  }
}
