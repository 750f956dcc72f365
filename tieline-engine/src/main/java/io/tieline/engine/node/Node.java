package io.tieline.engine.node;

import io.tieline.api.Application;
import io.tieline.engine.catalog.CatalogService;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.detour.DetourRouter;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.ingest.IngestService;
import io.tieline.engine.partition.FeedTokenExchange;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.VoterVersions;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.query.ParentService;
import io.tieline.engine.query.QueryService;
import io.tieline.engine.query.ReadingService;
import io.tieline.engine.recovery.EpochFence;
import io.tieline.engine.recovery.RecoveryService;
import io.tieline.engine.relay.FallbackService;
import io.tieline.engine.relay.LinkService;
import io.tieline.engine.rule.ScanService;
import io.tieline.engine.salvage.SalvageService;
import io.tieline.engine.salvage.SalvageTarget;
import io.tieline.engine.standby.StandbyService;
import io.tieline.engine.timeline.TimelineService;
import io.tieline.engine.topology.TopologyService;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.ReplicationLimits;
import io.tieline.raft.StateMachine;
import io.tieline.raft.storage.LogStore;
import io.tieline.raft.storage.WriteAheadLog;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import java.util.Objects;

/**
 * One node, as both the server and the simulator run it. Construct and use it on its event loop.
 *
 * <p>Replication starts with the first cluster map, which comes from the disk, from {@code cluster
 * init} or from a peer.
 */
public final class Node {
  /**
   * In a large site a round holds few readings, and its frames are most of a node's work. See
   * journal/frames-at-scale.md.
   */
  private static final long LARGE_SITE_ROUND_PERIOD_NS = 2 * EventLoop.ROUND_PERIOD_NS;

  private final ControlServer controlServer;
  private final DetourRouter detourRouter;
  private final ControlClient controlClient;
  private final NodeDirectory directory;
  private final EpochFence epochFence;
  private final PartitionHost partitionHost;
  private final VoterVersions voterVersions;
  private final ReplicationHost replicationHost;
  private final CatalogService catalogService;
  private final RecoveryService recoveryService;
  private final LinkService linkService;
  private final IngestRouter ingestRouter;
  private final LogStore logStore;
  private final IngestService ingestService;
  private final QueryService queryService;
  private final StandbyService standbyService;
  private final ParentService parentService;
  private final ReadingService readingService;
  private final TimelineService timelineService;
  private boolean replicating;

  public Node(EventLoop loop, Disk disk, NodeInfo self, Application application) {
    this(loop, disk, self, application, ReplicationLimits.DEFAULT);
  }

