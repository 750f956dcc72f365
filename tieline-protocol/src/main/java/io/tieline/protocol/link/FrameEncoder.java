package io.tieline.protocol.link;

/** Builds the frames that one publisher sends. A subscriber applies each frame as a whole. */
public interface FrameEncoder {
  /** Returns the bytes written since the last frame. */
  int getLength();

  /** Sets the scope of the link ids and group numbers that follow. */
  void selectStream(int channelId, StreamKind kind);

  /** Sets a group's proof, whose time is on the subscriber's clock. */
  void writeProof(int group, Proof proof);

  /** Puts a link under the proofs of {@code group}. Its row follows unless that is already held. */
  void writeJoin(int linkId, int serial, int group);

  /** Takes a link out of its group, because the partition does not have the actor. */
  void writeLeave(int linkId, int serial);

  /** Writes the row of {@code copy} for a subscriber that holds the lower {@code heldVersion}. */
  void writeRow(int linkId, Copy copy, long heldVersion);

  /** Sends the frame. Unless {@code creditRequestId} is 0, the subscriber echoes it at once. */
  void sendFrame(long creditRequestId);
}
