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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The histories that a node has set aside. Each is a set of hard links to the files that held it,
 * and a manifest that gets its name last. Only {@link #releaseHistory} deletes one.
 *
 * <p>The links are made in the log's job queue, so they are durable before any later record that
 * deletes or replaces the history. While they are made or deleted, the manifest has a temporary
 * name. Only that shows links to be unneeded: without any manifest, the history is rebuilt.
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
   * Returns the histories of a data directory, and changes nothing.
   *
   * @param nowUnixMs the time of a history whose manifest is missing or corrupt
   */
  public static List<DeposedHistory> readHistories(FileOperations files, long nowUnixMs) {
    List<String> names = files.listFiles();
    List<DeposedHistory> histories = new ArrayList<>();
    for (String id : listIds(names)) {
      if (isUnfinished(names, id)) {
        continue;
      }
      WireReader body = AtomicFile.readFile(files, id, VERSION);
      histories.add(
          body == null
              ? DeposedHistory.rebuildManifest(id, nowUnixMs, listLinkedNames(names, id))
              : DeposedHistory.read(id, body));
    }
    return histories;
  }

  private static List<String> listIds(List<String> names) {
    return names.stream()
        .map(name -> name.substring(0, (name + LINK_SEPARATOR).indexOf(LINK_SEPARATOR)))
        .filter(DeposedHistory.ID_PATTERN.asMatchPredicate())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the original names of the links of history {@code id} among {@code names}. */
  private static List<String> listLinkedNames(List<String> names, String id) {
    return names.stream()
        .filter(name -> name.startsWith(id + LINK_SEPARATOR) && !name.equals(getTemporaryName(id)))
        .map(name -> name.substring(id.length() + 1))
        .toList();
  }

  private static String getTemporaryName(String id) {
    return id + AtomicFile.TEMPORARY_SUFFIX;
  }

  private static boolean isUnfinished(List<String> names, String id) {
    return names.contains(getTemporaryName(id)) && !names.contains(id);
  }

  /** The temporary manifest goes last, so that a crash leaves no link without it. */
  private static void deleteUnfinishedHistory(FileOperations files, String id) {
    listLinkedNames(files.listFiles(), id)
        .forEach(name -> files.deleteFile(id + LINK_SEPARATOR + name));
    files.syncDirectory();
    files.deleteFile(getTemporaryName(id));
  }

  static String createId(int groupId, long generation, long lastTerm, long lastIndex) {
    return NAME_PREFIX + groupId + "-" + generation + "-" + lastTerm + "-" + lastIndex;
  }

  /** Reads the histories, and deletes those whose creation or release a crash has interrupted. */
  void recover(EventLog log, long nowUnixMs) {
    FileOperations files = disk.getBlockingOperations();
    for (DeposedHistory history : readHistories(files, nowUnixMs)) {
      if (history.isRebuilt()) {
        log.logWarning("file " + history.id() + " is missing or corrupt; its links are kept");
      }
      historiesById.put(history.id(), history);
      addLengths(measureFiles(files, history, history::getLinkName));
    }
    List<String> names = files.listFiles();
    listIds(names).stream()
        .filter(id -> isUnfinished(names, id))
        .forEach(id -> deleteUnfinishedHistory(files, id));
  }

  /** Returns the histories whose manifests are durable, ordered by id. */
  public List<DeposedHistory> listHistories() {
    return List.copyOf(historiesById.values());
  }

  /** Does nothing if the node already has the manifest of a history with that id. */
  void addHistory(DeposedHistory history) {
    DeposedHistory known = historiesById.get(history.id());
    if ((known != null && !known.isRebuilt()) || !pendingIds.add(history.id())) {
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
    String temporaryName = getTemporaryName(history.id());
    WireWriter manifest = Envelope.wrap(VERSION, history.write(new WireWriter()));
    files.deleteFile(temporaryName);
    files.writeFile(temporaryName, 0, manifest.getArray(), 0, manifest.getLength());
    files.syncFile(temporaryName);
    files.syncDirectory();
    for (String name : history.fileNames()) {
      files.deleteFile(history.getLinkName(name));
      files.linkFile(name, history.getLinkName(name));
    }
    files.syncDirectory();
    files.renameFile(temporaryName, history.id());
    files.syncDirectory();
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
          // A rebuilt history may have no manifest to rename.
          files.writeFile(getTemporaryName(history.id()), 0, new byte[1], 0, 1);
          files.syncDirectory();
          files.deleteFile(history.id());
          files.syncDirectory();
          deleteUnfinishedHistory(files, history.id());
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
