package io.tieline.server.disk;

import io.tieline.admin.security.PrivateFiles;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** File operations for one thread. The file that was last written stays open. */
final class DirectoryOperations implements FileOperations {
  /** The JDK copies through a direct buffer of the size of a call, and keeps it for the thread. */
  private static final int MAX_CALL_BYTES = 256 << 10;

  /** Bounds the burst of a large file's writes that a commit can queue behind in the device. */
  private static final int MAX_UNSYNCED_BYTES = 4 << 20;

  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  private final Path directory;
  private final boolean directIo;
  private @Nullable FileChannel openChannel;
  private String openName = "";
  private boolean openedForDirectIo;
  private long unsyncedBytes;

  DirectoryOperations(Path directory, boolean directIo) {
    this.directIo = directIo;
    this.directory = directory;
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (IOException exception) {
      throw createFailure("list", "", exception);
    }
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      if (channel.size() > Math.min(MAX_ARRAY_BYTES, Runtime.getRuntime().maxMemory())) {
        throw new IOException("its " + channel.size() + " bytes exceed the heap or 2 GiB");
      }
      byte[] content = new byte[(int) channel.size()];
      if (!readFully(channel, 0, content, content.length)) {
        throw new IOException("the file was truncated during the read");
      }
      return content;
    } catch (NoSuchFileException exception) {
      return null;
    } catch (IOException exception) {
      // The error may be transient and affect every replica, so the file must not count as missing.
      throw new StorageException(
          "cannot read "
              + directory.resolve(name)
              + ": "
              + exception
              + "; remove the cause, or delete the file while the site's other nodes run, then start the node again",
          exception);
    }
  }

  @Override
  public boolean readRange(String name, long position, byte[] destination, int length) {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      return readFully(channel, position, destination, length);
    } catch (NoSuchFileException exception) {
      return false;
    } catch (IOException exception) {
      throw createFailure("read", name, exception);
    }
  }

  private static boolean readFully(
      FileChannel channel, long position, byte[] destination, int length) throws IOException {
    for (int offset = 0; offset < length; ) {
      int count =
          channel.read(
              ByteBuffer.wrap(destination, offset, Math.min(length - offset, MAX_CALL_BYTES)),
              position + offset);
      if (count < 0) {
        return false;
      }
      offset += count;
    }
    return true;
  }

  @Override
  public long getFileLength(String name) {
    try {
      return Files.size(directory.resolve(name));
    } catch (NoSuchFileException exception) {
      return -1;
    } catch (IOException exception) {
      throw createFailure("read the length of", name, exception);
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  @Override
  public void writeFile(String name, long position, byte[] data, int dataOffset, int length) {
    try {
      FileChannel channel = openFile(name, false);
      for (int offset = 0; offset < length; ) {
        if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
          syncFile(name);
        }
        int count =
            channel.write(
                ByteBuffer.wrap(
                    data, dataOffset + offset, Math.min(length - offset, MAX_CALL_BYTES)),
                position + offset);
        offset += count;
        unsyncedBytes += count;
      }
    } catch (IOException exception) {
      throw createFailure("write", name, exception);
    }
  }

  @Override
  public void writeAligned(String name, long position, ByteBuffer data) {
    try {
      FileChannel channel = openFile(name, directIo);
      for (data.rewind(); data.hasRemaining(); ) {
        channel.write(data, position + data.position());
      }
    } catch (IOException exception) {
      throw createFailure("write", name, exception);
    }
  }

  @Override
  public void syncFile(String name) {
    try {
      SyncDelay.waitForDelay();
      openFile(name, openedForDirectIo).force(false);
      unsyncedBytes = 0;
    } catch (IOException exception) {
      throw createFailure("sync", name, exception);
    }
  }

  @Override
  public void renameFile(String oldName, String newName) {
    try {
      closeFile();
      Files.move(
          directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw createFailure("rename", oldName, exception);
    }
  }

  @Override
  public void linkFile(String name, String linkName) {
    try {
      Files.createLink(directory.resolve(linkName), directory.resolve(name));
    } catch (IOException | UnsupportedOperationException exception) {
      copyExistingFile(name, linkName);
    }
  }

  private void copyExistingFile(String name, String copyName) {
    try {
      Files.copy(directory.resolve(name), directory.resolve(copyName));
    } catch (NoSuchFileException exception) {
      return;
    } catch (IOException exception) {
      throw createFailure("copy", name, exception);
    }
    syncFile(copyName);
  }

  @Override
  public void deleteFile(String name) {
    try {
      closeFile();
      Files.deleteIfExists(directory.resolve(name));
    } catch (IOException exception) {
      throw createFailure("delete", name, exception);
    }
  }

  @Override
  public void syncDirectory() {
    try (FileChannel channel = FileChannel.open(directory)) {
      closeFile();
      channel.force(true);
    } catch (IOException exception) {
      throw createFailure("sync", "", exception);
    }
  }

  void closeFile() throws IOException {
    if (openChannel != null) {
      openChannel.close();
      openChannel = null;
    }
  }

  private FileChannel openFile(String name, boolean direct) throws IOException {
    if (openChannel == null || !openName.equals(name) || openedForDirectIo != direct) {
      closeFile();
      Path file = directory.resolve(name);
      openChannel =
          direct
              ? PrivateFiles.openForWriting(file, findDirectOption())
              : PrivateFiles.openForWriting(file);
      openedForDirectIo = direct;
      openName = name;
    }
    return openChannel;
  }

  /** The option is in the optional module jdk.unsupported. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException exception) {
      throw new UnsupportedOperationException("this Java runtime has no direct I/O", exception);
    }
  }

  private StorageException createFailure(String operation, String name, IOException cause) {
    return new StorageException(
        "cannot "
            + operation
            + " "
            + directory.resolve(name)
            + ": "
            + cause
            + "; free space or repair the disk, then start the node again",
        cause);
  }
}
