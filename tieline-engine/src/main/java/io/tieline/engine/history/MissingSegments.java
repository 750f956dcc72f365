package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What one replica lacks.
 *
 * @param byteCount the size of the segments that it lacks and that do not count as lost
 * @param ids of up to {@link #MAX_COUNT} segments that it lacks, lost or not, newest first
 */
public record MissingSegments(Endpoint node, boolean leading, long byteCount, List<Long> ids) {
  /**
   * The request is a partition id, its site's epoch, and the name of a node that offers its files
   * or "". Only a current replica of that epoch answers.
   */
  static final String METHOD = "history.missing";

  static final int MAX_COUNT = 4_096;

  /** Asks every replica of a partition once, and returns the answers. */
  public static CompletableFuture<List<MissingSegments>> collectReports(
      AdminClient admin, ClusterMap map, int partitionId, String offeringNode) {
    WireWriter request =
        new WireWriter()
            .writeVarLong(partitionId)
            .writeVarLong(map.getHomeSite(partitionId).epoch().number())
            .writeString(offeringNode);
    return AdminClient.collectResults(
        HistoryService.listReplicaEndpoints(map, partitionId),
        node ->
            admin.call(
                node,
                METHOD,
                request,
                reply ->
                    new MissingSegments(
                        node,
                        reply.readBoolean(),
                        reply.readVarLong(),
                        reply.readList(WireReader::readLong))));
  }

  /** Throws {@link AdminException} unless one of {@code reports} is the leader's. */
  public static MissingSegments getLeader(List<MissingSegments> reports, int partitionId) {
    return reports.stream()
        .filter(MissingSegments::leading)
        .findFirst()
        .orElseThrow(
            () -> new AdminException("partition " + partitionId + " has no reachable owner"));
  }

  static void handleRequest(HistoryService service, WireReader request, ControlCallback reply) {
    int partitionId = request.readVarInt();
    PartitionHistory history = service.findHistory(partitionId);
    if (history == null || history.getEpoch() < request.readVarLong() || !history.isCurrent()) {
      reply.onFailure("this node has no current replica of partition " + partitionId);
      return;
    }
    history.repairer.addOffer(request.readString());
    reply.onSuccess(
        new WireWriter()
            .writeBoolean(history.isLeading())
            .writeVarLong(history.countMissingBytes())
            .writeList(history.repairer.listMissingIds(MAX_COUNT), WireWriter::writeLong));
  }
}
