package io.tieline.devtools.emulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.emulator.NetworkState.Route;
import io.tieline.devtools.emulator.NetworkState.SitePair;
import io.tieline.devtools.process.JavaProcess;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.devtools.process.PortAllocator;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkEmulatorTest {
  @TempDir Path directory;

  @Test
  void delaysCapsAndHoldsOneDirection() throws Exception {
    int proxyPort = new PortAllocator().allocatePort();
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NetworkState state =
          new NetworkState(
              1,
              List.of(new Route("a-1", "a", "b-1", "b", proxyPort, server.getLocalPort())),
              List.of(new SitePair("a", "b", new Conditions(100, 0, 1))),
              List.of(),
              List.of());
      JsonFiles.write(directory.resolve(NetworkEmulator.STATE_FILE), state);
      JavaProcess emulator =
          JavaProcess.start(
              directory.resolve("log"),
              List.of(),
              NetworkEmulator.class.getName(),
              List.of(directory.toString()));
      try {
        applyState(state);
        try (Socket client = new Socket(InetAddress.getLoopbackAddress(), proxyPort);
            Socket accepted = server.accept()) {
          // 25,000 bytes take 200 ms at 1 Mbit/s, and 50 ms to arrive.
          long startNs = System.nanoTime();
          client.getOutputStream().write(new byte[25_000]);
          assertThat(accepted.getInputStream().readNBytes(25_000)).hasSize(25_000);
          assertThat(System.nanoTime() - startNs).isGreaterThan(250_000_000);
          assertThat(new EmulatorCounters(directory).getCrossSiteBytes()).isEqualTo(25_000);

          state = state.withBlocks(List.of(new Block("a", "b-1")));
          applyState(state);
          client.getOutputStream().write(7);
          accepted.getOutputStream().write(8);
          assertThat(client.getInputStream().read()).isEqualTo(8);
          accepted.setSoTimeout(300);
          assertThatThrownBy(() -> accepted.getInputStream().read())
              .isInstanceOf(SocketTimeoutException.class);

          applyState(state.withBlocks(List.of()));
          accepted.setSoTimeout(30_000);
          assertThat(accepted.getInputStream().read()).isEqualTo(7);

          // The node's delay adds 400 ms, and its cap of 0.5 Mbit/s doubles the transfer time.
          applyState(
              state
                  .withBlocks(List.of())
                  .withNodeConditions(new NetworkState.NodeConditions("b-1", 400, 0, 0.5)));
          startNs = System.nanoTime();
          accepted.getOutputStream().write(new byte[25_000]);
          assertThat(client.getInputStream().readNBytes(25_000)).hasSize(25_000);
          assertThat(System.nanoTime() - startNs).isGreaterThan(850_000_000);
        }
      } finally {
        emulator.kill();
      }
    }
  }

  private void applyState(NetworkState state) throws Exception {
    JsonFiles.write(directory.resolve(NetworkEmulator.STATE_FILE), state);
    EmulatorCounters counters = new EmulatorCounters(directory);
    await().atMost(Duration.ofSeconds(60)).until(() -> counters.getRevision() == state.revision());
  }
}
