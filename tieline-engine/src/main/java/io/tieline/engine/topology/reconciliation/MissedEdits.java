package io.tieline.engine.topology.reconciliation;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.EditVersions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The committed edits that one partition lacks. Each archived edit names its predecessors. */
public final class MissedEdits {
  /** One chunk that another site exported to the partition in the change {@code version}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Export(long version, ArchiveKey.Kind kind, byte[] bytes) {}

  private record Entry(ArchiveKey change, PartitionEdit edit) {}

  private final ArchiveClient archive;
  private final int partitionId;
  private final EditVersions applied;
  private final Map<Long, Entry> entriesByVersion = new TreeMap<>();

  /** Masked edits whose version another entry has. */
  private final List<Entry> collidingEntries = new ArrayList<>();

  private final List<PartitionEdit> concurrentEdits = new ArrayList<>();
  private final Set<ArchiveKey> concurrentChanges = new LinkedHashSet<>();
  private final Set<Long> followedEdits = new HashSet<>();
  private final Set<Long> followedTransfers = new HashSet<>();
  private final List<Export> exports = new ArrayList<>();
  private Set<ArchiveKey> brokenChanges = Set.of();
  private boolean complete = true;
  private boolean conflicting;
  private long missingTransferVersion;

  public MissedEdits(ArchiveClient archive, int partitionId, EditVersions applied) {
    this.archive = archive;
    this.partitionId = partitionId;
    this.applied = applied;
  }

