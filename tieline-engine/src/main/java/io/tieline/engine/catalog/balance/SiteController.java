package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.NodeStatus;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs once a second on the leader of a site's catalog. It collects the nodes' statuses, commits
 * the {@link MovePlanner}'s changes to the map, and asks each owner whose group differs from the
 * map to change its voters or to transfer ownership.
 *
 * <p>The map is the only durable state, and each request is idempotent, so a new leader continues
 * any move. The groups' own logs keep every step safe, even if the request is stale.
 */
public final class SiteController {
  /**
   * Request: the site's map version, the group with its voters, its learners, whether to transfer.
   */
  private static final String RECONCILE_METHOD = "group.reconcile";

  /** Request: the reason. The node keeps the period, which thus outlasts this leader's term. */
  private static final String MARK_SLOW_METHOD = "node.mark-slow";

  private static final long ROUND_INTERVAL_NS = 1_000_000_000;
  private static final long CALL_TIMEOUT_NS = 900_000_000;

  /**
   * A transfer pauses writes briefly, so one that keeps being undone is repeated ever more rarely.
   */
  private static final long MIN_TRANSFER_INTERVAL_NS = 2_000_000_000L;

  private static final long MAX_TRANSFER_INTERVAL_NS = 128_000_000_000L;

  private static final long MIN_OWNERSHIP_NS = 1_500_000_000L;

  /** The partitions that one node takes per round. */
  private static final int MAX_TRANSFERS_PER_TARGET = 3;

  /** The length of a site's turn, and of the gap before the next site's. */
  private static final long RETURN_WINDOW_MS = 2_000;

  /** An operator waits for a drain, so its transfers are repeated sooner. */
  private static final long MAX_URGENT_INTERVAL_NS = 8_000_000_000L;

  /** The catalog, as the controller uses it. */
  public interface Catalog {
    /** Returns the committed map while this node leads the catalog, otherwise null. */
    @Nullable SiteMap findLeaderSite();

    void proposeUpdate(SiteMapDelta delta, ControlCallback reply);
  }

  private record Transfer(String target, long timeNs, long intervalNs) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final ControlClient control;
  private final ReplicationHost replication;
  private final Catalog catalog;
  private final StatusCollector collector;
  private final SuccessorAssigner successorAssigner;
  private final CapacityGuard capacityGuard;
  private final Timer timer;
  private final Map<Integer, Transfer> lastTransfers = new HashMap<>();
  private final SplitPolicy splitPolicy;
  private @Nullable SiteObserver observer;

  public SiteController(
      EventLoop loop,
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      ReplicationHost replication,
      Catalog catalog,
      SplitPolicy.Splitter splitter) {
    splitPolicy = new SplitPolicy(splitter);
    this.loop = loop;
    this.directory = directory;
    this.control = control;
    this.replication = replication;
    this.catalog = catalog;
    collector = new StatusCollector(loop, server, control, directory);
    capacityGuard = new CapacityGuard(new AdminClient(loop, control, 0));
    successorAssigner = new SuccessorAssigner(directory, server, control, replication);
    server.register(RECONCILE_METHOD, Role.NODE, this::handleReconcile);
    server.register(
        MARK_SLOW_METHOD,
        Role.NODE,
        (request, reply) -> {
          replication.markSlow(request.readString());
          reply.onSuccess(new WireWriter(0));
        });
    timer = loop.createTimer(this::startRound);
    timer.scheduleBy(loop.getNowNs());
  }

  private void startRound() {
    long startNs = loop.getNowNs();
    timer.scheduleBy((startNs / ROUND_INTERVAL_NS + 1) * ROUND_INTERVAL_NS);
    SiteMap site = catalog.findLeaderSite();
    ClusterMap map = directory.getMap();
    if (site == null || map == null || !site.isLoaded()) {
      observer = null;
      return;
    }
    long replaceAfterNs = map.getSettings().replaceAfterMs() * 1_000_000;
    SiteObserver termObserver =
        observer != null && observer.replaceAfterNs == replaceAfterNs
            ? observer
            : new SiteObserver(replaceAfterNs);
    observer = termObserver;
    collector.collectStatuses(
        site,
        map.getSettings().clusterId(),
        termObserver::isDead,
        statuses -> {
          SiteMap current = catalog.findLeaderSite();
          if (current != null && observer == termObserver) {
            finishRound(current, statuses, termObserver);
          }
        });
  }

