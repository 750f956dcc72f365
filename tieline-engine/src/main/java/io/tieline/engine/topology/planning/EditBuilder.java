package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.change.ChangeSchedule;
import io.tieline.engine.partition.change.EditRecovery;
import io.tieline.engine.partition.change.LinkChanges;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.change.PartitionTopology;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.PartitionVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the edit of one partition. Add views in an order in which inputs come first. */
public final class EditBuilder {
  private final int partitionId;
  private final Set<SiteLink> oldSiteLinks;
  private final EditVersions oldVersions;
  private final List<ViewEntry> oldViews;
  private final Map<ActorAddress, Integer> oldPositions = new HashMap<>();
  private final List<ViewEntry> views = new ArrayList<>();
  private final Map<ActorAddress, Integer> positions = new HashMap<>();
  private final Set<SiteLink> siteLinks = new LinkedHashSet<>();
  private final List<Move> departures = new ArrayList<>();
  private final List<Move> arrivals = new ArrayList<>();
  private final List<ActorAddress> unprovenViews = new ArrayList<>();
  private boolean changed;
  private boolean gainsActors;
  private boolean rebuilds;
  private @Nullable EditRecovery recovery;
  private PartitionVersions originVersions;
  private int handleCount;

  EditBuilder(int partitionId, PartitionTopology topology) {
    this.partitionId = partitionId;
    oldSiteLinks = new LinkedHashSet<>(topology.siteLinks());
    oldViews = topology.views();
    oldVersions = topology.versions();
    originVersions = oldVersions.originVersions();
    handleCount = oldVersions.handleCount();
    oldViews.forEach(view -> oldPositions.put(view.address(), oldPositions.size()));
  }

  /** Returns the present entry of a view or remote input, or null. */
  @Nullable ViewEntry findOldEntry(ActorAddress address) {
    Integer position = oldPositions.get(address);
    return position == null ? null : oldViews.get(position);
  }

  /** Returns whether {@code view}, a present entry, links exactly {@code inputs}. */
  boolean hasInputs(ViewEntry view, List<ActorAddress> inputs) {
    return listInputs(view).equals(new HashSet<>(inputs));
  }

  /** {@code view} is a present entry. */
  Set<ActorAddress> listInputs(ViewEntry view) {
    return view.inputs().stream()
        .map(input -> oldViews.get(input).address())
        .collect(Collectors.toSet());
  }

  /** Returns the position of an input, which is added as a remote input unless it is there. */
  int linkInput(ActorAddress address, int inputPartitionId, long topologyVersion) {
    if (!positions.containsKey(address)) {
      addView(
          new ViewEntry(
              address, inputPartitionId, topologyVersion, List.of(), List.of(), "", List.of()));
    }
    return Objects.requireNonNull(positions.get(address));
  }

  public void addView(ViewEntry view) {
    positions.put(view.address(), views.size());
    views.add(view);
  }

  /** Removes an actor that the topology of this builder does not list. */
  void removeUnlistedActor(ActorAddress address) {
    rebuilds = true;
    addDeparture(address, Move.REMOVED);
  }

  /** Prevents an edit in place, which keeps the state of every view that stays. */
  public void requireRebuild() {
    rebuilds = true;
  }

  public void markChanged() {
    changed = true;
  }

  public void addSiteLink(SiteLink link) {
    siteLinks.add(link);
  }

  public void addUnprovenView(ActorAddress address) {
    unprovenViews.add(address);
  }

  public void markActorGained() {
    gainsActors = true;
  }

  public void addArrival(ActorAddress address, int originId) {
    gainsActors = true;
    arrivals.add(new Move(address, originId));
  }

  public void addDeparture(ActorAddress address, int destinationId) {
    changed = true;
    departures.add(new Move(address, destinationId));
  }

  boolean gainsActors() {
    return gainsActors;
  }

  boolean hasRecovery() {
    return recovery != null;
  }

  public void setRecovery(EditRecovery recovery) {
    this.recovery = recovery;
    changed = true;
  }

