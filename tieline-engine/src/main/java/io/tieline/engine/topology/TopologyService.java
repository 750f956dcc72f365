package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.AncestorQuery;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.partition.replica.ExportedStates;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.AncestorSelector;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.client.SiteProbe;
import io.tieline.engine.topology.client.TopologyMethods;
import io.tieline.engine.topology.commit.ArchiveCopier;
import io.tieline.engine.topology.commit.CoordinatorHost;
import io.tieline.engine.topology.commit.ExportReleaser;
import io.tieline.engine.topology.commit.GrowthLimits;
import io.tieline.engine.topology.commit.MapSizeLimiter;
import io.tieline.engine.topology.commit.PhaseWaiter;
import io.tieline.engine.topology.commit.ProofTransfer;
import io.tieline.engine.topology.commit.StandbyLagMonitor;
import io.tieline.engine.topology.commit.StateExporter;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ActorRemoval;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * A node's part in topology changes. For each partition that it owns, it answers reads and exports,
 * coordinates a committed change, and repairs links after a cut.
 */
public final class TopologyService {

  /** A page with this many source ids takes a few milliseconds. */
  private static final int MAX_PAGE_WEIGHT = 16_384;

  private interface OwnerHandler {
    void writeReply(int partitionId, PartitionState state, WireReader request, WireWriter reply);
  }

  private interface AsyncOwnerHandler {
    CompletableFuture<WireWriter> createReply(
        int partitionId, PartitionState state, WireReader request);
  }

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final PartitionHost host;
  private final AdminClient admin;
  private final PartitionClient partitions;
  private final Timer checkTimer;
  private final LinkRepairer repairer;
  private final Reconciler reconciler;
  private final PartitionVerifier verifier;
  private final ArchiveCopier archiveCopier;
  private final ExportReleaser exportReleaser;
  private final ChangeWatchdog watchdog;
  private final MapSizeLimiter mapSizeLimiter;
  private final PhaseWaiter phaseWaiter;
  private final StandbyLagMonitor standbyLags;
  private final StateExporter exporter;

  private final CoordinatorHost coordinators;
  private boolean splitting;

  public TopologyService(
      EventLoop loop,
      Disk disk,
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      PartitionHost host) {
    this.loop = loop;
    this.directory = directory;
    this.host = host;
    admin = new AdminClient(loop, control, AdminClient.DEFAULT_RETRY_TIMEOUT_NS);
    partitions = new PartitionClient(admin, this::getMap);
    AdminClient probingAdmin = admin.withRetryTimeout(PartitionClient.PROBE_TIMEOUT_NS);
    repairer = new LinkRepairer(loop, directory, host, probingAdmin);
    reconciler = new Reconciler(loop, directory, server, host, partitions);
    verifier = new PartitionVerifier(loop, directory, host, admin);
    archiveCopier = new ArchiveCopier(loop, directory, host, probingAdmin);
    exportReleaser = new ExportReleaser(loop, host, partitions);
    watchdog = new ChangeWatchdog(loop, directory, host, probingAdmin);
    mapSizeLimiter = new MapSizeLimiter(directory, host, admin);
    host.setTopologyProblemFinder(this::findProblem);
    checkTimer = loop.createTimer(this::checkPartitions);
    Runnable requestCheck = () -> checkTimer.scheduleBy(loop.getNowNs());
    directory.addMapListener(requestCheck);
    host.addOwnershipListener(partitionId -> requestCheck.run());
    host.setChangeListener(requestCheck);
    phaseWaiter = new PhaseWaiter(loop, host);
    standbyLags = new StandbyLagMonitor(disk, directory, host, admin);
    exporter = new StateExporter(loop, host, standbyLags);
    registerWaitingMethod(
        server,
        TopologyMethods.STATUS_METHOD,
        arrivalNs ->
            (partitionId, state, request) ->
                CompletableFuture.completedFuture(
                    state.getChange().getStatus().write(new WireWriter())));
    registerWaitingMethod(
        server,
        StateExporter.EXPORT_METHOD,
        arrivalNs ->
            (partitionId, state, request) ->
                exporter.exportChunk(partitionId, state, request, arrivalNs));
    coordinators = new CoordinatorHost(host, partitions, phaseWaiter);
    registerWaitingMethod(
        server, CoordinatorHost.COMPLETE_SITE_METHOD, _ -> coordinators::completeSite);
    registerAsyncMethod(server, CoordinatorHost.ACTIVATE_METHOD, coordinators::activateEdit);
    server.register(
        TopologyMethods.SUBMIT_ALL_METHOD,
        Role.ADMIN,
        (request, reply) ->
            submitCommands(
                request.readVarInt(), request.readList(WireReader::readBytes).iterator(), reply));
    registerWaitingMethod(server, StateExporter.PREFETCH_METHOD, _ -> exporter::prefetchReadings);
    registerWaitingMethod(server, StateExporter.CHECK_METHOD, _ -> exporter::checkExport);
    GrowthLimits growthLimits = new GrowthLimits(loop, host);
    registerMethod(
        server,
        GrowthLimits.CHECK_METHOD,
        (partitionId, state, request, _) -> growthLimits.checkLimits(partitionId, state, request));
    registerMethod(
        server,
        TopologyMethods.PROGRESS_METHOD,
        (partitionId, state, request, reply) -> state.getChange().getProgress().write(reply));
    registerMethod(
        server,
        TopologyMethods.LIST_EXPORTS_METHOD,
        (partitionId, state, request, reply) ->
            reply.writeList(
                state.getChange().getRetainedExports().listKeys(),
                (writer, key) -> key.write(writer)));
    registerMethod(
        server,
        TopologyMethods.READ_EXPORT_METHOD,
        (partitionId, state, request, reply) ->
            reply.writeBytes(
                Objects.requireNonNullElse(
                    state.getChange().getRetainedExports().findRecord(ArchiveKey.read(request)),
                    new byte[0])));
    registerMethod(server, TopologyMethods.READ_METHOD, this::writeTopology);
    registerMethod(server, TopologyMethods.REFERENCES_METHOD, TopologyService::writeReferences);
    registerMethod(server, TopologyMethods.ANCESTORS_METHOD, TopologyService::writeAncestors);
    registerMethod(
        server,
        ChangeWatchdog.HEARTBEAT_METHOD,
        (partitionId, state, request, reply) ->
            watchdog.recordHeartbeat(partitionId, ChangeStatus.read(request)));
    ProofTransfer.registerMethods(server, host);
    server.register(
        ActorRemoval.LIST_METHOD,
        Role.INGEST,
        (request, reply) ->
            RemovalLister.handleRequest(probingAdmin, directory.getMap(), request, reply));
    server.register(TopologyMethods.PROBE_METHOD, Role.ADMIN, this::handleProbe);
  }

