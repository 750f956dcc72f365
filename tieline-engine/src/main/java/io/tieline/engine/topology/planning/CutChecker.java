package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.catalog.placement.SiteDigests;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.change.ViewEntry;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteVersions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides what the reachable sites may change by themselves. The unreachable ones may be making
 * changes of their own, so each rule must hold for both sides at once. A change that breaks a rule
 * fails with {@link AdminException}, and can be tried again after the heal.
 */
final class CutChecker {
  /** The inputs that one site gives to one parent. */
  private record LinkGroup(ActorAddress parent, int siteIndex) {}

  private final ClusterTopology current;
  private final Map<ActorAddress, Integer> partitionIds;

  /** {@code partitionIds} has the present partition of each reachable view. */
  CutChecker(ClusterTopology current, Map<ActorAddress, Integer> partitionIds) {
    this.current = current;
    this.partitionIds = partitionIds;
    for (ViewEntry input : current.listUnreachableInputs()) {
      if (partitionIds.containsKey(input.address())) {
        throw createException(
            input.address() + " has left them, and a view that links it has not been relinked");
      }
    }
  }

  AdminException createException(String reason) {
    return new AdminException(
        "waiting for the unreachable sites "
            + current.unreachableSites().stream().map(this::getSiteName).toList()
            + ": "
            + reason);
  }

  AdminException createMoveException(ActorAddress actor, int originSite, int destinationSite) {
    return createException(
        actor
            + " moves from site "
            + getSiteName(originSite)
            + " to "
            + getSiteName(destinationSite));
  }

  /**
   * Returns {@code target} without the new views of unreachable sites that have only reachable
   * inputs and no parent. No other view depends on those, so a change after the heal can add them.
   */
  Graph omitDeferredViews(Graph target, ToIntFunction<ActorAddress> sites) {
    if (current.unreachableSites().isEmpty()) {
      return target;
    }
    Set<ActorAddress> linkedViews = new HashSet<>();
    target.views().forEach(view -> linkedViews.addAll(view.inputs()));
    listCutLinks().forEach(link -> linkedViews.add(link.parent()));
    List<ViewDefinition> views = new ArrayList<>(target.views());
    views.removeIf(view ->
        isCut(sites.applyAsInt(view.address()))
            && view.sourceIds().isEmpty()
            && !view.inputs().isEmpty()
            && view.inputs().stream().mapToInt(sites).noneMatch(this::isCut)
            && !linkedViews.contains(view.address())
            && current.map().findPinnedView(view.address()) == null);
    return new Graph(views);
  }

  /**
   * Returns the reachable views of {@code target}. Their links from unreachable sites stay as they
   * are, because those sites decide them.
   *
   * @param sites gives the site of each view of {@code target}
   */
  List<ViewDefinition> selectReachableViews(Graph target, ToIntFunction<ActorAddress> sites) {
    if (current.unreachableSites().isEmpty()) {
      return target.views();
    }
    Map<ActorAddress, List<ViewEntry>> cutInputs = listCutInputs();
    List<ViewDefinition> views = new ArrayList<>();
    for (ViewDefinition view : target.views()) {
      int siteIndex = sites.applyAsInt(view.address());
      List<ViewEntry> keptInputs = cutInputs.getOrDefault(view.address(), List.of());
      Integer oldId = partitionIds.get(view.address());
      if (oldId != null
          && PartitionInfo.getSiteIndex(oldId) != siteIndex
          && (isCut(siteIndex) || !keptInputs.isEmpty())) {
        throw createMoveException(view.address(), PartitionInfo.getSiteIndex(oldId), siteIndex);
      }
      if (!isCut(siteIndex)) {
        cutInputs.remove(view.address());
        views.add(replaceCutInputs(view, keptInputs, sites));
      }
    }
    if (!cutInputs.isEmpty()) {
      throw createException(cutInputs.keySet().iterator().next() + " links them, and is removed");
    }
    return views;
  }

  private ViewDefinition replaceCutInputs(
      ViewDefinition view, List<ViewEntry> keptInputs, ToIntFunction<ActorAddress> sites) {
    Set<Integer> oldSites = new TreeSet<>();
    keptInputs.forEach(
        input -> oldSites.add(PartitionInfo.getSiteIndex(input.remotePartitionId())));
    Set<Integer> newSites = new TreeSet<>();
    view.inputs().stream().mapToInt(sites).filter(this::isCut).forEach(newSites::add);
    if (!oldSites.equals(newSites)) {
      throw createSiteSetException(view.address());
    }
    return new ViewDefinition(
        view.address(),
        view.site(),
        view.placementPath(),
        view.parameters(),
        view.sourceType(),
        view.sourceIds(),
        Stream.concat(
                view.inputs().stream().filter(input -> !isCut(sites.applyAsInt(input))),
                keptInputs.stream().map(ViewEntry::address))
            .distinct()
            .toList(),
        view.attributes());
  }

