package io.tieline.runtime;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** An ordered, reliable stream of frames, like TCP: it can stall without closing. */
public interface Connection {
  /** The limit on the length of a frame. */
  int MAX_FRAME_BYTES = 4 << 20;

  /** Ends the reason for which a connection between two clusters is closed. */
  String CLUSTER_REFUSAL = "the two ends belong to different clusters";

  /**
   * Copies and queues a frame. Frames of one cycle share a system call. Frames sent before {@code
   * onOpen} wait for it; frames sent after the close are dropped. A frame above {@link
   * #MAX_FRAME_BYTES} closes the connection.
   */
  void send(WireWriter frame);

  /**
   * Queues one frame that consists of a copy of {@code head}, and of {@code payloads}, each from
   * index 0 to its limit. Their bytes must not change until {@code releaser} runs, which happens
   * exactly once, possibly during this call.
   */
  default void send(WireWriter head, List<ByteBuffer> payloads, Runnable releaser) {
    WireWriter frame = new WireWriter().writeRaw(head.toBuffer());
    payloads.forEach(frame::writeRaw);
    releaser.run();
    send(frame);
  }

  /**
   * Returns the bytes that the operating system has not yet accepted. Senders use it to bound their
   * queues.
   */
  long getQueuedBytes();

  /**
   * Call it while handling a frame: it closes the connection of a peer that sends without reading.
   */
  default void checkQueuedBytes(long maxBytes) {
    if (getQueuedBytes() > maxBytes) {
      throw new MalformedDataException(
          "peer has more than " + maxBytes + " bytes of unread replies");
    }
  }

  /**
   * States that incoming frames would wait for the next round anyway. A busy loop then reads them
   * at the multiples of {@link EventLoop#ROUND_PERIOD_NS}, and does not wake up for them.
   */
  default void allowDeferredReads() {}

  /** Returns who is at the other end. Valid from {@code onOpen}. */
  Peer getPeer();

  /** Closes the connection. The listener gets no further call, not even {@code onClose}. */
  void close();
}
