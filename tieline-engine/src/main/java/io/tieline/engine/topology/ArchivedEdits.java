package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ActorRemoval.Addition;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.SiteSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the archived edits above some topology versions prove about removed actors. */
final class ArchivedEdits {
  private record Entry(
      ArchiveKey change,
      PartitionEdit edit,
      Set<ActorAddress> arrivingActors,
      List<Integer> siteIndexes) {
    Entry(ArchiveKey change, PartitionEdit edit) {
      this(
          change,
          edit,
          edit.listArrivingActors(),
          change.partitionIds().stream().map(PartitionInfo::getSiteIndex).distinct().toList());
    }

    Addition toAddition() {
      return new Addition(change.version(), siteIndexes);
    }

    int getSiteIndex() {
      return PartitionInfo.getSiteIndex(edit.partitionId());
    }
  }

  private record SiteChange(ArchiveKey change, int siteIndex) {}

  private final ClusterMap map;
  private final List<Entry> entries;
  private final Map<SiteChange, SiteSummary> summaries = new HashMap<>();
  private final Set<ArchiveKey> readableChanges = new HashSet<>();
  private final Set<PublishedVersion> publishedVersions;

  /**
   * Changes are archived before their commit. One is committed if a site has published it, or if
   * any archived edit builds on it. That includes those that a partition has lost, which its
   * reconciliation does not name as predecessors.
   */
  private final Set<ArchiveKey> committedChanges = new HashSet<>();

  /** The changes that share a committed version of a partition. */
  private final Set<ArchiveKey> ambiguousChanges = new HashSet<>();

  /** {@link #entries} has every known committed change above this version. */
  private long maxMissingVersion;

  private final List<Long> firstVersions;
  private boolean complete = true;

  private ArchivedEdits(
      ArchiveClient archive,
      ClusterMap map,
      List<Entry> entries,
      List<Long> firstVersions,
      List<PublishedVersion> observedVersions) {
    this.map = map;
    this.entries = entries;
    this.firstVersions = firstVersions;
    maxMissingVersion = firstVersions.stream().reduce(0L, Math::max);
    Set<Long> changeVersions = new HashSet<>();
    for (Entry entry : entries) {
      readableChanges.add(entry.change());
      changeVersions.add(entry.change().version());
      if (!entry.edit().schedule().partitionIds().isEmpty()) {
        summaries.put(
            new SiteChange(entry.change(), entry.getSiteIndex()),
            entry.edit().schedule().summary());
      }
    }
    for (int partitionId : listPartitionIds(map)) {
      markCommitted(archive, partitionId, EditVersions.findPublished(map, partitionId));
    }
    for (Entry entry : entries) {
      markCommitted(archive, entry.edit().partitionId(), entry.edit().baseVersions());
    }
    publishedVersions = new HashSet<>(observedVersions);
    map.getSites().forEach(site -> publishedVersions.add(PublishedVersion.forSite(site)));
    Set<PublishedVersion> missingVersions = new HashSet<>(publishedVersions);
    entries.forEach(entry -> missingVersions.remove(getResultingVersion(entry)));
    // A site announces a change by publishing the version below it.
    missingVersions.removeIf(missing -> changeVersions.contains(missing.topologyVersion() + 1));
    for (PublishedVersion missing : missingVersions) {
      recordMissingVersion(missing.siteIndex(), missing.topologyVersion());
    }
  }

  /**
   * Reads the edits above {@code firstVersions}, which are by site index.
   *
   * @param archive must have listed its records
   * @param observedVersions what a client has read from the catalogs, which may have lost it since
   */
  static CompletableFuture<ArchivedEdits> readEdits(
      ArchiveClient archive,
      ClusterMap map,
      List<Long> firstVersions,
      List<PublishedVersion> observedVersions) {
    return AdminClient.runForEach(
            listPartitionIds(map), id -> readEntries(archive, id, firstVersions))
        .thenApply(entriesByPartition ->
            new ArchivedEdits(
                archive,
                map,
                entriesByPartition.stream().flatMap(List::stream).toList(),
                firstVersions,
                observedVersions));
  }

  private static List<Integer> listPartitionIds(ClusterMap map) {
    return map.getSites().stream()
        .flatMap(site -> site.partitions().stream())
        .map(PartitionInfo::id)
        .toList();
  }

  private static CompletableFuture<List<Entry>> readEntries(
      ArchiveClient archive, int partitionId, List<Long> firstVersions) {
    long version = ActorRemoval.getVersion(firstVersions, PartitionInfo.getSiteIndex(partitionId));
    return AdminClient.runForEach(
            archive.listLaterChanges(partitionId, version),
            change ->
                archive
                    .readEdit(change, partitionId)
                    .thenApply(found -> found.map(edit -> new Entry(change, edit))))
        .thenApply(entries -> entries.stream().flatMap(Optional::stream).toList());
  }

