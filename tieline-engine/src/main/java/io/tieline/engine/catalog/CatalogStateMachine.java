package io.tieline.engine.catalog;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.raft.HistoryRegister;
import io.tieline.raft.RegisteredHistory;
import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A site's catalog: one replicated {@link SiteMap} with compare-and-set. Each command is a {@link
 * SiteMapDelta}, which has no effect unless the map has its base version, or a record for the
 * {@link ChangeArchive}. As the standby of other sites, it also commits their takeovers and keeps
 * their {@link HistoryRegister}.
 *
 * <p>A leader whose node has cached a newer map than the log holds proposes that map. This is how a
 * new catalog gets version 1, and how one that was recovered from an old replica catches up.
 */
final class CatalogStateMachine implements StateMachine {
  private static final byte FORMAT_VERSION = 4;
  private static final int MAX_PENDING_COUNT = 64;
  private static final int MIN_RETIRED_ID_COUNT = 1024;

  /** Starts a command that adds a record to the archive, in place of a delta's format version. */
  private static final byte ARCHIVE_COMMAND = 0;

  /** The same for a command that takes another site over. */
  private static final byte TAKEOVER_COMMAND = 127;

  /** The same for a change of the {@link HistoryRegister}. */
  private static final byte REGISTER_COMMAND = 126;

  private final Replica replica;
  private final NodeDirectory directory;
  private final EventLoop loop;
  private final Timer publishTimer;
  private final Map<Long, ControlCallback> pendingUpdates = new TreeMap<>();
  private final Map<String, SiteMap> takenOverSites = new TreeMap<>();
  private @Nullable SiteMap site;
  private ChangeArchive archive = new ChangeArchive();
  private HistoryRegister register = new HistoryRegister();

  /** The result of {@link #getSeed}, until the archive changes. */
  private @Nullable WireWriter seed;

  /** After a forced recovery: this node's cached map, if it has changes that the log has lost. */
  private @Nullable SiteMap recoveredSite;

  CatalogStateMachine(EventLoop loop, Replica replica, NodeDirectory directory) {
    this.loop = loop;
    this.replica = replica;
    this.directory = directory;
    publishTimer = loop.createTimer(() -> publishCommittedMaps(replica.isLeader()));
  }

  Replica getReplica() {
    return replica;
  }

  /** Returns the applied map if this replica leads and has one, otherwise null. */
  @Nullable SiteMap findLeaderSite() {
    return replica.isLeader() && site != null && hasOwnEpoch(site) && findCachedSite() != null
        ? site
        : null;
  }

  /** Returns this node's copy of the map, unless that is of another epoch than this replica. */
  private @Nullable SiteMap findCachedSite() {
    ClusterMap map = directory.getMap();
    SiteMap cached = map == null ? null : map.getHomeSite(replica.getGroupId());
    return cached != null && hasOwnEpoch(cached) ? cached : null;
  }

  private boolean hasOwnEpoch(SiteMap map) {
    return map.epoch().number() == replica.getEpoch();
  }

  /**
   * Proposes the first map of another site's epoch. The reply says whether it has won that epoch.
   */
  void proposeTakeover(SiteMap successor, ControlCallback reply) {
    proposeCommand(
        MapCodec.writeSite(new WireWriter().writeByte(TAKEOVER_COMMAND), successor).toByteArray(),
        reply);
  }

  /** Proposes {@code delta}. The reply is a success only once it has taken effect. */
  void proposeUpdate(SiteMapDelta delta, ControlCallback reply) {
    proposeCommand(delta.write(new WireWriter().writeByte(FORMAT_VERSION)).toByteArray(), reply);
  }

  void proposeArchiveRecord(ArchiveKey key, byte[] bytes, ControlCallback reply) {
    proposeCommand(
        key.write(new WireWriter().writeByte(ARCHIVE_COMMAND)).writeBytes(bytes).toByteArray(),
        reply);
  }

  /** Proposes claims, or else copies of another catalog's entries. */
  void proposeHistories(
      List<RegisteredHistory> histories, boolean areClaims, ControlCallback reply) {
    proposeCommand(
        RegisteredHistory.writeList(
                new WireWriter().writeByte(REGISTER_COMMAND).writeBoolean(areClaims), histories)
            .toByteArray(),
        reply);
  }

  HistoryRegister getRegister() {
    return register;
  }

  ChangeArchive getArchive() {
    return archive;
  }

  /**
   * Returns a snapshot with only the archive, since a new epoch has its own map. Do not modify it.
   */
  WireWriter getSeed() {
    if (seed == null) {
      seed = new WireWriter().writeByte(FORMAT_VERSION).writeBoolean(false);
      archive.writeSnapshot(seed);
    }
    return seed;
  }

  /** Returns whether a planned move may already have copied the archive. */
  private boolean isArchiveSuspended() {
    return site != null && (site.epoch().pendingMove() != null || !hasOwnEpoch(site));
  }

  private void proposeCommand(byte[] command, ControlCallback reply) {
    if (command.length > Replica.MAX_COMMAND_BYTES) {
      reply.onFailure(
          "catalog change has "
              + command.length
              + " bytes; the limit is "
              + Replica.MAX_COMMAND_BYTES);
      return;
    }
    long index = pendingUpdates.size() < MAX_PENDING_COUNT ? replica.propose(command) : -1;
    if (index < 0) {
      reply.onFailure("node " + directory.getSelf().name() + " cannot change the catalog now");
    } else {
      pendingUpdates.put(index, reply);
    }
  }

