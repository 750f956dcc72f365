package io.tieline.testkit.link;

import static io.tieline.testkit.link.LinkTestCluster.MS;
import static io.tieline.testkit.link.LinkTestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.AddressSession;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StreamKind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The session behind the WebSocket, with a transport that records what it is given. */
class AddressSessionTest implements AddressSession.Transport {
  private final LinkTestCluster cluster = new LinkTestCluster(6, 2, 3);
  private final AddressSession session = cluster.getNode("b2").links.getServer().openSession(this);
  private final ModelActor actor = cluster.addActors("transformer", "a0", 1).getFirst();
  private final List<String> records = new ArrayList<>();
  private boolean answersRequests = true;
  private int channelId;
  private int length;

  private List<String> collectRecords(long durationNs) {
    records.clear();
    cluster.runFor(durationNs);
    return List.copyOf(records);
  }

  @Test
  void followsAnActorThroughAMoveARemovalAndItsReturn() {
    cluster.addEvent(actor);
    session.subscribe(7, actor.address, new HeldVersion(0, 1, false));
    assertThat(collectRecords(SECOND)).as("records before the first credit").isEmpty();
    session.addCredit(0, cluster.world.getTimeNs());
    assertThat(collectRecords(SECOND)).containsExactly("join 7 in 1");
    actor.partitionId = 2;
    assertThat(collectRecords(SECOND)).startsWith("leave 7").endsWith("join 7 in 2");
    cluster.addEvent(actor);
    assertThat(collectRecords(SECOND)).containsExactly("row 7 at 2");
    actor.partitionId = -1;
    assertThat(collectRecords(SECOND)).contains("not found 7");
    actor.partitionId = 3;
    assertThat(collectRecords(6 * SECOND)).endsWith("join 7 in 3", "row 7 at 2");
  }

  @Test
  void sweepIntervalConflates() {
    session.setSweepInterval(500 * MS);
    session.addCredit(0, cluster.world.getTimeNs());
    session.subscribe(1, actor.address, Copy.NO_VERSION);
    cluster.startTraffic(List.of(actor), 1, () -> true);
    cluster.runFor(SECOND);
    assertThat(collectRecords(5 * SECOND)).hasSizeBetween(9, 10);
  }

  @Test
  void subscriberWithoutCreditIsClosedAndItsLinksAreReleased() {
    answersRequests = false;
    session.addCredit(0, cluster.world.getTimeNs());
    session.subscribe(1, actor.address, Copy.NO_VERSION);
    cluster.runFor(SECOND);
    int copyCount = cluster.getNode("b2").links.getCopyCount();
    assertThat(collectRecords(125 * SECOND)).containsExactly("timeout");
    assertThat(cluster.getNode("b2").links.getCopyCount()).isEqualTo(copyCount - 1);
  }

  private void addRecord(String description) {
    records.add(description);
    length++;
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void selectStream(int newChannelId, StreamKind kind) {
    channelId = newChannelId;
  }

  @Override
  public void writeProof(int group, Proof proof) {
    assertThat(proof.timeNs()).isLessThan(cluster.world.getTimeNs());
    length++;
  }

  @Override
  public void writeJoin(int linkId, int serial, int group, long historyId) {
    addRecord("join " + linkId + " in " + channelId);
  }

  @Override
  public void writeLeave(int linkId, int serial) {
    addRecord("leave " + linkId);
  }

  @Override
  public void writeRow(int linkId, Copy copy) {
    addRecord("row " + linkId + " at " + copy.getVersion());
  }

  @Override
  public void writeNotFound(int linkId) {
    addRecord("not found " + linkId);
  }

  @Override
  public void sendFrame(long creditRequestId) {
    length = 0;
    if (creditRequestId != 0 && answersRequests) {
      cluster.world.schedule(
          MS, () -> session.addCredit(creditRequestId, cluster.world.getTimeNs()));
    }
  }

  @Override
  public void onTimeout() {
    records.add("timeout");
  }
}
