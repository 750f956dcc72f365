package io.tieline.engine.recovery;

import io.tieline.engine.catalog.CatalogService;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.HistoryRegister;
import io.tieline.raft.RegisteredHistory;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Registers the histories of the groups that this node leads with the catalog of their site's
 * standby, and keeps this process's copy of the {@link HistoryRegister} current.
 *
 * <p>No election waits for this exchange, so a site that is cut off tells its standby later. A
 * leader whose claim is refused learns the registered history from the reply, and resigns.
 *
 * <p>Each catalog also copies the registers of the others, so that a new standby has the entries of
 * a site that is down.
 */
final class RegisterExchange {
  /** To a catalog's leader. Request: a site index, claims. Reply: that site's entries. */
  private static final String CLAIM_METHOD = "recovery.claim-histories";

  /** To a node of the same site. Request: entries. Reply: empty. */
  private static final String ANNOUNCE_METHOD = "recovery.announce-histories";

  /**
   * To a catalog's leader. Request: a register's checksum. Reply: all entries, if its own differs.
   */
  private static final String READ_METHOD = "recovery.read-register";

  private static final long CHECK_INTERVAL_NS = 200_000_000;

  /** A forced recovery needs 2 s without a leader, and has the current entry by then. */
  private static final long LEADERLESS_REFRESH_INTERVAL_NS = 1_000_000_000;

  private static final long REFRESH_INTERVAL_NS = 5_000_000_000L;

  /** The last successful exchange about one site. */
  private record Exchange(
      String standbyName, long standbyEpoch, long timeNs, List<RegisteredHistory> claims) {}

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final ReplicationHost replication;
  private final CatalogService catalogs;
  private final HistoryRegister copy;
  private final Timer timer;
  private final Map<String, Exchange> exchangesBySite = new HashMap<>();
  private final Set<List<String>> busySitePairs = new HashSet<>();
  private final Map<String, NodeInfo> catalogLeaders = new HashMap<>();

  /** When this node, as the leader of its catalog, next copies the registers of the others. */
  private long nextCopyNs = Long.MIN_VALUE;

  RegisterExchange(
      EventLoop loop,
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      CatalogService catalogs,
      ReplicationHost replication) {
    this.loop = loop;
    this.directory = directory;
    this.replication = replication;
    admin = new AdminClient(loop, control, 0);
    this.catalogs = catalogs;
    copy = replication.getRegisterCopy();
    timer = loop.createTimer(this::checkSites);
    directory.addMapListener(() -> timer.scheduleBy(loop.getNowNs()));
    server.register(
        CLAIM_METHOD,
        Role.NODE,
        (request, reply) -> {
          IntPredicate groupFilter = createGroupFilter(request.readVarInt());
          catalogs.commitClaims(
              RegisteredHistory.readList(request),
              ControlCallback.of(
                  ignored ->
                      reply.onSuccess(
                          RegisteredHistory.writeList(
                              new WireWriter(),
                              catalogs.getOwnRegister().listEntries(groupFilter))),
                  reply::onFailure));
        });
    server.register(
        READ_METHOD,
        Role.NODE,
        (request, reply) -> {
          long checksum = request.readLong();
          catalogs.commitClaims(
              List.of(),
              ControlCallback.of(
                  ignored -> {
                    HistoryRegister register = catalogs.getOwnRegister();
                    boolean differs = register.computeChecksum() != checksum;
                    reply.onSuccess(
                        RegisteredHistory.writeList(
                            new WireWriter(), register.listEntries(groupId -> differs)));
                  },
                  reply::onFailure));
        });
    server.register(
        ANNOUNCE_METHOD,
        Role.NODE,
        (request, reply) -> {
          copy.mergeEntries(RegisteredHistory.readList(request));
          reply.onSuccess(new WireWriter(0));
        });
  }

  /** Returns whether the standby of {@code site} has itself answered this process. */
  boolean hasReadRegister(SiteMap site) {
    return exchangesBySite.containsKey(site.name());
  }

  private static IntPredicate createGroupFilter(int siteIndex) {
    return groupId -> PartitionInfo.getSiteIndex(groupId) == siteIndex;
  }

