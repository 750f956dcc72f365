package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.SegmentCatalog;
import io.tieline.store.SegmentQuota;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The inputs of one node's {@link HistoryQuotas}.
 *
 * @param limitBytes its effective {@code max_history_bytes}
 */
public record HistoryCapacity(NodeInfo node, long limitBytes, List<Usage> usages) {
  /** The request is empty. The reply is the limit and the usages. */
  private static final String METHOD = "history.capacity";

  /** The request is a partition id. The reply is the committed catalog of this node's replica. */
  private static final String CATALOG_METHOD = "history.catalog";

  /** The listed bytes of a replica, or of a standby copy. */
  public record Usage(int partitionId, boolean standby, long byteCount) {}

  public static CompletableFuture<HistoryCapacity> readCapacity(AdminClient admin, NodeInfo node) {
    return admin.call(
        node.endpoint(),
        METHOD,
        new WireWriter(0),
        reply ->
            new HistoryCapacity(
                node, reply.readVarLong(), reply.readList(HistoryCapacity::readUsage)));
  }

  private static Usage readUsage(WireReader input) {
    return new Usage(input.readVarInt(), input.readBoolean(), input.readVarLong());
  }

  /** The result is empty if {@code node} has no replica of the partition. */
  static CompletableFuture<SegmentCatalog> readCatalog(
      AdminClient admin, NodeInfo node, int partitionId) {
    return admin.call(
        node.endpoint(),
        CATALOG_METHOD,
        new WireWriter().writeVarLong(partitionId),
        SegmentCatalog::read);
  }

  /** Returns the most that the node's replicas may list beside copies of {@code standbyBytes}. */
  public long computeReplicaQuotaBytes(long standbyBytes) {
    return HistoryQuotas.divideLimit(limitBytes, limitBytes, standbyBytes)[0];
  }

  static void registerMethods(ControlServer server, HistoryService service) {
    server.register(
        METHOD,
        Role.ADMIN,
        (request, reply) -> {
          List<Usage> usages = new ArrayList<>();
          addUsages(usages, service.getQuotas().getReplicaCatalogs(), false);
          addUsages(usages, service.getQuotas().getStandbyCatalogs(), true);
          reply.onSuccess(
              new WireWriter()
                  .writeVarLong(service.getFiles().getInventory().getLimitBytes())
                  .writeList(
                      usages,
                      (output, usage) ->
                          output
                              .writeVarLong(usage.partitionId())
                              .writeBoolean(usage.standby())
                              .writeVarLong(usage.byteCount())));
        });
    server.register(
        CATALOG_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          PartitionHistory history = service.findHistory(request.readVarInt());
          reply.onSuccess(
              (history == null ? SegmentCatalog.EMPTY : history.getCommittedCatalog())
                  .write(new WireWriter()));
        });
  }

  private static void addUsages(
      List<Usage> usages, Map<Integer, SegmentCatalog> catalogs, boolean standby) {
    catalogs.forEach((id, catalog) ->
        usages.add(new Usage(id, standby, SegmentQuota.countBytes(List.of(catalog)))));
  }
}
