package io.tieline.devtools.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Records as JSON files with snake_case keys, which other processes read at any time. */
public final class JsonFiles {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return MAPPER.readValue(Files.readAllBytes(file), type);
  }

  /** Replaces {@code file} atomically. */
  public static void write(Path file, Object value) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(value));
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
