package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A bad subscriber loses its own connection, and nothing else. */
class LinkFrameFuzzTest implements ConnectionListener {
  private final LinkTestCluster cluster = new LinkTestCluster(5, 2, 3);
  private final List<String> warnings = new ArrayList<>();
  private int frameCount;
  private int closeCount;

  @Override
  public void onFrame(Connection connection, WireReader frame) {
    frameCount++;
  }

  @Override
  public void onClose(Connection connection, String reason) {
    closeCount++;
  }

  private Connection connect(String host, Role role) {
    return cluster
        .world
        .startProcess(host, new Peer("", "a", role))
        .connect(SimulatedWorld.getEndpoint("a0"), Service.LINK, this);
  }

  /** Returns credit, a channel to partition 1 and a subscription to {@code region/a0}. */
  private static WireWriter createRequests(long linkId) {
    WireWriter frame = new WireWriter().writeRaw(new byte[] {0, 0, 0, 1, 1, 3}, 0, 6);
    return frame
        .writeVarLong(2 * linkId << 3 | 4)
        .writeSignedVarLong(1)
        .writeByte(2 << 1)
        .writeByte(0)
        .writeString("a0")
        .writeSignedVarLong(-1)
        .writeSignedVarLong(-1);
  }

  @Test
  void mutatedFramesDoNotDisturbOtherSubscribers() {
    cluster.subscribe("b2", cluster.getRegion("a0"));
    cluster.startTraffic(
        List.of(cluster.getRegion("a0")), 1, () -> cluster.world.getTimeNs() < 4 * SECOND);
    SplittableRandom random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 2_000; attempt++) {
      Connection connection = connect("fuzzer" + attempt, Role.VIEWER);
      WireWriter frame = createRequests(0);
      for (int count = random.nextInt(8); count > 0; count--) {
        frame.writeVarLong(random.nextLong() >>> (random.nextBoolean() ? 60 : random.nextInt(64)));
      }
      frame.getArray()[random.nextInt(frame.getLength())] ^= (byte) (1 << random.nextInt(8));
      connection.send(frame);
      cluster.runFor(2 * MS);
      connection.close();
    }
    assertThat(closeCount).isGreaterThan(500);
    assertThat(frameCount).isPositive();
    cluster.waitUntilCurrent(SECOND);
  }

  @Test
  void linkAboveTheLimitClosesTheConnectionAndNamesTheCause() {
    cluster.world.setLogSink(warnings::add);
    connect("viewer", Role.VIEWER).send(createRequests(8 << 20));
    cluster.runFor(100 * MS);
    assertThat(closeCount).isOne();
    assertThat(warnings).singleElement().asString().contains("exceeds the limit of 8388608");
  }

  @Test
  void onlyAViewerGetsRows() {
    connect("gateway", Role.INGEST).send(createRequests(0));
    cluster.runFor(100 * MS);
    assertThat(frameCount).isZero();
    connect("viewer", Role.VIEWER).send(createRequests(0));
    cluster.runFor(100 * MS);
    assertThat(frameCount).isPositive();
    assertThat(closeCount).isOne();
  }
}
