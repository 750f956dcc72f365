package io.tieline.engine.standby;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import io.tieline.engine.catalog.NodeDirectory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.Role;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.admin.StandbyLayout;
import io.tieline.runtime.Timer;
import io.tieline.runtime.wire.WireWriter;
/**
 * Streams every applied entry of a site to its standby, in place of frequent checkpoints. The first
 * holder polls the site's nodes and the second polls the first; both append to a file and sync it.
 * It measures the cost of that design, so no takeover reads the file.
 */
final class LogStream {
  /** Request: a site index. Reply: the entries since the last request. */
  private static final String POLL_METHOD = "standby.poll-log";

  private static final String FILE_NAME = "standby.log";
  private static final long POLL_INTERVAL_NS = 100_000_000;
  private static final int MAX_PENDING_BYTES = 3 << 20;
  private static final long MAX_FILE_BYTES = 512 << 20;

  private final Disk disk;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final Timer timer;
  private final Map<Integer, WireWriter> pendingEntriesBySite = new HashMap<>();
  private long filePosition;

  LogStream(Disk disk, NodeDirectory directory, AdminClient admin, ControlServer server, PartitionHost partitions) {
    this.disk = disk;
    this.directory = directory;
    this.admin = admin;
    partitions.entryListener = (entry, partitionId) -> addEntries(PartitionInfo.getSiteIndex(partitionId), entry.readRaw(entry.getRemaining()));
    server.register(POLL_METHOD, Role.NODE, (request, reply) -> {
      WireWriter pending = pendingEntriesBySite.computeIfAbsent(request.readVarInt(), _ -> new WireWriter());
      reply.onSuccess(pending);
      pending.reset();
    });
    timer = admin.getLoop().createTimer(this::pollEntries);
    timer.scheduleBy(admin.getLoop().getNowNs());
  }

  private void addEntries(int siteIndex, byte[] bytes) {
    WireWriter pending = pendingEntriesBySite.get(siteIndex);
    if (pending != null && pending.getLength() + bytes.length <= MAX_PENDING_BYTES) {
      pending.writeRaw(bytes, 0, bytes.length);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollEntries() {
    timer.scheduleBy(admin.getLoop().getNowNs() + POLL_INTERVAL_NS);
    ClusterMap map = directory.getMap();
    if (map == null) {
      return;
    }
    for (SiteMap site : map.getSites()) {
      List<NodeInfo> holders = StandbyLayout.listCandidates(map, site);
      int rank = holders.indexOf(directory.getSelf());
      for (NodeInfo source : rank == 0 ? site.nodes() : holders.subList(0, rank == 1 ? 1 : 0)) {
        admin.call(source.endpoint(), POLL_METHOD, new WireWriter().writeVarLong(site.getIndex()), reply -> reply.readRaw(reply.getRemaining()))
            .thenAccept(bytes -> storeEntries(site.getIndex(), bytes));
      }
    }
  }

  private void storeEntries(int siteIndex, byte[] bytes) {
    if (bytes.length == 0) {
      return;
    }
    addEntries(siteIndex, bytes);
    long position = filePosition;
    filePosition = (position + bytes.length) % MAX_FILE_BYTES;
    disk.submit(Disk.JobQueue.BACKGROUND, files -> {
      files.writeFile(FILE_NAME, position, bytes, 0, bytes.length);
      files.syncFile(FILE_NAME);
    }, () -> {});
  }
}
