package io.tieline.engine.catalog;

import io.tieline.api.Application;
import io.tieline.engine.catalog.balance.SiteController;
import io.tieline.engine.catalog.balance.SplitPolicy;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.catalog.directory.ProofWaiter;
import io.tieline.engine.catalog.lookup.LookupService;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PublishedVersion;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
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
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in administering one site: its replica of the catalog, if it has one, the site's
 * controller and look-ups.
 */
final class SiteCatalog implements SiteController.Catalog {
  private static final int MAX_SETTINGS_BYTES = 64 << 10;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final ReplicationHost replication;
  private final ProofWaiter proofWaiter;
  private final Application application;
  private final String siteName;
  private @Nullable CatalogStateMachine catalog;

  SiteCatalog(
      EventLoop loop,
      NodeDirectory directory,
      String siteName,
      ControlServer server,
      ControlClient control,
      ReplicationHost replication,
      PartitionHost partitions,
      SplitPolicy.Splitter splitter) {
    this.loop = loop;
    this.directory = directory;
    this.replication = replication;
    application = partitions.getApplication();
    proofWaiter = new ProofWaiter(loop);
    this.siteName = siteName;
    new EpochMaintainer(loop, directory, siteName, this);
    new SettingsRestorer(loop, directory, () -> catalog);
    new LookupService(
        loop, directory, siteName, server, control, replication, partitions, proofWaiter);
    new SiteController(loop, directory, server, control, replication, this, splitter);
    server.register(AdminMethods.TAKE_OVER_SITE, Role.ADMIN, this::handleTakeover);
    server.register(AdminMethods.CREATE_GROUPS, Role.ADMIN, this::handleCreateGroups);
    server.register(
        AdminMethods.READ_CATALOG,
        Role.ADMIN,
        (request, reply) ->
            readCurrentSite(
                reply, site -> reply.onSuccess(MapCodec.writeSite(new WireWriter(), site))));
    server.register(
        AdminMethods.UPDATE_CATALOG,
        Role.ADMIN,
        (request, reply) -> proposeUpdate(SiteMapDelta.read(request), reply));
    server.register(AdminMethods.CHANGE_SETTINGS, Role.ADMIN, this::handleChangeSettings);
    server.register(AdminMethods.CHECK_TOPOLOGY, Role.NODE, this::handleCheckTopology);
    server.register(
        AdminMethods.READ_TOPOLOGY_VERSION,
        Role.INGEST,
        (request, reply) ->
            readCurrentSite(
                reply,
                site -> reply.onSuccess(PublishedVersion.forSite(site).write(new WireWriter()))));
    registerArchiveMethods(server);
  }

  private void registerArchiveMethods(ControlServer server) {
    server.register(
        AdminMethods.WRITE_ARCHIVE,
        Role.ADMIN,
        (request, reply) -> {
          if (catalog == null) {
            reply.onFailure(describeNotLeader());
          } else {
            catalog.proposeArchiveRecord(ArchiveKey.read(request), request.readBytes(), reply);
          }
        });
    server.register(
        AdminMethods.LIST_ARCHIVE,
        Role.ADMIN,
        (request, reply) ->
            readCurrentSite(
                reply,
                site ->
                    reply.onSuccess(
                        Objects.requireNonNull(catalog).getArchive().writeKeys(new WireWriter()))));
    server.register(
        AdminMethods.READ_ARCHIVE,
        Role.ADMIN,
        (request, reply) -> {
          ArchiveKey key = ArchiveKey.read(request);
          byte[] bytes = catalog == null ? null : catalog.getArchive().findRecord(key);
          if (bytes == null) {
            reply.onFailure("this node has no such record of topology change " + key.version());
          } else {
            reply.onSuccess(new WireWriter().writeBytes(bytes));
          }
        });
  }

  /** Implements {@link CatalogService#writeSeed}. */
  void writeSeed(long pendingSeedId, ControlCallback reply, Consumer<WireWriter> handler) {
    readCurrentSite(
        reply,
        site -> {
          if (pendingSeedId == 0 || pendingSeedId == site.epoch().getPendingSeedId()) {
            handler.accept(Objects.requireNonNull(catalog).getSeed());
          } else {
            reply.onFailure("the move of site " + siteName + " is not pending");
          }
        });
  }