  /**
   * Makes added sources get handles from {@code count} on, because lower ones may have been lost.
   */
  void reserveHandles(int count) {
    handleCount = Math.max(handleCount, count);
  }

  /** Returns a number above every handle after the edit. */
  int getHandleBound() {
    return handleCount + views.stream().mapToInt(view -> view.sourceIds().size()).sum();
  }

  void addOriginVersions(PartitionVersions versions) {
    originVersions = originVersions.mergeWith(versions);
  }

  boolean isChanged() {
    return changed || !siteLinks.equals(oldSiteLinks);
  }

  PartitionEdit createEdit(
      long version, long transferVersion, long minimumVersion, ChangeSchedule schedule) {
    boolean keepsLinks =
        !rebuilds
            && siteLinks.equals(oldSiteLinks)
            && views.size() == oldViews.size()
            && views.stream().allMatch(this::keepsLinks);
    boolean inPlace = !rebuilds && (recovery == null || (keepsLinks && unprovenViews.isEmpty()));
    return new PartitionEdit(
        partitionId,
        inPlace ? listChangedViews() : views,
        inPlace ? List.of() : List.copyOf(siteLinks),
        inPlace && !keepsLinks ? computeLinkChanges() : LinkChanges.EMPTY,
        departures,
        arrivals,
        unprovenViews,
        gainsActors ? minimumVersion : 0,
        schedule,
        inPlace,
        keepsLinks,
        oldVersions.withHandleCount(handleCount),
        new EditVersions(version, transferVersion, 0, getHandleBound(), originVersions),
        recovery);
  }

  private boolean keepsLinks(ViewEntry view) {
    ViewEntry old = findOldEntry(view.address());
    return old != null
        && old.remotePartitionId() == view.remotePartitionId()
        && hasInputs(old, view.inputs().stream().map(input -> views.get(input).address()).toList());
  }

  private List<ViewEntry> listChangedViews() {
    return views.stream().filter(this::hasChanged).map(view -> view.withInputs(List.of())).toList();
  }

  private boolean hasChanged(ViewEntry view) {
    ViewEntry old = findOldEntry(view.address());
    return old == null
        || old.remotePartitionId() != view.remotePartitionId()
        || old.topologyVersion() != view.topologyVersion()
        || !old.parameters().equals(view.parameters())
        || !view.sourceIds().isEmpty();
  }

  private LinkChanges computeLinkChanges() {
    Set<SiteLink> oldLinks = new LinkedHashSet<>(ViewEntry.listLinks(oldViews));
    Set<SiteLink> links = new LinkedHashSet<>(ViewEntry.listLinks(views));
    Set<ActorAddress> gainingViews =
        views.stream()
            .filter(this::gainsActors)
            .map(ViewEntry::address)
            .collect(Collectors.toSet());
    return new LinkChanges(
        selectLinks(links, oldLinks, gainingViews),
        selectLinks(oldLinks, links, Set.of()),
        oldViews.stream()
            .map(ViewEntry::address)
            .filter(view -> !positions.containsKey(view))
            .toList(),
        selectLinks(siteLinks, oldSiteLinks, gainingViews),
        selectLinks(oldSiteLinks, siteLinks, Set.of()));
  }

  /** Returns whether the partition gains the view, or the view gains sources. */
  private boolean gainsActors(ViewEntry view) {
    ViewEntry old = findOldEntry(view.address());
    return !view.isRemote() && (old == null || old.isRemote() || !view.sourceIds().isEmpty());
  }

  /**
   * Returns the {@code links} that {@code otherLinks} lacks, or whose input is one of {@code
   * inputs}.
   */
  private static List<SiteLink> selectLinks(
      Set<SiteLink> links, Set<SiteLink> otherLinks, Set<ActorAddress> inputs) {
    return links.stream()
        .filter(link -> !otherLinks.contains(link) || inputs.contains(link.input()))
        .toList();
  }
}
