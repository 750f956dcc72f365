package io.tieline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.tieline.runtime.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The last handler of a socket's pipeline. It splits the input into frames, each with a four-byte
 * little-endian length prefix, and passes them and the socket's events to a connection. A frame is
 * read where the socket put it.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  /** Once this much of a frame has arrived, its whole length is reserved. Above any handshake. */
  static final int LONG_FRAME_BYTES = 32 << 10;

  /** The reads of one socket before the loop turns to the others. */
  private static final int MAX_READ_COUNT = 16;

  private final NettyLoop loop;
  private final SocketConnection connection;
  private boolean detached;
  private int prefixByteCount;
  private int frameLength;

  /** The received part of a frame that did not arrive in one read. */
  private @Nullable ByteBuf incompleteFrame;

  /** The rest of {@link #incompleteFrame}, while the socket reads into it. */
  private @Nullable ByteBuf frameRemainder;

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
    return incompleteFrame == null ? 0 : computeReservedBytes(incompleteFrame.readableBytes());
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // The TLS handler retains its input, so it needs buffers of its own.
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            loop.getOptions().credentials().usesTls()
                ? new AdaptiveRecvByteBufAllocator(2048, 2048, 128 << 10)
                    .maxMessagesPerRead(MAX_READ_COUNT)
                : new InPlaceAllocator().maxMessagesPerRead(MAX_READ_COUNT));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseIncompleteFrame();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    ByteBuf frame = incompleteFrame;
    if (input == frameRemainder && frame != null) {
      frame.writerIndex(frame.writerIndex() + input.readableBytes());
      deliverIfComplete(frame);
    } else {
      while (input.isReadable() && isActive()) {
        if (incompleteFrame != null) {
          continueFrame(input, incompleteFrame);
        } else if (readPrefix(input)) {
          startFrame(input);
        }
      }
    }
    frameRemainder = null;
    input.release();
    connection.updateBufferedBytes();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (isActive()) {
      connection.onReadComplete();
    }
  }

  private boolean isActive() {
    return !connection.isClosed() && !detached;
  }

  /** Returns whether {@link #frameLength} is complete. */
  private boolean readPrefix(ByteBuf input) {
    for (; prefixByteCount < Integer.BYTES && input.isReadable(); prefixByteCount++) {
      frameLength = frameLength >>> Byte.SIZE | input.readByte() << (Integer.SIZE - Byte.SIZE);
    }
    prefixByteCount %= Integer.BYTES;
    return prefixByteCount == 0;
  }

  private void startFrame(ByteBuf input) {
    long length = Integer.toUnsignedLong(frameLength);
    if (length > connection.getMaxFrameBytes()) {
      loop.runCallback(() -> connection.refuseFrameLength(length));
    } else if (input.readableBytes() >= frameLength) {
      deliverFrame(input);
    } else {
      continueFrame(input, Unpooled.EMPTY_BUFFER);
    }
  }

  private void continueFrame(ByteBuf input, ByteBuf received) {
    int count = Math.min(input.readableBytes(), frameLength - received.readableBytes());
    int receivedBytes = received.readableBytes() + count;
    ByteBuf frame = received;
    if (received == Unpooled.EMPTY_BUFFER
        || received.capacity() < computeReservedBytes(receivedBytes)) {
      int capacity = Math.max(computeReservedBytes(receivedBytes), 2 * received.capacity());
      frame = loop.getFrameBuffers().acquireBuffer(capacity).writeBytes(received);
      loop.getFrameBuffers().releaseBuffer(received);
    }
    incompleteFrame = frame.writeBytes(input, count);
    deliverIfComplete(frame);
  }

  private int computeReservedBytes(int receivedBytes) {
    return Integer.BYTES + receivedBytes >= LONG_FRAME_BYTES ? frameLength : receivedBytes;
  }

  private void deliverIfComplete(ByteBuf frame) {
    if (frame.readableBytes() == frameLength && isActive()) {
      incompleteFrame = null;
      deliverFrame(frame);
      loop.getFrameBuffers().releaseBuffer(frame);
    }
  }

  private void deliverFrame(ByteBuf input) {
    WireReader frame = new WireReader(input.nioBuffer(input.readerIndex(), frameLength).slice());
    input.skipBytes(frameLength);
    loop.runCallback(() -> connection.receiveFrame(frame));
  }

  private void releaseIncompleteFrame() {
    if (incompleteFrame != null) {
      loop.getFrameBuffers().releaseBuffer(incompleteFrame);
      incompleteFrame = null;
    }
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

  /** Chooses where a plain socket reads to, without allocating memory. */
  private final class InPlaceAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return loop.getFrameBuffers().readBuffer.capacity();
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          ByteBuf frame = incompleteFrame;
          if (frame == null
              || frame.capacity() < frameLength
              || frameLength - frame.writerIndex() < LONG_FRAME_BYTES) {
            return loop.getFrameBuffers().readBuffer.clear().retain();
          }
          frameRemainder =
              frame.retainedSlice(frame.writerIndex(), frameLength - frame.writerIndex()).clear();
          return frameRemainder;
        }
      };
    }
  }
}
