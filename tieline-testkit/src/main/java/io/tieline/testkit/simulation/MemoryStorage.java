package io.tieline.testkit.simulation;

import io.tieline.engine.standby.operation.Backup;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/** Keeps the files of a backup in {@code files}. */
public record MemoryStorage(Map<String, byte[]> files) implements Backup.Storage {
  @Override
  public void writeChunk(String name, int offset, byte[] bytes, boolean last) {
    byte[] content = Arrays.copyOf(files.getOrDefault(name, bytes), offset + bytes.length);
    System.arraycopy(bytes, 0, content, offset, bytes.length);
    files.put(name, content);
  }

  @Override
  public byte[] readChunk(String name, int offset, int length) {
    byte[] content = readFile(name);
    return Arrays.copyOfRange(
        content, Math.min(offset, content.length), Math.min(offset + length, content.length));
  }

  @Override
  public byte[] readFile(String name) {
    return Objects.requireNonNull(files.get(name));
  }
}
