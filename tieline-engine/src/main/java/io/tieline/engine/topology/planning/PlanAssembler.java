package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.operation.ClusterInitializer;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteSummary;
import io.tieline.protocol.cluster.SiteVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Collects the edits of all partitions, and adds what each site needs to coordinate them. */
public final class PlanAssembler {
  private final ClusterTopology current;
  private final long version;
  private final Map<Integer, EditBuilder> builders = new TreeMap<>();
  private final Set<Transfer> transfers = new LinkedHashSet<>();
  private final List<PinnedView> pinnedViews = new ArrayList<>();
  private final Map<Integer, Long> abandonedVersions = new TreeMap<>();
  private boolean needsRelinking;
  private boolean keepsPinnedViews;

  public PlanAssembler(ClusterTopology current, long version) {
    this.current = current;
    this.version = version;
    current
        .partitions()
        .forEach((id, part) -> builders.put(id, new EditBuilder(id, part.topology())));
  }

  public EditBuilder getBuilder(int partitionId) {
    return Objects.requireNonNull(builders.get(partitionId));
  }

  public void addTransfer(int originId, int destinationId) {
    Transfer transfer = new Transfer(originId, destinationId);
    if (transfers.add(transfer)) {
      getBuilder(destinationId)
          .addOriginVersions(
              current
                  .getTopology(originId)
                  .versions()
                  .originVersions()
                  .mergeWith(
                      PartitionVersions.create(
                          List.of(originId), id -> transfer.crossesSites() ? version : 0)));
    }
  }

  /** Makes this change stand for the lost {@code edits}, and abandon {@code brokenChanges}. */
  public void supersedeEdits(List<PartitionEdit> edits, Set<ArchiveKey> brokenChanges) {
    for (PartitionEdit edit : edits) {
      EditBuilder builder = getBuilder(edit.partitionId());
      builder.addOriginVersions(edit.versions().originVersions());
      builder.reserveHandles(edit.versions().handleCount());
    }
    brokenChanges.forEach(change ->
        change
            .partitionIds()
            .forEach(id -> abandonedVersions.merge(id, change.version(), Math::max)));
  }

  /**
   * Makes {@code LinkRepairer} follow up with a change, by listing each edited site as skipped by
   * itself.
   */
  public void requestRelinking() {
    needsRelinking = true;
  }

  private long getEditVersion(int partitionId) {
    return getBuilder(partitionId).isChanged()
        ? version
        : current.getTopology(partitionId).versions().editVersion();
  }

  /**
   * Stays as low as it can, so that a later move which only an unreachable site knows still shows.
   */
  private long getTransferVersion(int partitionId) {
    long appliedVersion = current.getTopology(partitionId).versions().transferVersion();
    long publishedVersion =
        EditVersions.findPublished(current.map(), partitionId).transferVersion();
    return (appliedVersion < publishedVersion && current.unreachableSites().isEmpty())
            || abandonedVersions.containsKey(partitionId)
            || current.getTopology(partitionId).versions().abandonedVersion() > 0
            || transfers.stream()
                .anyMatch(
                    transfer -> transfer.crossesSites() && transfer.hasEndIn(List.of(partitionId)))
        ? version
        : Math.max(appliedVersion, publishedVersion);
  }

  /**
   * For a plan that moves no pinned view, and may not list them all. Call it before any is added.
   */
  void keepPinnedViews() {
    keepsPinnedViews = true;
    current.listReachableSites().forEach(site -> pinnedViews.addAll(site.pinnedViews()));
  }

  public void addPinnedView(PinnedView view) {
    if (!keepsPinnedViews) {
      pinnedViews.add(view);
    }
  }

  /** {@code digests} gives the digests that the target has for a site. */
  public TopologyPlan createPlan(IntFunction<SiteSummary> digests, TopologyDiff diff) {
    List<SiteMap> sites = current.map().getSites();
    for (int id : current.listPartitionsBehind()) {
      getBuilder(id).markChanged();
      getBuilder(id).reserveHandles(EditVersions.findPublished(current.map(), id).handleCount());
    }
    SiteVersions requiredVersions =
        current
            .getRequiredVersions()
            .mergeWith(
                SiteVersions.create(
                    sites.size(),
                    index ->
                        current.unreachableSites().contains(index)
                                || digests.apply(index).actorDigest()
                                    == sites.get(index).summary().actorDigest()
                            ? 0
                            : version));
    Map<Integer, SiteSummary> summaries = new HashMap<>();
    for (SiteMap site : current.listReachableSites()) {
      SiteSummary target = digests.apply(site.getIndex());
      boolean edited =
          site.partitions().stream().anyMatch(info -> getBuilder(info.id()).isChanged());
      List<Integer> skippedSites =
          Stream.concat(
                  current.unreachableSites().stream()
                      .filter(index -> edited || site.summary().skippedSites().contains(index)),
                  edited && needsRelinking ? Stream.of(site.getIndex()) : Stream.<Integer>empty())
              .toList();
      summaries.put(
          site.getIndex(),
          new SiteSummary(
              target.actorDigest(), target.linkDigest(), requiredVersions, skippedSites));
      // A site whose map changes needs a coordinator. A version that an uncommitted change made
      // required is reached in the same way.
      if (!edited
          && (!skippedSites.equals(site.summary().skippedSites())
              || !site.withPartitions(site.partitions(), listPinnedViews(site.getIndex()))
                  .equals(site)
              || site.topologyVersion() < requiredVersions.getVersion(site.getIndex()))) {
        getBuilder(site.partitions().getFirst().id()).markChanged();
      }
    }
    checkMapSize();
    List<String> pendingSites =
        current.unreachableSites().stream()
            .filter(index -> !digests.apply(index).hasSameDigests(sites.get(index).summary()))
            .map(index -> sites.get(index).name())
            .toList();
    return new TopologyPlan(
        current,
        version,
        requiredVersions,
        createEdits(summaries),
        diff,
        pendingSites,
        abandonedVersions);
  }