  /**
   * Reads the edits up to {@code published} and those of {@code brokenChanges} and {@code
   * maskedChanges}, with their imports. An edit that is not archived is skipped; see {@link
   * #isComplete} and {@link #getMissingTransferVersion}.
   */
  public CompletableFuture<Boolean> readEdits(
      EditVersions published, Set<ArchiveKey> brokenChanges, Set<ArchiveKey> maskedChanges) {
    this.brokenChanges = brokenChanges;
    return followVersions(published)
        .thenCompose(ignored ->
            AdminClient.runForEach(
                brokenChanges.stream()
                    .filter(change -> change.partitionIds().contains(partitionId))
                    .toList(),
                change -> followEdit(change.version())))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                maskedChanges.stream().filter(change -> !listChanges().contains(change)).toList(),
                this::readMaskedEdit))
        .thenCompose(ignored ->
            AdminClient.runForEach(
                listEntries(),
                entry -> readConcurrentEdits(entry, maskedChanges.contains(entry.change()))))
        .thenCompose(ignored -> readExports(ArchiveKey.Kind.STATES))
        .thenCompose(ignored -> readExports(ArchiveKey.Kind.RULES));
  }

  /** Returns the edits of all {@code partitions}, oldest first. */
  static List<PartitionEdit> mergeEdits(Collection<MissedEdits> partitions) {
    return partitions.stream()
        .flatMap(missed -> missed.listEdits().stream())
        .sorted(Comparator.comparingLong(edit -> edit.versions().editVersion()))
        .toList();
  }

  /**
   * Reads the lost and the concurrent changes of {@code partitions}, oldest first. The result also
   * has the edits of the partitions that have missed nothing.
   */
  public static CompletableFuture<List<PartitionEdit>> readBothHistories(
      Collection<MissedEdits> partitions) {
    Map<ArchiveKey, ArchiveClient> archives = new LinkedHashMap<>();
    for (MissedEdits missed : partitions) {
      Stream.concat(missed.listChanges().stream(), missed.concurrentChanges.stream())
          .forEach(change -> archives.put(change, missed.archive));
    }
    return AdminClient.runForEach(
            List.copyOf(archives.entrySet()), entry -> entry.getValue().readChange(entry.getKey()))
        .thenApply(changes ->
            changes.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(edit -> edit.versions().editVersion()))
                .toList());
  }

  /** Returns the archived chunks of all {@code partitions}, oldest first. */
  static List<Export> mergeExports(Collection<MissedEdits> partitions, ArchiveKey.Kind kind) {
    return partitions.stream()
        .flatMap(missed -> missed.listExports().stream())
        .filter(export -> export.kind() == kind)
        .sorted(Comparator.comparingLong(Export::version))
        .toList();
  }

  private List<Entry> listEntries() {
    return Stream.concat(collidingEntries.stream(), entriesByVersion.values().stream())
        .sorted(Comparator.comparingLong(entry -> entry.change().version()))
        .toList();
  }

  /** Returns the edits in ascending order of their versions. */
  public List<PartitionEdit> listEdits() {
    return listEntries().stream().map(Entry::edit).toList();
  }

  List<ArchiveKey> listChanges() {
    return listEntries().stream().map(Entry::change).toList();
  }

  /** Returns the partition's archived edits that were planned without a missed one. */
  List<PartitionEdit> listConcurrentEdits() {
    return concurrentEdits;
  }

  /**
   * Returns whether a replay would undo a part of {@link #listConcurrentEdits}, or apply changes of
   * links without all that preceded them. An input could then keep a former parent beside its new
   * one.
   */
  public static boolean preventReplay(Collection<MissedEdits> partitions) {
    return partitions.stream().anyMatch(missed -> missed.conflicting)
        || (!partitions.stream().allMatch(MissedEdits::isComplete)
            && mergeEdits(partitions).stream()
                .anyMatch(edit -> edit.inPlace() && !edit.keepsLinks()));
  }

  /** Returns whether every edit that the partition lacks was found. */
  public boolean isComplete() {
    return complete;
  }

  /** Returns the version of a move between sites that was not found; otherwise 0. */
  public long getMissingTransferVersion() {
    return missingTransferVersion;
  }

  boolean hasTransfers() {
    return listEdits().stream()
        .anyMatch(edit -> edit.versions().transferVersion() > applied.transferVersion());
  }

  /** Includes the exports that a missed reconciliation had taken from the archives. */
  List<Export> listExports() {
    List<Export> allExports = new ArrayList<>(exports);
    entriesByVersion.forEach((version, entry) -> {
      EditRecovery recovery = entry.edit().recovery();
      if (recovery != null) {
        recovery
            .states()
            .forEach(bytes -> allExports.add(new Export(version, ArchiveKey.Kind.STATES, bytes)));
        recovery
            .rules()
            .forEach(bytes -> allExports.add(new Export(version, ArchiveKey.Kind.RULES, bytes)));
      }
    });
    return allExports;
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
          if (entry.isEmpty()) {
            missingTransferVersion = version;
            return CompletableFuture.completedFuture(true);
          }
          Entry found = entry.get();
          entriesByVersion.put(version, found);
          return followTransfer(found.edit().baseVersions().transferVersion());
        });
  }

  /**
   * Edits are archived before their commit, and a version can repeat after a loss. If several
   * changes match and none is known to be the committed one, the result is empty.
   */
  private CompletableFuture<Optional<Entry>> readEntry(
      long version, Predicate<PartitionEdit> filter) {
    List<ArchiveKey> changes = archive.findChanges(partitionId, version);
    Entry known = entriesByVersion.get(version);
    List<ArchiveKey> committedChanges =
        changes.stream()
            .filter(change ->
                brokenChanges.contains(change) || (known != null && known.change().equals(change)))
            .toList();
    return AdminClient.runForEach(
            committedChanges.isEmpty() ? changes : committedChanges,
            change ->
                archive
                    .readEdit(change, partitionId)
                    .thenApply(edit -> edit.filter(filter).map(found -> new Entry(change, found))))
        .thenApply(candidates -> {
          List<Entry> entries = candidates.stream().flatMap(Optional::stream).toList();
          complete &= entries.size() == 1;
          return entries.size() == 1 ? Optional.of(entries.getFirst()) : Optional.empty();
        });
  }

  private CompletableFuture<Boolean> readMaskedEdit(ArchiveKey change) {
    return archive
        .readEdit(change, partitionId)
        .thenApply(found -> {
          Entry entry =
              new Entry(
                  change,
                  found.orElseThrow(() ->
                      new AdminException(
                          "topology change " + change.version() + " has just been evicted")));
          if (entriesByVersion.putIfAbsent(change.version(), entry) != null) {
            collidingEntries.add(entry);
            conflicting = true;
          }
          return true;
        });
  }

  /**
   * An edit is replayed only if it is independent of the concurrent ones. A reconciliation names
   * the actors of the edits that it stands for, so it conflicts only with a masked edit.
   */
  private CompletableFuture<Boolean> readConcurrentEdits(Entry entry, boolean masked) {
    PartitionEdit edit = entry.edit();
    List<ArchiveKey> missedChanges = listChanges();
    long commonVersion = listEdits().getFirst().baseVersions().editVersion();
    List<ArchiveKey> otherChanges =
        archive.listLaterChanges(partitionId, commonVersion).stream()
            .filter(other ->
                (masked || other.version() <= applied.editVersion())
                    && !missedChanges.contains(other))
            .toList();
    concurrentChanges.addAll(otherChanges);
    return AdminClient.runForEach(otherChanges, other -> archive.readEdit(other, partitionId))
        .thenApply(others -> {
          for (PartitionEdit other : others.stream().flatMap(Optional::stream).toList()) {
            concurrentEdits.add(other);
            conflicting |=
                (masked
                        || (!brokenChanges.contains(entry.change())
                            && edit.recovery() == null
                            && other.recovery() == null))
                    && !EditReplayer.areIndependent(edit, other);
          }
          return true;
        });
  }

  private CompletableFuture<Boolean> readExports(ArchiveKey.Kind kind) {
    return AdminClient.runForEach(
            listEntries(),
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
