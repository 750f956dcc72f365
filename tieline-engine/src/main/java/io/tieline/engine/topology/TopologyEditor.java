package io.tieline.engine.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.TopologyChanges;
import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.change.TopologyQuery;
import io.tieline.engine.topology.client.ArchiveClient;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.engine.topology.commit.ChangeSteps;
import io.tieline.engine.topology.commit.GrowthLimits;
import io.tieline.engine.topology.commit.StateExporter;
import io.tieline.engine.topology.planning.ClusterTopology;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.engine.topology.reconciliation.MaskedEdits;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The initiator's side of a topology change. Use it on the loop of its {@link AdminClient}.
 *
 * <p>A plan is applied by taking its locks (see {@link PlanLocker}), staging the edits, and
 * committing in the coordinator partition. Until the commit nothing has changed, and the next
 * change takes the locks over. After it the nodes complete the change by themselves; see {@code
 * ChangeCoordinator}.
 */
public final class TopologyEditor {

  /** The limit on the random delay that keeps two initiators from taking each other's locks. */
  static final long MAX_BACKOFF_NS = 1_000_000_000L;

  /**
   * A step that fails makes the caller read and plan again, which adds to a busy cluster's load.
   */
  private static final int MAX_EXTENSION_COUNT = 3;

  private final AdminClient admin;
  private final AdminClient probingAdmin;
  private final PartitionClient partitions;
  private final PartitionClient probedPartitions;
  private final String homeSite;
  private ClusterMap map;
  private boolean checksQuotas = true;

  /** During a cut, edits the side of the first site that answers. */
  public TopologyEditor(AdminClient admin, ClusterMap map) {
    this(admin, map, "");
  }

  /** During a cut, edits the side of {@code homeSite}. {@code map} may be out of date. */
  public TopologyEditor(AdminClient admin, ClusterMap map, String homeSite) {
    this.homeSite = homeSite;
    this.admin = admin;
    this.map = map;
    probingAdmin = admin.withRetryTimeout(PartitionClient.PROBE_TIMEOUT_NS);
    partitions = new PartitionClient(admin, () -> this.map);
    probedPartitions = partitions.withAdmin(probingAdmin).withExtensions(MAX_EXTENSION_COUNT);
  }

  /** For a caller that has checked the quotas for all of its changes. Returns this object. */
  TopologyEditor skipQuotaChecks() {
    checksQuotas = false;
    return this;
  }

  /** Reads every partition of the reachable sites. Waits for a change that is in progress. */
  public CompletableFuture<ClusterTopology> readTopology() {
    return readTopology(partitionId -> true);
  }

  /** Reads sources only from the partitions that {@code listsSources} selects. */
  public CompletableFuture<ClusterTopology> readTopology(IntPredicate listsSources) {
    return admin.retryStep("read the topology", attempt -> readTopologyOnce(listsSources));
  }

  /** Fails with {@link AdminException} where {@link #readTopology} would wait. */
  public CompletableFuture<ClusterTopology> readTopologyOnce(IntPredicate listsSources) {
    return queryTopology(createQueries(listsSources));
  }

  private static IntFunction<TopologyQuery> createQueries(IntPredicate listsSources) {
    return id -> listsSources.test(id) ? TopologyQuery.ALL_SOURCES : TopologyQuery.NO_SOURCES;
  }

  private CompletableFuture<ClusterTopology> queryTopology(IntFunction<TopologyQuery> queries) {
    ClusterReader reader = new ClusterReader(probingAdmin, map, queries);
    return reader
        .readTopology(homeSite)
        .whenComplete((topology, failure) -> map = reader.getMap())
        .thenCompose(current ->
            MaskedEdits.findEdits(probingAdmin, current)
                .thenCompose(
                    masked -> reconcileFirst(current, !masked.listPartitionIds().isEmpty())));
  }

  /**
   * A plan would add a lost actor without its state, so it gets a partition that is behind only as
   * a last resort.
   */
  private CompletableFuture<ClusterTopology> reconcileFirst(
      ClusterTopology current, boolean hasMaskedEdits) {
    if (!hasMaskedEdits && current.listPartitionsBehind().isEmpty()) {
      current.requireVerified();
      return CompletableFuture.completedFuture(current);
    }
    return new Reconciliation(probingAdmin, map, homeSite)
        .reconcilePartitions(hasMaskedEdits)
        .handle((partitionIds, failure) -> {
          if (failure == null
              || !(AdminClient.unwrapFailure(failure) instanceof IllegalArgumentException)) {
            current.requireReconciled();
            throw new AdminException(
                "waiting for the reconciliation of a change that a site lost before a cut");
          }
          return current;
        });
  }