  private void finishRound(
      SiteMap site, Map<String, NodeStatus> statuses, SiteObserver termObserver) {
    termObserver.recordRound(site, statuses, loop.getNowNs());
    long clusterId = Objects.requireNonNull(directory.getMap()).getSettings().clusterId();
    for (NodeInfo node : site.nodes()) {
      if (!statuses.containsKey(node.name()) && !termObserver.isDead(node.name())) {
        collector.checkLiveness(
            site,
            clusterId,
            node.name(),
            () -> termObserver.recordLateAnswer(node.name(), loop.getNowNs()));
      }
    }
    termObserver.getCpuShortages().forEach(this::markSlow);
    successorAssigner.assignSuccessors(site, termObserver);
    capacityGuard.startRound(Objects.requireNonNull(directory.getMap()), site, termObserver);
    List<MovePlanner.Move> moves = new MovePlanner(site, termObserver, capacityGuard).planMoves();
    long featureLevel =
        Math.max(site.settings().featureLevel(), termObserver.getCommonFeatureLevel(site));
    List<NodeInfo> nodes = termObserver.listConfiguredNodes(site);
    // Only the relays of a large site depend on this list.
    List<String> slowNodes =
        RelayLayout.isLarge(site) ? termObserver.listSlowNodes(site) : List.of();
    if (moves.isEmpty()
        && slowNodes.equals(site.slowNodes())
        && nodes.equals(site.nodes())
        && featureLevel == site.settings().featureLevel()) {
      reconcileGroups(site, termObserver, isReturnAllowed(site) && !termObserver.isAtPeak());
      splitPolicy.checkPartitions(site, termObserver, loop.getNowNs());
      return;
    }
    SiteMap changed =
        site.withVersion(site.version() + 1)
            .withNodes(nodes, site.drainingNodes())
            .withSlowNodes(slowNodes)
            .withSettings(new SiteSettings(featureLevel, site.settings().changes()));
    for (MovePlanner.Move move : moves) {
      changed = changed.withGroup(move.group());
      loop.getLog()
          .logInfo(
              "assigning group "
                  + move.group().id()
                  + " to "
                  + move.group().replicas()
                  + " because "
                  + move.reason());
    }
    SiteMap target = changed;
    // The delay lets the new map reach the owners first, and leaves the state machine's callback.
    Timer reconcileTimer =
        loop.createTimer(() -> reconcileGroups(target, termObserver, !termObserver.isAtPeak()));
    catalog.proposeUpdate(
        SiteMapDelta.create(site, target),
        ControlCallback.of(
            ignored -> reconcileTimer.scheduleBy(loop.getNowNs() + ROUND_INTERVAL_NS / 10),
            message -> {}));
  }

  private void markSlow(String nodeName, String reason) {
    Endpoint endpoint = directory.findEndpoint(nodeName);
    if (endpoint != null) {
      control.call(
          endpoint,
          MARK_SLOW_METHOD,
          new WireWriter().writeString(reason),
          CALL_TIMEOUT_NS,
          ControlCallback.of(_ -> {}, _ -> {}));
    }
  }

  /**
   * Sites take turns to return ownership. After a heal they would otherwise do so together, and the
   * pauses of their proofs would add up in the views that depend on several.
   */
  private boolean isReturnAllowed(SiteMap site) {
    int siteCount = Objects.requireNonNull(directory.getMap()).getSites().size();
    return siteCount == 1
        || Math.floorMod(loop.getWallClockMs() / RETURN_WINDOW_MS, 2 * siteCount)
            == 2 * site.getIndex();
  }

