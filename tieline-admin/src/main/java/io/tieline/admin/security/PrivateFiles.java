package io.tieline.admin.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes files that only their owner can read. */
public final class PrivateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrivateFiles.class);
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));

  private PrivateFiles() {}

  /** Opens {@code file} for writing. A new one has mode 0600, whatever the umask is. */
  public static FileChannel openForWriting(Path file, OpenOption... extraOptions)
      throws IOException {
    Set<OpenOption> options = new HashSet<>(Set.of(extraOptions));
    options.addAll(Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    return hasPosixPermissions(file)
        ? FileChannel.open(
            file,
            options,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))
        : FileChannel.open(file, options);
  }

  /** Removes the access of the group and of others from {@code directory} and its regular files. */
  public static void restrictDirectory(Path directory) throws IOException {
    if (hasPosixPermissions(directory)) {
      restrictPath(directory);
      try (Stream<Path> paths = Files.list(directory)) {
        paths
            .filter(path -> Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS))
            .forEach(PrivateFiles::restrictPath);
      }
    }
  }

  /** Only the owner may change a mode, and a mounted volume often belongs to another user. */
  private static void restrictPath(Path path) {
    try {
      Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
      if (permissions.retainAll(OWNER_PERMISSIONS)) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot restrict {} to its owner: {}", path, exception.toString());
    }
  }

  private static boolean hasPosixPermissions(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }

  /**
   * Replaces {@code file} atomically and durably. A temporary file has mode 0600 from its creation.
   */
  public static void writeText(Path file, String text) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    FileReplacer.writeAndRename(
        Files.createTempFile(directory, ".tieline", null),
        file,
        path -> Files.writeString(path, text));
  }
}
