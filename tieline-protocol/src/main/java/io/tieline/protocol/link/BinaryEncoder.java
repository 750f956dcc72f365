package io.tieline.protocol.link;

import io.tieline.runtime.Connection;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/** Writes a publisher's records in {@link LinkFormat}. */
final class BinaryEncoder implements FrameEncoder {
  private static final int MAX_REFUSAL_FRAME_BYTES = 32 << 10;

  /** The bytes of the subscriber's frames that were read, which every frame reports. */
  long readBytes;

  /** Rounded up; 0 until it is measured. */
  private long roundTripMs;

  private long drainTimeNs;

  private final Connection connection;
  private final WireWriter output;

  /** The link of the previous record since the stream was selected; otherwise 0. */
  private int previousLinkId;

  private long previousHistoryId;

  /** Creates an encoder; {@code output} is empty between frames, so connections can share it. */
  BinaryEncoder(Connection connection, WireWriter output) {
    this.connection = connection;
    this.output = output;
  }

  void writeStatus(int channelId, List<String> chain, boolean reachesOwner, int pinnedCopyCount) {
    LinkFormat.writeTag(output, LinkFormat.STATUS, channelId)
        .writeList(chain, WireWriter::writeString)
        .writeBoolean(reachesOwner)
        .writeVarLong(pinnedCopyCount);
  }

  private WireWriter writeLinkTag(int kind, int linkId) {
    LinkFormat.writeLinkTag(output, kind, linkId, previousLinkId);
    previousLinkId = linkId;
    return output;
  }

  @Override
  public int getLength() {
    return output.getLength();
  }

  @Override
  public void selectStream(int channelId, StreamKind kind) {
    previousLinkId = 0;
    LinkFormat.writeTag(output, LinkFormat.SELECT_STREAM, channelId).writeVarLong(kind.ordinal());
  }

  @Override
  public void writeProof(int group, Proof proof) {
    LinkFormat.writeProof(LinkFormat.writeTag(output, LinkFormat.PROOF, group), proof);
  }

  @Override
  public void writeJoin(int linkId, int serial, int group, long historyId) {
    writeLinkTag(LinkFormat.JOIN, linkId).writeVarLong(serial).writeVarLong(group);
    output.writeSignedVarLong(historyId - previousHistoryId);
    previousHistoryId = historyId;
  }

  @Override
  public void writeDetach(int linkId, int serial) {
    writeJoin(linkId, serial, 0, HeldVersion.UNKNOWN_HISTORY);
  }

  @Override
  public void writeLeave(int linkId, int serial) {
    writeMove(linkId, serial, -1);
  }

  @Override
  public void writeMove(int linkId, int serial, int destinationId) {
    writeLinkTag(LinkFormat.GONE, linkId)
        .writeVarLong(serial)
        .writeVarLong(destinationId < 0 ? 0 : LinkFormat.GONE_FIRST_DESTINATION + destinationId);
  }

  /** Refuses a subscription. Call {@link #sendRefusals} before the present callback returns. */
  void writeRefusal(int channelId, StreamKind kind, int linkId, int serial) {
    selectStream(channelId, kind);
    writeLinkTag(LinkFormat.GONE, linkId)
        .writeVarLong(serial)
        .writeVarLong(LinkFormat.GONE_REFUSED);
    if (output.getLength() >= MAX_REFUSAL_FRAME_BYTES) {
      sendRefusals();
    }
  }

  /**
   * Refusals do not wait for credit, because storing them would take the memory that is lacking.
   */
  void sendRefusals() {
    if (output.getLength() > 0) {
      sendFrame(0);
    }
  }

  @Override
  public boolean writeDelta(int linkId, RowStore rows, int slot, long heldVersion) {
    int startLength = output.getLength();
    LinkFormat.writeLinkTag(output, LinkFormat.DELTA_ROW, linkId, previousLinkId);
    boolean written = rows.writeDelta(slot, heldVersion, output);
    if (written) {
      previousLinkId = linkId;
    } else {
      output.truncate(startLength);
    }
    return written;
  }

  @Override
  public void writeRow(int linkId, Copy copy) {

    writeLinkTag(LinkFormat.FULL_ROW, linkId)
        .writeVarLong(copy.getVersion())
        .writeVarLong(copy.table.rows.getRowLength(copy.slot));
    copy.table.rows.writeFields(copy.slot, output);
  }

  @Override
  public void setRoundTripNs(long roundTripNs) {
    roundTripMs = roundTripNs / 1_000_000 + 1;
  }

  @Override
  public void setDrainTimeNs(long timeNs) {
    drainTimeNs = timeNs;
  }

  @Override
  public void sendFrame(long creditRequestId) {
    LinkFormat.writeTag(output, LinkFormat.END, 0).writeVarLong(readBytes);
    LinkFormat.writeTime(output, drainTimeNs);
    output.writeVarLong(creditRequestId);
    if (creditRequestId != 0) {
      output.writeVarLong(roundTripMs);
    }
    connection.send(output);
    output.reset();
  }
}