  /**
   * A map that is too large already may stay so, and a reconciliation repeats committed changes.
   */
  private void checkMapSize() {
    Map<ActorAddress, Integer> presentViews = current.locateViews();
    if (builders.values().stream().anyMatch(EditBuilder::hasRecovery)
        || pinnedViews.stream()
            .map(PinnedView::address)
            .allMatch(address ->
                presentViews.containsKey(address)
                    || current.map().findPinnedView(address) != null)) {
      return;
    }
    ClusterMap map = current.map();
    for (SiteMap site : current.listReachableSites()) {
      map = map.withSite(site.withPartitions(site.partitions(), listPinnedViews(site.getIndex())));
    }
    ClusterInitializer.encodeBoundedMap(map);
  }

  /**
   * Throws {@link AdminException} if the partition could not import an actor, because it lacks an
   * appended field.
   */
  private void checkArrivals(PartitionEdit edit) {
    for (PartitionEdit.Move arrival : edit.arrivals()) {
      int typeIndex = current.map().getSettings().findTypeIndex(arrival.address().type());
      if (current.getTopology(arrival.peerId()).getValueCount(typeIndex)
          > current.getTopology(edit.partitionId()).getValueCount(typeIndex)) {
        throw new AdminException(
            "waiting for the application upgrade of partition "
                + edit.partitionId()
                + " in site "
                + current.map().getHomeSite(edit.partitionId()).name()
                + ": "
                + arrival.address()
                + " has fields that its version lacks");
      }
    }
  }

  /**
   * Returns the site's summary of edit versions, without the changes of unreachable partitions that
   * it has lost and now passes. {@code MaskedEdits} then finds those after the heal.
   */
  private PartitionVersions getKnownEditVersions(int siteIndex) {
    SiteMap site = current.map().getSites().get(siteIndex);
    PartitionVersions published = site.summary().editVersions();
    List<Integer> ids = site.partitions().stream().map(PartitionInfo::id).toList();
    if (current.listPartitionsBehind().stream()
        .noneMatch(id -> ids.contains(id) && !getBuilder(id).hasRecovery())) {
      return published;
    }
    long appliedVersion =
        ids.stream()
            .mapToLong(id -> current.getTopology(id).versions().editVersion())
            .max()
            .orElseThrow();
    return PartitionVersions.create(
        published.versions().keySet(),
        id ->
            current.isUnreachable(id)
                ? Math.min(published.getVersion(id), appliedVersion)
                : published.getVersion(id));
  }

  /**
   * Grows whenever the partition gains a source, also into a former handle, since feeds watch it.
   */
  private long getPublishedHandleCount(int partitionId) {
    EditBuilder builder = getBuilder(partitionId);
    int formerCount = EditVersions.findPublished(current.map(), partitionId).handleCount();
    return Math.max(builder.getHandleBound(), formerCount + (builder.gainsActors() ? 1 : 0));
  }

  private Map<Integer, PartitionEdit> createEdits(Map<Integer, SiteSummary> summaries) {
    long minimumVersion =
        1
            + current.partitions().values().stream()
                .mapToLong(ClusterTopology.Part::newestVersion)
                .max()
                .orElse(0);
    List<Integer> editedIds =
        builders.keySet().stream().filter(id -> getBuilder(id).isChanged()).toList();
    PartitionVersions editVersions =
        PartitionVersions.create(builders.keySet(), this::getEditVersion);
    PartitionVersions transferVersions =
        PartitionVersions.create(builders.keySet(), this::getTransferVersion);
    PartitionVersions handleCounts =
        PartitionVersions.create(editedIds, this::getPublishedHandleCount);
    summaries.replaceAll((siteIndex, summary) -> {
      SiteSummary former = current.map().getSites().get(siteIndex).summary();
      return new SiteSummary(
          summary.actorDigest(),
          summary.linkDigest(),
          summary.requiredVersions(),
          summary.skippedSites(),
          getKnownEditVersions(siteIndex).mergeWith(editVersions),
          former.transferVersions().mergeWith(transferVersions),
          former.handleCounts().mergeWith(handleCounts));
    });
    Map<Integer, PartitionEdit> edits = new TreeMap<>();
    for (int partitionId : editedIds) {
      int siteIndex = PartitionInfo.getSiteIndex(partitionId);
      // Only a site's first edited partition still finds the summary.
      SiteSummary summary = summaries.remove(siteIndex);
      PartitionEdit edit =
          getBuilder(partitionId)
              .createEdit(
                  version,
                  transferVersions.getVersion(partitionId),
                  minimumVersion,
                  summary == null
                      ? ChangeSchedule.EMPTY
                      : new ChangeSchedule(
                          editedIds, List.copyOf(transfers), listPinnedViews(siteIndex), summary));
      RuleBook.checkRemovals(
          Objects.requireNonNull(current.partitions().get(partitionId)).topology().rules(),
          edit.listDeletedActors());
      checkArrivals(edit);
      edits.put(partitionId, edit);
    }
    return edits;
  }

  private List<PinnedView> listPinnedViews(int siteIndex) {
    return pinnedViews.stream()
        .filter(view -> PartitionInfo.getSiteIndex(view.partitionId()) == siteIndex)
        .toList();
  }
}