  /** A partition stays unverified while {@code isPending} accepts its id. */
  public void setRegistrationCheck(IntPredicate isPending) {
    verifier.isRegistrationPending = isPending;
  }

  private ClusterMap getMap() {
    return Objects.requireNonNull(directory.getMap());
  }

  private String findProblem(int partitionId) {
    if (!host.withholdsState(partitionId)) {
      return watchdog.findProblem(partitionId);
    }
    String cause = reconciler.findFailure(partitionId);
    if (!verifier.listUnreachableSites().isEmpty()) {
      cause =
          "waiting for the sites "
              + verifier.listUnreachableSites()
              + ". Reconnect them, take them over, or run 'tieline cluster skip-verification "
              + getMap().getHomeSite(partitionId).name()
              + "'";
    }
    return "unverified: it may have lost a topology change, and does not serve; "
        + (cause.isEmpty() ? "waiting until no site has a change in progress" : cause);
  }

  private void handleProbe(WireReader request, ControlCallback reply) {
    ClusterMap map = directory.getMap();
    if (host.findOwnedState(request.readVarInt()) == null || map == null) {
      reply.onFailure("this node does not own the partition");
      return;
    }
    SiteProbe.probeSite(admin, map, request.readIndex(map.getSites().size()))
        .whenComplete((owner, failure) -> {
          if (failure == null) {
            reply.onSuccess(new WireWriter(0));
          } else {
            reply.onFailure("this node cannot reach the site");
          }
        });
  }

  /** Starts to split a partition of this site, unless this node is already splitting one. */
  public void splitPartition(int partitionId, int partCount) {
    ClusterMap map = directory.getMap();
    if (splitting || map == null || map.findPartition(partitionId) == null) {
      return;
    }
    splitting = true;
    loop.getLog()
        .logInfo(
            "splitting partition "
                + partitionId
                + " into "
                + partCount
                + " parts because of its load");
    new PartitionSplitter(admin, map, message -> {})
        .splitPartition(partitionId, partCount)
        .whenComplete((site, failure) -> {
          splitting = false;
          if (failure != null) {
            loop.getLog()
                .logWarning(
                    "could not split partition "
                        + partitionId
                        + ": "
                        + AdminClient.unwrapFailure(failure).getMessage());
          }
        });
  }

