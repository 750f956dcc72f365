package io.tieline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.tieline.runtime.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the outgoing frames of one connection, with their length prefixes, into few writes. */
final class FrameEncoder {
  private static final int WRITE_BUFFER_BYTES = 64 << 10;

  /** A shorter payload is copied, which costs less than a write of its own. */
  private static final int MIN_SHARED_BYTES = 16 << 10;

  private final Runnable writeListener;
  private @Nullable ByteBuf output;
  private long queuedBytes;

  /** {@code writeListener} runs when {@link #getQueuedBytes} has decreased. */
  FrameEncoder(Runnable writeListener) {
    this.writeListener = writeListener;
  }

  /** Returns the number of bytes that the operating system has not accepted yet. */
  long getQueuedBytes() {
    return queuedBytes;
  }

  /**
   * Buffers a frame that starts with {@code head} and has {@code length} bytes. Full buffers are
   * written to {@code socket}, unless it is null.
   */
  void startFrame(WireWriter head, int length, @Nullable Channel socket) {
    int count = Math.min(head.getLength(), WRITE_BUFFER_BYTES - Integer.BYTES);
    reserveOutput(Integer.BYTES + count, socket)
        .writeIntLE(length)
        .writeBytes(head.getArray(), 0, count);
    for (int offset = count; offset < head.getLength(); offset += count) {
      count = Math.min(head.getLength() - offset, WRITE_BUFFER_BYTES);
      reserveOutput(count, socket).writeBytes(head.getArray(), offset, count);
    }
    queuedBytes += Integer.BYTES + length;
  }

  /** Completes the started frame. {@code releaser} runs once {@code payloads} are not needed. */
  void appendPayloads(List<ByteBuffer> payloads, Channel socket, Runnable releaser) {
    ChannelFuture lastSharedWrite = null;
    for (ByteBuffer payload : payloads) {
      if (payload.isDirect() && payload.limit() >= MIN_SHARED_BYTES) {
        writeOutput(socket);
        lastSharedWrite = writeBuffer(Unpooled.wrappedBuffer(payload), socket);
      } else {
        reserveOutput(payload.limit(), socket).writeBytes(payload.duplicate());
      }
    }
    if (lastSharedWrite == null) {
      releaser.run();
    } else {
      lastSharedWrite.addListener(result -> releaser.run());
    }
  }

  private ByteBuf reserveOutput(int count, @Nullable Channel socket) {
    if (socket != null && output != null && output.readableBytes() + count > WRITE_BUFFER_BYTES) {
      writeOutput(socket);
    }
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.directBuffer(count);
    }
    return output;
  }

  void flushOutput(Channel socket) {
    writeOutput(socket);
    socket.flush();
  }

  void discardOutput() {
    if (output != null) {
      output.release();
      output = null;
    }
  }

  private void writeOutput(Channel socket) {
    ByteBuf buffer = output;
    if (buffer != null) {
      output = null;
      writeBuffer(buffer, socket);
    }
  }

  private ChannelFuture writeBuffer(ByteBuf buffer, Channel socket) {
    int length = buffer.readableBytes();
    return socket
        .write(buffer)
        .addListener(result -> {
          queuedBytes -= length;
          writeListener.run();
        });
  }
}
