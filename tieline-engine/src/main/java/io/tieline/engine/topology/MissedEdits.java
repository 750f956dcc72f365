package io.tieline.engine.topology;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.EditVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The committed edits that one partition lacks. Each archived edit names its predecessors. */
final class MissedEdits {
  /** One chunk that another site exported to the partition in the change {@code version}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Export(long version, ArchiveKey.Kind kind, byte[] bytes) {}

  private record Entry(ArchiveKey change, PartitionEdit edit) {}

  private final ArchiveClient archive;
  private final int partitionId;
  private final EditVersions applied;
  private final Map<Long, Entry> entriesByVersion = new TreeMap<>();
  private final Set<Long> followedEdits = new HashSet<>();
  private final Set<Long> followedTransfers = new HashSet<>();
  private final List<Export> exports = new ArrayList<>();

  MissedEdits(ArchiveClient archive, int partitionId, EditVersions applied) {
    this.archive = archive;
    this.partitionId = partitionId;
    this.applied = applied;
  }

  /**
   * Reads the edits up to {@code published} and those of {@code brokenChanges}, with their imports.
   * Fails with {@link IllegalArgumentException} if a move between sites is no longer archived.
   * Other edits that are missing are skipped, since they did not change which actors the site
   * shares with others.
   */
  CompletableFuture<Boolean> readEdits(EditVersions published, Set<ArchiveKey> brokenChanges) {
    return followVersions(published)
        .thenCompose(ignored ->
            AdminClient.runForEach(
                brokenChanges.stream()
                    .filter(change -> change.partitionIds().contains(partitionId))
                    .toList(),
                change -> followEdit(change.version())))
        .thenCompose(ignored -> readExports(ArchiveKey.Kind.STATES))
        .thenCompose(ignored -> readExports(ArchiveKey.Kind.RULES));
  }

  /** Returns the edits in ascending order of their versions. */
  List<PartitionEdit> listEdits() {
    return entriesByVersion.values().stream().map(Entry::edit).toList();
  }

  boolean hasTransfers() {
    return listEdits().stream()
        .anyMatch(edit -> edit.versions().transferVersion() > applied.transferVersion());
  }

  List<Export> listExports() {
    return exports;
  }

  private CompletableFuture<Boolean> followVersions(EditVersions versions) {
    return followTransfer(versions.transferVersion())
        .thenCompose(ignored -> followEdit(versions.editVersion()))
        .thenCompose(ignored -> followEdit(versions.abandonedVersion()));
  }

  private CompletableFuture<Boolean> followEdit(long version) {
    if (version <= applied.editVersion() || !followedEdits.add(version)) {
      return CompletableFuture.completedFuture(true);
    }
    return readEntry(version, edit -> true)
        .thenCompose(entry -> {
          entry.ifPresent(found -> entriesByVersion.putIfAbsent(version, found));
          return entry.isEmpty()
              ? CompletableFuture.completedFuture(true)
              : followVersions(entry.get().edit().baseVersions());
        });
  }

  /**
   * A site that was cut off after its rollback may have passed {@code version} with edits of its
   * own.
   */
  private CompletableFuture<Boolean> followTransfer(long version) {
    if (version <= applied.transferVersion() || !followedTransfers.add(version)) {
      return CompletableFuture.completedFuture(true);
    }
    return readEntry(version, edit -> edit.versions().transferVersion() == version)
        .thenCompose(entry -> {
          Entry found =
              entry.orElseThrow(() ->
                  new IllegalArgumentException(
                      "no reachable site has a record of topology change "
                          + version
                          + ", which partition "
                          + partitionId
                          + " has lost"));
          entriesByVersion.put(version, found);
          return followTransfer(found.edit().baseVersions().transferVersion());
        });
  }

  private CompletableFuture<Optional<Entry>> readEntry(
      long version, Predicate<PartitionEdit> filter) {
    return AdminClient.runForEach(
            archive.findChanges(partitionId, version),
            change ->
                archive.readEdit(change, partitionId).thenApply(edit -> new Entry(change, edit)))
        .thenApply(
            entries -> entries.stream().filter(entry -> filter.test(entry.edit())).findFirst());
  }

  private CompletableFuture<Boolean> readExports(ArchiveKey.Kind kind) {
    return AdminClient.runForEach(
            List.copyOf(entriesByVersion.values()),
            entry ->
                archive
                    .readExports(entry.change(), kind, partitionId)
                    .thenApply(chunks ->
                        exports.addAll(
                            chunks.stream()
                                .map(bytes -> new Export(entry.change().version(), kind, bytes))
                                .toList())))
        .thenApply(ignored -> true);
  }
}
