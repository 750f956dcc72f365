package io.tieline.engine.recovery;

import io.tieline.engine.catalog.CatalogService;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.ConfirmationWait;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.GroupStatus;
import io.tieline.raft.HistoryRegister;
import io.tieline.raft.RegisteredHistory;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the answers that the {@link RestartFence} of this process needs, and gives its own. It
 * also starts the {@link RegisterExchange} and the {@link ServiceRecorder}.
 */
public final class RecoveryService {
  /**
   * Request: the node's name, the requester's site, its {@link MapVersions}. Reply: a map update,
   * the confirmed sites, the leader of the node's catalog, whether the node has just proven that it
   * is that leader, and the registered histories of the groups in the requester's site.
   */
  private static final String STATE_METHOD = "recovery.read-state";

  private static final long POLL_INTERVAL_NS = 100_000_000;
  private static final long CALL_TIMEOUT_NS = 1_000_000_000;
  private static final int PEERS_PER_POLL = 2;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final ControlClient control;
  private final CatalogService catalogs;
  private final ReplicationHost replication;
  private final NodeInfo self;
  private final RestartFence fence;
  private final RegisterExchange registerExchange;
  private final Timer pollTimer;

  /** The sites that an operator has confirmed on this process. Peers do not pass that on. */
  private final Set<String> attestedSites = new HashSet<>();

  private final Set<String> busyPeers = new HashSet<>();
  private int pollCount;
  private boolean complete;
  private volatile List<ConfirmationWait> publishedWaits = List.of();

  public RecoveryService(
      EventLoop loop,
      Disk disk,
      EpochFence epochFence,
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      CatalogService catalogs,
      ReplicationHost replication,
      PartitionHost partitions) {
    this.loop = loop;
    this.directory = directory;
    this.control = control;
    this.catalogs = catalogs;
    this.replication = replication;
    epochFence.setServiceRecorder(
        new ServiceRecorder(
            disk,
            directory,
            new AdminClient(loop, control, AdminClient.DEFAULT_RETRY_TIMEOUT_NS),
            replication,
            partitions));
    registerExchange =
        new RegisterExchange(loop, directory, server, control, catalogs, replication);
    self = directory.getSelf();
    fence = new RestartFence(self.site());
    pollTimer = loop.createTimer(this::pollNodes);
    directory.addMapListener(this::onMapChanged);
    directory.setConfirmationCheck(this::findWait);
    directory.setAllMembersCheck(this::requiresAllMembers);
    server.register(STATE_METHOD, Role.NODE, this::handleStateRequest);
    server.register(SiteConfirmation.METHOD, Role.ADMIN, this::handleOverride);
  }

  /**
   * Returns whether this node's replica continues a forced recovery, and the standby of its site
   * does not have its history yet. Voters that the recovery left out would not learn of it.
   */
  public boolean isRegistrationPending(int groupId) {
    GroupStatus status = replication.findStatus(groupId);
    return status != null
        && status.recoveryNumber() > 0
        && !replication.isHistoryRegistered(groupId)
        && StandbyLayout.findStandbySite(getMap(), getMap().getHomeSite(groupId)).isPresent();
  }

  /** Returns {@link NodeDirectory#listConfirmationWaits}. Any thread may call this. */
  public List<ConfirmationWait> getPublishedWaits() {
    return publishedWaits;
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(directory.getMap());
  }

  private @Nullable ConfirmationWait findWait(SiteMap site) {
    return fence.isConfirmed(site.name())
        ? null
        : new ConfirmationWait(site.name(), fence.listAwaitedSites(getMap(), site));
  }

  /** A catalog with a standby does not wait for the register, or a cluster's restart deadlocks. */
  private boolean requiresAllMembers(int groupId) {
    SiteMap site = getMap().getHomeSite(groupId);
    return !attestedSites.contains(site.name())
        && (StandbyLayout.findStandbySite(getMap(), site).isEmpty()
            || !(PartitionInfo.isCatalog(groupId) || registerExchange.hasReadRegister(site)));
  }

  private void onMapChanged() {
    evaluateAnswers();
    if (pollCount == 0) {
      pollTimer.scheduleBy(loop.getNowNs());
    }
  }

  private void evaluateAnswers() {
    if (!complete) {
      fence.evaluateAnswers(getMap());
      complete = getMap().listSiteNames().stream().allMatch(fence::isConfirmed);
      publishedWaits = directory.listConfirmationWaits();
    }
  }

