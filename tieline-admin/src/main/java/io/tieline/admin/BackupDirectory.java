package io.tieline.admin;

import io.tieline.admin.security.PrivateFiles;
import io.tieline.engine.standby.operation.Backup;
import io.tieline.engine.standby.operation.BackupWriter;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.store.SegmentName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The files of a backup in a local directory, which only their owner can read. */
public final class BackupDirectory implements Backup.Storage {
  /** Locked while a backup is written, and left behind by one that is killed. */
  private static final String LOCK_NAME = "incomplete";

  private final Path directory;
  private final Set<String> writtenNames = new HashSet<>();

  /** Downloads continue after the failure of their backup, so they can call a closed storage. */
  private boolean closed;

  BackupDirectory(Path directory) {
    this.directory = directory;
  }

  /**
   * Writes a backup of the running cluster into {@code directory}, which must be empty or missing,
   * or have only the files of a killed backup.
   */
  public static Backup writeBackup(AdminSession session, ClusterMap map, Path directory)
      throws IOException, InterruptedException {
    if (Files.exists(directory) && !isUsableDirectory(directory)) {
      throw new IllegalArgumentException(
          directory + " is not an empty directory; a backup replaces nothing");
    }
    PrivateFiles.restrictDirectory(Files.createDirectories(directory));
    Path lockFile = directory.resolve(LOCK_NAME);
    try (FileChannel channel = PrivateFiles.openForWriting(lockFile)) {
      if (channel.tryLock() == null || !isUsableDirectory(directory)) {
        throw new IllegalArgumentException("another command is writing a backup to " + directory);
      }
      for (String name : listNames(directory)) {
        if (!name.equals(LOCK_NAME)) {
          Files.delete(directory.resolve(name));
        }
      }
      try {
        return writeFiles(session, map, new BackupDirectory(directory));
      } finally {
        Files.deleteIfExists(lockFile);
      }
    }
  }

  private static Backup writeFiles(AdminSession session, ClusterMap map, BackupDirectory storage)
      throws IOException, InterruptedException {
    try {
      Backup backup =
          session.runOperation(admin -> new BackupWriter(admin, map, storage).writeBackup());
      storage.keepFiles(backup);
      return backup;
    } finally {
      storage.deleteOtherFiles();
    }
  }

  /** Reads a backup and verifies all of its files. */
  public static Backup openBackup(Path directory) throws IOException {
    if (!Files.isRegularFile(directory.resolve(Backup.MANIFEST_NAME))) {
      throw new IllegalArgumentException(
          directory + " is not a complete backup: it lacks the file " + Backup.MANIFEST_NAME);
    }
    try {
      return Backup.open(new BackupDirectory(directory));
    } catch (UncheckedIOException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  @Override
  public synchronized void writeChunk(String name, int offset, byte[] bytes, boolean last) {
    if (closed) {
      throw new UncheckedIOException(
          "cannot write " + name + " after its backup has ended", new ClosedChannelException());
    }
    writtenNames.add(name);
    try (FileChannel file = PrivateFiles.openForWriting(directory.resolve(name));
        FileChannel parent = FileChannel.open(directory)) {
      for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        file.write(buffer, (long) offset + buffer.position());
      }
      if (last) {
        file.force(false);
        parent.force(true);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write " + directory.resolve(name) + ": " + exception, exception);
    }
  }

  @Override
  public byte[] readFile(String name) {
    try {
      return Files.readAllBytes(directory.resolve(name));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read " + directory.resolve(name) + ": " + exception, exception);
    }
  }

  @Override
  public byte[] readChunk(String name, int offset, int length) {
    try (FileChannel file = FileChannel.open(directory.resolve(name))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(length);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot read " + directory.resolve(name) + ": " + exception, exception);
    }
  }

  private static boolean isUsableDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    List<String> names = listNames(path);
    return names.isEmpty()
        || (names.contains(LOCK_NAME)
            && names.stream()
                .allMatch(name ->
                    name.equals(LOCK_NAME)
                        || SegmentName.parse(name) != null
                        || CheckpointInfo.FILE_NAME.matcher(name).matches()));
  }

  private static List<String> listNames(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return entries.map(entry -> String.valueOf(entry.getFileName())).toList();
    }
  }

  private synchronized void keepFiles(Backup backup) {
    writtenNames.remove(Backup.MANIFEST_NAME);
    backup.segments().forEach(segment -> writtenNames.remove(segment.getFileName()));
    for (SiteCopy copy : backup.copies()) {
      copy.checkpoints()
          .forEach(checkpoint -> writtenNames.remove(checkpoint.getFileNameIn(copy.id())));
    }
  }

  /** Deletes what failed attempts have written, and refuses further writes. */
  synchronized void deleteOtherFiles() throws IOException {
    closed = true;
    for (String name : writtenNames) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
