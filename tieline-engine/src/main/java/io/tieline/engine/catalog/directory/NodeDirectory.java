package io.tieline.engine.catalog.directory;

import io.tieline.api.Application;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.cluster.AbstractDirectory;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.MapCopy;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's directory. It keeps the map on disk, so that the node's replicas can find their peers
 * while every catalog is down, and serves it to peers and clients.
 *
 * <p>A node without a map joins the first cluster whose map lists it, whether {@code cluster init}
 * or a peer offers it; from then on it refuses every other cluster. That first map is published
 * only once it is durable. Later ones are published at once, because an old map only costs time.
 */
public final class NodeDirectory extends AbstractDirectory {
  private static final String FILE_NAME = "cluster-map";

  /** Version 4 has the body of version 3. It makes release 0.3.0 refuse the data directory. */
  private static final int FILE_VERSION = 4;

  private final NodeInfo self;
  private final Application application;
  private final AtomicFile file;
  private final MapCopy copy = new MapCopy();
  private final MapGossip gossip;

  /** The version of {@link #copy} that was published last. */
  private @Nullable ClusterMap publishedCopy;

  private Predicate<ClusterMap> mapFilter = map -> true;
  private boolean obsolete;

  private IntPredicate allMembersCheck = groupId -> true;
  private Function<SiteMap, @Nullable ConfirmationWait> confirmationCheck =
      site -> new ConfirmationWait(site.name(), List.of());

  /**
   * Reads the map from {@code disk}. Listeners that are added in the same loop cycle see it arrive.
   *
   * @throws IllegalStateException if the disk belongs to another node or application
   */
  public NodeDirectory(
      EventLoop loop,
      Disk disk,
      NodeInfo self,
      Application application,
      ControlServer server,
      ControlClient control) {
    super(loop, control);
    this.self = self;
    this.application = application;
    file = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    gossip = new MapGossip(loop, control, this, copy);
    server.register(MapCopy.PULL_METHOD, this::handlePull);
    server.register(MapCopy.PUSH_METHOD, Role.ADMIN, this::handlePush);
    server.register(
        StoredSchemas.METHOD,
        Role.ADMIN,
        (request, reply) -> {
          ClusterMap stored = copy.getMap();
          if (stored == null) {
            reply.onFailure("node " + self.name() + " has no map");
          } else {
            reply.onSuccess(MapCodec.writeSettings(new WireWriter(), stored.getSettings()));
          }
        });
    WireReader saved = file.read();
    if (saved != null) {
      restoreMap(saved);
      if (file.hadEarlierVersion()) {
        file.write(encodeFile(Objects.requireNonNull(copy.getMap())), () -> {});
      }
      loop.createTimer(this::publishCopy).scheduleBy(loop.getNowNs());
    }
  }

  /** {@code filter} says whether this node may adopt a newer map. */
  public void setMapFilter(Predicate<ClusterMap> filter) {
    mapFilter = filter;
  }

  /** Returns the newest map, which may not be published yet; null if there is none. */
  public @Nullable ClusterMap getStoredMap() {
    return copy.getMap();
  }

  /** Records that this node's site was taken over. */
  public void markObsolete() {
    obsolete = true;
  }

  /** Returns whether this process may own the partitions of {@code site}. */
  public boolean mayServe(SiteMap site) {
    return !isObsolete() && confirmationCheck.apply(site) == null;
  }

  /** Returns whether this node is stopping, because its site was taken over. */
  public boolean isObsolete() {
    return obsolete;
  }

  /** {@code check} gives what this process waits for before it may own a site's partitions. */
  public void setConfirmationCheck(Function<SiteMap, @Nullable ConfirmationWait> check) {
    confirmationCheck = check;
  }

  /** See {@link io.tieline.raft.EpochPolicy#requiresAllMembers}. */
  public boolean requiresAllMembers(int groupId) {
    return allMembersCheck.test(groupId);
  }

  public void setAllMembersCheck(IntPredicate check) {
    allMembersCheck = check;
  }

  /** Returns the waits of the sites that run on this node. */
  public List<ConfirmationWait> listConfirmationWaits() {
    ClusterMap map = getMap();
    return map == null
        ? List.of()
        : map.getSites().stream()
            .filter(site -> site.getHostName().equals(self.site()))
            .flatMap(site -> Stream.ofNullable(confirmationCheck.apply(site)))
            .toList();
  }