  public Node(
      EventLoop loop, Disk disk, NodeInfo self, Application application, ReplicationLimits limits) {
    controlServer = new ControlServer(loop);
    detourRouter = new DetourRouter(loop, self);
    EventLoop detourLoop = detourRouter.createLoop();
    controlClient = new ControlClient(detourLoop);
    directory = new NodeDirectory(loop, disk, self, application, controlServer, controlClient);
    epochFence = new EpochFence(loop, disk, directory);
    directory.addMapListener(() -> detourRouter.setMap(Objects.requireNonNull(directory.getMap())));
    directory.addMapListener(this::updateRoundPeriod);
    directory.addMapListener(this::startReplication);
    // With its own connections, no chunk of a segment queues in front of another request.
    HistoryService historyService =
        new HistoryService(
            loop, disk, new ControlClient(detourLoop), self.name(), directory::getMap);
    historyService.registerControlMethods(controlServer);
    partitionHost = new PartitionHost(loop, application, historyService);
    partitionHost.registerControlMethods(controlServer);
    PartitionClient partitionClient =
        new PartitionClient(
            new AdminClient(loop, controlClient, 0),
            () -> Objects.requireNonNull(directory.getMap()));
    partitionHost.setScanService(
        new ScanService(
            loop,
            controlServer,
            partitionClient,
            () -> directory.getMap() != null,
            partitionHost::findOwner));
    PartitionQueries partitionQueries = new PartitionQueries(directory, controlClient);
    queryService = new QueryService(loop, controlServer, partitionQueries, partitionHost);
    readingService = new ReadingService(loop, controlServer, partitionQueries, partitionHost);
    timelineService =
        new TimelineService(loop, self, directory, controlClient, queryService, partitionHost);
    timelineService.registerControlMethods(controlServer);
    parentService =
        new ParentService(controlServer, partitionQueries, partitionClient, partitionHost);
    voterVersions =
        new VoterVersions(partitionHost, controlServer, controlClient, directory::findEndpoint);
    partitionHost.setVoterVersions(voterVersions);
    partitionHost.setMapSupplier(directory::getMap);
    partitionHost.setServingCheck(() -> !directory.isObsolete());
    partitionHost.setFeedTokenExchange(
        new FeedTokenExchange(
            loop, partitionHost, controlServer, controlClient, directory::findEndpoint));
    logStore = new WriteAheadLog(loop, disk);
    ReplicationAddresses addresses =
        new ReplicationAddresses(loop, directory, controlServer, this::updateAddresses);
    replicationHost =
        new ReplicationHost(
            loop, self.name(), logStore, addresses::findEndpoint, this::createStateMachine, limits);
    replicationHost.setReplicaAssignment(directory::listAssignedReplicas);
    replicationHost.registerControlMethods(controlServer);
    TopologyService topologyService =
        new TopologyService(loop, disk, directory, controlServer, controlClient, partitionHost);
    catalogService =
        new CatalogService(
            loop,
            directory,
            controlServer,
            controlClient,
            replicationHost,
            partitionHost,
            topologyService::splitPartition);
    recoveryService =
        new RecoveryService(
            loop,
            disk,
            epochFence,
            directory,
            controlServer,
            controlClient,
            catalogService,
            replicationHost,
            partitionHost);
    topologyService.setRegistrationCheck(recoveryService::isRegistrationPending);
    linkService = new LinkService(detourLoop, self, directory, partitionHost);
    partitionHost.setRowTables(linkService);

    linkService.setFallbackSource(
        new FallbackService(detourLoop, directory, controlServer, partitionHost, linkService));
    linkService.setReadinessCheck(() -> getReadinessProblem().isEmpty());
    linkService.setFailedLeaderCheck(replicationHost::hasFailedAsLeader);
    linkService.start();

    standbyService =
        new StandbyService(
            detourLoop,
            disk,
            directory,
            controlServer,
            partitionHost,
            catalogService,
            replicationHost);
    ingestRouter = new IngestRouter(loop, directory);
    ingestService = new IngestService(loop, partitionHost, ingestRouter);
    AdminClient salvageAdmin =
        new AdminClient(loop, controlClient, AdminClient.DEFAULT_RETRY_TIMEOUT_NS);
    getHistoryService()
        .getFiles()
        .getInventory()
        .setLinkedFiles(logStore.getDeposedHistories()::getLinkedFileLengths);
    new SalvageService(
            disk,
            logStore.getDeposedHistories(),
            new SalvageTarget(salvageAdmin, directory, application))
        .registerControlMethods(controlServer, partitionHost, ingestService);
  }

  private void updateRoundPeriod() {
    SiteMap site = Objects.requireNonNull(directory.getMap()).findSite(directory.getSelf().site());
    replicationHost.setRoundPeriodNs(
        site != null && RelayLayout.isLarge(site)
            ? LARGE_SITE_ROUND_PERIOD_NS
            : EventLoop.ROUND_PERIOD_NS);
  }

  private void startReplication() {
    if (!replicating) {
      replicating = true;
      replicationHost.start();
    }
  }

  private void updateAddresses() {
    replicationHost.updateAddresses(directory.getSelf().endpoint());
  }

  private StateMachine createStateMachine(Replica replica) {
    return PartitionInfo.isCatalog(replica.getGroupId())
        ? catalogService.createStateMachine(replica)
        : partitionHost.createStateMachine(replica);
  }

  /** Returns why the node is not ready; empty if it is. */
  public String getReadinessProblem() {
    return catalogService.getReadinessProblem();
  }

  /**
   * Hands over every group that this node leads, so that stopping it causes no failover. {@code
   * callback} runs when that is done, or after 3 s.
   */
  public void prepareShutdown(Runnable callback) {
    voterVersions.markStopping();
    catalogService.prepareShutdown(callback);
  }

  public ControlServer getControlServer() {
    return controlServer;
  }

  public ControlClient getControlClient() {
    return controlClient;
  }

  public DetourRouter getDetourRouter() {
    return detourRouter;
  }

  public NodeDirectory getDirectory() {
    return directory;
  }

  public PartitionHost getPartitionHost() {
    return partitionHost;
  }

  public HistoryService getHistoryService() {
    return partitionHost.getHistoryService();
  }

  public ReplicationHost getReplicationHost() {
    return replicationHost;
  }

  public EpochFence getEpochFence() {
    return epochFence;
  }

  public RecoveryService getRecoveryService() {
    return recoveryService;
  }

  public LinkService getLinkService() {
    return linkService;
  }

  public StandbyService getStandbyService() {
    return standbyService;
  }

  public QueryService getQueryService() {
    return queryService;
  }

  public ParentService getParentService() {
    return parentService;
  }

  public TimelineService getTimelineService() {
    return timelineService;
  }

  public ReadingService getReadingService() {
    return readingService;
  }

  public LogStore getLogStore() {
    return logStore;
  }

  public IngestService getIngestService() {
    return ingestService;
  }

  public IngestRouter getIngestRouter() {
    return ingestRouter;
  }
}
