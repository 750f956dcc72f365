package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The newest known map of every site. Immutable, so any thread may read it. */
public final class ClusterMap {
  private final ClusterSettings settings;
  private final List<SiteMap> sites;
  private final long settingsRevision;
  private final long standbyIntervalMs;
  private final long retentionMs;
  private final Map<String, NodeInfo> nodes = new HashMap<>();
  private final Map<Integer, PartitionInfo> partitions = new HashMap<>();
  private final Map<ActorAddress, PinnedView> pinnedViews = new HashMap<>();
  private final Map<Class<?>, Object> derivedValues = new ConcurrentHashMap<>();

  /**
   * Creates a map; {@code sites} is ordered by site index, and its changes override {@code
   * settings}.
   */
  public ClusterMap(ClusterSettings settings, List<SiteMap> sites) {
    List<SiteSettings.Change> changes =
        sites.stream()
            .flatMap(site -> site.settings().changes().stream())
            .sorted(Comparator.comparingLong(SiteSettings.Change::revision))
            .toList();
    Map<String, String> values = new HashMap<>();
    changes.forEach(change -> values.put(change.key(), change.value()));
    this.settings = settings.withValues(values);
    standbyIntervalMs = ClusterSettings.parseStandbyIntervalMs(values);
    retentionMs = ClusterSettings.parseRetentionMs(values);
    settingsRevision = changes.stream().mapToLong(SiteSettings.Change::revision).sum();
    this.sites = List.copyOf(sites);
    for (SiteMap site : sites) {
      site.listAllNodes()
          .forEach(node ->
              nodes.merge(
                  node.name(),
                  node,
                  (known, listed) -> listed.site().equals(site.name()) ? listed : known));
      partitions.put(site.catalog().id(), site.catalog());
      site.partitions().forEach(partition -> partitions.put(partition.id(), partition));
      site.pinnedViews().forEach(view -> pinnedViews.put(view.address(), view));
    }
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns a number that increases whenever actors are added, removed or moved in any site. */
  public long sumTopologyVersions() {
    return getSites().stream().mapToLong(SiteMap::topologyVersion).sum();
  }

  /** Returns a number that increases whenever a site starts an epoch. */
  public long sumEpochs() {
    return sites.stream().mapToLong(site -> site.epoch().number()).sum();
  }

  /** Returns a number that increases with each change of a setting in any site. */
  public long getSettingsRevision() {
    return settingsRevision;
  }

  /** Returns the time between two copies of a site for its standby. */
  public long getStandbyIntervalMs() {
    return standbyIntervalMs;
  }

  /** Returns how long a saved reading is stored. */
  public long getRetentionMs() {
    return retentionMs;
  }

  /** Returns the revision that a new change of a setting must exceed. */
  public long getHighestChangeRevision() {
    return sites.stream()
        .flatMap(site -> site.settings().changes().stream())
        .mapToLong(SiteSettings.Change::revision)
        .max()
        .orElse(0);
  }

  /** Returns the feature level that every site has committed; see {@link SiteSettings}. */
  public long getFeatureLevel() {
    return sites.stream().mapToLong(site -> site.settings().featureLevel()).min().orElse(0);
  }

  public List<SiteMap> getSites() {
    return sites;
  }

  public List<String> listSiteNames() {
    return sites.stream().map(SiteMap::name).toList();
  }

  /** Returns this map with another version of one site. */
  public ClusterMap withSite(SiteMap site) {
    return new ClusterMap(
        settings,
        sites.stream().map(other -> other.getIndex() == site.getIndex() ? site : other).toList());
  }

  /** Returns the newer version of each site. {@code other} must be of the same cluster. */
  public ClusterMap mergeWith(ClusterMap other) {
    return new ClusterMap(
        settings,
        other.sites.stream()
            .map(site ->
                site.isNewerThan(sites.get(site.getIndex())) ? site : sites.get(site.getIndex()))
            .toList());
  }

  /** Returns every node, site by site. */
  public List<NodeInfo> listNodes() {
    return sites.stream()
        .flatMap(site -> (site.isHosted() ? site.epoch().idleNodes() : site.nodes()).stream())
        .toList();
  }

  public @Nullable SiteMap findSite(String name) {
    for (SiteMap site : sites) {
      if (site.name().equals(name)) {
        return site;
      }
    }
    return null;
  }

  /** Returns this map's one instance of {@code type}, which must be safe for any thread. */
  public <T> T getDerivedValue(Class<T> type, Function<ClusterMap, T> factory) {
    return type.cast(derivedValues.computeIfAbsent(type, key -> factory.apply(this)));
  }

  public SiteMap getHomeSite(int partitionId) {
    return sites.get(PartitionInfo.getSiteIndex(partitionId));
  }

  public @Nullable NodeInfo findNode(String name) {
    return nodes.get(name);
  }

  /** Returns a data partition or a catalog group, or null. */
  public @Nullable PartitionInfo findPartition(int partitionId) {
    return partitions.get(partitionId);
  }

  public @Nullable PinnedView findPinnedView(ActorAddress address) {
    return pinnedViews.get(address);
  }

  /** Returns the {@link ViewDefinition#LOCAL_VIEWS} of {@code view}; empty unless it has all. */
  public List<PinnedView> listLocalViews(ActorAddress view) {
    PinnedView pinned = findPinnedView(view);
    List<String> names =
        pinned == null
            ? List.of()
            : pinned.attributes().getOrDefault(ViewDefinition.LOCAL_VIEWS, List.of());
    List<PinnedView> localViews =
        getSites().stream()
            .flatMap(site -> site.pinnedViews().stream())
            .filter(local -> !names.isEmpty() && names.contains(local.address().toString()))
            .toList();
    return localViews.size() == names.size() ? localViews : List.of();
  }
}