  /** Writes this node's map versions, and the changes that a holder of {@code peer} lacks. */
  public WireWriter writeUpdate(WireWriter output, MapVersions peer) {
    return copy.writeUpdate(copy.getVersions().write(output), peer);
  }

  /** Reads {@link #writeUpdate}, and returns whether the map now has the writer's epochs. */
  public boolean acceptUpdate(WireReader input) {
    MapVersions offered = MapVersions.read(input);
    ClusterMap updated = copy.readUpdate(input);
    if (updated != null) {
      acceptMap(updated);
    }
    List<Long> epochs = copy.getVersions().siteEpochs();
    return epochs.size() == offered.siteEpochs().size()
        && IntStream.range(0, epochs.size())
            .allMatch(index -> epochs.get(index) >= offered.siteEpochs().get(index));
  }

  /** Returns whether this node's exchanges with the standby of its site go unanswered. */
  public boolean isStandbyUnreachable() {
    return gossip.isStandbyUnreachable();
  }

  public NodeInfo getSelf() {
    return self;
  }

  public String getApplication() {
    return application.getName();
  }

  /** Returns the map of this node's site, or null before the first map. */
  public @Nullable SiteMap getOwnSite() {
    return findSite(self.site());
  }

  public @Nullable SiteMap findSite(String siteName) {
    ClusterMap map = getMap();
    return map == null ? null : map.findSite(siteName);
  }

  /** Returns a node's binary endpoint, or null if the map lacks the node. */
  public @Nullable Endpoint findEndpoint(String nodeName) {
    ClusterMap map = getMap();
    NodeInfo node = map == null ? null : map.findNode(nodeName);
    return node == null ? null : node.endpoint();
  }

  /** Returns the node names of a group's replicas, or none if the map lacks the group. */
  public List<String> listAssignedReplicas(int groupId) {
    ClusterMap map = getMap();
    if (map == null || PartitionInfo.getSiteIndex(groupId) >= map.getSites().size()) {
      return List.of();
    }
    return map.getHomeSite(groupId).listGroups().stream()
        .filter(group -> group.id() == groupId)
        .findFirst()
        .map(PartitionInfo::replicas)
        .orElse(List.of());
  }

  @Override
  protected List<NodeInfo> listFallbackContacts() {
    return List.of(self);
  }

  @Override
  protected void onMapOutdated() {
    // Every change is pushed to this node, so asking again would not make it arrive sooner.
  }

  /** Takes a version that this node's catalog replica has applied. */
  public void acceptCommittedSite(SiteMap site, boolean leader) {
    ClusterMap updated =
        copy.applyDeltas(copy.getVersions().clusterId(), List.of(SiteMapDelta.create(null, site)));
    if (updated != null) {
      acceptMap(updated);
    }
    if (leader) {
      gossip.requestCrossSiteExchange();
    }
  }

  /** Takes a map that is newer than the copy. */
  void acceptMap(ClusterMap map) {
    if (!mapFilter.test(map)) {
      return;
    }
    copy.setMap(map);
    WireWriter content = encodeFile(map);
    if (getMap() == null) {
      file.write(content, this::publishCopy);
    } else {
      file.write(content, () -> {});
      publishCopy();
    }
  }

  private WireWriter encodeFile(ClusterMap map) {
    return MapCodec.writeMap(
        new WireWriter().writeString(self.name()).writeString(self.site()), map);
  }

  /** Returns the map in the data directory of another node; null if it has no intact one. */
  public static @Nullable ClusterMap readStoredMap(FileOperations files) {
    WireReader saved = AtomicFile.readFile(files, FILE_NAME, FILE_VERSION);
    if (saved == null) {
      return null;
    }
    // The names of the node and of its site.
    saved.readString();
    saved.readString();
    return MapCodec.readMap(saved);
  }

  private void restoreMap(WireReader saved) {
    String owner = describeNode(saved.readString(), saved.readString());
    ClusterMap map = MapCodec.readMap(saved);
    if (!owner.equals(describeNode(self.name(), self.site()))) {
      throw new IllegalStateException(
          "the data directory belongs to "
              + owner
              + ", but the configuration names "
              + describeNode(self.name(), self.site()));
    }
    if (!map.getSettings().application().equals(getApplication())) {
      throw new IllegalStateException(describeApplicationConflict(map));
    }
    String problem = findFeatureLevelProblem(map);
    if (!problem.isEmpty()) {
      throw new IllegalStateException(problem);
    }
    copy.setMap(map);
  }

