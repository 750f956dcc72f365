package io.tieline.server.configuration;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tieline.runtime.HeapShare;
import io.tieline.transport.ClientAdmission;
import java.lang.management.ManagementFactory;

/**
 * The {@code limits} section of a node's configuration, lowered to what the process's file limit
 * and heap allow.
 *
 * @param maxConnectionCount the limit on client connections, for each of the two ports
 * @param maxHandshakeCount the limit on sockets of the binary port whose peer is not yet known
 */
public record Limits(int maxConnectionCount, int maxHandshakeCount) {
  /** For the JVM, the event loops and the data directory. */
  private static final int RESERVED_FILE_COUNT = 64;

  private static final int CONNECTION_BYTES = 4 << 10;
  private static final int MIN_COUNT = 4;

  static Limits read(YamlSection section) {
    section.checkKeys("max_connection_count");
    int configuredCount =
        section.getPositiveInteger(
            "max_connection_count", ClientAdmission.DEFAULT_MAX_CONNECTION_COUNT);
    long maxHeapBytes = Runtime.getRuntime().maxMemory();
    // A quarter of the descriptors is kept for other nodes and webhooks.
    long fileCount = readFileLimit() / 4 * 3 - RESERVED_FILE_COUNT;
    return new Limits(
        HeapShare.CONNECTIONS.computeCount(
            maxHeapBytes,
            CONNECTION_BYTES,
            (int) Math.min(configuredCount, Math.max(MIN_COUNT, fileCount * 9 / 20))),
        HeapShare.CONNECTIONS.computeCount(
            maxHeapBytes,
            CONNECTION_BYTES,
            Math.clamp(fileCount / 10, MIN_COUNT, ClientAdmission.DEFAULT_MAX_HANDSHAKE_COUNT)));
  }

  private static long readFileLimit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : -1;
    return limit < 0 ? Integer.MAX_VALUE : Math.min(limit, Integer.MAX_VALUE);
  }
}
