package io.tieline.engine.partition;

import io.tieline.api.ActorAddress;
import io.tieline.api.Application;
import io.tieline.engine.history.HistoryService;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.history.SourceSample;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.explain.Explainer;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.InputList;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.replica.ApplicationArchive;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.recorder.Recorder;
import io.tieline.engine.rule.RuleEvaluator;
import io.tieline.engine.rule.RuleMethods;
import io.tieline.engine.rule.ScanService;
import io.tieline.engine.rule.WebhookSender;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.cluster.AcceptedSettings;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.protocol.link.HeldVersion;
import io.tieline.protocol.link.OwnedTables;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.RowTables;
import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data partitions of one node. Every method runs on the node's event loop. */
public final class PartitionHost implements OwnedTables, IngestTargets, RuleMethods.Host {

  @Nullable FeedTokenExchange tokenExchange;
  BooleanSupplier servingCheck = () -> true;

  Consumer<Throwable> failureListener = failure -> {};
  ApplicationArchive applicationArchive = ApplicationArchive.EMPTY;
  long divergenceCount;

  /** The settings with which this node's version last ran in one of its partitions. */
  volatile Map<String, String> lastAcceptedSettings = Map.of();

  private final EventLoop loop;
  private final Application application;
  private final HistoryService historyService;
  private final Map<Integer, Partition> partitions = new TreeMap<>();
  private final List<IntConsumer> ownershipListeners = new ArrayList<>();
  private @Nullable RowTables rowTables;
  private @Nullable ScanService scanService;
  private @Nullable VoterVersions voterVersions;
  private Supplier<@Nullable ClusterMap> mapSupplier = () -> null;
  private Runnable changeListener = () -> {};
  private IntFunction<String> topologyProblemFinder = partitionId -> "";
  private WebhookSender webhookSender =
      (rule, command, callback) -> {
        throw new IllegalStateException("setWebhookSender must be called before a rule is armed");
      };

  public PartitionHost(EventLoop loop, Application application, HistoryService historyService) {
    this.loop = loop;
    this.historyService = historyService;
    this.application = application;
  }

  /** Sets where owners read their remote inputs. Call it before replication starts. */
  public void setRowTables(RowTables rowTables) {
    this.rowTables = rowTables;
  }

  /** Call it before replication starts. */
  public void setVoterVersions(VoterVersions voterVersions) {
    this.voterVersions = voterVersions;
  }

  /** Sets the source of the map, whose settings the owners copy into their logs. */
  public void setMapSupplier(Supplier<@Nullable ClusterMap> mapSupplier) {
    this.mapSupplier = mapSupplier;
  }

  /** Call it before replication starts. */
  public void setApplicationArchive(ApplicationArchive applicationArchive) {
    this.applicationArchive = applicationArchive;
  }

  /** Sets what must be true before any partition is served. */
  public void setServingCheck(BooleanSupplier servingCheck) {
    this.servingCheck = servingCheck;
  }

  /** Returns an empty state that belongs to no replica. */
  public PartitionState createState() {
    return new PartitionState(application);
  }

  /** Calls {@link PartitionState#reuseTables} on this node's replica, if there is one. */
  public void reuseTables(int partitionId, PartitionState other) {
    Partition partition = partitions.get(partitionId);
    if (partition != null) {
      partition.reuseTables(other);
    }
  }

  /**
   * Records that the last owner time of a partition that has just moved here was logged at {@code
   * timeNs}.
   */
  public void recordHandover(int partitionId, long timeNs) {
    Partition partition = partitions.get(partitionId);
    if (partition != null) {
      partition.ownerTime.recordHandover(timeNs);
    }
  }

  /** Sets what receives each exception that stops a replica, and each divergence. */
  public void setFailureListener(Consumer<Throwable> failureListener) {
    this.failureListener = failureListener;
  }

  /** Returns how often a follower's replay has differed from its owner's checkpoint. */
  public long getDivergenceCount() {
    return divergenceCount;
  }

  public Application getApplication() {
    return application;
  }

