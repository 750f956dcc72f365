package io.tieline.server.configuration;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** The default of the configuration key {@code host}. */
final class MachineName {
  /** Unlike {@link InetAddress#getLocalHost}, this needs no name resolution. */
  private static final Path KERNEL_HOST_NAME = Path.of("/proc/sys/kernel/hostname");

  private MachineName() {}

  /** Returns this machine's host name, or {@code fallback} if it has none of its own. */
  static String readName(String fallback) {
    try {
      String name =
          Files.isReadable(KERNEL_HOST_NAME)
              ? Files.readString(KERNEL_HOST_NAME).strip()
              : InetAddress.getLocalHost().getHostName();
      return name.isEmpty() || name.equals("(none)") || name.startsWith("localhost")
          ? fallback
          : name;
    } catch (IOException exception) {
      return fallback;
    }
  }
}
