package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** A topology version for each partition id; 0 for an id that is not listed. */
public record PartitionVersions(SortedMap<Integer, Long> versions) {
  public static final PartitionVersions EMPTY = new PartitionVersions(Collections.emptySortedMap());

  /** Omits the partitions for which {@code versionFinder} returns 0. */
  public static PartitionVersions create(
      Collection<Integer> partitionIds, IntToLongFunction versionFinder) {
    SortedMap<Integer, Long> versions = new TreeMap<>();
    partitionIds.forEach(id -> versions.put(id, versionFinder.applyAsLong(id)));
    versions.values().removeIf(version -> version == 0);
    return new PartitionVersions(versions);
  }

  public long getVersion(int partitionId) {
    return versions.getOrDefault(partitionId, 0L);
  }

  /** Returns the higher version of each partition. */
  public PartitionVersions mergeWith(PartitionVersions other) {
    SortedMap<Integer, Long> merged = new TreeMap<>(versions);
    other.versions.forEach((id, version) -> merged.merge(id, version, Math::max));
    return new PartitionVersions(merged);
  }

  public WireWriter write(WireWriter output) {
    return output.writeList(
        versions.entrySet(),
        (writer, entry) -> writer.writeVarLong(entry.getKey()).writeVarLong(entry.getValue()));
  }

  public static PartitionVersions read(WireReader input) {
    SortedMap<Integer, Long> versions = new TreeMap<>();
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      versions.put(input.readVarInt(), input.readVarLong());
    }
    return new PartitionVersions(versions);
  }
}
