package io.tieline.testkit.topology;

import io.tieline.engine.standby.operation.Backup;
import java.util.Map;
import java.util.Objects;

/** Keeps the files of a backup in {@code files}. */
public record MemoryBackupStorage(Map<String, byte[]> files) implements Backup.Storage {
  @Override
  public void writeFile(String name, byte[] bytes) {
    files.put(name, bytes);
  }

  @Override
  public byte[] readFile(String name) {
    return Objects.requireNonNull(files.get(name));
  }
}
