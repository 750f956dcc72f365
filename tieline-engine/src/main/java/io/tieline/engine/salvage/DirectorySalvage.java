package io.tieline.engine.salvage;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.raft.storage.DeposedHistories;
import io.tieline.raft.storage.DeposedHistory;
import io.tieline.raft.storage.StoredLog;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.disk.FileOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Salvages the replicas and the deposed histories in the data directory of a stopped node. It
 * changes no file.
 */
public final class DirectorySalvage {
  private record Task(
      String name, int partitionId, BiFunction<FileOperations, EventLog, StoredLog> opener) {}

  private final SalvageTarget target;
  private final FileExecutor executor;
  private final int logSegmentBytes;
  private final SalvageOptions options;
  private final Consumer<SalvageOutcome> listener;
  private final List<SalvageOutcome> outcomes = new ArrayList<>();

  /**
   * @param logSegmentBytes the length to which the node has preallocated its log files
   * @param listener gets each outcome as soon as it is known
   */
  public DirectorySalvage(
      SalvageTarget target,
      FileOperations files,
      int logSegmentBytes,
      SalvageOptions options,
      Consumer<SalvageOutcome> listener) {
    this.target = target;
    this.logSegmentBytes = logSegmentBytes;
    this.options = options;
    this.listener = listener.andThen(outcomes::add);
    executor =
        (job, callback) ->
            target.admin().getLoop().runInBackground(() -> job.accept(files), callback);
  }

  /** Call it once. Fails with {@link IllegalArgumentException} for another cluster's directory. */
  public CompletableFuture<List<SalvageOutcome>> salvageDirectory() {
    ClusterMap map = Objects.requireNonNull(target.directory().getMap());
    DamageLog damageLog = new DamageLog();
    return executor
        .computeResult(files -> {
          checkCluster(NodeDirectory.readStoredMap(files), map);
          return listTasks(files, damageLog);
        })
        .thenCompose(tasks -> {
          if (!damageLog.getReport().isComplete()) {
            listener.accept(new SalvageOutcome("the directory", damageLog.getReport(), false));
          }
          return AdminClient.runInLanes(tasks.iterator(), 1, this::runTask);
        })
        .thenApply(ignored -> List.copyOf(outcomes));
  }

  /** A cluster that was restored from a backup continues the backup's cluster. */
  private static void checkCluster(@Nullable ClusterMap storedMap, ClusterMap map) {
    if (storedMap == null) {
      throw new IllegalArgumentException(
          "the directory has no intact file cluster-map; give a node's data_directory, or copy that file into it from another node of the same cluster, and delete the copy after the salvage");
    }
    long storedId = storedMap.getSettings().clusterId();
    if (storedId != map.getSettings().clusterId()
        && map.getSites().stream()
            .map(site -> site.epoch().origin())
            .noneMatch(origin -> origin != null && origin.clusterId() == storedId)) {
      throw new IllegalArgumentException(
          "the directory belongs to cluster %016x, not to cluster %016x"
              .formatted(storedId, map.getSettings().clusterId()));
    }
  }

  private List<Task> listTasks(FileOperations directory, EventLog damageLog) {
    List<Task> tasks = new ArrayList<>();
    for (DeposedHistory history : DeposedHistories.readHistories(directory, 0)) {
      tasks.add(
          new Task(
              "partition " + history.groupId() + " in " + history.id(),
              history.groupId(),
              (files, log) -> StoredLog.openDeposed(files, history, log)));
    }
    for (StoredLog stored : StoredLog.openDirectory(directory, logSegmentBytes, damageLog)) {
      if (!PartitionInfo.isCatalog(stored.getGroupId())) {
        tasks.add(
            new Task(
                "partition " + stored.getGroupId(), stored.getGroupId(), (files, log) -> stored));
      }
    }
    return tasks;
  }

  private CompletableFuture<?> runTask(Task task) {
    LogSalvage salvage = new LogSalvage(target, executor, options);
    return salvage
        .sendLog(task.partitionId(), task.opener())
        .thenRun(
            () -> listener.accept(new SalvageOutcome(task.name(), salvage.getReport(), false)));
  }
}