  /** Asks the next nodes of this site, and one node of each other site. */
  private void pollNodes() {
    if (complete) {
      return;
    }
    pollTimer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    for (SiteMap site : getMap().getSites()) {
      List<NodeInfo> nodes = site.isHosted() ? site.epoch().idleNodes() : site.nodes();
      int count = site.name().equals(self.site()) ? PEERS_PER_POLL : 1;
      int firstIndex = nodes.indexOf(self) + 1 + pollCount * count;
      for (int offset = 0; offset < Math.min(count, nodes.size()); offset++) {
        requestState(nodes.get(Math.floorMod(firstIndex + offset, nodes.size())), true);
      }
    }
    pollCount++;
  }

  private void requestState(NodeInfo peer, boolean followsRedirect) {
    if (!peer.name().equals(self.name()) && busyPeers.add(peer.name())) {
      control.call(
          peer.endpoint(),
          STATE_METHOD,
          MapVersions.of(getMap())
              .write(new WireWriter().writeString(peer.name()).writeString(self.site())),
          CALL_TIMEOUT_NS,
          ControlCallback.of(
              reply -> {
                busyPeers.remove(peer.name());
                handleState(peer, reply, followsRedirect);
              },
              message -> busyPeers.remove(peer.name())));
    }
  }

  private void handleState(NodeInfo peer, WireReader reply, boolean followsRedirect) {
    if (!directory.acceptUpdate(reply)) {
      return;
    }
    List<String> confirmedSites = reply.readList(WireReader::readString);
    NodeInfo catalogLeader = getMap().findNode(reply.readString());
    boolean proven = reply.readBoolean();
    replication.getRegisterCopy().mergeEntries(RegisteredHistory.readList(reply));
    if (peer.site().equals(self.site())) {
      fence.recordPeerAnswer(peer.name(), confirmedSites);
    } else {
      fence.recordNodeAnswer(peer.site());
      if (proven) {
        fence.recordCatalogAnswer(peer.site(), confirmedSites.contains(peer.site()));
      } else if (catalogLeader != null && followsRedirect && !complete) {
        requestState(catalogLeader, false);
      }
    }
    evaluateAnswers();
  }

  private void handleStateRequest(WireReader request, ControlCallback reply) {
    String expectedName = request.readString();
    String requesterSite = request.readString();
    MapVersions versions = MapVersions.read(request);
    ClusterMap map = directory.getMap();
    if (map == null
        || versions.clusterId() != map.getSettings().clusterId()
        || !expectedName.equals(self.name())) {
      reply.onFailure(
          "node "
              + self.name()
              + " is not the node "
              + expectedName
              + " of the requester's cluster");
      return;
    }
    catalogs.proveOwnCatalog(proven -> {
      if (directory.isObsolete()) {
        reply.onFailure("node " + self.name() + " is obsolete");
        return;
      }
      WireWriter state =
          directory
              .writeUpdate(new WireWriter(), versions)
              .writeList(fence.listConfirmedSites(), WireWriter::writeString)
              .writeString(catalogs.getOwnCatalogLeader())
              .writeBoolean(proven);
      HistoryRegister register =
          requesterSite.equals(self.site())
              ? replication.getRegisterCopy()
              : catalogs.getOwnRegister();
      reply.onSuccess(
          RegisteredHistory.writeList(
              state,
              register.listEntries(
                  groupId -> getMap().getHomeSite(groupId).getHostName().equals(requesterSite))));
    });
  }

  private void handleOverride(WireReader request, ControlCallback reply) {
    String siteName = request.readString();
    long epoch = request.readVarLong();
    boolean coversMissingVoters = request.readBoolean();
    SiteMap site = directory.findSite(siteName);
    if (site == null || site.epoch().number() != epoch) {
      reply.onFailure(
          "the map of node "
              + self.name()
              + " does not have epoch "
              + epoch
              + " of site "
              + siteName);
      return;
    }
    if (coversMissingVoters ? attestedSites.add(siteName) : !fence.isConfirmed(siteName)) {
      loop.getLog().logWarning("an operator has confirmed epoch " + epoch + " of site " + siteName);
      fence.confirmSite(siteName);
      evaluateAnswers();
    }
    reply.onSuccess(new WireWriter(0));
  }
}