  private void submitCommands(int partitionId, Iterator<byte[]> commands, ControlCallback reply) {
    if (!commands.hasNext()) {
      reply.onSuccess(new WireWriter(0));
      return;
    }
    // A command completes inside the apply of its entry, which must not propose another.
    Timer next = loop.createTimer(() -> submitCommands(partitionId, commands, reply));
    host.submitCommand(
        partitionId,
        commands.next(),
        ControlCallback.of(ignored -> next.scheduleBy(loop.getNowNs()), reply::onFailure));
  }

  private void registerMethod(ControlServer server, String method, OwnerHandler handler) {
    registerAsyncMethod(
        server,
        method,
        (partitionId, state, arguments) -> {
          WireWriter body = new WireWriter();
          handler.writeReply(partitionId, state, arguments, body);
          return CompletableFuture.completedFuture(body);
        });
  }

  private void registerAsyncMethod(ControlServer server, String method, AsyncOwnerHandler handler) {
    server.register(
        method,
        Role.ADMIN,
        (request, reply) -> handleRequest(request.readVarInt(), request, reply, handler));
  }

  /**
   * Registers a method whose arguments start with the status for which it waits. {@code
   * handlerFactory} gets the time at which a request arrived.
   */
  private void registerWaitingMethod(
      ControlServer server, String method, LongFunction<AsyncOwnerHandler> handlerFactory) {
    server.register(
        method,
        Role.ADMIN,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          byte[] arguments = request.readRaw(request.getRemaining());
          long arrivalNs = loop.getNowNs();
          phaseWaiter.waitForPhase(
              partitionId,
              ChangeStatus.read(new WireReader(arguments)),
              () ->
                  handleRequest(
                      partitionId,
                      new WireReader(arguments),
                      reply,
                      handlerFactory.apply(arrivalNs)));
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void handleRequest(
      int partitionId, WireReader request, ControlCallback reply, AsyncOwnerHandler handler) {
    PartitionState state = host.findOwnedState(partitionId);
    if (state == null) {
      reply.onFailure("this node does not own partition " + partitionId);
      return;
    }
    try {
      handler
          .createReply(partitionId, state, request)
          .whenComplete((body, failure) -> {
            if (failure == null) {
              reply.onSuccess(body);
            } else {
              reply.onFailure(String.valueOf(AdminClient.unwrapFailure(failure).getMessage()));
            }
          });
    } catch (IllegalArgumentException | MalformedDataException exception) {
      reply.onFailure(String.valueOf(exception.getMessage()));
    }
  }

  private static void writeAncestors(
      int partitionId, PartitionState state, WireReader request, WireWriter reply) {
    ActorGraph graph = Objects.requireNonNull(state.getGraph());
    List<ActorAddress> actors =
        AncestorSelector.selectActors(graph, partitionId, AncestorQuery.read(request));
    if (actors != null) {
      state.getChange().getStatus().write(reply).writeVarLong(graph.getNewestVersion());
      state.describeAncestors(actors).write(reply);
    }
  }

  private static void writeReferences(
      int partitionId, PartitionState state, WireReader request, WireWriter reply) {
    ActorGraph graph = Objects.requireNonNull(state.getGraph());
    for (ActorAddress actor : request.readList(MapCodec::readAddress)) {
      ExportedStates.findReference(graph, partitionId, actor).write(reply);
    }
  }

  private void writeTopology(
      int partitionId, PartitionState state, WireReader request, WireWriter reply) {
    WireWriter topology =
        state
            .describeTopology(
                TopologyQuery.read(request),
                request.readVarInt(),
                loop.varyConstant(MAX_PAGE_WEIGHT, 16, 256))
            .write(new WireWriter());
    int offset = Math.min(request.readVarInt(), topology.getLength());
    state
        .getChange()
        .getStatus()
        .write(reply)
        .writeVarLong(Objects.requireNonNull(state.getGraph()).getNewestVersion())
        .writeVarLong(state.countTopologyPositions())
        .writeVarLong(topology.getLength())
        .writeRaw(
            topology.getArray(),
            offset,
            Math.min(2 * ChangeCommands.CHUNK_BYTES, topology.getLength() - offset));
  }

  private void checkPartitions() {
    repairer.requestProbe();
    reconciler.checkPartitions();
    verifier.checkPartitions();
    archiveCopier.checkSites();
    exportReleaser.scheduleCheck();
    standbyLags.schedulePoll();
    exporter.releaseReadings();
    watchdog.checkPartitions();
    mapSizeLimiter.checkMap();
    phaseWaiter.checkRequests();

    coordinators.checkPartitions();
  }
}
