package io.tieline.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Lets a local cluster emulate a slow disk. The system property {@code tieline.sync_delay_file}
 * names a file whose first 8 bytes are the nanoseconds to add to each sync.
 */
final class SyncDelay {
  private static final @Nullable ByteBuffer DELAY_NS =
      mapFile(System.getProperty("tieline.sync_delay_file"));

  private SyncDelay() {}

  /** Blocks for the emulated delay, if there is one. */
  static void waitForDelay() {
    if (DELAY_NS != null) {
      LockSupport.parkNanos(DELAY_NS.getLong(0));
    }
  }

  private static @Nullable ByteBuffer mapFile(@Nullable String path) {
    if (path == null) {
      return null;
    }
    try (FileChannel file = FileChannel.open(Path.of(path))) {
      return file.map(FileChannel.MapMode.READ_ONLY, 0, Long.BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
