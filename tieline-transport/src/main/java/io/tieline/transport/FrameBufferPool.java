package io.tieline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The off-heap buffers into which one event loop receives frames. */
final class FrameBufferPool {
  private static final int READ_BUFFER_BYTES = 128 << 10;

  /** Netty's allocator serves larger sizes from the operating system, with a fault per page. */
  private static final int MAX_SMALL_BYTES = 128 << 10;

  private static final int MAX_FREE_COUNT = 6;

  /** Every plain socket reads into this buffer, unless it is in the middle of a long frame. */
  final ByteBuf readBuffer = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BUFFER_BYTES));

  private final ArrayDeque<ByteBuf> freeBuffers = new ArrayDeque<>();

  /** Returns an empty buffer with a capacity of at least {@code length}. */
  ByteBuf acquireBuffer(int length) {
    if (length <= MAX_SMALL_BYTES) {
      return ByteBufAllocator.DEFAULT.directBuffer(length);
    }
    ByteBuf buffer = freeBuffers.poll();
    if (buffer != null && buffer.capacity() >= length) {
      return buffer.clear();
    }
    if (buffer != null) {
      buffer.release();
    }
    return Unpooled.directBuffer(Integer.highestOneBit(length - 1) << 1);
  }

  void releaseBuffer(ByteBuf buffer) {
    if (buffer.capacity() > MAX_SMALL_BYTES && freeBuffers.size() < MAX_FREE_COUNT) {
      freeBuffers.push(buffer);
    } else {
      buffer.release();
    }
  }

  void close() {
    freeBuffers.forEach(ByteBuf::release);
    freeBuffers.clear();
  }
}
