package io.tieline.transport;

import java.util.ArrayDeque;

/** The arrays into which one event loop receives frames. */
final class FrameBufferPool {
  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int MAX_FREE_COUNT = 6;

  private final ArrayDeque<byte[]> freeBuffers = new ArrayDeque<>();

  /** Returns an array of at least {@code length} bytes; the latest released, if it is that long. */
  byte[] acquireBuffer(int length) {
    byte[] buffer = freeBuffers.poll();
    return buffer != null && buffer.length >= length
        ? buffer
        : new byte[Integer.highestOneBit(Math.max(length, MIN_BUFFER_BYTES) - 1) << 1];
  }

  void releaseBuffer(byte[] buffer) {
    if (freeBuffers.size() < MAX_FREE_COUNT) {
      freeBuffers.push(buffer);
    }
  }
}
