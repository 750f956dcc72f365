package io.tieline.engine.partition.replica;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.PartitionEdit;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The states and rules of the actors that have left this partition, until the standby has a
 * checkpoint of their destination that includes them. A reconciliation reads them like the records
 * of an archive.
 *
 * <p>A set of checkpoints therefore has the state of every actor if each destination has reached
 * the {@link #getReleasedVersions} of each origin.
 */
public final class RetainedExports {
  private final Map<ArchiveKey, byte[]> records = new LinkedHashMap<>();
  private PartitionVersions releasedVersions = PartitionVersions.EMPTY;

  RetainedExports() {}

  /** Returns the keys, oldest first. */
  public List<ArchiveKey> listKeys() {
    return List.copyOf(records.keySet());
  }

  public byte @Nullable [] findRecord(ArchiveKey key) {
    return records.get(key);
  }

  /** Returns the size of the exports to other sites. */
  public long countCrossSiteBytes() {
    return records.entrySet().stream()
        .filter(entry -> crossesSites(entry.getKey()))
        .mapToLong(entry -> entry.getValue().length)
        .sum();
  }

  /** Returns whether the origin and the destination of a retained export are in different sites. */
  public static boolean crossesSites(ArchiveKey key) {
    return new Transfer(key.partitionIds().getLast(), key.getDestinationId()).crossesSites();
  }

  /** Returns the last change whose exports were released, by destination. */
  public PartitionVersions getReleasedVersions() {
    return releasedVersions;
  }

  /** Call before the activation of {@code edit} drops its departing actors. */
  void retainDepartures(ChangeStatus change, PartitionEdit edit, ActorGraph graph, RuleBook rules) {
    List<Integer> destinationIds =
        edit.departures().stream()
            .map(PartitionEdit.Move::peerId)
            .filter(id -> id != PartitionEdit.Move.REMOVED)
            .distinct()
            .toList();
    // A view's fields must be the same on every replica, however recently each has published.
    graph.publishViews();
    for (int destinationId : destinationIds) {
      ExportedStates export = new ExportedStates(edit, graph, rules, destinationId);
      for (int position = 0; position >= 0; ) {
        ExportedStates.Chunk chunk = export.encodeChunk(position, null);
        List<Integer> partitionIds = List.of(destinationId, edit.partitionId());
        addRecord(change, ArchiveKey.Kind.STATES, partitionIds, position, chunk.states());
        addRecord(change, ArchiveKey.Kind.RULES, partitionIds, position, chunk.rules());
        position = chunk.nextPosition();
      }
    }
  }

  private void addRecord(
      ChangeStatus change,
      ArchiveKey.Kind kind,
      List<Integer> partitionIds,
      int position,
      byte[] content) {
    if (content.length > 0) {
      records.put(
          new ArchiveKey(change.version(), change.changeId(), kind, partitionIds, position),
          content);
    }
  }

  /** Drops the exports to each destination up to its version in {@code versions}. */
  void releaseExports(PartitionVersions versions) {
    records.keySet().removeIf(key -> key.version() <= versions.getVersion(key.getDestinationId()));
    releasedVersions = releasedVersions.mergeWith(versions);
  }

  void writeSnapshot(WireWriter output) {
    releasedVersions.write(
        output.writeList(
            records.entrySet(),
            (writer, entry) -> entry.getKey().write(writer).writeBytes(entry.getValue())));
  }

  void restoreSnapshot(WireReader input, int formatVersion) {
    records.clear();
    for (int remaining = formatVersion >= 4 ? input.readCount() : 0; remaining > 0; remaining--) {
      records.put(ArchiveKey.read(input), input.readBytes());
    }
    releasedVersions = formatVersion >= 4 ? PartitionVersions.read(input) : PartitionVersions.EMPTY;
  }
}