  private void checkSites() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    for (SiteMap site : map.getSites()) {
      if (site.getHostName().equals(directory.getSelf().site())) {
        StandbyLayout.findStandbySite(map, site).ifPresent(standby -> checkSite(site, standby));
      }
    }
    if (!catalogs.getOwnCatalogLeader().equals(directory.getSelf().name())) {
      nextCopyNs = Long.MIN_VALUE;
    } else if (loop.getNowNs() >= nextCopyNs) {
      nextCopyNs = loop.getNowNs() + REFRESH_INTERVAL_NS;
      map.getSites().stream()
          .filter(site -> !site.isHosted() && !site.name().equals(directory.getSelf().site()))
          .forEach(this::copyRegister);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void copyRegister(SiteMap source) {
    callCatalog(
            source,
            READ_METHOD,
            new WireWriter().writeLong(catalogs.getOwnRegister().computeChecksum()))
        .thenAccept(catalogs::mergeRegister);
  }

  /** Makes one attempt at the catalog's leader, and returns the entries in its reply. */
  private CompletableFuture<List<RegisteredHistory>> callCatalog(
      SiteMap site, String method, WireWriter request) {
    NodeInfo lastLeader = catalogLeaders.get(site.name());
    return (lastLeader == null
            ? admin.findOwner(Objects.requireNonNull(directory.getMap()), site.catalog())
            : CompletableFuture.completedFuture(lastLeader))
        .thenCompose(leader -> {
          catalogLeaders.put(site.name(), leader);
          return admin.call(leader.endpoint(), method, request, RegisteredHistory::readList);
        })
        .whenComplete((entries, failure) -> {
          if (failure != null) {
            catalogLeaders.remove(site.name());
          }
        });
  }

  private void checkSite(SiteMap site, SiteMap standby) {
    timer.scheduleBy((loop.getNowNs() / CHECK_INTERVAL_NS + 1) * CHECK_INTERVAL_NS);
    IntPredicate groupFilter = createGroupFilter(site.getIndex());
    List<RegisteredHistory> claims =
        replication.listClaims().stream()
            .filter(claim -> groupFilter.test(claim.groupId()))
            .toList();
    boolean leaderless = replication.hasLeaderlessReplica(groupFilter);
    if (!directory.mayServe(site) || (claims.isEmpty() && !leaderless)) {
      return;
    }
    Exchange last = exchangesBySite.get(site.name());
    if (last == null
        || !last.standbyName().equals(standby.name())
        || last.standbyEpoch() != standby.epoch().number()
        || loop.getNowNs() - last.timeNs()
            >= (leaderless ? LEADERLESS_REFRESH_INTERVAL_NS : REFRESH_INTERVAL_NS)
        || (!claims.equals(last.claims()) && claims.stream().anyMatch(copy::isChangedBy))) {
      sendClaims(site, standby, claims);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendClaims(SiteMap site, SiteMap standby, List<RegisteredHistory> claims) {
    List<String> sitePair = List.of(site.name(), standby.name());
    if (!busySitePairs.add(sitePair)) {
      return;
    }
    callCatalog(
            standby,
            CLAIM_METHOD,
            RegisteredHistory.writeList(new WireWriter().writeVarLong(site.getIndex()), claims))
        .whenComplete((entries, failure) -> {
          busySitePairs.remove(sitePair);
          if (failure == null) {
            exchangesBySite.put(
                site.name(),
                new Exchange(standby.name(), standby.epoch().number(), loop.getNowNs(), claims));
            if (copy.mergeEntries(entries) && !claims.isEmpty()) {
              announceEntries(site, entries);
            }
          }
        });
  }

  /** A node that misses this reads the register when one of its replicas leads or has no leader. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void announceEntries(SiteMap site, List<RegisteredHistory> entries) {
    WireWriter request = RegisteredHistory.writeList(new WireWriter(), entries);
    for (NodeInfo node : site.nodes()) {
      if (!node.name().equals(directory.getSelf().name())) {
        admin.call(node.endpoint(), ANNOUNCE_METHOD, request);
      }
    }
  }
}
