package io.tieline.server.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /**
   * Replaces {@code file} atomically and durably. A temporary file has mode 0600 from its creation.
   */
  public static void writeText(Path file, String text) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporary = Files.createTempFile(directory, ".tieline", null);
    try {
      Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      // Until the directory is synced, a power loss can bring back a revoked token.
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
