package io.tieline.runtime;

import io.tieline.runtime.wire.WireReader;

/** The events of one connection. */
public interface ConnectionListener {
  /** The handshake is complete. Called on both ends, before any frame. */
  default void onOpen(Connection connection) {}

  /**
   * Handles a frame, whose bytes are valid only during the call. A {@link
   * io.tieline.runtime.wire.MalformedDataException} closes the connection and leads to {@link
   * #onClose}; any other exception stops the node.
   */
  void onFrame(Connection connection, WireReader frame);

  /**
   * A new dial of the same target would take a better path. The connection stays open, so that the
   * listener can replace it without a gap, and the call is repeated until it is closed.
   */
  default void onPathObsolete(Connection connection) {}

  /** The peer or the transport closed the connection, or the dial failed. */
  void onClose(Connection connection, String reason);
}
