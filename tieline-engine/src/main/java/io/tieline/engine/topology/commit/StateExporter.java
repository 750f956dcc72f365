package io.tieline.engine.topology.commit;

import io.tieline.engine.history.DepartingReadings;
import io.tieline.engine.history.ExportTiming;
import io.tieline.engine.history.HistoryReference;
import io.tieline.engine.history.PartitionHistory;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.replica.ExportedStates;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Exports the departing actors of this node's partitions, with their recent readings. */
public final class StateExporter {
  /**
   * Request: a partition id, the change, its number of origins. Empty reply, once the recent
   * readings are in memory.
   */
  public static final String PREFETCH_METHOD = "topology.prefetch";

  /**
   * Request: a partition id, the change, a destination, a position, the number of origins. Reply:
   * next position, states.
   */
  public static final String EXPORT_METHOD = "topology.export";

  /**
   * Request: a partition id, the prepared change, its number of origins. Empty reply, unless the
   * export to other sites would have to wait for a standby that is far behind.
   */
  public static final String CHECK_METHOD = "topology.check-export";

  /** A standby with a longer lag is unreachable, failing, or copies rarely. */
  private static final long MAX_REGULAR_LAG_MS = 30_000;

  private static final int CHECKED_SOURCE_COUNT = 4_096;

  /** A reply that takes longer may arrive after its caller's timeout. */
  private static final long MAX_TIMELY_REPLY_NS = 500_000_000;

  private record Departures(
      ChangeStatus change, DepartingReadings readings, Map<Integer, Job> jobsByDestination) {}

  /** Reads the recent readings of one chunk. */
  private record Job(Request request, CompletableFuture<List<HistoryReference>> histories) {}

  private record Trial(ChangeStatus change, CompletableFuture<WireWriter> reply) {}

  private record Request(
      int partitionId,
      PartitionState state,
      ChangeStatus change,
      int destinationId,
      int position,
      int originCount) {}

  private final EventLoop loop;
  private final PartitionHost host;
  private final StandbyLagMonitor standbyLags;
  private final Map<Integer, Departures> departuresByPartition = new HashMap<>();

  private final Map<Integer, Trial> lastTrialsByPartition = new HashMap<>();

  public StateExporter(EventLoop loop, PartitionHost host, StandbyLagMonitor standbyLags) {
    this.loop = loop;
    this.host = host;
    this.standbyLags = standbyLags;
  }

  /** Call this when a topology change has advanced, or this node's ownership has changed. */
  public void releaseReadings() {
    departuresByPartition
        .entrySet()
        .removeIf(entry -> {
          PartitionState state = host.findOwnedState(entry.getKey());
          return state == null || !isExporting(state, entry.getValue().change());
        });
  }

  private static boolean isExporting(PartitionState state, ChangeStatus change) {
    ChangeStatus status = state.getChange().getStatus();
    return status.isSameChange(change)
        && status.phase() != Phase.LOCKED
        && status.phase().isBefore(Phase.SEALED);
  }

  public CompletableFuture<WireWriter> prefetchReadings(
      int partitionId, PartitionState state, WireReader input) {
    ChangeStatus change = ChangeStatus.read(input);
    return (isExporting(state, change)
            ? getHistory(partitionId)
                .prefetchReadings(
                    getDepartures(partitionId, state, change, input.readVarInt()).readings())
            : CompletableFuture.completedFuture(true))
        .thenApply(ignored -> new WireWriter(0));
  }

  /** Reads the recent readings first, because the states hold ages. */
  public CompletableFuture<WireWriter> exportChunk(
      int partitionId, PartitionState state, WireReader input, long arrivalNs) {
    Request request =
        new Request(
            partitionId,
            state,
            ChangeStatus.read(input),
            input.readVarInt(),
            input.readVarInt(),
            input.readVarInt());
    List<HistoryReference> references = openExport(request).listReferences(request.position());
    CompletableFuture<Boolean> flush =
        isExporting(state, request.change())
            ? host.flushFrozenActors(partitionId)
            : CompletableFuture.completedFuture(true);
    return (references.isEmpty()
            ? CompletableFuture.completedFuture(references)
            : joinJob(request, references, arrivalNs))
        .thenCombine(flush, (histories, _) -> writeReply(request, histories, arrivalNs));
  }

  /**
   * A request that is repeated after its timeout gets the result of the same job, because a new one
   * would time out too. A result is kept until one request has had it in time.
   */
  private CompletableFuture<List<HistoryReference>> joinJob(
      Request request, List<HistoryReference> references, long arrivalNs) {
    int partitionId = request.partitionId();
    Departures departures =
        getDepartures(partitionId, request.state(), request.change(), request.originCount());
    Map<Integer, Job> jobs = departures.jobsByDestination();
    Job previous = jobs.get(request.destinationId());
    Job job =
        previous != null && previous.request().equals(request)
            ? previous
            : new Job(
                request,
                includeRecentReadings(
                    partitionId,
                    references,
                    new ExportTiming(standbyLags.getMaxLagMs(partitionId), true, mayWait(request)),
                    departures.readings()));
    jobs.put(request.destinationId(), job);
    return job.histories()
        .whenComplete((_, failure) -> {
          if (failure != null || loop.getNowNs() - arrivalNs < MAX_TIMELY_REPLY_NS) {
            jobs.remove(request.destinationId(), job);
          }
        });
  }

