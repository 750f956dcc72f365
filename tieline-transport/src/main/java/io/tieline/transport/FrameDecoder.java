package io.tieline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tieline.runtime.wire.WireReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last handler of a socket's pipeline. It splits the input into frames, each with a four-byte
 * little-endian length prefix, and passes them and the socket's events to a connection.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  /** Once this much of a frame has arrived, its whole length is reserved. Above any handshake. */
  static final int LONG_FRAME_BYTES = 32 << 10;

  private final NettyLoop loop;
  private final SocketConnection connection;
  private boolean detached;
  private int incompleteFrameBytes;

  /** A long frame collects here, because Netty's cumulation would copy it several times. */
  private byte @Nullable [] longFrame;

  private int receivedBytes;

  FrameDecoder(NettyLoop loop, SocketConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  /** Ignores the socket from now on, because it no longer belongs to the connection. */
  void detachConnection() {
    detached = true;
  }

  /** Returns the memory that the frame being received holds. */
  int getIncompleteFrameBytes() {
    return incompleteFrameBytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
    if (connection.isClosed() || detached) {
      input.skipBytes(input.readableBytes());
    } else if (longFrame != null) {
      continueLongFrame(input, longFrame);
    } else if (input.readableBytes() >= Integer.BYTES) {
      long length = input.getUnsignedIntLE(input.readerIndex());
      if (length > connection.getMaxFrameBytes()) {
        loop.runCallback(() -> connection.refuseFrameLength(length));
      } else {
        startFrame(input, (int) length);
      }
    }
  }

  private void startFrame(ByteBuf input, int length) {
    if (input.readableBytes() >= Integer.BYTES + length) {
      byte[] bytes = loop.getFrameBuffers().acquireBuffer(length);
      input.skipBytes(Integer.BYTES).readBytes(bytes, 0, length);
      completeFrame(bytes, length);
    } else if (input.readableBytes() >= LONG_FRAME_BYTES) {
      longFrame = loop.getFrameBuffers().acquireBuffer(length);
      receivedBytes = 0;
      setIncompleteFrameBytes(length);
      continueLongFrame(input.skipBytes(Integer.BYTES), longFrame);
    } else {
      setIncompleteFrameBytes(input.readableBytes());
    }
  }

  private void continueLongFrame(ByteBuf input, byte[] bytes) {
    int count = Math.min(input.readableBytes(), incompleteFrameBytes - receivedBytes);
    input.readBytes(bytes, receivedBytes, count);
    receivedBytes += count;
    if (receivedBytes == incompleteFrameBytes) {
      longFrame = null;
      completeFrame(bytes, receivedBytes);
    }
  }

  private void completeFrame(byte[] bytes, int length) {
    setIncompleteFrameBytes(0);
    WireReader frame = new WireReader(bytes, 0, length);
    loop.runCallback(() -> connection.receiveFrame(frame));
    loop.getFrameBuffers().releaseBuffer(bytes);
  }

  private void setIncompleteFrameBytes(int byteCount) {
    incompleteFrameBytes = byteCount;
    connection.updateBufferedBytes();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection.onSocketConnected(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    loop.execute(() -> {
      if (!detached) {
        connection.failDial("closed by peer");
      }
    });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!detached) {
      loop.execute(() -> connection.failWithCause(cause));
    }
  }
}
