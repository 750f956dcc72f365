package io.tieline.engine.partition;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.partition.replica.VersionedState;
import io.tieline.engine.partition.state.DefinitionCodec;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.zip.CRC32C;

/** Encodes the commands that {@link PartitionHost#submitCommand} accepts. */
public final class TopologyCommands {
  private static final int CHUNK_BYTES = 512 << 10;

  private TopologyCommands() {}

  /** Defines a partition without actors, whatever application version its first leader has. */
  public static List<byte[]> encodeEmptyDefinition(
      ActiveApplication application, long topologyVersion) {
    return encodeDefinition(application.settings(), topologyVersion, List.of(), input -> 0).stream()
        .map(command -> VersionedState.stampCommand(command, application.version()))
        .toList();
  }

  /** Defines a partition whose views have no parent in another site. */
  public static List<byte[]> encodeDefinition(
      ClusterSettings settings,
      long topologyVersion,
      List<ViewDefinition> views,
      ToIntFunction<ActorAddress> partitionIds) {
    return encodeDefinition(settings, topologyVersion, views, partitionIds, List.of());
  }

  /**
   * Returns the commands that define a partition's actors. Submit them in order; each is
   * idempotent, and the last one activates the partition.
   *
   * @param views the views of the partition, each after those of its inputs that are in the list
   * @param partitionIds gives the partition of each input that is not in {@code views}
   */
  public static List<byte[]> encodeDefinition(
      ClusterSettings settings,
      long topologyVersion,
      List<ViewDefinition> views,
      ToIntFunction<ActorAddress> partitionIds,
      List<SiteLink> siteLinks) {
    WireWriter definition =
        DefinitionCodec.encode(settings, views, partitionIds).writeList(siteLinks, SiteLink::write);
    int length = definition.getLength();
    int chunkCount = Math.ceilDiv(length, CHUNK_BYTES);
    if (chunkCount > PartitionState.MAX_CHUNK_COUNT) {
      throw new IllegalArgumentException(
          "partition definition has "
              + length
              + " bytes; the limit is "
              + PartitionState.MAX_CHUNK_COUNT * CHUNK_BYTES);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(definition.getArray(), 0, length);
    List<byte[]> commands = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      int offset = chunkIndex * CHUNK_BYTES;
      commands.add(
          startCommand(EntryType.TOPOLOGY_CHUNK, topologyVersion, checksum)
              .writeVarLong(chunkIndex)
              .writeRaw(definition.getArray(), offset, Math.min(CHUNK_BYTES, length - offset))
              .toByteArray());
    }
    commands.add(
        startCommand(EntryType.TOPOLOGY_ACTIVATION, topologyVersion, checksum)
            .writeVarLong(chunkCount)
            .toByteArray());
    return commands;
  }

  private static WireWriter startCommand(EntryType type, long topologyVersion, CRC32C checksum) {
    return new WireWriter()
        .writeByte(type.ordinal())
        .writeVarLong(topologyVersion)
        .writeInt((int) checksum.getValue());
  }
}