  @Override
  public void apply(long index, WireReader command) {
    WireReader input = command.createDuplicate();
    int kind = input.readByte();
    if (kind != ARCHIVE_COMMAND && kind != TAKEOVER_COMMAND && kind != REGISTER_COMMAND) {
      applyDelta(index, command);
      return;
    }

    WireWriter result = new WireWriter();
    if (kind == ARCHIVE_COMMAND) {
      archive.addRecord(ArchiveKey.read(input), input.readBytes());
      seed = null;
    } else if (kind == REGISTER_COMMAND) {
      applyHistories(input.readBoolean(), RegisteredHistory.readList(input));
    } else {
      result.writeBoolean(applyTakeover(MapCodec.readSite(input)));
    }
    ControlCallback reply = pendingUpdates.remove(index);
    if (reply != null && kind == ARCHIVE_COMMAND && isArchiveSuspended()) {
      reply.onFailure("the catalog is moving with its site");
    } else if (reply != null) {
      reply.onSuccess(result);
    }
  }

  private void applyHistories(boolean areClaims, List<RegisteredHistory> histories) {
    if (areClaims) {
      histories.forEach(register::applyClaim);
    } else {
      register.mergeEntries(register.selectNewerEntries(histories));
    }
  }

  private boolean applyTakeover(SiteMap successor) {
    publishTimer.scheduleBy(loop.getNowNs());
    return successor.equals(
        takenOverSites.merge(
            successor.name(),
            successor,
            (known, proposed) ->
                proposed.epoch().number() > known.epoch().number() ? proposed : known));
  }

  private void applyDelta(long index, WireReader command) {
    SiteMapDelta delta = SiteMapDelta.read(checkFormat(command));
    SiteMap updated = delta.applyTo(site);
    if (updated != null) {
      site = updated;
      recoveredSite = null;
      publishTimer.scheduleBy(loop.getNowNs());
    }
    ControlCallback reply = pendingUpdates.remove(index);
    if (reply != null && updated != null) {
      reply.onSuccess(new WireWriter(0));
    } else if (reply != null) {
      reply.onFailure("the catalog changed after version " + delta.baseVersion());
    }
  }

  @Override
  public void writeSnapshot(WireWriter output) {
    output.writeByte(FORMAT_VERSION).writeBoolean(site != null);
    if (site != null) {
      MapCodec.writeSite(output, site);
    }
    archive.writeSnapshot(output);
    output.writeList(takenOverSites.values(), MapCodec::writeSite);
    RegisteredHistory.writeList(output, register.listEntries(groupId -> true));
  }

  @Override
  public void restoreSnapshot(long index, WireReader input) {
    site = checkFormat(input).readBoolean() ? MapCodec.readSite(input) : null;
    archive = ChangeArchive.restoreSnapshot(input);
    seed = null;
    takenOverSites.clear();
    if (input.hasRemaining()) {
      input.readList(MapCodec::readSite).forEach(this::applyTakeover);
    }
    register = new HistoryRegister();
    if (input.hasRemaining()) {
      register.mergeEntries(RegisteredHistory.readList(input));
    }
    recoveredSite = null;
    publishTimer.scheduleBy(loop.getNowNs());
  }

  @Override
  public void onHistoryReset(long index) {
    SiteMap cached = findCachedSite();
    if (cached != null
        && cached.version() < index
        && (site == null || site.version() < cached.version())) {
      recoveredSite = retirePartitionIds(cached).withVersion(index + 1);
    }
    site = site == null ? null : retirePartitionIds(site).withVersion(index);
    publishTimer.scheduleBy(loop.getNowNs());
  }

  /**
   * Replaces the reservations by one without replicas, above the ids that the lost entries may have
   * used. The random part separates two recoveries from the same map.
   */
  private SiteMap retirePartitionIds(SiteMap recovered) {
    int retiredId =
        recovered.getLastGroupId()
            + loop.getRandom().nextInt(MIN_RETIRED_ID_COUNT, 2 * MIN_RETIRED_ID_COUNT);
    return recovered.withReservedPartitions(List.of(new PartitionInfo(retiredId, List.of())));
  }

  @Override
  public void onLeadershipGained() {
    onProgress();
  }

  @Override
  public void onLeadershipLost() {
    Map<Long, ControlCallback> lost = new TreeMap<>(pendingUpdates);
    pendingUpdates.clear();
    lost.values()
        .forEach(reply ->
            reply.onFailure(
                "node " + directory.getSelf().name() + " lost the catalog's leadership"));
  }

  @Override
  public void onProgress() {
    SiteMap cached = recoveredSite != null ? recoveredSite : findCachedSite();
    if (cached != null
        && pendingUpdates.isEmpty()
        && (site == null || site.version() < cached.version())) {
      proposeUpdate(
          SiteMapDelta.create(null, cached), ControlCallback.of(ignored -> {}, message -> {}));
    }
  }

  @Override
  public void onRemoved() {
    onLeadershipLost();
  }

  /** Must not run inside a callback of replication, into which map listeners call. */
  void publishCommittedMaps(boolean notifiesOtherSites) {
    List.copyOf(takenOverSites.values())
        .forEach(other -> directory.acceptCommittedSite(other, false));
    if (site != null && recoveredSite == null) {
      directory.acceptCommittedSite(site, notifiesOtherSites);
    }
  }

  private static WireReader checkFormat(WireReader input) {
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          "catalog data has format version "
              + version
              + "; this release reads 1 to "
              + FORMAT_VERSION);
    }
    return input;
  }
}
