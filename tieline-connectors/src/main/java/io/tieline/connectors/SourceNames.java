package io.tieline.connectors;

import io.tieline.protocol.ingest.FeedToken;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Builds the default names of feeds and consumers. */
public final class SourceNames {
  private SourceNames() {}

  /** Returns eight hexadecimal digits. */
  public static String computeHash(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.UTF_8));
    return "%08x".formatted(checksum.getValue());
  }

  /** Linux has the name in a file, which spares a look-up that can fail. */
  static String getLocalHostName() throws IOException {
    Path file = Path.of("/proc/sys/kernel/hostname");
    return Files.isReadable(file)
        ? Files.readAllLines(file).getFirst()
        : InetAddress.getLocalHost().getHostName();
  }

  /** Returns as much of {@code label} as fits, and a hash of all of it and of {@code brokerId}. */
  static String createFeedName(String label, String brokerId) {
    return FeedToken.appendSuffix(label, "@" + computeHash(label + "@" + brokerId));
  }
}
