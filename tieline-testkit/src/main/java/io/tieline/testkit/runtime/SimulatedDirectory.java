package io.tieline.testkit.runtime;

import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.disk.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Files in memory, with the distinction between what is written and what is durable. */
final class SimulatedDirectory implements FileOperations {
  final TreeMap<String, SimulatedFile> files = new TreeMap<>();
  boolean full;
  long capacityBytes = 1L << 40;
  boolean failsNextSync;
  Predicate<String> corruptsFile = name -> false;

  private final TreeMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedChanges = new ArrayList<>();

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    SimulatedFile file = files.get(name);
    return file == null ? null : file.read();
  }

  @Override
  public boolean readRange(String name, long position, byte[] destination, int length) {
    SimulatedFile file = files.get(name);
    if (file == null || position + length > file.getLength()) {
      return false;
    }
    file.readRange((int) position, destination, length);
    return true;
  }

  @Override
  public long getFileLength(String name) {
    SimulatedFile file = files.get(name);
    return file == null ? -1 : file.getLength();
  }

  @Override
  public long getFreeBytes() {
    return Math.max(
        0, capacityBytes - files.values().stream().mapToLong(SimulatedFile::getLength).sum());
  }

  @Override
  public void writeFile(String name, long position, byte[] data, int offset, int length) {
    if (!files.containsKey(name)) {
      SimulatedFile created = new SimulatedFile();
      changeEntries(entries -> entries.put(name, created));
    }
    SimulatedFile file = getFile(name);
    if (full && position + length > file.getLength()) {
      file.write((int) position, Arrays.copyOfRange(data, offset, offset + length / 2));
      throw new StorageException("cannot write " + name + ": no space left on device");
    }
    file.write(
        (int) position,
        length == data.length ? data : Arrays.copyOfRange(data, offset, offset + length));
    if (length > 0 && corruptsFile.test(name)) {
      file.write((int) position, new byte[] {(byte) (data[offset] ^ 1)});
    }
  }

  @Override
  public void syncFile(String name) {
    if (failsNextSync) {
      failsNextSync = false;
      getFile(name).failSync();
      throw new StorageException("cannot sync " + name + ": input/output error");
    }
    getFile(name).sync();
  }

  @Override
  public void renameFile(String oldName, String newName) {
    SimulatedFile file = getFile(oldName);
    changeEntries(entries -> {
      entries.values().remove(file);
      entries.put(newName, file);
    });
  }

  @Override
  public void linkFile(String name, String linkName) {
    SimulatedFile file = files.get(name);
    if (file != null) {
      changeEntries(entries -> entries.put(linkName, file));
    }
  }

  @Override
  public void deleteFile(String name) {
    if (files.containsKey(name)) {
      changeEntries(entries -> entries.remove(name));
    }
  }

  @Override
  public void syncDirectory() {
    unsyncedChanges.forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
  }

  void losePower(RandomGenerator random) {
    double survivalProbability = Math.clamp(random.nextDouble(-0.5, 1.3), 0, 1);
    unsyncedChanges.removeIf(change -> random.nextDouble() >= survivalProbability);
    syncDirectory();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.losePower(random, survivalProbability));
  }

  SimulatedFile getFile(String name) {
    SimulatedFile file = files.get(name);
    if (file == null) {
      throw new StorageException("file " + name + " does not exist");
    }
    return file;
  }

  private void changeEntries(Consumer<Map<String, SimulatedFile>> change) {
    change.accept(files);
    unsyncedChanges.add(change);
  }
}
