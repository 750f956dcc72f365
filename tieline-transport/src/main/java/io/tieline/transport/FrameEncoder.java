package io.tieline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.tieline.runtime.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Collects the outgoing frames of one connection, with their length prefixes, into few writes. */
final class FrameEncoder {
  private static final int WRITE_BUFFER_BYTES = 64 << 10;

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

  /** Buffers {@code frame}. A full buffer is first written to {@code socket}, unless it is null. */
  void appendFrame(WireWriter frame, @Nullable Channel socket) {
    int length = Integer.BYTES + frame.getLength();
    if (socket != null && output != null && output.readableBytes() + length > WRITE_BUFFER_BYTES) {
      writeOutput(socket);
    }
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.directBuffer(length);
    }
    output.writeIntLE(frame.getLength()).writeBytes(frame.getArray(), 0, frame.getLength());
    queuedBytes += length;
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
      int length = buffer.readableBytes();
      output = null;
      socket
          .write(buffer)
          .addListener(result -> {
            queuedBytes -= length;
            writeListener.run();
          });
    }
  }
}
