package io.tieline.testkit.process;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports below the ephemeral range, so that no outgoing connection takes the
 * port of a node that is down.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_COUNT = 22_000;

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

  private static boolean isFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (BindException exception) {
      return false;
    }
  }
}
