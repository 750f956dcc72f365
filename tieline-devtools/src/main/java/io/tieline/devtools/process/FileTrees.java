package io.tieline.devtools.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Operations on a directory and everything below it. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes {@code directory} if it exists. Symbolic links are not followed. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> children = Files.list(directory)) {
        for (Path child : children.toList()) {
          deleteTree(child);
        }
      } catch (NoSuchFileException exception) {
        // A shutdown hook and the main thread can delete one tree concurrently.
      }
    }
    Files.deleteIfExists(directory);
  }
}