  /**
   * A standby copies both partitions of a move within its site in one round, so that move does not
   * depend on the lag before it. No standby copies a recovered partition before its changes are
   * finished.
   */
  private boolean mayWait(Request request) {
    ChangeState change = request.state().getChange();
    return !change.isRecovering()
        && change.getVerification() == Verification.VERIFIED
        && (new Transfer(request.partitionId(), request.destinationId()).crossesSites()
            || standbyLags.getMaxLagMs(request.partitionId()) <= MAX_REGULAR_LAG_MS);
  }

  /** Implements {@link #CHECK_METHOD}, with a trial of the export. */
  public CompletableFuture<WireWriter> checkExport(
      int partitionId, PartitionState state, WireReader input) {
    ChangeStatus change = ChangeStatus.read(input);
    if (state.getChange().getStatus().equals(change.withPhase(Phase.LOCKED))) {
      throw new IllegalArgumentException(
          "partition " + partitionId + " has yet to validate its edit");
    }
    if (standbyLags.getMaxLagMs(partitionId) <= MAX_REGULAR_LAG_MS || !isExporting(state, change)) {
      return CompletableFuture.completedFuture(new WireWriter(0));
    }
    standbyLags.requestCopy(partitionId);
    Trial trial = lastTrialsByPartition.get(partitionId);
    if (trial == null || !trial.change().isSameChange(change)) {
      trial = new Trial(change, runTrial(partitionId, state, input.readVarInt()));
      lastTrialsByPartition.put(partitionId, trial);
    }
    return trial.reply();
  }

  private CompletableFuture<WireWriter> runTrial(
      int partitionId, PartitionState state, int originCount) {
    List<HistoryReference> references =
        state.getChange().listSiteLeavingReferences(Objects.requireNonNull(state.getGraph()));
    return tryExport(
            partitionId,
            references,
            standbyLags.getMaxLagMs(partitionId),
            createReadings(partitionId, state, originCount))
        .handle((ignored, failure) -> {
          if (failure != null) {
            throw new AdminException(
                "cannot move "
                    + references.size()
                    + " sources from partition "
                    + partitionId
                    + " to another site while its standby is over "
                    + MAX_REGULAR_LAG_MS / 1_000
                    + " s behind: "
                    + AdminClient.unwrapFailure(failure).getMessage()
                    + ". Nothing has changed; restore the standby, or move fewer at a time");
          }
          return new WireWriter(0);
        });
  }

  private CompletableFuture<Boolean> tryExport(
      int partitionId, List<HistoryReference> references, long lagMs, DepartingReadings readings) {
    if (references.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return includeRecentReadings(
            partitionId,
            references.subList(0, Math.min(references.size(), CHECKED_SOURCE_COUNT)),
            new ExportTiming(lagMs, false, true),
            readings)
        .thenCompose(exported ->
            tryExport(
                partitionId,
                references.subList(exported.size(), references.size()),
                lagMs,
                readings));
  }

  /** The caller repeats a failed export, which needs fewer readings after the standby's copy. */
  private CompletableFuture<List<HistoryReference>> includeRecentReadings(
      int partitionId,
      List<HistoryReference> references,
      ExportTiming timing,
      DepartingReadings readings) {
    return getHistory(partitionId)
        .includeRecentReadings(references, timing, readings)
        .whenComplete((histories, failure) -> {
          if (failure != null) {
            standbyLags.requestCopy(partitionId);
          }
        });
  }

  private PartitionHistory getHistory(int partitionId) {
    return Objects.requireNonNull(host.findHistory(partitionId));
  }

  private Departures getDepartures(
      int partitionId, PartitionState state, ChangeStatus change, int originCount) {
    releaseReadings();
    return departuresByPartition.computeIfAbsent(
        partitionId,
        _ ->
            new Departures(
                change, createReadings(partitionId, state, originCount), new HashMap<>()));
  }

  private DepartingReadings createReadings(int partitionId, PartitionState state, int originCount) {
    return getHistory(partitionId)
        .createDepartingReadings(
            state.getChange().listMovingHandles(Objects.requireNonNull(state.getGraph())),
            standbyLags.getMaxLagMs(partitionId),
            originCount);
  }

  private ExportedStates openExport(Request request) {
    PartitionState state = request.state();
    if (host.findOwnedState(request.partitionId()) != state) {
      throw new IllegalArgumentException(
          "this node does not own partition " + request.partitionId());
    }
    return state
        .getChange()
        .openExport(
            request.change(),
            Objects.requireNonNull(state.getGraph()),
            state.getRules(),
            request.destinationId());
  }

  private WireWriter writeReply(Request request, List<HistoryReference> histories, long arrivalNs) {
    ExportedStates.Chunk chunk = openExport(request).encodeChunk(request.position(), histories);
    PartitionOwner owner = Objects.requireNonNull(host.findOwner(request.partitionId()));
    WireWriter reply =
        new WireWriter()
            .writeVarLong(chunk.nextPosition() + 1)
            .writeBytes(chunk.states())
            .writeBytes(chunk.statesWithReadings())
            .writeBytes(chunk.rules())
            .writeList(owner.listTransitAges(), TransitAge::write);
    return owner
        .readClocks()
        .write(reply)
        .writeVarLong(owner.getGraph().getTimeMs())
        .writeVarLong(loop.getNowNs() - arrivalNs);
  }
}
