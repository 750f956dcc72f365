package io.tieline.testkit.replication;

import static io.tieline.testkit.replication.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two running processes have the name of one member. */
class DuplicateProcessTest extends ThreeVoterFixture {
  @Test
  void processesOnCopiedDisksAreIgnored() {
    List<String> logLines = new ArrayList<>();
    cluster.world.setLogSink(logLines::add);
    List<TestNode> copies = List.of(startCopy(a), startCopy(b), startCopy(c));
    long term = a.getStatus(GROUP).term();
    cluster.world.runFor(3 * SECOND);
    a.kill();
    c.kill();
    cluster.world.runFor(5 * SECOND);

    assertThat(b.getStatus(GROUP).term()).isEqualTo(term);
    assertThat(copies).noneMatch(copy -> copy.hasJoined(GROUP));
    assertThat(logLines).anyMatch(line -> line.contains("ignoring a second process named b"));
  }

  @Test
  void replacedProcessThatOnePeerStillDialsIsNoVoter() {
    c.getLoop().pause();
    TestNode replacement = new TestNode(cluster, c.name, "new-c");
    cluster.nodes.add(replacement);
    cluster.world.addAlias(SimulatedWorld.getEndpoint(c.name), replacement.hostName);
    replacement.start();
    cluster.waitUntil("the replacement has joined", () -> replacement.hasJoined(GROUP));
    for (TestNode first : List.of(a, replacement)) {
      for (TestNode second : List.of(b, c)) {
        cluster.block(first, second);
        cluster.block(second, first);
      }
    }
    cluster.commitCommands(GROUP, 3);

    cluster.world.addAlias(SimulatedWorld.getEndpoint(c.name), c.hostName);
    c.getLoop().resume();
    cluster.world.runFor(5 * SECOND);
    assertThat(List.of(b, c)).noneMatch(node -> node.isLeader(GROUP));

    replacement.kill();
    cluster.heal();
    cluster.waitForReplication(GROUP, VOTERS);
  }

  private TestNode startCopy(TestNode original) {
    TestNode copy = new TestNode(cluster, original.name, "copy-of-" + original.name);
    copy.disk.restoreImage(original.disk.captureImage());
    cluster.nodes.add(copy);
    copy.start();
    return copy;
  }
}
