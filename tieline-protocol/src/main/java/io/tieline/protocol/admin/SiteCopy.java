package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One checkpoint of each partition of a site. Every actor that has moved within the site is owned
 * or retained in at least one of them. One further checkpoint, under the catalog's id, has its
 * archive of topology changes.
 *
 * @param id a random number that names the checkpoints
 * @param completeUnixMs every event that was acknowledged before this time is included
 */
public record SiteCopy(long id, long epoch, long completeUnixMs, List<CheckpointInfo> checkpoints) {
  public Optional<CheckpointInfo> findCheckpoint(int groupId) {
    return checkpoints.stream().filter(checkpoint -> checkpoint.groupId() == groupId).findFirst();
  }

  /** Returns the checkpoints without that of the archive. */
  public List<CheckpointInfo> listPartitionCheckpoints() {
    return checkpoints.stream().filter(checkpoint -> !checkpoint.isArchive()).toList();
  }

  /** A copy of format version 1 has no archive. */
  public Optional<CheckpointInfo> findArchive() {
    return checkpoints.stream().filter(CheckpointInfo::isArchive).findFirst();
  }

  /** Returns this copy with {@code archive} in place of its own. */
  public SiteCopy withArchive(Optional<CheckpointInfo> archive) {
    return new SiteCopy(
        id,
        epoch,
        completeUnixMs,
        Stream.concat(listPartitionCheckpoints().stream(), archive.stream()).toList());
  }

  /** Returns 0 for a partition without a checkpoint. */
  public long getEditVersion(int partitionId) {
    return findCheckpoint(partitionId).map(CheckpointInfo::editVersion).orElse(0L);
  }

  /**
   * Returns whether the destinations in this copy have the actors that {@code origin} has released.
   */
  public boolean hasReleasedActorsOf(CheckpointInfo origin) {
    int siteIndex = PartitionInfo.getSiteIndex(origin.groupId());
    return origin.releasedVersions().versions().entrySet().stream()
        .filter(entry -> PartitionInfo.getSiteIndex(entry.getKey()) == siteIndex)
        .allMatch(entry -> getEditVersion(entry.getKey()) >= entry.getValue());
  }

  /**
   * Returns whether this copy keeps its topology and all states with {@code other}, of the same
   * group and epoch, instead of {@code checkpoint}. A copy can have any archive.
   */
  public boolean canReplace(CheckpointInfo checkpoint, CheckpointInfo other) {
    return checkpoint.hasSameActorsAs(other)
        && (checkpoint.releasedVersions().equals(other.releasedVersions())
            || hasReleasedActorsOf(other));
  }

  long sumIndexes() {
    return checkpoints.stream().mapToLong(CheckpointInfo::index).sum();
  }

  public long countBytes() {
    return checkpoints.stream().mapToLong(CheckpointInfo::length).sum();
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeLong(id)
        .writeVarLong(epoch)
        .writeVarLong(completeUnixMs)
        .writeList(checkpoints, (writer, checkpoint) -> checkpoint.write(writer));
  }

  /** Appends a reserved field and the checkpoints' terms, which a backup lacks. */
  public WireWriter writeForStandby(WireWriter output) {
    write(output).writeVarLong(0);
    checkpoints.forEach(checkpoint -> output.writeVarLong(checkpoint.term()));
    return output;
  }

  /** The file of an earlier release ends before the reserved field or the terms. */
  public static SiteCopy readForStandby(WireReader input) {
    SiteCopy copy = read(input);
    if (input.hasRemaining()) {
      input.readVarLong();
    }
    List<CheckpointInfo> checkpoints =
        input.hasRemaining()
            ? copy.checkpoints.stream()
                .map(checkpoint -> checkpoint.withTerm(input.readVarLong()))
                .toList()
            : copy.checkpoints;
    return new SiteCopy(copy.id, copy.epoch, copy.completeUnixMs, checkpoints);
  }

  public static SiteCopy read(WireReader input) {
    return new SiteCopy(
        input.readLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readList(CheckpointInfo::read));
  }
}
