package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * A view of a partition, or a remote input of one.
 *
 * @param remotePartitionId the partition of a remote input; otherwise {@link #LOCAL}
 * @param topologyVersion the change that last altered which actors the view covers
 * @param inputs the positions of the linked views, earlier in the same list
 * @param sourceIds in a {@link PartitionTopology}, all linked sources; in a {@link PartitionEdit},
 *     only those that the view gains
 */
public record ViewEntry(
    ActorAddress address,
    int remotePartitionId,
    long topologyVersion,
    List<Long> parameters,
    List<Integer> inputs,
    String sourceType,
    List<String> sourceIds) {
  public static final int LOCAL = -1;

  /** Drops trailing {@link ActorSchema#NULL} values, which are the same as absent parameters. */
  public static List<Long> trimParameters(List<Long> parameters) {
    int count = parameters.size();
    while (count > 0 && parameters.get(count - 1) == ActorSchema.NULL) {
      count--;
    }
    return parameters.subList(0, count);
  }

  public boolean isRemote() {
    return remotePartitionId != LOCAL;
  }

  /** {@code sources} must be of one type. */
  public ViewEntry withSources(List<ActorAddress> sources) {
    return new ViewEntry(
        address,
        remotePartitionId,
        topologyVersion,
        parameters,
        inputs,
        sources.isEmpty() ? "" : sources.getFirst().type(),
        sources.stream().map(ActorAddress::id).toList());
  }

  public List<ActorAddress> listSources() {
    return sourceIds.stream().map(id -> new ActorAddress(sourceType, id)).toList();
  }

  public ViewEntry withInputs(List<Integer> positions) {
    return new ViewEntry(
        address, remotePartitionId, topologyVersion, parameters, positions, sourceType, sourceIds);
  }

  /** Returns the links between {@code views}, whose inputs are positions in that list. */
  public static List<SiteLink> listLinks(List<ViewEntry> views) {
    return views.stream()
        .flatMap(view ->
            view.inputs.stream().map(input -> new SiteLink(views.get(input).address, view.address)))
        .toList();
  }

  /** Returns the view and its sources; nothing for a remote input. */
  public List<ActorAddress> listOwnedActors() {
    return isRemote()
        ? List.of()
        : Stream.concat(Stream.of(address), listSources().stream()).toList();
  }

  static void write(WireWriter output, ViewEntry view) {
    MapCodec.writeAddress(output, view.address)
        .writeVarLong(view.remotePartitionId + 1)
        .writeVarLong(view.topologyVersion)
        .writeList(view.parameters, WireWriter::writeSignedVarLong)
        .writeList(view.inputs, (writer, input) -> writer.writeVarLong(input))
        .writeString(view.sourceType)
        .writeList(view.sourceIds, WireWriter::writeString);
  }

  static ViewEntry read(WireReader input) {
    return new ViewEntry(
        MapCodec.readAddress(input),
        input.readVarInt() - 1,
        input.readVarLong(),
        input.readList(WireReader::readSignedVarLong),
        input.readList(WireReader::readVarInt),
        input.readString(),
        input.readList(WireReader::readString));
  }
}