  /**
   * Plans {@code changes}, and reads only the views that they affect if that suffices. Fails with
   * {@link AdminException} while another change is in progress, or they need an unreachable site.
   */
  public CompletableFuture<TopologyPlan> planChangesOnce(TopologyChanges changes) {
    Set<ActorAddress> namedViews =
        changes.listLinks().stream()
            .flatMap(link -> Stream.ofNullable(link.view()))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    return new AncestorReader(probedPartitions, map, changes, namedViews)
        .readAncestors()
        .thenCompose(ancestors ->
            ancestors
                .flatMap(current -> planFromAncestors(current, changes, namedViews))
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> planFromViews(changes, namedViews)));
  }

  private static Optional<TopologyPlan> planFromAncestors(
      ClusterTopology current, TopologyChanges changes, Set<ActorAddress> namedViews) {
    return Optional.ofNullable(TopologyPlanner.planLinks(current, changes))
        .or(() ->
            changes.getGrouping() == null
                ? Optional.empty()
                : TopologyPlanner.planNamedViews(current, changes, namedViews, true))
        .filter(plan -> plan.edits().values().stream().allMatch(PartitionEdit::inPlace));
  }

  /** Reads every view, but only the sources of {@code namedViews}, if that suffices. */
  private CompletableFuture<TopologyPlan> planFromViews(
      TopologyChanges changes, Set<ActorAddress> namedViews) {
    CompletableFuture<Optional<TopologyPlan>> plan =
        namedViews.size() > AncestorReader.MAX_ADDRESS_COUNT
            ? CompletableFuture.completedFuture(Optional.empty())
            : queryTopology(_ -> new TopologyQuery(1, namedViews))
                .thenApply(
                    current -> TopologyPlanner.planNamedViews(current, changes, namedViews, false));
    return plan.thenCompose(result ->
        result
            .map(CompletableFuture::completedFuture)
            .orElseGet(() ->
                readTopologyOnce(_ -> true).thenApply(current -> planChanges(current, changes))));
  }

  private static TopologyPlan planChanges(ClusterTopology current, TopologyChanges changes) {
    TopologyPlan plan = TopologyPlanner.planLinks(current, changes);
    return plan != null
        ? plan
        : TopologyPlanner.planChange(current, changes.applyTo(current.toCompleteGraph()));
  }

  /**
   * Reads, plans and applies a change, and returns the plan once it is finished. Starts again
   * whenever another change comes first or hides the outcome, or {@code planner} throws {@link
   * AdminException}.
   */
  public CompletableFuture<TopologyPlan> applyChange(
      IntPredicate listsSources, Function<ClusterTopology, TopologyPlan> planner) {
    return applyQueriedChange(createQueries(listsSources), planner);
  }

  CompletableFuture<TopologyPlan> applyQueriedChange(
      IntFunction<TopologyQuery> queries, Function<ClusterTopology, TopologyPlan> planner) {
    return admin.retryStep(
        "change the topology",
        attempt ->
            admin
                .waitForDuration(
                    attempt == 0 ? 0 : admin.getLoop().getRandom().nextLong(MAX_BACKOFF_NS))
                .thenCompose(ignored -> queryTopology(queries))
                .thenCompose(current -> admin.computeInBackground(() -> planner.apply(current)))
                .thenCompose(plan ->
                    commitPlanOnce(plan)
                        .thenCompose(change -> waitUntilFinished(plan, change))
                        .thenApply(finished -> {
                          if (!finished) {
                            throw new AdminException(
                                "a later change has replaced change " + plan.version());
                          }
                          return plan;
                        })));
  }

  /** Applies {@code plan}, and returns the result of {@link #waitUntilFinished}. */
  public CompletableFuture<Boolean> applyPlan(TopologyPlan plan) {
    return commitPlan(plan).thenCompose(change -> waitUntilFinished(plan, change));
  }

  /**
   * Returns the committed change. Fails with {@link AdminException} if another change came first.
   * An empty plan only discards the edits of an uncommitted change.
   */
  public CompletableFuture<ChangeStatus> commitPlan(TopologyPlan plan) {
    return commitPlan(plan, partitions);
  }

  /** Also fails soon if a site has become unreachable, so that the caller can plan without it. */
  public CompletableFuture<ChangeStatus> commitPlanOnce(TopologyPlan plan) {
    return commitPlan(plan, probedPartitions);
  }

  private CompletableFuture<ChangeStatus> commitPlan(TopologyPlan plan, PartitionClient preparer) {
    return PlanHeapCheck.checkPlan(probingAdmin, plan)
        .thenCompose(ignored ->
            checksQuotas
                ? PlanQuotaCheck.checkPlan(probingAdmin, plan)
                : CompletableFuture.completedFuture(true))
        .thenCompose(ignored -> commitCheckedPlan(plan, preparer));
  }

  private CompletableFuture<ChangeStatus> commitCheckedPlan(
      TopologyPlan plan, PartitionClient preparer) {
    ChangeStatus change =
        new ChangeStatus(
            plan.version(),
            admin.getLoop().getRandom().nextLong(),
            plan.edits().keySet().stream().findFirst().orElse(0),
            plan.requiredVersions(),
            Phase.LOCKED);
    CompletableFuture<?> preparation =
        new PlanLocker(preparer, plan, change)
            .lockPartitions()
            .thenCompose(ignored ->
                ChangeSteps.waitForAll(
                    AdminClient.runForEach(
                        List.copyOf(plan.edits().values()),
                        edit -> stageEdit(preparer, plan, change, edit)),
                    new ArchiveClient(preparer.getAdmin())
                        .writeEdits(
                            plan.isEmpty() ? List.of() : plan.base().listReachableSites(),
                            change,
                            plan.edits())));
    sendHeartbeats(plan.edits().keySet(), change, preparation);
    return preparation
        .thenCompose(ignored ->
            plan.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : partitions.submitCommand(
                    change.coordinatorId(), ChangeCommands.encodeAdvance(change, Phase.COMMITTED)))
        .thenApply(ignored -> change)
        .exceptionallyCompose(failure -> {
          String message = String.valueOf(AdminClient.unwrapFailure(failure).getMessage());
          return CompletableFuture.failedFuture(
              message.contains(ChangeCommands.CONFLICT_MESSAGE)
                      || message.contains(ChangeCommands.LOST_EDIT_MESSAGE)
                  ? new AdminException(message)
                  : failure);
        });
  }

  /**
   * Keeps {@link ChangeWatchdog} from discarding the prepared edits while others are being staged.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendHeartbeats(
      Set<Integer> partitionIds, ChangeStatus change, CompletableFuture<?> preparation) {
    admin
        .waitForDuration(ChangeWatchdog.HEARTBEAT_INTERVAL_NS)
        .thenRun(() -> {
          if (!preparation.isDone()) {
            partitionIds.forEach(id ->
                partitions.callOwnerOnce(
                    id,
                    ChangeWatchdog.HEARTBEAT_METHOD,
                    change.write(new WireWriter()),
                    reply -> true));
            sendHeartbeats(partitionIds, change, preparation);
          }
        });
  }

  /**
   * Waits for a change that {@link #commitPlan} returned for {@code plan}. The result is false if
   * its outcome is unknown; see {@link PartitionClient#waitUntilFinished}.
   */
  public CompletableFuture<Boolean> waitUntilFinished(TopologyPlan plan, ChangeStatus change) {
    return plan.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : partitions.waitUntilFinished(change);
  }

  /** After the commit, an export that waits for its standby would keep its sources frozen. */
  private static CompletableFuture<Boolean> checkExport(
      PartitionClient preparer, TopologyPlan plan, ChangeStatus change, PartitionEdit edit) {
    if (edit.recovery() != null || edit.selectActors(edit.departures(), true).isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    long originCount =
        plan.edits().values().stream().filter(other -> !other.departures().isEmpty()).count();
    return preparer.callOwner(
        edit.partitionId(),
        StateExporter.CHECK_METHOD,
        change.withPhase(Phase.PREPARED).write(new WireWriter()).writeVarLong(originCount),
        reply -> true);
  }

  /**
   * The last chunk, the validation and the checks of the export and the limits share a round trip.
   */
  private static CompletableFuture<Boolean> stageEdit(
      PartitionClient preparer, TopologyPlan plan, ChangeStatus change, PartitionEdit edit) {
    int id = edit.partitionId();
    return preparer
        .getAdmin()
        .computeInBackground(() -> ChangeCommands.encodeEdit(change, edit))
        .thenCompose(commands -> {
          int lastChunk = commands.size() - 2;
          return AdminClient.runInLanes(
                  commands.subList(0, lastChunk).iterator(),
                  1,
                  command -> preparer.submitCommand(id, command))
              .thenCompose(ignored ->
                  ChangeSteps.waitForAll(
                      preparer.submitCommands(id, commands.subList(lastChunk, commands.size())),
                      checkExport(preparer, plan, change, edit),
                      GrowthLimits.checkEdit(preparer, edit)));
        })
        .thenApply(ignored -> true);
  }
}
