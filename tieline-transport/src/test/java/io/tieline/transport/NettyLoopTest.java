package io.tieline.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.Role;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyLoopTest {
  private static final int MAX_BUFFERED_BYTES = 5_000_000;

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final NettyLoop node =
      new NettyLoop(
          new TransportOptions(
              "node-1",
              "site-a",
              Map.of(),
              failure -> events.add("failure " + failure.getMessage())));
  private final NettyLoop client =
      new NettyLoop(TransportOptions.forClient("", failure -> events.add("failure " + failure)));
  private Endpoint endpoint;

  private final ConnectionListener recorder =
      new ConnectionListener() {
        @Override
        public void onOpen(Connection connection) {
          events.add("open " + connection.getPeer().name());
        }

        @Override
        public void onFrame(Connection connection, WireReader frame) {
          events.add("length " + frame.readVarLong());
        }

        @Override
        public void onClose(Connection connection, String reason) {
          events.add("close " + reason);
        }
      };

  @BeforeEach
  void startNode() throws Exception {
    try (ServerSocket socket = new ServerSocket(0)) {
      endpoint = new Endpoint("localhost", socket.getLocalPort());
    }
    node.bind(
        endpoint,
        endpoint,
        new ClientAdmission(
            token -> Role.ADMIN,
            100,
            100,
            MAX_BUFFERED_BYTES,
            ClientAdmission.DEFAULT_IDLE_TIMEOUT_NS));
    node.submit(
            () -> {
              node.setClusterId(7);
              node.listen(
                  Service.CONTROL,
                  accepted ->
                      new ConnectionListener() {
                        @Override
                        public void onFrame(Connection connection, WireReader frame) {
                          connection.send(new WireWriter().writeVarLong(frame.readBytes().length));
                        }

                        @Override
                        public void onClose(Connection connection, String reason) {}
                      });
              return true;
            })
        .get();
  }

  @AfterEach
  void closeLoops() {
    client.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesInOrderAndClosesOnMalformedFrame(boolean inMemory) throws Exception {
    NettyLoop loop = inMemory ? node : client;
    Connection connection =
        loop.submit(
                () -> {
                  Connection dialled = loop.connect(endpoint, Service.CONTROL, recorder);
                  dialled.send(new WireWriter().writeBytes(new byte[3_000_000]));
                  dialled.send(new WireWriter().writeBytes(new byte[5]));
                  return dialled;
                })
            .get();
    assertThat(events.poll(10, SECONDS)).isEqualTo("open node-1");
    assertThat(events.poll(10, SECONDS)).isEqualTo("length 3000000");
    assertThat(events.poll(10, SECONDS)).isEqualTo("length 5");
    assertThat(loop.submit(connection::getQueuedBytes).get()).isZero();
    loop.execute(() -> connection.send(new WireWriter().writeVarLong(99)));
    assertThat(events.poll(10, SECONDS)).isEqualTo("close closed by peer");
  }

  @Test
  void redialsOfASlowNodeOpenNoSocketsUntilItAnswers() throws Exception {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    AtomicInteger acceptCount = new AtomicInteger();
    node.submit(
            () -> {
              node.listen(
                  Service.CONTROL,
                  accepted -> {
                    acceptCount.incrementAndGet();
                    return new ConnectionListener() {
                      @Override
                      public void onFrame(Connection connection, WireReader frame) {}

                      @Override
                      public void onClose(Connection connection, String reason) {}
                    };
                  });
              return true;
            })
        .get();
    node.execute(resumption::join);
    try {
      Connection first =
          client.submit(() -> client.connect(endpoint, Service.CONTROL, recorder)).get();
      do {
        LockSupport.parkNanos(10_000_000);
      } while (!client.submit(first::toString).get().endsWith(":" + endpoint.port()));
      for (int count = 0; count < 10; count++) {
        Connection redial =
            client.submit(() -> client.connect(endpoint, Service.CONTROL, recorder)).get();
        LockSupport.parkNanos(10_000_000);
        client.execute(redial::close);
      }
      client.submit(() -> client.connect(endpoint, Service.CONTROL, recorder)).get();
    } finally {
      resumption.complete(true);
    }
    assertThat(events.poll(10, SECONDS)).isEqualTo("open node-1");
    assertThat(events.poll(10, SECONDS)).isEqualTo("open node-1");
    assertThat(acceptCount.get()).isBetween(2, 4);
  }

  @Test
  void busyTimeIncludesATaskWithoutACoreButNoWaitForWork() throws Exception {
    long durationNs = 200_000_000;
    long startNs = NettyLoop.readClockNs();
    long startBusyNs = node.submit(node::getBusyNs).get();
    long startCpuNs = node.submit(node::getCpuNs).get();

    NANOSECONDS.sleep(durationNs);
    node.submit(
            () -> {
              NANOSECONDS.sleep(durationNs);
              return true;
            })
        .get();

    long busyNs = node.submit(node::getBusyNs).get() - startBusyNs;
    assertThat(busyNs).isBetween(durationNs, NettyLoop.readClockNs() - startNs - durationNs / 2);
    assertThat(node.submit(node::getCpuNs).get() - startCpuNs).isLessThan(durationNs / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogOfTasksOrTimersSharesABusyLoop(boolean usesTimers) throws Exception {
    AtomicInteger cycleCount = new AtomicInteger();
    AtomicInteger remainingCount = new AtomicInteger(200);
    CompletableFuture<Integer> finalCycleCount = new CompletableFuture<>();
    Runnable shortWork =
        () -> {
          LockSupport.parkNanos(1_000_000);
          if (remainingCount.decrementAndGet() == 0) {
            finalCycleCount.complete(cycleCount.get());
          }
        };
    Runnable longWork =
        new Runnable() {
          @Override
          public void run() {
            cycleCount.incrementAndGet();
            LockSupport.parkNanos(30_000_000);
            submitWork(this, !usesTimers);
          }
        };

    client.execute(() -> {
      submitWork(longWork, !usesTimers);
      for (int count = remainingCount.get(); count > 0; count--) {
        submitWork(shortWork, usesTimers);
      }
    });

    // Slices of 2 ms would take 100 cycles.
    assertThat(finalCycleCount.get(20, SECONDS)).isLessThan(60);
  }

  @Test
  void acceptsAQueueOfAbandonedConnectionsInAFewCycles() throws Exception {
    AtomicInteger cycleCount = new AtomicInteger();
    CompletableFuture<Boolean> queueFilled = new CompletableFuture<>();
    node.execute(
        new Runnable() {
          @Override
          public void run() {
            queueFilled.join();
            cycleCount.incrementAndGet();
            LockSupport.parkNanos(100_000_000);
            node.execute(this);
          }
        });
    for (int count = 0; count < 120; count++) {
      new Socket(endpoint.host(), endpoint.port()).close();
    }

    try (Socket last = new Socket(endpoint.host(), endpoint.port())) {
      last.setSoTimeout(20_000);
      last.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      queueFilled.complete(true);
      // The node answers or closes once it has accepted the connection.
      last.getInputStream().readNBytes(1);
    }

    assertThat(cycleCount.get()).isLessThan(30);
  }

  private void submitWork(Runnable work, boolean usesTimer) {
    if (usesTimer) {
      client.createTimer(work).scheduleBy(client.getNowNs());
    } else {
      client.execute(work);
    }
  }

  @Test
  void closesTheConnectionsOfAnotherClusterWhenItJoinsOne() throws Exception {
    runOnLoop(node, () -> node.setClusterId(0));
    runOnLoop(
        client,
        () -> {
          client.setClusterId(7);
          client.connect(endpoint, Service.CONTROL, recorder);
        });
    assertThat(events.poll(10, SECONDS)).isEqualTo("open node-1");
    runOnLoop(node, () -> node.setClusterId(8));
    assertThat(events.poll(10, SECONDS)).isEqualTo("close closed by peer");
  }

  @Test
  void servesOnlyControlCallsWithoutACluster() throws Exception {
    runOnLoop(
        node,
        () -> {
          node.setClusterId(0);
          node.listen(Service.INGEST, accepted -> recorder);
        });
    runOnLoop(
        client,
        () -> {
          client.setClusterId(7);
          client.connect(endpoint, Service.INGEST, recorder);
        });
    assertThat(events.poll(10, SECONDS))
        .isEqualTo("close refused: the node does not serve INGEST yet");
  }

  @Test
  void failsADialThatAnotherNodeAnswers() throws Exception {
    runOnLoop(
        node,
        () ->
            node.listen(
                Service.INGEST, Objects.requireNonNull(node.findAcceptor(Service.CONTROL))));
    runOnLoop(
        client,
        () -> {
          client.setClusterId(7);
          client.setAddressResolver(name -> new Endpoint("elsewhere", 1));
          client.connect(endpoint, Service.INGEST, recorder);
        });
    assertThat(events.poll(10, SECONDS)).startsWith("close node node-1 answers at");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOversizedFrameClosesOnlyItsConnection(boolean inMemory) throws Exception {
    NettyLoop loop = inMemory ? node : client;
    loop.execute(() ->
        loop.connect(endpoint, Service.CONTROL, recorder)
            .send(new WireWriter().writeBytes(new byte[Connection.MAX_FRAME_BYTES])));
    assertThat(events.poll(10, SECONDS)).startsWith("close frame has");
  }

  private static void runOnLoop(NettyLoop loop, Runnable task) throws Exception {
    loop.submit(Executors.callable(task, true)).get();
  }

  @Test
  void closesTheClientWithTheLargestIncompleteFrameAboveTheTotalLimit() throws Exception {
    try (Socket small = openClientSocket();
        Socket large = openClientSocket()) {
      // Just enough to reserve the whole length: unread bytes would turn the close into a reset.
      writeFrameStart(large, 4_000_000, FrameDecoder.LONG_FRAME_BYTES - Integer.BYTES);
      writeFrameStart(small, 1_500_000, 1_400_000);
      assertThat(large.getInputStream().read()).isEqualTo(-1);
      small.getOutputStream().write(new byte[100_000]);
      assertThat(small.getInputStream().readNBytes(5)).containsExactly(1, 0, 0, 0, 0);
    }
  }

  @Test
  void countsShortIncompleteFramesTowardTheTotalLimit() throws Exception {
    try (Socket large = openClientSocket();
        Socket medium = openClientSocket();
        Socket small = openClientSocket()) {
      int reservingCount = FrameDecoder.LONG_FRAME_BYTES - Integer.BYTES;
      writeFrameStart(large, 4_000_000, reservingCount);
      writeFrameStart(medium, MAX_BUFFERED_BYTES - 4_000_000, reservingCount);
      writeFrameStart(small, 100, 1);
      assertThat(large.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesAClientWhoseUnreadOutputExceedsTheTotalLimit() throws Exception {
    node.submit(
            () -> {
              node.listen(
                  Service.CONTROL,
                  accepted -> {
                    for (int count = 0; count < 16; count++) {
                      accepted.send(new WireWriter().writeBytes(new byte[3_000_000]));
                    }
                    return recorder;
                  });
              return true;
            })
        .get();
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      writeHandshake(socket);
      assertThat(events.poll(10, SECONDS)).startsWith("open");
      assertThat(events.poll(10, SECONDS)).endsWith("the limit of " + MAX_BUFFERED_BYTES);
    }
  }

  private Socket openClientSocket() throws IOException {
    Socket socket = new Socket(endpoint.host(), endpoint.port());
    socket.setSoTimeout(10_000);
    writeHandshake(socket);
    InputStream input = socket.getInputStream();
    input.skipNBytes(new WireReader(input.readNBytes(Integer.BYTES)).readInt());
    return socket;
  }

  private static void writeHandshake(Socket socket) throws IOException {
    byte[] handshake =
        new Handshake("", Service.CONTROL, 0, "", "", 0, List.of(), "").encode().toByteArray();
    writeFrameStart(socket, handshake.length, 0);
    socket.getOutputStream().write(handshake);
  }

  private static void writeFrameStart(Socket socket, int frameLength, int zeroCount)
      throws IOException {
    socket.getOutputStream().write(new WireWriter().writeInt(frameLength).toByteArray());
    socket.getOutputStream().write(new byte[zeroCount]);
  }

  @Test
  void echoesFramesThatAreSplitAnywhereWhileReadsAreDeferred() throws Exception {
    AtomicInteger unreleasedCount = new AtomicInteger();
    ConnectionListener echo =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, WireReader frame) {
            connection.allowDeferredReads();
            ByteBuffer copy = ByteBuffer.allocateDirect(frame.getRemaining());
            copy.put(frame.readBuffer(frame.getRemaining())).flip();
            unreleasedCount.incrementAndGet();
            connection.send(new WireWriter(), List.of(copy), unreleasedCount::decrementAndGet);
          }

          @Override
          public void onClose(Connection connection, String reason) {}
        };
    node.submit(Executors.callable(() -> node.listen(Service.CONTROL, accepted -> echo))).get();
    SplittableRandom random = new SplittableRandom(1);
    try (Socket socket = openClientSocket()) {
      socket.setTcpNoDelay(true);
      for (int round = 0; round < 100; round++) {
        WireWriter frames = new WireWriter();
        for (int count = 0; count < 5; count++) {
          byte[] frame = new byte[random.nextInt(1 << random.nextInt(20))];
          random.nextBytes(frame);
          frames.writeInt(frame.length).writeRaw(frame, 0, frame.length);
        }
        for (int offset = 0, length; offset < frames.getLength(); offset += length) {
          length =
              Math.min(frames.getLength() - offset, 1 + random.nextInt(1 << random.nextInt(19)));
          socket.getOutputStream().write(frames.getArray(), offset, length);
        }
        byte[] echoed = socket.getInputStream().readNBytes(frames.getLength());
        assertThat(Arrays.mismatch(echoed, frames.toByteArray())).isEqualTo(-1);
      }
    }
    assertThat(node.submit(unreleasedCount::get).get()).isZero();
    assertThat(events).isEmpty();
  }

  @Test
  void endlessTasksDoNotDelayATimer() throws Exception {
    AtomicInteger taskCount = new AtomicInteger();
    CompletableFuture<Integer> countAtTimer = new CompletableFuture<>();
    Runnable task =
        new Runnable() {
          @Override
          public void run() {
            LockSupport.parkNanos(1_000_000);
            taskCount.incrementAndGet();
            client.execute(this);
          }
        };
    client.execute(() -> {
      client.createTimer(() -> countAtTimer.complete(taskCount.get())).scheduleBy(0);
      task.run();
    });
    assertThat(countAtTimer.get(10, SECONDS)).isLessThan(10);
  }

  @Test
  void refusesAnotherCluster() throws Exception {
    client.execute(() -> {
      client.setClusterId(8);
      client.connect(endpoint, Service.CONTROL, recorder);
    });
    assertThat(events.poll(10, SECONDS)).contains("different clusters");
  }

  @Test
  void namesTheLimitOfAnOversizedFrame() throws Exception {
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write("GET ".getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains("the limit is 4096");
    }
  }

  @Test
  void runsTimersInDeadlineOrderAndStopsAfterAFailure() throws Exception {
    node.execute(() -> {
      long nowNs = node.getNowNs();
      node.createTimer(
              () -> {
                throw new IllegalStateException("planted");
              })
          .scheduleBy(nowNs + 20_000_000);
      Timer first = node.createTimer(() -> events.add("first"));
      first.scheduleBy(nowNs + 60_000_000_000L);
      first.scheduleBy(nowNs + 5_000_000);
      Timer cancelled = node.createTimer(() -> events.add("cancelled"));
      cancelled.scheduleBy(nowNs);
      cancelled.cancel();
    });
    assertThat(events.poll(10, SECONDS)).isEqualTo("first");
    assertThat(events.poll(10, SECONDS)).isEqualTo("failure planted");
    assertThat(node.submit(() -> true)).failsWithin(10, SECONDS);
  }
}
