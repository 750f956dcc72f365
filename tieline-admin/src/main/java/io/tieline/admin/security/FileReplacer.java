package io.tieline.admin.security;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.util.Objects;
import java.util.UUID;

/** Replaces files atomically and durably, so that a failed write leaves the former content. */
public final class FileReplacer {
  /** Writes the new content to {@code path}. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(Path path) throws IOException;
  }

  private FileReplacer() {}

  /**
   * Creates or replaces {@code file}, or the target of that symbolic link, and keeps its mode. An
   * empty file, a pipe or a device has no content to lose, and is written in place.
   */
  public static void replaceFile(Path file, ContentWriter writer) throws IOException {
    boolean exists = Files.exists(file);
    if (exists ? !Files.isRegularFile(file) || Files.size(file) == 0 : Files.isSymbolicLink(file)) {
      writer.writeContent(file);
      return;
    }
    Path target = exists ? file.toRealPath() : file;
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
    // An error must not name the temporary file.
    if (!Files.exists(directory)) {
      throw new NoSuchFileException(file.toString());
    }
    if (!Files.isWritable(directory) || (exists && !Files.isWritable(target))) {
      throw new AccessDeniedException((Files.isWritable(directory) ? file : directory).toString());
    }
    Path temporary = Files.createFile(directory.resolve(".tieline" + UUID.randomUUID()));
    writeAndRename(
        temporary,
        target,
        path -> {
          PosixFileAttributeView view =
              Files.getFileAttributeView(target, PosixFileAttributeView.class);
          if (exists && view != null) {
            Files.setPosixFilePermissions(path, view.readAttributes().permissions());
          }
          writer.writeContent(path);
        });
  }

  /** {@code temporary} must be in the directory of {@code file}. It is deleted after a failure. */
  static void writeAndRename(Path temporary, Path file, ContentWriter writer) throws IOException {
    try {
      writer.writeContent(temporary);
      try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      // Until the directory is synced, a power loss can bring back a revoked token.
      try (FileChannel channel =
          FileChannel.open(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