  private void markCommitted(ArchiveClient archive, int partitionId, EditVersions versions) {
    for (long version :
        List.of(versions.editVersion(), versions.transferVersion(), versions.abandonedVersion())) {
      List<ArchiveKey> changes = archive.findChanges(partitionId, version);
      (changes.size() == 1 ? committedChanges : ambiguousChanges).addAll(changes);
      if (changes.isEmpty() || !readableChanges.containsAll(changes)) {
        recordMissingVersion(PartitionInfo.getSiteIndex(partitionId), version);
      }
    }
  }

  private void recordMissingVersion(int siteIndex, long version) {
    maxMissingVersion = Math.max(maxMissingVersion, version);
    complete &= version <= ActorRemoval.getVersion(firstVersions, siteIndex);
  }

  /** Returns whether the archives had every requested change that is known to be committed. */
  boolean isComplete() {
    return complete;
  }

  private SiteSummary getSummary(Entry entry) {
    return summaries.getOrDefault(
        new SiteChange(entry.change(), entry.getSiteIndex()), SiteSummary.EMPTY);
  }

  private PublishedVersion getResultingVersion(Entry entry) {
    return PublishedVersion.create(
        entry.getSiteIndex(), entry.change().version(), getSummary(entry));
  }

  private boolean isCommitted(Entry entry) {
    return committedChanges.contains(entry.change())
        || publishedVersions.contains(getResultingVersion(entry));
  }

  /** Returns the committed removals, in any order. */
  List<ActorRemoval> listRemovals() {
    List<Entry> committedEntries = entries.stream().filter(this::isCommitted).toList();
    Set<ActorAddress> removedActors = new HashSet<>();
    committedEntries.forEach(entry -> removedActors.addAll(entry.edit().listDeletedActors()));
    Map<ActorAddress, List<Entry>> additionsByActor = findAdditions(removedActors);
    List<ActorRemoval> removals = new ArrayList<>();
    for (Entry entry : committedEntries) {
      for (ActorAddress address : entry.edit().listDeletedActors()) {
        removals.add(
            createRemoval(address, entry, additionsByActor.getOrDefault(address, List.of())));
      }
    }
    return removals;
  }

  /** Returns the edits that may be committed and give each of {@code actors} to a partition. */
  private Map<ActorAddress, List<Entry>> findAdditions(Set<ActorAddress> actors) {
    Map<ActorAddress, List<Entry>> additionsByActor = new HashMap<>();
    for (Entry entry : entries) {
      if (isCommitted(entry) || ambiguousChanges.contains(entry.change())) {
        entry.edit().views().stream()
            .flatMap(view -> view.listOwnedActors().stream())
            .filter(actors::contains)
            .forEach(actor ->
                additionsByActor.computeIfAbsent(actor, key -> new ArrayList<>()).add(entry));
      }
    }
    return additionsByActor;
  }

  private ActorRemoval createRemoval(ActorAddress address, Entry removal, List<Entry> additions) {
    long version = removal.change().version();
    if (maxMissingVersion > version) {
      // A missing change may have added the actor.
      return new ActorRemoval(
          address, removal.getSiteIndex(), version, List.of(), Addition.UNKNOWN);
    }
    Optional<Entry> firstEdit =
        additions.stream()
            .filter(entry -> entry.change().version() >= version)
            .min(Comparator.comparingLong(entry -> entry.change().version()));
    long lastVersion = firstEdit.map(entry -> entry.change().version() - 1).orElse(Long.MAX_VALUE);
    Optional<Entry> creation = firstEdit.filter(entry -> createsActor(entry, address));
    Addition addition = creation.map(Entry::toAddition).orElse(Addition.UNKNOWN);
    // CutChecker allows an addition only if no unreachable site can have the actor.
    List<Integer> skippedSites =
        creation.map(entry -> getSummary(entry).skippedSites()).orElse(List.of());
    List<Long> absentVersions =
        map.getSites().stream()
            .map(site ->
                skippedSites.contains(site.getIndex())
                        && !addition.siteIndexes().contains(site.getIndex())
                    ? ActorRemoval.SKIPPED_SITE
                    : Math.min(lastVersion, site.topologyVersion()))
            .toList();
    return new ActorRemoval(address, removal.getSiteIndex(), version, absentVersions, addition);
  }

  /** Returns whether the edit, which lists {@code address}, certainly starts that actor empty. */
  private boolean createsActor(Entry entry, ActorAddress address) {
    return entry.edit().recovery() == null
        && entry.edit().minimumVersion() > 0
        && !ambiguousChanges.contains(entry.change())
        && !entry.arrivingActors().contains(address);
  }
}