  String getLeaderName() {
    return catalog == null ? "" : catalog.getReplica().getLeaderName();
  }

  /** Implements {@link CatalogService#proveOwnCatalog}. */
  void proveLeadership(Consumer<Boolean> callback) {
    readCurrentSite(
        ControlCallback.of(ignored -> {}, message -> callback.accept(false)),
        site -> {
          Objects.requireNonNull(catalog).publishCommittedMaps(false);
          callback.accept(true);
        });
  }

  /** Implements {@link CatalogService#getOwnRegister}. */
  HistoryRegister getRegister() {
    return catalog == null ? new HistoryRegister() : catalog.getRegister();
  }

  /** Implements {@link CatalogService#commitClaims}. */
  void commitClaims(List<RegisteredHistory> claims, ControlCallback reply) {
    readCurrentSite(
        reply,
        site -> {
          List<RegisteredHistory> changes =
              claims.stream().filter(getRegister()::isChangedBy).toList();
          if (changes.isEmpty()) {
            reply.onSuccess(new WireWriter(0));
          } else {
            Objects.requireNonNull(catalog).proposeHistories(changes, true, reply);
          }
        });
  }

  /** Implements {@link CatalogService#mergeRegister}. */
  void mergeRegister(List<RegisteredHistory> entries) {
    List<RegisteredHistory> newerEntries = getRegister().selectNewerEntries(entries);
    if (catalog != null && !newerEntries.isEmpty()) {
      catalog.proposeHistories(
          newerEntries, false, ControlCallback.of(ignored -> {}, message -> {}));
    }
  }

  /** Creates the state machine of the group with number 0. */
  StateMachine createStateMachine(Replica replica) {
    catalog = new CatalogStateMachine(loop, replica, directory);
    return catalog;
  }

  @Override
  public @Nullable SiteMap findLeaderSite() {
    return catalog == null ? null : catalog.findLeaderSite();
  }

  @Override
  public void proposeUpdate(SiteMapDelta delta, ControlCallback reply) {
    SiteMap site = findLeaderSite();
    if (catalog == null || site == null) {
      reply.onFailure(describeNotLeader());
      return;
    }
    SiteMap updated = delta.baseVersion() == site.version() ? delta.applyTo(site) : null;
    String problem =
        updated == null
            ? "the catalog changed after version " + delta.baseVersion()
            : findInconsistency(site, updated);
    if (updated != null
        && problem.isEmpty()
        && !updated.settings().changes().equals(site.settings().changes())) {
      problem = "settings change only through " + AdminMethods.CHANGE_SETTINGS;
    }
    if (problem.isEmpty()) {
      catalog.proposeUpdate(delta, reply);
    } else {
      reply.onFailure(problem);
    }
  }

  private static String findInconsistency(SiteMap site, SiteMap updated) {
    if (!updated.name().equals(site.name()) || updated.catalog().id() != site.catalog().id()) {
      return "this is the catalog of site " + site.name() + ", not of " + updated.name();
    }
    List<String> nodeNames = updated.nodes().stream().map(node -> node.name()).toList();
    for (PartitionInfo group : updated.listGroups()) {
      if (PartitionInfo.getSiteIndex(group.id()) != site.getIndex()
          || !nodeNames.containsAll(group.replicas())) {
        return "group "
            + group.id()
            + " with the replicas "
            + group.replicas()
            + " is not inside site "
            + site.name();
      }
    }
    return "";
  }

