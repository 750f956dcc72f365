package io.tieline.engine.salvage;

import io.tieline.engine.ingest.IngestService;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.raft.storage.DeposedHistories;
import io.tieline.raft.storage.DeposedHistory;
import io.tieline.raft.storage.StoredLog;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Salvages the deposed histories of this node at an operator's request, one at a time, and releases
 * each of which the cluster has every reading.
 */
public final class SalvageService {
  /**
   * Request: a run id, a history's id and the {@link SalvageOptions}. Reply: a {@link Phase} and a
   * {@link SalvageReport}. The first request of a run starts it, and later ones poll it.
   */
  static final String RUN_METHOD = "salvage.run";

  /** Request: a partition id. Reply: the segments with a file that its owner lists, lost or not. */
  static final String SEGMENTS_METHOD = "salvage.segments";

  /** The state of one run. Ordinals are sent on the wire. */
  enum Phase {
    RUNNING,
    KEPT,
    RELEASED
  }

  private final Disk disk;
  private final DeposedHistories histories;
  private final SalvageTarget target;
  private @Nullable LogSalvage salvage;
  private long runId;
  private Phase phase = Phase.KEPT;

  public SalvageService(Disk disk, DeposedHistories histories, SalvageTarget target) {
    this.disk = disk;
    this.histories = histories;
    this.target = target;
  }

  public void registerControlMethods(
      ControlServer server, PartitionHost partitions, IngestService ingest) {
    server.register(
        ReadingReceiver.METHOD, Role.ADMIN, new ReadingReceiver(partitions, ingest)::handleRequest);
    server.register(
        SEGMENTS_METHOD,
        Role.ADMIN,
        (request, reply) -> listSegments(partitions.findOwner(request.readVarInt()), reply));
    server.register(RUN_METHOD, Role.ADMIN, this::handleRun);
  }

  private static void listSegments(@Nullable PartitionOwner owner, ControlCallback reply) {
    if (owner == null || !owner.hasCurrentProof()) {
      reply.onFailure("not the owner");
      return;
    }
    List<Segment> segments = owner.getGraph().getSources().getHistory().getCatalog().segments();
    reply.onSuccess(
        new WireWriter()
            .writeList(
                segments.stream().filter(segment -> segment.byteCount() > 0).toList(),
                (output, segment) -> segment.write(output)));
  }

  private void handleRun(WireReader request, ControlCallback reply) {
    long requestedRunId = request.readLong();
    String historyId = request.readString();
    SalvageOptions options = SalvageOptions.read(request);
    if (salvage != null && requestedRunId == runId) {
      reply.onSuccess(encodeReply(phase, salvage.getReport()));
      return;
    }
    DeposedHistory history =
        histories.listHistories().stream()
            .filter(stored -> stored.id().equals(historyId))
            .findFirst()
            .orElse(null);
    if (phase == Phase.RUNNING) {
      reply.onFailure("the node is busy with another salvage");
    } else if (target.directory().getMap() == null) {
      reply.onFailure("the node has no cluster map");
    } else if (history == null) {
      reply.onSuccess(encodeReply(Phase.RELEASED, SalvageReport.EMPTY));
    } else {
      runId = requestedRunId;
      startRun(history, options);
      reply.onSuccess(encodeReply(Phase.RUNNING, SalvageReport.EMPTY));
    }
  }

  private static WireWriter encodeReply(Phase phase, SalvageReport report) {
    return report.write(new WireWriter().writeByte(phase.ordinal()));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startRun(DeposedHistory history, SalvageOptions options) {
    LogSalvage started =
        new LogSalvage(
            target,
            (job, callback) -> disk.submit(Disk.JobQueue.HISTORY_MERGE, job, callback),
            options);
    salvage = started;
    phase = Phase.RUNNING;
    started
        .sendLog(history.groupId(), (files, log) -> StoredLog.openDeposed(files, history, log))
        .thenAccept(reachedEnd -> {
          SalvageReport report = started.getReport();
          boolean releases = reachedEnd && (report.isComplete() || options.releasesIncomplete());
          target
              .admin()
              .getLoop()
              .getLog()
              .logInfo((releases ? "releasing " : "keeping ") + history.id() + " after " + report);
          if (releases) {
            histories.releaseHistory(history, () -> phase = Phase.RELEASED);
          } else {
            phase = Phase.KEPT;
          }
        });
  }
}
