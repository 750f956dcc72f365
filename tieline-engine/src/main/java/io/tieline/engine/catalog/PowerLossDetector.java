package io.tieline.engine.catalog;

import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lets a node with a lost disk vote during a cut, if the other voters' disks show a common stop.
 *
 * <p>A former epoch can revive only from the disks of a voter that missed the move and of one that
 * was rolled back. Those stop at unrelated times, whereas a power loss leaves the same
 * configuration and about the same time of last service on every disk.
 */
final class PowerLossDetector {
  /**
   * Request: group ids. Reply: the time of the last service, and each group's configuration index.
   */
  private static final String METHOD = "catalog.last-service";

  private static final String FILE_NAME = "last-service";
  private static final int FILE_VERSION = 1;
  private static final long CHECK_INTERVAL_NS = 1_000_000_000;
  private static final long SAVE_INTERVAL_MS = 5_000;

  /** Covers the save interval, and racks that lose power up to 10 s apart. */
  private static final long MAX_STOP_DIFFERENCE_MS = 15_000;

  private record Stop(String nodeName, long servedUnixMs, List<Long> configurationIndexes) {
    boolean isFollowedBy(Stop other, int groupIndex) {
      return configurationIndexes.get(groupIndex) > 0
          && configurationIndexes.get(groupIndex).equals(other.configurationIndexes.get(groupIndex))
          && servedUnixMs > 0
          && servedUnixMs <= other.servedUnixMs
          && other.servedUnixMs - servedUnixMs <= MAX_STOP_DIFFERENCE_MS;
    }
  }

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final AdminClient admin;
  private final ReplicationHost replication;
  private final AtomicFile file;
  private final Timer timer;
  private final Set<Integer> commonStopGroupIds = new HashSet<>();

  /** The voters' median wall clock when a group of this node last had a leader; 0 if never. */
  private long servedUnixMs;

  private long nextSaveNs = Long.MIN_VALUE;

  PowerLossDetector(
      Disk disk,
      NodeDirectory directory,
      AdminClient admin,
      ControlServer server,
      ReplicationHost replication) {
    this.directory = directory;
    this.admin = admin;
    this.replication = replication;
    loop = admin.getLoop();
    file = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    WireReader content = file.read();
    servedUnixMs = content == null ? 0 : content.readLong();
    server.register(
        METHOD,
        Role.NODE,
        (request, reply) ->
            reply.onSuccess(
                new WireWriter()
                    .writeLong(servedUnixMs)
                    .writeList(
                        request.readList(WireReader::readVarInt),
                        (writer, id) ->
                            writer.writeVarLong(replication.getConfigurationIndex(id)))));
    timer = loop.createTimer(this::checkGroups);
    directory.addMapListener(() -> timer.scheduleBy(loop.getNowNs()));
  }

  /** Returns whether a majority of the group's voters is known to have stopped together. */
  boolean hasCommonStop(int groupId) {
    return commonStopGroupIds.contains(groupId);
  }

  private void checkGroups() {
    timer.scheduleBy((loop.getNowNs() / CHECK_INTERVAL_NS + 1) * CHECK_INTERVAL_NS);
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    for (SiteMap site : map.getSites().size() == 1 ? List.<SiteMap>of() : map.getSites()) {
      List<PartitionInfo> missingGroups = new ArrayList<>();
      for (PartitionInfo group : site.listGroups()) {
        Replica replica = replication.findReplica(group.id());
        if (replica != null && ServiceRecorder.isServing(replica)) {
          saveServiceTime(replica.getMedianWallClockMs());
        } else if (replica == null && group.replicas().contains(directory.getSelf().name())) {
          missingGroups.add(group);
        }
      }
      if (!missingGroups.isEmpty() && directory.findUnreachedWitness(site) != null) {
        compareStops(site, missingGroups);
      }
    }
  }

  private void saveServiceTime(long nowUnixMs) {
    if (loop.getNowNs() >= nextSaveNs) {
      nextSaveNs =
          (loop.getNowNs() / CHECK_INTERVAL_NS) * CHECK_INTERVAL_NS + SAVE_INTERVAL_MS * 1_000_000;
      servedUnixMs = nowUnixMs;
      file.write(new WireWriter().writeLong(nowUnixMs), () -> {});
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void compareStops(SiteMap site, List<PartitionInfo> groups) {
    WireWriter request =
        new WireWriter().writeList(groups, (writer, group) -> writer.writeVarLong(group.id()));
    AdminClient.collectResults(
            site.nodes().stream()
                .filter(node ->
                    groups.stream().anyMatch(group -> group.replicas().contains(node.name())))
                .toList(),
            node ->
                admin.call(
                    node.endpoint(),
                    METHOD,
                    request,
                    reply ->
                        new Stop(
                            node.name(),
                            reply.readLong(),
                            reply.readList(WireReader::readVarLong))))
        .thenAccept(stops ->
            IntStream.range(0, groups.size())
                .filter(index -> hasCommonMajority(stops, groups.get(index).replicas(), index))
                .forEach(index -> commonStopGroupIds.add(groups.get(index).id())));
  }

  private static boolean hasCommonMajority(List<Stop> stops, List<String> voters, int groupIndex) {
    List<Stop> voterStops =
        stops.stream().filter(stop -> voters.contains(stop.nodeName())).toList();
    return voterStops.stream()
        .anyMatch(first ->
            2 * voterStops.stream().filter(other -> first.isFollowedBy(other, groupIndex)).count()
                > voters.size());
  }
}
