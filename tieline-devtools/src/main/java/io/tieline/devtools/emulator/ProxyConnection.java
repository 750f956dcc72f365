package io.tieline.devtools.emulator;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.ScheduledFuture;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.NettyTransport;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One proxied connection. A blocked direction holds its bytes and its close until the heal, as TCP
 * would retransmit them. A new connection needs both directions, and one round trip.
 */
final class ProxyConnection {
  private static final int MAX_BUFFERED_BYTES = 4 << 20;
  private static final long BLOCKED_POLL_NS = 20_000_000;

  private record Packet(ByteBuf bytes, long arrivalNs) {}

  private final Channel client;
  private final int targetPort;
  private final Pipe request;
  private final Pipe response;

  private ProxyConnection(
      Channel client, int targetPort, EmulatedPath forwardPath, EmulatedPath reversePath) {
    this.client = client;
    this.targetPort = targetPort;
    request = new Pipe(forwardPath);
    response = new Pipe(reversePath);
    response.destination = client;
  }

  static void open(
      Channel client, int targetPort, EmulatedPath forwardPath, EmulatedPath reversePath) {
    ProxyConnection connection = new ProxyConnection(client, targetPort, forwardPath, reversePath);
    client.pipeline().addLast(connection.request);
    client
        .eventLoop()
        .schedule(
            connection::connect,
            forwardPath.getDelayNs() + reversePath.getDelayNs(),
            TimeUnit.NANOSECONDS);
  }

  private void connect() {
    boolean blocked = request.path.isBlocked() || response.path.isBlocked();
    if (blocked && !client.isActive()) {
      close();
    } else if (blocked) {
      client.eventLoop().schedule(this::connect, 1, TimeUnit.SECONDS);
    } else {
      var dialling =
          new Bootstrap()
              .group(client.eventLoop())
              .channel(NettyTransport.getChannelClass())
              .handler(response)
              .connect(InetAddress.getLoopbackAddress(), targetPort);
      dialling.addListener(result -> {
        if (result.isSuccess()) {
          request.destination = dialling.channel();
          request.forward();
        } else {
          close();
        }
      });
    }
  }

  private void close() {
    request.discard();
    response.discard();
  }

  /** Reads one socket and writes the other. */
  private final class Pipe extends ChannelInboundHandlerAdapter {
    final EmulatedPath path;
    private final ArrayDeque<ByteBuf> unsent = new ArrayDeque<>();
    private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
    @Nullable Channel destination;
    private @Nullable Channel source;
    private @Nullable ScheduledFuture<?> wakeUp;
    private long wakeUpNs = Long.MAX_VALUE;
    private long bufferedBytes;
    private long departureNs;
    private long closeArrivalNs = Long.MAX_VALUE;
    private boolean discarded;

    Pipe(EmulatedPath path) {
      this.path = path;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      source = context.channel();
      ByteBuf bytes = (ByteBuf) message;
      if (discarded) {
        bytes.release();
      } else {
        unsent.add(bytes);
        addBufferedBytes(bytes.readableBytes());
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      forward();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      closeArrivalNs = NettyLoop.readClockNs() + path.getDelayNs();
      forward();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void addBufferedBytes(int byteCount) {
      bufferedBytes += byteCount;
      if (source != null) {
        source.config().setAutoRead(bufferedBytes < MAX_BUFFERED_BYTES);
      }
    }

    void forward() {
      Channel output = destination;
      if (output == null || discarded) {
        return;
      }
      long nowNs = NettyLoop.readClockNs();
      if (path.isBlocked()) {
        if (client.isActive() || (request.destination != null && request.destination.isActive())) {
          wakeUpBy(nowNs + BLOCKED_POLL_NS, nowNs);
        } else {
          close();
        }
        return;
      }
      // Reserving slightly ahead keeps a capped link busy between wake-ups.
      while (!unsent.isEmpty() && departureNs <= nowNs + 1_000_000) {
        ByteBuf first = unsent.element();
        int sliceBytes = path.getSliceBytes();
        ByteBuf slice =
            first.readableBytes() <= sliceBytes
                ? unsent.remove()
                : first.readRetainedSlice(sliceBytes);
        departureNs = path.reserveBandwidth(slice.readableBytes(), nowNs);
        inFlight.add(
            new Packet(
                slice,
                departureNs + path.getDelayNs() + path.drawLossDelayNs(slice.readableBytes())));
      }
      while (!inFlight.isEmpty() && inFlight.element().arrivalNs() <= nowNs) {
        ByteBuf bytes = inFlight.remove().bytes();
        int byteCount = bytes.readableBytes();
        path.recordDelivery(byteCount);
        output.write(bytes).addListener(result -> addBufferedBytes(-byteCount));
      }
      output.flush();
      if (!unsent.isEmpty()) {
        wakeUpBy(departureNs - 1_000_000, nowNs);
      }
      if (!inFlight.isEmpty()) {
        wakeUpBy(inFlight.element().arrivalNs(), nowNs);
      } else if (unsent.isEmpty() && closeArrivalNs <= nowNs) {
        close();
      } else if (unsent.isEmpty()) {
        wakeUpBy(closeArrivalNs, nowNs);
      }
    }

    private void wakeUpBy(long deadlineNs, long nowNs) {
      if (deadlineNs < wakeUpNs) {
        if (wakeUp != null) {
          wakeUp.cancel(false);
        }
        wakeUpNs = deadlineNs;
        wakeUp =
            client
                .eventLoop()
                .schedule(
                    () -> {
                      wakeUp = null;
                      wakeUpNs = Long.MAX_VALUE;
                      forward();
                    },
                    deadlineNs - nowNs,
                    TimeUnit.NANOSECONDS);
      }
    }

    void discard() {
      discarded = true;
      unsent.forEach(ByteBuf::release);
      unsent.clear();
      inFlight.forEach(packet -> packet.bytes().release());
      inFlight.clear();
      if (destination != null) {
        destination.close();
      }
    }
  }
}