  private Map<ActorAddress, List<ViewEntry>> listCutInputs() {
    Map<ActorAddress, List<ViewEntry>> cutInputs = new LinkedHashMap<>();
    for (ClusterTopology.Part part : current.partitions().values()) {
      List<ViewEntry> entries = part.topology().views();
      for (ViewEntry view : entries) {
        view.inputs().stream()
            .map(entries::get)
            .filter(input -> input.isRemote() && current.isUnreachable(input.remotePartitionId()))
            .forEach(input ->
                cutInputs.computeIfAbsent(view.address(), key -> new ArrayList<>()).add(input));
      }
    }
    return cutInputs;
  }

  /** Returns the present links from reachable views to parents in unreachable sites. */
  List<SiteLink> listCutLinks() {
    return current.listSiteLinks().stream()
        .filter(link -> !partitionIds.containsKey(link.parent()))
        .toList();
  }

  /**
   * Compares {@link #listCutLinks} with {@code newLinks}. For each parent whose inputs from a site
   * change, returns one of its present links from that site. That input must get a new version, so
   * that the parent is stale until it has been relinked.
   */
  List<SiteLink> selectChangedLinks(List<SiteLink> newLinks, ToIntFunction<ActorAddress> sites) {
    Map<LinkGroup, Set<SiteLink>> oldGroups =
        groupLinks(
            listCutLinks(),
            input -> PartitionInfo.getSiteIndex(Objects.requireNonNull(partitionIds.get(input))));
    Map<LinkGroup, Set<SiteLink>> newGroups = new HashMap<>(groupLinks(newLinks, sites));
    List<SiteLink> changedLinks = new ArrayList<>();
    oldGroups.forEach((group, links) -> {
      Set<SiteLink> targetLinks = newGroups.remove(group);
      if (targetLinks == null) {
        throw createSiteSetException(group.parent());
      }
      if (!targetLinks.equals(links)) {
        changedLinks.add(links.iterator().next());
      }
    });
    for (SiteLink link : newLinks) {
      if (newGroups.containsKey(new LinkGroup(link.parent(), sites.applyAsInt(link.input())))) {
        throw createSiteSetException(link.parent());
      }
    }
    return changedLinks;
  }

  private static Map<LinkGroup, Set<SiteLink>> groupLinks(
      List<SiteLink> links, ToIntFunction<ActorAddress> sites) {
    Map<LinkGroup, Set<SiteLink>> groups = new LinkedHashMap<>();
    for (SiteLink link : links) {
      groups
          .computeIfAbsent(
              new LinkGroup(link.parent(), sites.applyAsInt(link.input())),
              key -> new LinkedHashSet<>())
          .add(link);
    }
    return groups;
  }

  /** An application may derive a site's own views from which sites a view spans. */
  private AdminException createSiteSetException(ActorAddress view) {
    return createException(view + " gains or loses a site's last input across the cut");
  }

  /**
   * Throws unless no unreachable site has, or can get, an actor that the target adds. Two sides
   * could add the same id, so only a quorum of sites adds. It overlaps every earlier quorum, whose
   * locks say how recent the summaries of the other sites must be. If those list exactly the actors
   * that the target gives these sites, they list none of the added ones.
   */
  void checkAddition(ActorAddress actor, SiteDigests digests) {
    List<SiteMap> sites = current.map().getSites();
    int cutCount = current.unreachableSites().size();
    if (2 * cutCount > sites.size() || (2 * cutCount == sites.size() && isCut(0))) {
      throw createException(
          "adding "
              + actor
              + " needs more than half of the sites, or half of them with site "
              + getSiteName(0));
    }
    SiteVersions requiredVersions = current.getRequiredVersions();
    long difference = 0;
    for (int siteIndex : current.unreachableSites()) {
      SiteMap site = sites.get(siteIndex);
      if (site.topologyVersion() < requiredVersions.getVersion(siteIndex)) {
        throw createException(
            actor + " may be in site " + site.name() + ", whose last change is not known here");
      }
      difference += site.summary().actorDigest() - digests.createSummary(siteIndex).actorDigest();
    }
    if (difference != 0) {
      throw createException(
          actor
              + " is new here and may be in one of them, because the file also changes which actors they have");
    }
  }

  private boolean isCut(int siteIndex) {
    return current.unreachableSites().contains(siteIndex);
  }

  private String getSiteName(int siteIndex) {
    return current.map().getSites().get(siteIndex).name();
  }
}