  private void handleChangeSettings(WireReader request, ControlCallback reply) {
    Map<String, String> values = MapCodec.readEntries(request, WireReader::readString);
    long knownRevision = request.readVarInt();
    readCurrentSite(
        reply,
        site -> {
          ClusterMap map = Objects.requireNonNull(directory.getMap()).withSite(site);
          if (!directory.mayServe(site)) {
            reply.onFailure("site " + siteName + " is unconfirmed; see 'tieline cluster status'");
            return;
          }
          String problem = findSettingsProblem(map.getSettings(), values);
          if (!problem.isEmpty()) {
            reply.onSuccess(new WireWriter().writeString(problem));
            return;
          }
          long revision = Math.max(knownRevision, map.getHighestChangeRevision()) + 1;
          SiteMap changed =
              site.withSettings(site.settings().withValues(values, revision))
                  .withVersion(site.version() + 1);
          Objects.requireNonNull(catalog)
              .proposeUpdate(
                  SiteMapDelta.create(site, changed),
                  ControlCallback.of(
                      ignored ->
                          reply.onSuccess(
                              MapCodec.writeSite(new WireWriter().writeString(""), changed)),
                      reply::onFailure));
        });
  }

  private String findSettingsProblem(ClusterSettings settings, Map<String, String> values) {
    try {
      ClusterSettings changed = settings.withValues(values);
      int length =
          MapCodec.writeEntries(
                  new WireWriter(), changed.applicationSettings(), WireWriter::writeString)
              .getLength();
      return length > MAX_SETTINGS_BYTES
          ? "the application settings have " + length + " bytes; the limit is " + MAX_SETTINGS_BYTES
          : settings
              .withApplicationSettings(AcceptedSettings.omitRefusedKeys(application, settings))
              .withValues(values)
              .findApplicationProblem(application);
    } catch (IllegalArgumentException exception) {
      return String.valueOf(exception.getMessage());
    }
  }

  private void handleTakeover(WireReader request, ControlCallback reply) {
    SiteMap successor = MapCodec.readSite(request);
    SiteMap known = directory.findSite(successor.name());
    if (catalog == null || findLeaderSite() == null) {
      reply.onFailure(describeNotLeader());
    } else if (known == null
        || !successor.epoch().hostSite().equals(siteName)
        || !findInconsistency(known, successor).isEmpty()) {
      reply.onFailure("the map does not place site " + successor.name() + " in site " + siteName);
    } else if (known.epoch().number() >= successor.epoch().number()) {
      reply.onSuccess(
          new WireWriter().writeBoolean(known.epoch().seedId() == successor.epoch().seedId()));
    } else {
      catalog.proposeTakeover(successor, reply);
    }
  }

  private void handleCreateGroups(WireReader request, ControlCallback reply) {
    ClusterMap map = directory.getMap();
    SiteMap site = directory.findSite(siteName);
    if (map == null
        || site == null
        || map.getSettings().clusterId() != request.readLong()
        || site.version() < request.readVarLong()) {
      reply.onFailure(
          "node "
              + directory.getSelf().name()
              + " does not have this cluster's map, or has an old version");
      return;
    }
    // A loaded site's listed groups exist, and an empty replica must get its state from them.
    for (PartitionInfo group : site.isLoaded() ? site.reservedPartitions() : site.listGroups()) {
      if (group.replicas().contains(directory.getSelf().name())) {
        replication.createGroup(group.id(), group.replicas(), site.epoch().number());
      }
    }
    reply.onSuccess(new WireWriter(0));
  }

  private void handleCheckTopology(WireReader request, ControlCallback reply) {
    long topologyVersion = request.readVarLong();
    readCurrentSite(
        reply,
        site -> {
          if (site.topologyStable() && site.topologyVersion() == topologyVersion) {
            reply.onSuccess(new WireWriter(0));
          } else {
            reply.onFailure("topology version " + topologyVersion + " is not the stable one");
          }
        });
  }

  /** Gives {@code handler} a map that is at least as new as this call, or fails {@code reply}. */
  private void readCurrentSite(ControlCallback reply, Consumer<SiteMap> handler) {
    proofWaiter.waitForProofs(
        catalog == null ? List.of() : List.of(catalog.getReplica()),
        proven -> {
          SiteMap site = findLeaderSite();
          if (proven.isEmpty() || site == null) {
            reply.onFailure(describeNotLeader());
          } else {
            handler.accept(site);
          }
        });
  }

  private String describeNotLeader() {
    return "node " + directory.getSelf().name() + " does not lead the catalog";
  }
}
