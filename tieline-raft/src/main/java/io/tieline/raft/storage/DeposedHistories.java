package io.tieline.raft.storage;

import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The histories that a node has set aside. Each is a set of hard links to the files that held it,
 * and a manifest that is written last. Only {@link #releaseHistory} deletes one.
 *
 * <p>The links are made in the log's job queue, so they are durable before any later record that
 * deletes or replaces the history. Links without a manifest are therefore not needed.
 */
public final class DeposedHistories {
  static final char LINK_SEPARATOR = '.';

  private static final String NAME_PREFIX = "deposed-";
  private static final int VERSION = 1;

  private final Disk disk;
  private final Map<String, DeposedHistory> historiesById = new TreeMap<>();
  private final Map<String, Long> fileLengthsByName = new HashMap<>();
  private final Set<String> pendingIds = new HashSet<>();

  /** By group id: the tasks that wait for the links of the group's latest history. */
  private final Map<Integer, List<Runnable>> waitingTasks = new HashMap<>();

  DeposedHistories(Disk disk) {
    this.disk = disk;
  }

  /**
   * Reads the manifests of a data directory, and changes nothing. {@code corruptionListener} gets
   * the name of each corrupt one.
   */
  public static List<DeposedHistory> readManifests(
      FileOperations files, Consumer<String> corruptionListener) {
    List<DeposedHistory> histories = new ArrayList<>();
    for (String name : files.listFiles()) {
      if (name.startsWith(NAME_PREFIX) && name.indexOf(LINK_SEPARATOR) < 0) {
        byte[] content = files.readFile(name);
        WireReader body = content == null ? null : Envelope.unwrap(name, VERSION, content);
        if (body == null) {
          corruptionListener.accept(name);
        } else {
          histories.add(DeposedHistory.read(name, body));
        }
      }
    }
    return histories;
  }

  static String createId(int groupId, long generation, long lastTerm, long lastIndex) {
    return NAME_PREFIX + groupId + "-" + generation + "-" + lastTerm + "-" + lastIndex;
  }

  /** Reads the manifests, and deletes the links that a crash has left without one. */
  void recover(EventLog log) {
    FileOperations files = disk.getBlockingOperations();
    readManifests(
            files,
            name -> log.logWarning("ignored file " + name + ": it is corrupt; its links are kept"))
        .forEach(history -> historiesById.put(history.id(), history));
    historiesById
        .values()
        .forEach(history -> addLengths(measureFiles(files, history, history::getLinkName)));
    Set<String> names = new TreeSet<>(files.listFiles());
    for (String name : names) {
      int separatorIndex = name.indexOf(LINK_SEPARATOR);
      if (name.startsWith(NAME_PREFIX)
          && separatorIndex >= 0
          && !names.contains(name.substring(0, separatorIndex))) {
        files.deleteFile(name);
      }
    }
  }

  /** Returns the histories whose manifests are durable, ordered by id. */
  public List<DeposedHistory> listHistories() {
    return List.copyOf(historiesById.values());
  }

  /** Does nothing if the node already has a history with that id. */
  void addHistory(DeposedHistory history) {
    if (historiesById.containsKey(history.id()) || !pendingIds.add(history.id())) {
      return;
    }
    List<Runnable> tasks = new ArrayList<>();
    waitingTasks.put(history.groupId(), tasks);
    Map<String, Long> lengths = new HashMap<>();
    disk.submit(
        Disk.JobQueue.LOG,
        files -> {
          lengths.putAll(measureFiles(files, history, name -> name));
          writeHistory(files, history);
        },
        () -> {
          addLengths(lengths);
          pendingIds.remove(history.id());
          historiesById.put(history.id(), history);
          if (waitingTasks.get(history.groupId()) == tasks) {
            waitingTasks.remove(history.groupId());
          }
          tasks.forEach(Runnable::run);
        });
  }

  /** Returns the length of each file that a history links to, by its original name. */
  public Map<String, Long> getLinkedFileLengths() {
    return Collections.unmodifiableMap(fileLengthsByName);
  }

  private static Map<String, Long> measureFiles(
      FileOperations files, DeposedHistory history, UnaryOperator<String> nameResolver) {
    Map<String, Long> lengths = new HashMap<>();
    for (String name : history.fileNames()) {
      lengths.put(name, Math.max(0, files.getFileLength(nameResolver.apply(name))));
    }
    return lengths;
  }

  private void addLengths(Map<String, Long> lengths) {
    lengths.forEach((name, length) -> fileLengthsByName.merge(name, length, Math::max));
  }

  private static void writeHistory(FileOperations files, DeposedHistory history) {
    for (String name : history.fileNames()) {
      files.deleteFile(history.getLinkName(name));
      files.linkFile(name, history.getLinkName(name));
    }
    files.syncDirectory();
    WireWriter manifest = Envelope.wrap(VERSION, history.write(new WireWriter()));
    AtomicFile.replaceFile(
        files,
        history.id(),
        name -> files.writeFile(name, 0, manifest.getArray(), 0, manifest.getLength()));
  }

  /** Runs {@code task}, which replaces a file of the group, once no link to that file is due. */
  void runAfterLinking(int groupId, Runnable task) {
    List<Runnable> tasks = waitingTasks.get(groupId);
    if (tasks == null) {
      task.run();
    } else {
      tasks.add(task);
    }
  }

  /** Deletes a history. {@code callback} runs once that is durable. */
  public void releaseHistory(DeposedHistory history, Runnable callback) {
    disk.submit(
        Disk.JobQueue.BACKGROUND,
        files -> {
          files.deleteFile(history.id());
          files.syncDirectory();
          history.fileNames().forEach(name -> files.deleteFile(history.getLinkName(name)));
        },
        () -> {
          historiesById.remove(history.id());
          fileLengthsByName
              .keySet()
              .retainAll(
                  historiesById.values().stream()
                      .flatMap(kept -> kept.fileNames().stream())
                      .collect(Collectors.toSet()));
          callback.run();
        });
  }
}
