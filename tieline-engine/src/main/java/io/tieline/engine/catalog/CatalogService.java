package io.tieline.engine.catalog;

import io.tieline.engine.catalog.balance.SplitPolicy;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.HistoryRegister;
import io.tieline.raft.RegisteredHistory;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A node's part in administering its own site and those that it hosts, and the node's status.
 * Nothing here is on the path of an event or a link.
 */
public final class CatalogService {
  private final EventLoop loop;
  private final NodeDirectory directory;
  private final StatusReporter statusReporter;
  private final Function<String, SiteCatalog> catalogFactory;
  private final Map<String, SiteCatalog> catalogsBySite = new HashMap<>();

  public CatalogService(
      EventLoop loop,
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      ReplicationHost replication,
      PartitionHost partitions,
      SplitPolicy.Splitter splitter) {
    this.loop = loop;
    this.directory = directory;
    statusReporter = new StatusReporter(loop, directory, replication, partitions);
    String ownSite = directory.getSelf().site();
    catalogFactory =
        site ->
            new SiteCatalog(
                loop,
                directory,
                site,
                site.equals(ownSite) ? server : server.withSuffix(SiteMap.getMethodSuffix(site)),
                control,
                replication,
                partitions,
                splitter);
    getCatalog(ownSite);
    directory.addMapListener(() ->
        getMap().getSites().stream()
            .filter(site -> site.getHostName().equals(ownSite))
            .forEach(site -> getCatalog(site.name())));
    server.register(
        AdminMethods.GET_STATUS,
        Role.VIEWER,
        (request, reply) -> reply.onSuccess(getStatus().write(new WireWriter())));
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(directory.getMap());
  }

  private SiteCatalog getCatalog(String siteName) {
    return catalogsBySite.computeIfAbsent(siteName, catalogFactory);
  }

  /** Creates the state machine of a group with number 0. */
  public StateMachine createStateMachine(Replica replica) {
    return getCatalog(getMap().getHomeSite(replica.getGroupId()).name())
        .createStateMachine(replica);
  }

  /**
   * Gives {@code handler} the snapshot from which the catalog {@code groupId} starts in a new
   * epoch, or fails {@code reply}.
   *
   * @param pendingSeedId 0, or the planned move that must be pending
   */
  public void writeSeed(
      int groupId, long pendingSeedId, ControlCallback reply, Consumer<WireWriter> handler) {
    ClusterMap map = directory.getMap();
    SiteCatalog catalog =
        map == null || map.findPartition(groupId) == null
            ? null
            : catalogsBySite.get(map.getHomeSite(groupId).name());
    if (catalog == null) {
      reply.onFailure("this node has no replica of group " + groupId);
    } else {
      catalog.writeSeed(pendingSeedId, reply, handler);
    }
  }

  /** Returns the leader of the catalog of this node's site; empty if this node knows none. */
  public String getOwnCatalogLeader() {
    return getCatalog(directory.getSelf().site()).getLeaderName();
  }

  /**
   * Tells {@code callback} whether this node leads the catalog of its site. If so, its map has all
   * that the catalog had committed at this call.
   */
  public void proveOwnCatalog(Consumer<Boolean> callback) {
    getCatalog(directory.getSelf().site()).proveLeadership(callback);
  }

  /** Returns the register as this node's replica of its site's catalog has applied it. */
  public HistoryRegister getOwnRegister() {
    return getCatalog(directory.getSelf().site()).getRegister();
  }

  /** Succeeds once {@link #getOwnRegister} is current and has decided on {@code claims}. */
  public void commitClaims(List<RegisteredHistory> claims, ControlCallback reply) {
    getCatalog(directory.getSelf().site()).commitClaims(claims, reply);
  }

  /** Proposes those {@code entries} of another catalog that {@link #getOwnRegister} lacks. */
  public void mergeRegister(List<RegisteredHistory> entries) {
    getCatalog(directory.getSelf().site()).mergeRegister(entries);
  }

  public NodeStatus getStatus() {
    return statusReporter.createStatus();
  }

  /** Returns why this node should get no requests; empty if it is ready. */
  public String getReadinessProblem() {
    return statusReporter.findReadinessProblem();
  }

  /**
   * Makes this node unready and gives away every group that it leads. {@code callback} runs when
   * that is done, or after 3 s.
   */
  public void prepareShutdown(Runnable callback) {
    statusReporter.markStopping();
    new LeadershipHandover(
        loop, directory.getSelf().name(), statusReporter::listReplicas, callback);
  }
}
