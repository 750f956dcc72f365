package io.tieline.engine.history;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A command's claim on the history of some partitions. Until it is closed or no longer renewed,
 * their replicas keep the leased files within the node's limit or, during an upload, declare no
 * segment lost.
 */
public final class HistoryLease {
  /**
   * The request is a lease id, a partition id, a duration in nanoseconds, whether the command
   * uploads files, whether every file is leased, and otherwise their segment ids.
   */
  static final String METHOD = "history.lease";

  private static final long DURATION_NS = 30_000_000_000L;
  private static final long RENEWAL_INTERVAL_NS = 5_000_000_000L;

  private final AdminClient admin;
  private final ClusterMap map;
  private final List<Integer> partitionIds;
  private final boolean uploading;
  private final long id;
  private final Timer timer;
  private final Map<Integer, List<Long>> segmentIdsByPartition = new HashMap<>();

  /** Leases every file of {@code partitionIds}, from the first {@link #renewLease} on. */
  public static HistoryLease createForDownload(
      AdminClient admin, ClusterMap map, List<Integer> partitionIds) {
    return new HistoryLease(admin, map, partitionIds, false);
  }

  /** Announces files for {@code partitionIds}, from the first {@link #renewLease} on. */
  public static HistoryLease createForUpload(
      AdminClient admin, ClusterMap map, List<Integer> partitionIds) {
    return new HistoryLease(admin, map, partitionIds, true);
  }

  private HistoryLease(
      AdminClient admin, ClusterMap map, List<Integer> partitionIds, boolean uploading) {
    this.uploading = uploading;
    this.admin = admin;
    this.map = map;
    this.partitionIds = partitionIds;
    id = admin.getLoop().getRandom().nextLong();
    timer = admin.getLoop().createTimer(this::renewLease);
  }

  /** Leases only {@code segments}, from the next renewal on. */
  public void limitLease(List<Segment> segments) {
    partitionIds.forEach(partitionId -> segmentIdsByPartition.put(partitionId, new ArrayList<>()));
    for (Segment segment : segments) {
      segmentIdsByPartition
          .computeIfAbsent(segment.groupId(), _ -> new ArrayList<>())
          .add(segment.id());
    }
  }

  /** Sends the lease now and periodically. */
  public void renewLease() {
    timer.scheduleBy(admin.getLoop().getNowNs() + RENEWAL_INTERVAL_NS);
    sendLease(DURATION_NS);
  }

  public void close() {
    timer.cancel();
    sendLease(0);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendLease(long durationNs) {
    for (int partitionId : partitionIds) {
      WireWriter request =
          new WireWriter()
              .writeLong(id)
              .writeVarLong(partitionId)
              .writeVarLong(durationNs)
              .writeBoolean(uploading)
              .writeBoolean(!uploading && !segmentIdsByPartition.containsKey(partitionId))
              .writeList(
                  segmentIdsByPartition.getOrDefault(partitionId, List.of()),
                  WireWriter::writeLong);
      HistoryService.listReplicaEndpoints(map, partitionId)
          .forEach(node -> admin.call(node, METHOD, request));
    }
  }

  /** The leases that one node has granted. */
  static final class Table {
    private record Grant(
        long leaseId,
        int partitionId,
        long expiryNs,
        boolean uploading,
        boolean coversAll,
        Set<Long> segmentIds) {}

    private final EventLoop loop;
    private final List<Grant> grants = new ArrayList<>();

    Table(EventLoop loop) {
      this.loop = loop;
    }

    void handleRequest(WireReader request, ControlCallback reply) {
      Grant grant =
          new Grant(
              request.readLong(),
              request.readVarInt(),
              loop.getNowNs() + Math.min(request.readVarLong(), DURATION_NS),
              request.readBoolean(),
              request.readBoolean(),
              Set.copyOf(request.readList(WireReader::readLong)));
      grants.removeIf(other ->
          other.expiryNs() <= loop.getNowNs()
              || (other.leaseId() == grant.leaseId()
                  && other.partitionId() == grant.partitionId()));
      grants.add(grant);
      reply.onSuccess(new WireWriter(0));
    }

    boolean expectsUpload(int partitionId) {
      return listGrants(partitionId).anyMatch(Grant::uploading);
    }

    boolean needsFile(SegmentName name) {
      return !grants.isEmpty()
          && listGrants(name.groupId())
              .anyMatch(grant -> grant.coversAll() || grant.segmentIds().contains(name.id()));
    }

    private Stream<Grant> listGrants(int partitionId) {
      return grants.stream()
          .filter(
              grant -> grant.partitionId() == partitionId && loop.getNowNs() < grant.expiryNs());
    }
  }
}
