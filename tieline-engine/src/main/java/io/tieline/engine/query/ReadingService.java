package io.tieline.engine.query;

import io.tieline.api.EventSchema;
import io.tieline.engine.history.ReadingColumns;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SeriesPage;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Reads the stored readings of a source in any site.
 *
 * <p>The pages include every retained reading that was acknowledged before the request. An owner
 * therefore reads only once a majority has confirmed its term after the request arrived, and fails
 * if it lacks a segment.
 */
public final class ReadingService {
  private static final String READ_METHOD = "partition.readings";
  private static final long REQUEST_TIMEOUT_NS = 3_000_000_000L;
  private static final long PROOF_TIMEOUT_NS = 1_000_000_000L;
  private static final long PROOF_POLL_INTERVAL_NS = 10_000_000L;
  private static final int MAX_PENDING_READ_COUNT = 256;

  /** Bounds the time to encode a page on the owner's loop, whatever the number of fields. */
  private static final int MAX_PAGE_VALUE_COUNT = 80_000;

  private final EventLoop loop;
  private final PartitionQueries queries;
  private final PartitionHost host;
  private int pendingReadCount;

  public ReadingService(
      EventLoop loop, ControlServer server, PartitionQueries queries, PartitionHost host) {
    this.loop = loop;
    this.queries = queries;
    this.host = host;
    server.register(READ_METHOD, Role.NODE, this::handleRequest);
  }

  /** Calls one of the two consumers once. A failure other than {@code NOT_FOUND} may be retried. */
  public void readPage(
      ReadingRequest request, Consumer<ReadingPage> onPage, Consumer<Explanation> onFailure) {
    queries.findPartition(
        request.source(),
        partitionId ->
            queries.sendRequest(
                READ_METHOD,
                partitionId,
                request.write(new WireWriter().writeVarLong(partitionId)),
                REQUEST_TIMEOUT_NS,
                reply -> onPage.accept(ReadingPage.read(reply)),
                message ->
                    onFailure.accept(
                        Explanation.createFailure(
                            Explanation.Kind.OWNER,
                            request.source().toString(),
                            partitionId,
                            message))),
        onFailure);
  }

  private void handleRequest(WireReader input, ControlCallback reply) {
    int partitionId = input.readVarInt();
    ReadingRequest request = ReadingRequest.read(input);
    if (pendingReadCount >= MAX_PENDING_READ_COUNT) {
      reply.onFailure(MAX_PENDING_READ_COUNT + " reads of history are already pending");
    } else {
      pendingReadCount++;
      new PendingRead(partitionId, request, reply).checkProof();
    }
  }

  /** A request at the replica that may own its source. */
  private final class PendingRead {
    private final int partitionId;
    private final ReadingRequest request;
    private final ControlCallback reply;
    private final long arrivalNs = loop.getNowNs();
    private final Timer timer = loop.createTimer(this::checkProof);

    PendingRead(int partitionId, ReadingRequest request, ControlCallback reply) {
      this.partitionId = partitionId;
      this.request = request;
      this.reply = reply;
    }

    void checkProof() {
      PartitionOwner owner = host.findOwner(partitionId);
      Replica replica = host.findReplica(partitionId);
      if (owner == null || replica == null || host.withholdsState(partitionId)) {
        failRead("not the owner");
      } else if (replica.getProofNs() != Replica.NO_TIME && replica.getProofNs() >= arrivalNs) {
        readHistory(owner.getGraph());
      } else if (loop.getNowNs() - arrivalNs >= PROOF_TIMEOUT_NS) {
        failRead("no majority confirms it as the owner");
      } else {
        timer.scheduleBy(loop.getNowNs() + PROOF_POLL_INTERVAL_NS);
      }
    }

    private void readHistory(ActorGraph graph) {
      int typeIndex = graph.getSettings().findTypeIndex(request.source().type());
      EventSchema schema =
          typeIndex < 0 ? null : graph.getSettings().schemas().get(typeIndex).events();
      int handle = graph.findHandle(typeIndex, request.source().id());
      // The destination of a frozen source may already save its readings.
      if (schema == null || handle < 0 || graph.getSources().isFrozen(handle)) {
        failRead(request.source() + " is moving, or has been removed");
        return;
      }
      int columnCount = ReadingColumns.FIRST_FIELD + schema.fields().size();
      Objects.requireNonNull(host.findHistory(partitionId))
          .readReadings(
              graph.getSources().getHistory().getSeries(handle),
              request.fromUnixMs(),
              request.toUnixMs(),
              request.cursor().stream().mapToLong(Long::longValue).toArray(),
              Math.min(request.limit(), MAX_PAGE_VALUE_COUNT / columnCount),
              page -> sendPage(schema, page));
    }

    private void sendPage(EventSchema schema, SeriesPage page) {
      if (page.available()) {
        pendingReadCount--;
        reply.onSuccess(ReadingPage.encodePage(schema, page));
      } else {
        failRead("it is fetching a part of the history, or is busy with other reads");
      }
    }

    private void failRead(String message) {
      pendingReadCount--;
      reply.onFailure(message);
    }
  }
}
