package io.tieline.engine.catalog;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.raft.Replica;
import io.tieline.raft.StateMachine;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A site's catalog: one replicated {@link SiteMap} with compare-and-set. Each command is a {@link
 * SiteMapDelta}, which has no effect unless the map has its base version, or a record for the
 * {@link ChangeArchive}.
 *
 * <p>A leader whose node has cached a newer map than the log holds proposes that map. This is how a
 * new catalog gets version 1, and how one that was recovered from an old replica catches up.
 */
final class CatalogStateMachine implements StateMachine {
  private static final byte FORMAT_VERSION = 2;
  private static final int MAX_PENDING_COUNT = 64;

  /** Starts a command that adds a record to the archive, in place of a delta's format version. */
  private static final byte ARCHIVE_COMMAND = 0;

  private final Replica replica;
  private final NodeDirectory directory;
  private final EventLoop loop;
  private final Timer publishTimer;
  private final Map<Long, ControlCallback> pendingUpdates = new TreeMap<>();
  private @Nullable SiteMap site;
  private ChangeArchive archive = new ChangeArchive();

  /** After a forced recovery: this node's cached map, if it has changes that the log has lost. */
  private @Nullable SiteMap recoveredSite;

  CatalogStateMachine(EventLoop loop, Replica replica, NodeDirectory directory) {
    this.loop = loop;
    this.replica = replica;
    this.directory = directory;
    publishTimer = loop.createTimer(this::publishSite);
  }

  Replica getReplica() {
    return replica;
  }

  /** Returns the applied map if this replica leads and has one, otherwise null. */
  @Nullable SiteMap findLeaderSite() {
    return replica.isLeader() ? site : null;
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

  ChangeArchive getArchive() {
    return archive;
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
    if (command.createDuplicate().readByte() == ARCHIVE_COMMAND) {
      command.skipBytes(1);
      WireReader input = command;
      archive.addRecord(ArchiveKey.read(input), input.readBytes());
      ControlCallback reply = pendingUpdates.remove(index);
      if (reply != null) {
        reply.onSuccess(new WireWriter(0));
      }
      return;
    }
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
  }

  @Override
  public void restoreSnapshot(long index, WireReader input) {
    site = checkFormat(input).readBoolean() ? MapCodec.readSite(input) : null;
    archive = ChangeArchive.restoreSnapshot(input);
    recoveredSite = null;
    publishTimer.scheduleBy(loop.getNowNs());
  }

  @Override
  public void onHistoryReset(long index) {
    SiteMap cached = directory.getOwnSite();
    if (cached != null
        && cached.version() < index
        && (site == null || site.version() < cached.version())) {
      recoveredSite = cached.withVersion(index + 1);
    }
    site = site == null ? null : site.withVersion(index);
    publishTimer.scheduleBy(loop.getNowNs());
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
    SiteMap cached = recoveredSite != null ? recoveredSite : directory.getOwnSite();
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

  /** Runs from a timer, because map listeners call into replication. */
  private void publishSite() {
    if (site != null && recoveredSite == null) {
      directory.acceptCommittedSite(site, replica.isLeader());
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
