package io.tieline.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the small text files that options name. */
public final class TextFiles {
  private TextFiles() {}

  /** Decodes UTF-8, and omits a byte order mark. */
  public static String readText(Path file) throws IOException {
    return Files.readString(file).replaceFirst("^\\uFEFF", "");
  }
}
