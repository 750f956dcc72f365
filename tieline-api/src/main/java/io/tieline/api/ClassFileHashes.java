package io.tieline.api;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.stream.Stream;

/**
 * For each class, a hash of all class files in its jar or directory. File times have no effect on
 * it.
 */
final class ClassFileHashes extends ClassValue<String> {
  static final ClassFileHashes INSTANCE = new ClassFileHashes();

  private static final int HASH_BYTES = 8;

  @Override
  protected String computeValue(Class<?> type) {
    try {
      Path location = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(location)) {
        return hashClassFiles(location.toRealPath());
      }
      try (FileSystem jar = FileSystems.newFileSystem(location)) {
        return hashClassFiles(jar.getPath("/"));
      }
    } catch (IOException
        | URISyntaxException
        | NoSuchAlgorithmException
        | RuntimeException exception) {
      throw new IllegalStateException(
          "cannot hash the class files of " + type.getName() + "; override Application.getVersion",
          exception);
    }
  }

  private static String hashClassFiles(Path root) throws IOException, NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".class")).sorted().toList()) {
        digest.update(Files.readAllBytes(file));
      }
    }
    return HexFormat.of().formatHex(digest.digest(), 0, HASH_BYTES);
  }
}