  /** Publishes the schemas of this node's application, which may append to those of the copy. */
  private void publishCopy() {
    ClusterMap map = Objects.requireNonNull(copy.getMap());
    if (map != publishedCopy) {
      publishedCopy = map;
      ClusterMap previous = getMap();
      ClusterSettings settings =
          previous == null
              ? extendSchemas(map.getSettings())
              : map.getSettings().withSchemas(previous.getSettings().schemas());
      SiteMap site = Objects.requireNonNull(map.findSite(self.site()));
      publishMap(
          new ClusterMap(settings, map.getSites()), self.site(), site.findNodeIndex(self.name()));
      gossip.requestSiteExchange();
      if (previous == null) {
        gossip.requestCrossSiteExchange();
      }
    }
  }

  private ClusterSettings extendSchemas(ClusterSettings settings) {
    ClusterSettings extended;
    try {
      extended = settings.withSchemasOf(application);
    } catch (IllegalArgumentException refusal) {
      // A setting of another application version. Each partition reports it, and keeps its own.
      return settings;
    }
    return settings.findSchemaConflict(extended.schemas()).isEmpty() ? extended : settings;
  }

  private void handlePull(WireReader request, ControlCallback reply) {
    MapVersions peer = MapVersions.read(request);
    if (peer.conflictsWith(copy.getVersions())) {
      reply.onFailure(describeClusterConflict(peer.clusterId()));
    } else {
      MapCopy source = copy;
      ClusterMap published = getMap();
      if (peer.clusterId() == 0 && published != null) {
        // A client gets the extended schemas.
        source = new MapCopy();
        source.setMap(published);
      }
      reply.onSuccess(source.writeUpdate(source.getVersions().write(new WireWriter()), peer));
    }
  }

  private void handlePush(WireReader request, ControlCallback reply) {
    long clusterId = request.readLong();
    if (copy.getMap() != null && clusterId != copy.getVersions().clusterId()) {
      reply.onFailure(describeClusterConflict(clusterId));
      return;
    }
    ClusterMap updated = copy.readUpdate(request);
    String problem = updated == null || copy.getMap() != null ? "" : findJoinProblem(updated);
    if (!problem.isEmpty()) {
      reply.onFailure(problem);
      return;
    }
    if (updated != null) {
      acceptMap(updated);
    }
    reply.onSuccess(new WireWriter(0));
  }

  private String findJoinProblem(ClusterMap map) {
    SiteMap site = map.findSite(self.site());
    if (site == null
        || site.listAllNodes().stream().noneMatch(node -> node.name().equals(self.name()))) {
      return "the offered map does not list " + describeNode(self.name(), self.site());
    }
    return map.getSettings().application().equals(getApplication())
        ? findFeatureLevelProblem(map)
        : describeApplicationConflict(map);
  }

  private String findFeatureLevelProblem(ClusterMap map) {
    long level = Objects.requireNonNull(map.findSite(self.site())).settings().featureLevel();
    return level <= SiteSettings.SUPPORTED_FEATURE_LEVEL
        ? ""
        : "site "
            + self.site()
            + " has feature level "
            + level
            + ", but the release on node "
            + self.name()
            + " supports only "
            + SiteSettings.SUPPORTED_FEATURE_LEVEL
            + "; upgrade the node";
  }

  private String describeApplicationConflict(ClusterMap map) {
    return "node "
        + self.name()
        + " is configured for the application '"
        + getApplication()
        + "', but the cluster runs '"
        + map.getSettings().application()
        + "'";
  }

  private String describeClusterConflict(long otherClusterId) {
    return "node "
        + self.name()
        + " belongs to the cluster "
        + HexFormat.of().toHexDigits(copy.getVersions().clusterId())
        + ", not to "
        + HexFormat.of().toHexDigits(otherClusterId);
  }

  private static String describeNode(String name, String site) {
    return "the node '" + name + "' in the site '" + site + "'";
  }
}
