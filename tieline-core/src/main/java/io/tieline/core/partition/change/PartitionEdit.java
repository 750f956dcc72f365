package io.tieline.core.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a topology change does to one partition. A source that the edit does not name stays with its
 * view.
 *
 * @param views every view and remote input after the change
 * @param departures the actors that are removed, or that move to another partition
 * @param arrivals the actors whose state comes from another partition
 * @param minimumVersion the lowest version of any actor that changes from the activation on
 * @param schedule {@link ChangeSchedule#EMPTY} except at the coordinator
 */
public record PartitionEdit(
    List<ViewEntry> views,
    List<Departure> departures,
    List<ActorAddress> arrivals,
    long minimumVersion,
    ChangeSchedule schedule) {
  /** {@code destinationId} is a partition, or {@link #REMOVED}. */
  public record Departure(ActorAddress address, int destinationId) {
    public static final int REMOVED = -1;
  }

  public Set<ActorAddress> listDepartingActors() {
    return departures.stream().map(Departure::address).collect(Collectors.toSet());
  }

  public PartitionEdit withSchedule(ChangeSchedule newSchedule) {
    return new PartitionEdit(views, departures, arrivals, minimumVersion, newSchedule);
  }

  public WireWriter write(WireWriter output) {
    return schedule.write(
        output
            .writeList(views, ViewEntry::write)
            .writeList(
                departures,
                (writer, departure) ->
                    MapCodec.writeAddress(writer, departure.address())
                        .writeVarLong(departure.destinationId() + 1))
            .writeList(arrivals, MapCodec::writeAddress)
            .writeVarLong(minimumVersion));
  }

  public static PartitionEdit read(WireReader input) {
    return new PartitionEdit(
        input.readList(ViewEntry::read),
        input.readList(
            reader -> new Departure(MapCodec.readAddress(reader), reader.readVarInt() - 1)),
        input.readList(MapCodec::readAddress),
        input.readVarLong(),
        ChangeSchedule.read(input));
  }
}
