package io.tieline.testkit.bench;

import io.tieline.devtools.load.Shard;
import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives all shards one start time on their own monotonic clocks. No wall clock is involved.
 *
 * <p>A shard that is ready sends UDP requests to shard 0: format version, shard index, shard count,
 * barrier and its send time. The reply repeats them and adds shard 0's time, and the start time,
 * which is 0 until all shards have been heard. The exchange with the shortest round trip gives the
 * offset, whose error is at most half of that round trip, and near 0 on a symmetric path.
 */
public final class ShardClock implements AutoCloseable {
  /** What a shard waits for. No shard may stop its markers while another still measures. */
  public enum Barrier {
    LOAD_START,
    LOAD_END
  }

  /** The start on this machine's clock, and the bound on its difference from shard 0's start. */
  public record Start(long timeNs, long maxErrorNs) {}

  private static final int FORMAT_VERSION = 1;
  private static final int PACKET_BYTES = 4 * Integer.BYTES + 3 * Long.BYTES;
  private static final int BARRIER_OFFSET = 3 * Integer.BYTES;
  private static final int SEND_TIME_OFFSET = BARRIER_OFFSET + Integer.BYTES;
  private static final int SERVER_TIME_OFFSET = SEND_TIME_OFFSET + Long.BYTES;
  private static final int START_TIME_OFFSET = SERVER_TIME_OFFSET + Long.BYTES;
  private static final int MIN_EXCHANGE_COUNT = 10;
  private static final int REPLY_TIMEOUT_MS = 500;
  private static final long EXCHANGE_INTERVAL_MS = 50;
  private static final Duration START_DELAY = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** At the last barrier, this much silence means that shard 0 has passed it and has exited. */
  private static final Duration EXIT_SILENCE = Duration.ofSeconds(30);

  private final Shard shard;
  private final @Nullable InetSocketAddress coordinator;
  private final @Nullable DatagramSocket server;

  ShardClock(Shard shard, String coordinatorAddress) throws IOException {
    this.shard = shard;
    if (shard.count() == 1) {
      coordinator = null;
      server = null;
      return;
    }
    Endpoint endpoint = Endpoint.parse(coordinatorAddress);
    coordinator = new InetSocketAddress(endpoint.host(), endpoint.port());
    if (coordinator.isUnresolved()) {
      throw new IOException("cannot resolve the coordinator " + coordinatorAddress);
    }
    DatagramSocket socket = shard.index() == 0 ? new DatagramSocket(coordinator) : null;
    server = socket;
    if (socket != null) {
      Thread.ofPlatform().name("shard-clock").daemon().start(() -> serveRequests(socket));
    }
  }

  public static ShardClock open(BenchOptions options) throws IOException {
    return new ShardClock(
        options.getShard(),
        options.target() instanceof BenchOptions.Remote remote ? remote.coordinator() : "");
  }

  private void serveRequests(DatagramSocket socket) {
    long[] startsNs = new long[Barrier.values().length];
    BitSet[] readyShards = new BitSet[startsNs.length];
    Arrays.setAll(readyShards, barrier -> new BitSet());
    ByteBuffer bytes = ByteBuffer.allocate(PACKET_BYTES);
    while (!socket.isClosed()) {
      try {
        DatagramPacket packet = new DatagramPacket(bytes.array(), PACKET_BYTES);
        socket.receive(packet);
        int index = bytes.getInt(Integer.BYTES);
        int barrier = bytes.getInt(BARRIER_OFFSET);
        if (packet.getLength() == PACKET_BYTES
            && bytes.getInt(0) == FORMAT_VERSION
            && bytes.getInt(2 * Integer.BYTES) == shard.count()
            && index >= 0
            && index < shard.count()
            && barrier >= 0
            && barrier < startsNs.length) {
          readyShards[barrier].set(index);
          if (startsNs[barrier] == 0 && readyShards[barrier].cardinality() == shard.count()) {
            startsNs[barrier] = System.nanoTime() + START_DELAY.toNanos();
          }
          bytes
              .putLong(SERVER_TIME_OFFSET, System.nanoTime())
              .putLong(START_TIME_OFFSET, startsNs[barrier]);
          socket.send(packet);
        }
      } catch (IOException exception) {
        if (!socket.isClosed()) {
          LoggerFactory.getLogger(ShardClock.class)
              .warn("a clock request failed: {}", exception.toString());
        }
      }
    }
  }

  /** Declares this shard ready, and returns at a common time once all shards are. */
  public Start waitForShards(Barrier barrier) throws IOException, InterruptedException {
    if (coordinator == null) {
      return new Start(System.nanoTime(), 0);
    }
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    long minRoundTripNs = Long.MAX_VALUE;
    long offsetNs = 0;
    long lastReplyNs = System.nanoTime();
    ByteBuffer bytes = ByteBuffer.allocate(PACKET_BYTES);
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      for (int exchangeCount = 0; System.nanoTime() < deadlineNs; ) {
        bytes
            .clear()
            .putInt(FORMAT_VERSION)
            .putInt(shard.index())
            .putInt(shard.count())
            .putInt(barrier.ordinal())
            .putLong(System.nanoTime());
        socket.send(new DatagramPacket(bytes.array(), PACKET_BYTES, coordinator));
        try {
          socket.receive(new DatagramPacket(bytes.array(), PACKET_BYTES));
        } catch (SocketTimeoutException exception) {
          if (barrier == Barrier.LOAD_END
              && System.nanoTime() - lastReplyNs > EXIT_SILENCE.toNanos()) {
            return new Start(System.nanoTime(), EXIT_SILENCE.toNanos());
          }
          continue;
        }
        lastReplyNs = System.nanoTime();
        long roundTripNs = System.nanoTime() - bytes.getLong(SEND_TIME_OFFSET);
        if (roundTripNs < minRoundTripNs) {
          minRoundTripNs = roundTripNs;
          offsetNs =
              bytes.getLong(SEND_TIME_OFFSET) + roundTripNs / 2 - bytes.getLong(SERVER_TIME_OFFSET);
        }
        if (++exchangeCount >= MIN_EXCHANGE_COUNT && bytes.getLong(START_TIME_OFFSET) != 0) {
          long startNs = bytes.getLong(START_TIME_OFFSET) + offsetNs;
          TimeUnit.NANOSECONDS.sleep(startNs - System.nanoTime());
          return new Start(startNs, minRoundTripNs / 2);
        }
        TimeUnit.MILLISECONDS.sleep(EXCHANGE_INTERVAL_MS);
      }
    }
    throw new IOException(
        "not all "
            + shard.count()
            + " shards reached "
            + coordinator
            + " within "
            + TIMEOUT.toMinutes()
            + " minutes");
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
