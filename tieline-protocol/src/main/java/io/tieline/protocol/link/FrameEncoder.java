package io.tieline.protocol.link;

/** Builds the frames that one publisher sends. A subscriber applies each frame as a whole. */
public interface FrameEncoder {
  /** Returns the bytes written since the last frame. */
  int getLength();

  /** Sets the scope of the link ids and group numbers that follow. */
  void selectStream(int channelId, StreamKind kind);

  /** Sets a group's proof, whose time is on the subscriber's clock. */
  void writeProof(int group, Proof proof);

  /**
   * Returns whether the rows that lost feeds make stale get a group of their own, whose number is
   * the bitwise complement of their proof group's.
   */
  default boolean separatesRowsOfLostFeeds() {
    return false;
  }

  /** Puts a link under the proofs of {@code group}. Its row follows unless that is already held. */
  void writeJoin(int linkId, int serial, int group, long historyId);

  /** Takes a link out of its group, whose proofs are of another history than the held row. */
  default void writeDetach(int linkId, int serial) {
    writeLeave(linkId, serial);
  }

  /** Takes a link out of its group, because the partition does not have the actor. */
  void writeLeave(int linkId, int serial);

  /** Like {@link #writeLeave}. {@code destinationId} is the actor's new partition, or -1. */
  default void writeMove(int linkId, int serial, int destinationId) {
    writeLeave(linkId, serial);
  }

  /**
   * Writes the row in {@code slot} as a delta from the lower {@code heldVersion}. Returns false if
   * the encoding or the table has no such delta.
   */
  default boolean writeDelta(int linkId, RowStore rows, int slot, long heldVersion) {
    return false;
  }

  /** Writes the full row of {@code copy}. */
  void writeRow(int linkId, Copy copy);

  /** Takes the connection's round trip without queues, for a subscriber that uses it. */
  default void setRoundTripNs(long roundTripNs) {}

  /** Takes the time, on the subscriber's clock, at which the publisher last had no backlog. */
  default void setDrainTimeNs(long timeNs) {}

  /** Sends the frame. Unless {@code creditRequestId} is 0, the subscriber echoes it at once. */
  void sendFrame(long creditRequestId);
}
