package io.tieline.devtools.process;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports below the ephemeral range, so that no outgoing connection takes the
 * port of a node that is down.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int MIN_PORT_COUNT = 2_000;
  private static final int MAX_PORT_COUNT = 22_000;
  private static final int PORT_COUNT = countPorts();

  private final Set<Integer> triedPorts = new HashSet<>();
  private int offset = ThreadLocalRandom.current().nextInt(PORT_COUNT);

  public int allocatePort() throws IOException {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + offset++ % PORT_COUNT;
      if (triedPorts.add(port) && isFree(port)) {
        return port;
      }
    }
    throw new IOException(
        "no free loopback port from " + FIRST_PORT + " to " + (FIRST_PORT + PORT_COUNT - 1));
  }

  /** Linux starts the ephemeral range at 32768 unless it is configured otherwise. */
  private static int countPorts() {
    try {
      String range =
          Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).getFirst();
      int firstEphemeralPort = Integer.parseInt(range.strip().replaceFirst("\\s.*", ""));
      return Math.clamp(firstEphemeralPort - FIRST_PORT, MIN_PORT_COUNT, MAX_PORT_COUNT);
    } catch (IOException exception) {
      return MAX_PORT_COUNT;
    }
  }

  private static boolean isFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (BindException exception) {
      return false;
    }
  }
}
