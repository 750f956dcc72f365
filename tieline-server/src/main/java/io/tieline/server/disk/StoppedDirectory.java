package io.tieline.server.disk;

import io.tieline.runtime.disk.FileOperations;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The data directory of a node that is stopped, and that cannot start until this is closed. */
public final class StoppedDirectory implements AutoCloseable {
  private final DirectoryOperations files;
  private final @Nullable FileChannel lockChannel;

  /** Needs only the permission to read, and creates no file. */
  public StoppedDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException("data directory " + directory + " does not exist");
    }
    files = new DirectoryOperations(directory, false);
    Path lockFile = directory.resolve("lock");
    lockChannel = Files.exists(lockFile) ? FileChannel.open(lockFile) : null;
    if (lockChannel != null && lockChannel.tryLock(0, Long.MAX_VALUE, true) == null) {
      lockChannel.close();
      throw new IllegalArgumentException(
          "data directory "
              + directory
              + " is in use by a running node; stop it, or omit --data-directory to salvage its deposed histories");
    }
  }

  /** The caller must only read. */
  public FileOperations getFiles() {
    return files;
  }

  /** Returns the length to which a node preallocates its log files. */
  public int getSegmentBytes() {
    return FileDisk.SEGMENT_BYTES;
  }

  @Override
  public void close() throws IOException {
    files.closeFile();
    if (lockChannel != null) {
      lockChannel.close();
    }
  }
}