  /**
   * Returns the application settings that this node's version uses for {@code requested}. Any
   * thread may call it.
   */
  public Map<String, String> selectAcceptedSettings(ClusterSettings requested) {
    return AcceptedSettings.revertRefusedKeys(application, requested, lastAcceptedSettings);
  }

  Map<String, String> getRequestedSettings() {
    ClusterMap map = getMap();
    return map == null ? Map.of() : map.getSettings().applicationSettings();
  }

  @Nullable ClusterMap getMap() {
    return mapSupplier.get();
  }

  VoterVersions getVoterVersions() {
    return Objects.requireNonNull(
        voterVersions, "setVoterVersions must be called before a replica leads");
  }

  /**
   * Returns the application's version if this node's replica could own the partition; otherwise an
   * empty string.
   */
  String findUsableVersion(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null
            || partition.isStopped()
            || !partition.getRunner().findSettingsProblem().isEmpty()
        ? ""
        : VoterVersions.describeVersion(partition.getRunner().versioned);
  }

  @Nullable VersionedState findVersionedState(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.getRunner().versioned;
  }

  @Nullable ActiveApplication findActiveApplication(int partitionId) {
    Partition partition = partitions.get(partitionId);
    ActorGraph graph = partition == null ? null : partition.getGraph();
    return graph == null
        ? null
        : new ActiveApplication(findActiveVersion(partitionId), graph.getSettings());
  }

  /** Returns the application version that the partition's log names; empty if there is none. */
  public String findActiveVersion(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? "" : partition.getRunner().versioned.getActiveVersion();
  }

  /**
   * Returns why the application keeps this node's replica from serving; otherwise an empty string.
   */
  public String findApplicationProblem(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? "" : partition.getRunner().describeProblem();
  }

  public void setFeedTokenExchange(FeedTokenExchange tokenExchange) {
    this.tokenExchange = tokenExchange;
  }

  /** Sets how rules confirm their holds. Call it before replication starts. */
  public void setScanService(ScanService scanService) {
    this.scanService = scanService;
  }

  ScanService getScanService() {
    return Objects.requireNonNull(scanService, "setScanService must be called before a rule holds");
  }

  /** Sets how armed rules send their commands. Call it before replication starts. */
  public void setWebhookSender(WebhookSender webhookSender) {
    this.webhookSender = webhookSender;
  }

  /**
   * Sets what runs when a partition that this node leads has applied a step of a topology change.
   */
  public void setChangeListener(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  void notifyChangeListener() {
    changeListener.run();
  }

  /** Returns whether actors may be moving to or from a partition that this node owns. */
  public boolean isChanging(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition != null && partition.isChanging();
  }

  /** Returns the coverage of a reply from the present state of a partition that this node owns. */
  @Override
  public PartitionCoverage createCoverage(int partitionId) {
    ClusterMap map = getMap();
    PartitionState state = findOwnedState(partitionId);
    if (map != null && state != null && !withholdsState(partitionId)) {
      return PartitionCoverage.create(map, partitionId, state.getChange().getVersions());
    }
    PartitionCoverage coverage = new PartitionCoverage();
    coverage.markOutdated(partitionId);
    return coverage;
  }

  private boolean isProvenOwner(int partitionId) {
    PartitionOwner owner = findOwner(partitionId);
    return owner != null && owner.hasCurrentProof();
  }

  /**
   * Returns whether this node's replica may have lost a topology change, and must answer no read.
   */
  public boolean withholdsState(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition != null && partition.withholdsState();
  }

  /** Sets what describes the topology problem of an owned partition. */
  public void setTopologyProblemFinder(IntFunction<String> finder) {
    topologyProblemFinder = finder;
  }

  /**
   * Returns why the topology of a partition that this node owns needs an operator's attention;
   * otherwise an empty string.
   */
  public String findTopologyProblem(int partitionId) {
    return findOwnedState(partitionId) == null ? "" : topologyProblemFinder.apply(partitionId);
  }

  @Override
  public List<SiteLink> listSiteLinks(int partitionId) {
    return Objects.requireNonNull(findOwnedState(partitionId)).getChange().getSiteLinks();
  }

  /** Returns the state of a partition that this node owns; otherwise null. */
  public @Nullable PartitionState findOwnedState(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.findOwnedState();
  }

  /**
   * Writes the committed state of a partition, and returns that state; null if this node is not its
   * proven owner.
   *
   * @param pendingSeedId 0, or the planned move for which the partition must be suspended instead
   */
  public @Nullable PartitionState writeCheckpoint(
      int partitionId, long pendingSeedId, WireWriter output) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.writeCheckpoint(pendingSeedId, output);
  }

