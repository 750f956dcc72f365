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

  private TestNode startCopy(TestNode original) {
    TestNode copy = new TestNode(cluster, original.name, "copy-of-" + original.name);
    copy.disk.restoreImage(original.disk.captureImage());
    cluster.nodes.add(copy);
    copy.start();
    return copy;
  }
}