  private void reconcileGroups(SiteMap site, SiteObserver termObserver, boolean returnAllowed) {
    int maxTransferCount = Math.max(1, site.nodes().size() / 3);
    List<String> targets = new ArrayList<>();
    for (PartitionInfo group : site.listGroups()) {
      SiteObserver.Owner owner = termObserver.findOwner(group.id());
      Endpoint endpoint = owner == null ? null : directory.findEndpoint(owner.nodeName());
      if (owner == null || endpoint == null) {
        continue;
      }
      String preferred = group.replicas().getFirst();
      // A transfer between two busy nodes relieves neither, and makes the new owner look up keys.
      boolean allowed =
          !termObserver.getUtilization(preferred).wasNearSaturation()
              && (returnAllowed
                  || termObserver.isRelievedBy(
                      owner.nodeName(), preferred, Collections.frequency(targets, preferred) + 1));
      boolean transferring =
          ((allowed && Collections.frequency(targets, preferred) < MAX_TRANSFERS_PER_TARGET)
                  || targets.size() < maxTransferCount)
              && startTransfer(site, group, owner.nodeName(), termObserver, allowed);
      if (transferring) {
        targets.add(preferred);
      }
      if (transferring
          || !termObserver.hasTargetVoters(group)
          || !group.replicas().containsAll(owner.replica().learners())) {
        List<String> voters = termObserver.listTargetVoters(group);
        WireWriter body =
            MapCodec.writePartition(
                    new WireWriter().writeVarLong(site.version()),
                    new PartitionInfo(group.id(), voters))
                .writeList(
                    group.replicas().stream().filter(name -> !voters.contains(name)).toList(),
                    WireWriter::writeString)
                .writeBoolean(transferring);
        control.call(
            endpoint,
            RECONCILE_METHOD,
            body,
            CALL_TIMEOUT_NS,
            ControlCallback.of(ignored -> {}, message -> {}));
      }
    }
  }

  /** Returns whether ownership should move to the preferred owner now, and records the attempt. */
  private boolean startTransfer(
      SiteMap site, PartitionInfo group, String owner, SiteObserver termObserver, boolean allowed) {
    String preferred = group.replicas().getFirst();
    boolean urgent = site.drainingNodes().contains(owner) || !group.replicas().contains(owner);
    if (termObserver.isSlow(preferred) && !urgent) {
      return false;
    }
    urgent |= termObserver.isSlow(owner);
    // Moving the catalog's leadership restarts every timeout here, so it must save heartbeats.
    boolean useful =
        !PartitionInfo.isCatalog(group.id())
            || (termObserver.hasLoadHistory()
                && ownsPartition(site, preferred)
                && !ownsPartition(site, owner));
    boolean due =
        urgent
            ? termObserver.isReady(preferred)
            : allowed && useful && termObserver.isStable(preferred);
    // A new owner first needs proofs from its feeds; a second change would make views stale.
    if (owner.equals(preferred)
        || termObserver.getOwnershipAgeNs(group.id()) < MIN_OWNERSHIP_NS
        || !due
        || site.drainingNodes().contains(preferred)
        || !termObserver.isServing(preferred, group.id())
        || !(termObserver.hasActiveVersion(preferred, group.id())
            || site.drainingNodes().contains(owner))) {
      return false;
    }
    Transfer last = lastTransfers.get(group.id());
    long intervalNs = MIN_TRANSFER_INTERVAL_NS;
    if (last != null && last.target().equals(preferred)) {
      long elapsedNs = loop.getNowNs() - last.timeNs();
      if (elapsedNs
          < Math.min(last.intervalNs(), urgent ? MAX_URGENT_INTERVAL_NS : Long.MAX_VALUE)) {
        return false;
      }
      intervalNs =
          elapsedNs > 2 * MAX_TRANSFER_INTERVAL_NS
              ? intervalNs
              : Math.min(MAX_TRANSFER_INTERVAL_NS, 2 * last.intervalNs());
    }
    lastTransfers.put(group.id(), new Transfer(preferred, loop.getNowNs(), intervalNs));
    return true;
  }

  private static boolean ownsPartition(SiteMap site, String nodeName) {
    return site.partitions().stream()
        .anyMatch(group -> group.replicas().getFirst().equals(nodeName));
  }

  private void handleReconcile(WireReader request, ControlCallback reply) {
    long siteVersion = request.readVarLong();
    PartitionInfo group = MapCodec.readPartition(request);
    List<String> learners = request.readList(WireReader::readString);
    boolean transferring = request.readBoolean();
    Replica replica = replication.findReplica(group.id());
    if (replica == null
        || !replica.isLeader()
        || Objects.requireNonNull(directory.getMap()).getHomeSite(group.id()).version()
            > siteVersion) {
      reply.onFailure(
          "node "
              + directory.getSelf().name()
              + " does not own group "
              + group.id()
              + " or has a newer map");
      return;
    }
    if (transferring) {
      replica.transferLeadership(group.replicas().getFirst());
    } else {
      replica.changeMembers(group.replicas(), learners);
    }
    reply.onSuccess(new WireWriter(0));
  }
}