  /**
   * Like {@link #writeCheckpoint} on any replica, whose state may lack committed entries. Returns
   * null unless the partition's active application has computed that state.
   */
  public @Nullable PartitionState writeAppliedState(int partitionId, WireWriter output) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.writeAppliedState(output);
  }

  /**
   * Returns the time since the owner time of the state that {@link #writeCheckpoint} has just
   * written.
   */
  public long estimateCheckpointAgeMs(int partitionId) {
    Partition partition = Objects.requireNonNull(partitions.get(partitionId));
    ActorGraph graph = partition.getGraph();
    return graph == null ? 0 : partition.estimateElapsedMs(graph);
  }

  private List<ActorAddress> listSourceAddresses(int partitionId, int handle) {
    ActorGraph graph =
        Objects.requireNonNull(Objects.requireNonNull(partitions.get(partitionId)).getGraph());
    return List.of(
        graph.getSourceAddress(handle),
        graph.getViews().getNode(graph.getSources().getView(handle)).address());
  }

  /** Returns the heap that the sources of this node's replica take; 0 without one. */
  public long countTableBytes(int partitionId) {
    Partition partition = partitions.get(partitionId);
    ActorGraph graph = partition == null ? null : partition.getGraph();
    return graph == null ? 0 : graph.getSources().countMinHeapBytes();
  }

  /** Returns the number of removed sources in the tables of all replicas on this node. */
  public long countTombstones() {
    return partitions.values().stream()
        .map(Partition::getGraph)
        .mapToLong(graph -> graph == null ? 0 : graph.getSources().getTombstoneCount())
        .sum();
  }

  /** Proposes to activate the sealed edit of a partition, if this node owns it. */
  public void activateChange(int partitionId) {
    Partition partition = partitions.get(partitionId);
    if (partition != null) {
      partition.activateChange();
    }
  }

  WebhookSender getWebhookSender() {
    return webhookSender;
  }

  public void registerControlMethods(ControlServer server) {
    SourceSample.registerMethod(server, historyService, this::listSourceAddresses);
    FeedMethods.registerMethods(server, this);
    RuleMethods.registerMethods(server, this);
    server.register(
        PartitionClient.SUBMIT_METHOD,
        Role.ADMIN,
        (request, reply) -> submitCommand(request.readVarInt(), request.readBytes(), reply));
    server.register(
        Explainer.INPUTS_METHOD,
        Role.VIEWER,
        (request, reply) -> {
          ActorIndex index = findActorIndex(request.readVarInt());
          InputList inputs =
              index == null
                  ? null
                  : index.listInputs(MapCodec.readAddress(request), request.readVarInt());
          if (inputs == null) {
            reply.onFailure("no joined replica has it");
          } else {
            reply.onSuccess(inputs.write(new WireWriter()));
          }
        });
    server.register(
        Explainer.EXPLAIN_METHOD,
        Role.VIEWER,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          Explanation explanation = explain(partitionId, MapCodec.readAddress(request));
          if (explanation == null) {
            String problem = findApplicationProblem(partitionId);
            reply.onFailure(problem.isEmpty() ? "not the owner" : problem);
          } else {
            reply.onSuccess(explanation.write(new WireWriter()));
          }
        });
  }

  /** Returns this node's findings about an actor; null unless it owns the partition. */
  public @Nullable Explanation explain(int partitionId, ActorAddress address) {
    PartitionOwner owner = findOwner(partitionId);
    return owner == null ? null : owner.explain(address);
  }

  /** Creates the state machine of a data partition's replica. */
  public StateMachine createStateMachine(Replica replica) {
    Partition partition = new Partition(this, loop, replica, new PartitionState(application));
    partitions.put(replica.getGroupId(), partition);
    return partition;
  }

  /** Returns the partitions that have a replica on this node, in order. */
  public List<Integer> listPartitionIds() {
    return List.copyOf(partitions.keySet());
  }

  List<Replica> listReplicas() {
    return partitions.values().stream().map(Partition::getReplica).toList();
  }

  public HistoryService getHistoryService() {
    return historyService;
  }

  /** See {@link Recorder#flushFrozenActors}. A fenced partition logs nothing before its edit. */
  public CompletableFuture<Boolean> flushFrozenActors(int partitionId) {
    Partition partition = Objects.requireNonNull(partitions.get(partitionId));
    if (partition.recorder != null) {
      return partition.recorder.flushFrozenActors();
    }
    if (!partition.fence.withholdsState()) {
      throw new IllegalArgumentException(Recorder.CLOSED_MESSAGE);
    }
    return CompletableFuture.completedFuture(true);
  }

  public @Nullable PartitionHistory findHistory(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.history;
  }

  public @Nullable Replica findReplica(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.getReplica();
  }

  /**
   * Like {@link #findActorIndex}, but null for a lagging or unverified replica, whose actors may
   * have moved.
   */
  public @Nullable ActorIndex findRecentActorIndex(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null
            || partition.getReplica().isLagging()
            || partition.getReplica().isAwaitingCheckpoint()
            || partition.refusesEvents()
        ? null
        : findActorIndex(partitionId);
  }

  /** Returns the ids of an activated partition whose replica here has joined; otherwise null. */
  public @Nullable ActorIndex findActorIndex(int partitionId) {
    Partition partition = partitions.get(partitionId);
    ActorGraph graph =
        partition == null
                || !partition.getReplica().hasJoined()
                || !partition.getRunner().versioned.hasCurrentTopology()
            ? null
            : partition.getGraph();
    return partition == null || graph == null
        ? null
        : new ActorIndex(graph, partition.isChanging());
  }

  /**
   * Logs a command of {@link TopologyCommands} in a partition that this node leads. The reply is
   * empty, and comes once the command is applied. A failure may be reported before this returns.
   */
  @Override
  public void submitCommand(int partitionId, byte[] command, ControlCallback callback) {
    Partition partition = partitions.get(partitionId);
    if (partition == null) {
      callback.onFailure("this node has no replica of partition " + partitionId);
    } else {
      partition.commands.submitCommand(command, callback);
    }
  }

  @Override
  public @Nullable RowTable findOwnedTable(int partitionId) {
    PartitionOwner owner = findOwner(partitionId);
    return owner == null ? null : owner.getTable();
  }

  @Override
  public @Nullable IngestTarget findIngestTarget(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.findIngestTarget();
  }

  @Override
  public boolean reportHeldVersion(int partitionId, HeldVersion held) {
    return Objects.requireNonNull(partitions.get(partitionId)).reportHeldVersion(held);
  }

  @Override
  public String findStopMessage(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition != null && partition.isStopped() && partition.getReplica().isLeader()
        ? findApplicationProblem(partitionId)
        : "";
  }

  @Override
  public String getOwnerHint(int partitionId) {
    Replica replica = findReplica(partitionId);
    return replica == null ? "" : replica.getLeaderName();
  }

  @Override
  public void addOwnershipListener(IntConsumer listener) {
    ownershipListeners.add(listener);
  }

  @Override
  public @Nullable RuleEvaluator findProvenRuleEvaluator(int partitionId) {
    return isProvenOwner(partitionId) ? findRuleEvaluator(partitionId) : null;
  }

  /** Returns the rules of a partition, if this node owns it. */
  public @Nullable RuleEvaluator findRuleEvaluator(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.findRuleEvaluator();
  }

  /** Returns the serving owner of a partition, if this node has it. */
  public @Nullable PartitionOwner findOwner(int partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? null : partition.findOwner();
  }

  RowTables getRowTables() {
    return Objects.requireNonNull(rowTables, "setRowTables must be called before a replica leads");
  }

  void notifyOwnershipListeners(int partitionId) {
    ownershipListeners.forEach(listener -> listener.accept(partitionId));
  }

  void removePartition(Partition partition) {
    partitions.remove(partition.getReplica().getGroupId(), partition);
  }
}
