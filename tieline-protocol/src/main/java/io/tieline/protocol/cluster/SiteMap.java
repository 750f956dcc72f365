package io.tieline.protocol.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A copy of one site's catalog. The later epoch wins, and then the higher {@code version}. The
 * lists are sorted, so every copy of a version is equal, whichever deltas produced it.
 *
 * @param partitions the data partitions, without the catalog
 * @param drainingNodes the nodes that must give up their replicas and get no new ones
 * @param topologyVersion increases whenever the set of actors in a partition has changed; 0 until
 *     {@code cluster init} has loaded the site
 * @param topologyStable false while actors are being added, removed or moved; the site then
 *     confirms the absence of no actor
 * @param reservedPartitions groups whose creation has begun; they hold no actor, and their ids are
 *     taken. One without replicas only keeps the ids up to its own from being used again
 * @param slowNodes in a large site, the nodes that are slow, dead or just restarted
 */
public record SiteMap(
    String name,
    long version,
    List<NodeInfo> nodes,
    PartitionInfo catalog,
    List<PartitionInfo> partitions,
    List<PinnedView> pinnedViews,
    List<String> drainingNodes,
    long topologyVersion,
    boolean topologyStable,
    List<PartitionInfo> reservedPartitions,
    SiteSummary summary,
    SiteSettings settings,
    SiteEpoch epoch,
    List<String> slowNodes) {
  private static final Comparator<PinnedView> VIEW_ORDER =
      Comparator.comparing((PinnedView view) -> view.address().type())
          .thenComparing(view -> view.address().id());

  public SiteMap {
    nodes = nodes.stream().sorted(Comparator.comparing(NodeInfo::name)).toList();
    partitions = partitions.stream().sorted(Comparator.comparingInt(PartitionInfo::id)).toList();
    pinnedViews = pinnedViews.stream().sorted(VIEW_ORDER).toList();
    reservedPartitions = List.copyOf(reservedPartitions);
    drainingNodes = drainingNodes.stream().sorted().distinct().toList();
    slowNodes = slowNodes.stream().sorted().toList();
  }

  /** Creates the map of a site that is loaded and has no change in progress. */
  public SiteMap(
      String name,
      long version,
      List<NodeInfo> nodes,
      PartitionInfo catalog,
      List<PartitionInfo> partitions,
      List<PinnedView> pinnedViews) {
    this(
        name,
        version,
        nodes,
        catalog,
        partitions,
        pinnedViews,
        List.of(),
        1,
        true,
        List.of(),
        SiteSummary.EMPTY,
        SiteSettings.INITIAL,
        SiteEpoch.INITIAL,
        List.of());
  }

  public int getIndex() {
    return PartitionInfo.getSiteIndex(catalog.id());
  }

  /** Returns whether {@code cluster init} has finished with this site. */
  public boolean isLoaded() {
    return topologyVersion > 0;
  }

  /** Returns the catalog and the data partitions. */
  public List<PartitionInfo> listGroups() {
    return Stream.concat(Stream.of(catalog), partitions.stream()).toList();
  }

  /** Returns the highest id that is listed or reserved. */
  public int getLastGroupId() {
    return Stream.concat(listGroups().stream(), reservedPartitions.stream())
        .mapToInt(PartitionInfo::id)
        .max()
        .orElseThrow();
  }

  /** Returns the position of a node in {@link #nodes}, or -1. */
  public int findNodeIndex(String nodeName) {
    return nodes.stream().map(NodeInfo::name).toList().indexOf(nodeName);
  }

  public SiteMap withVersion(long newVersion) {
    return copyMap(draft -> draft.version = newVersion);
  }

  public SiteMap withNodes(List<NodeInfo> newNodes, List<String> newDrainingNodes) {
    return copyMap(draft -> {
      draft.nodes = newNodes;
      draft.drainingNodes = newDrainingNodes;
    });
  }

  /** Returns a copy in which {@code group} is added, or replaces the group with its id. */
  public SiteMap withGroup(PartitionInfo group) {
    if (group.id() == catalog.id()) {
      return copyMap(draft -> draft.catalog = group);
    }
    return withPartitions(
        Stream.concat(
                partitions.stream().filter(other -> other.id() != group.id()), Stream.of(group))
            .toList(),
        pinnedViews);
  }

  public SiteMap withPartitions(List<PartitionInfo> newPartitions, List<PinnedView> newViews) {
    return copyMap(draft -> {
      draft.partitions = newPartitions;
      draft.pinnedViews = newViews;
    });
  }

  public SiteMap withReservedPartitions(List<PartitionInfo> reserved) {
    return copyMap(draft -> draft.reservedPartitions = reserved);
  }

  public SiteMap withTopology(long newTopologyVersion, boolean stable) {
    return copyMap(draft -> {
      draft.topologyVersion = newTopologyVersion;
      draft.topologyStable = stable;
    });
  }

  /** Returns the topology version if no change is in progress, otherwise 0. */
  public long getStableVersion() {
    return topologyStable ? topologyVersion : 0;
  }

  public SiteMap withSummary(SiteSummary newSummary) {
    return copyMap(draft -> draft.summary = newSummary);
  }

  public SiteMap withSettings(SiteSettings newSettings) {
    return copyMap(draft -> draft.settings = newSettings);
  }

  public SiteMap withEpoch(SiteEpoch newEpoch) {
    return copyMap(draft -> draft.epoch = newEpoch);
  }

  public SiteMap withSlowNodes(List<String> newSlowNodes) {
    return copyMap(draft -> draft.slowNodes = newSlowNodes);
  }

  /** Returns whether {@link #nodes} belong to another site. */
  public boolean isHosted() {
    return !epoch.hostSite().isEmpty();
  }

  /** Returns the name of the site to which {@link #nodes} belong. */
  public String getHostName() {
    return isHosted() ? epoch.hostSite() : name;
  }

  /** Returns {@link #nodes} and the idle ones. */
  public List<NodeInfo> listAllNodes() {
    return isHosted() ? Stream.concat(nodes.stream(), epoch.idleNodes().stream()).toList() : nodes;
  }

  /** Returns the name under which {@link #nodes} serve a control method for this site. */
  public String qualifyMethod(String method) {
    return isHosted() ? method + getMethodSuffix(name) : method;
  }

  /** Returns what distinguishes the methods for a hosted site from those for its host. */
  public static String getMethodSuffix(String siteName) {
    return "@" + siteName;
  }

  public boolean isNewerThan(SiteMap other) {
    return isNewerThan(other.epoch.number(), other.version);
  }

  boolean isNewerThan(long epochNumber, long otherVersion) {
    return epoch.number() == epochNumber ? version > otherVersion : epoch.number() > epochNumber;
  }

  private SiteMap copyMap(Consumer<Draft> editor) {
    Draft draft = new Draft();
    editor.accept(draft);
    return new SiteMap(
        name,
        draft.version,
        draft.nodes,
        draft.catalog,
        draft.partitions,
        draft.pinnedViews,
        draft.drainingNodes,
        draft.topologyVersion,
        draft.topologyStable,
        draft.reservedPartitions,
        draft.summary,
        draft.settings,
        draft.epoch,
        draft.slowNodes);
  }

  /** The components of a copy, which start as those of this map. */
  private final class Draft {
    long version = version();
    List<NodeInfo> nodes = nodes();
    PartitionInfo catalog = catalog();
    List<PartitionInfo> partitions = partitions();
    List<PinnedView> pinnedViews = pinnedViews();
    List<String> drainingNodes = drainingNodes();
    long topologyVersion = topologyVersion();
    boolean topologyStable = topologyStable();
    List<PartitionInfo> reservedPartitions = reservedPartitions();
    SiteSummary summary = summary();
    SiteSettings settings = settings();
    SiteEpoch epoch = epoch();
    List<String> slowNodes = slowNodes();
  }
}
