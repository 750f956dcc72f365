package io.tieline.testkit.topology;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.link.AddressSession;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.StreamKind;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedNode;

/** The session of a WebSocket client that resumes one view from a held version. */
final class ResumedLink implements AddressSession.Transport {
  /** Whether the client's copy is under a group's proofs. */
  boolean joined;

  private final SimulatedWorld world;
  private final AddressSession session;
  private long historyId;
  private long version;
  private int length;

  ResumedLink(SimulatedWorld world, SimulatedNode node, ActorAddress view, HeldVersion held) {
    this.world = world;
    historyId = held.historyId();
    version = held.version();
    session = node.getNode().getLinkService().getServer().openSession(this);
    session.addCredit(0, world.getTimeNs());
    session.subscribe(1, view, held);
  }

  HeldVersion getHeldVersion() {
    return new HeldVersion(historyId, version, false);
  }

  @Override
  public int getLength() {
    return length;
  }

  @Override
  public void selectStream(int channelId, StreamKind kind) {
    length++;
  }

  @Override
  public void writeProof(int group, Proof proof) {
    length++;
  }

  @Override
  public void writeJoin(int linkId, int serial, int group, long newHistoryId) {
    joined = true;
    historyId = newHistoryId;
  }

  @Override
  public void writeLeave(int linkId, int serial) {
    joined = false;
  }

  @Override
  public void writeRow(int linkId, Copy copy) {
    if (copy.getVersion() <= version) {
      throw new AssertionError("version " + copy.getVersion() + " follows " + version);
    }
    version = copy.getVersion();
  }

  @Override
  public void writeNotFound(int linkId) {
    throw new AssertionError("the view was not found");
  }

  @Override
  public void sendFrame(long creditRequestId) {
    length = 0;
    if (creditRequestId != 0) {
      world.schedule(0, () -> session.addCredit(creditRequestId, world.getTimeNs()));
    }
  }

  @Override
  public void onTimeout() {
    throw new AssertionError("the session timed out");
  }

  void close() {
    session.close();
  }
}
