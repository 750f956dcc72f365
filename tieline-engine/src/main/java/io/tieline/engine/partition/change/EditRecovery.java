package io.tieline.engine.partition.change;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * What an edit needs beyond an ordinary one to reconcile its partition with changes that some
 * partition has lost. Such an edit also removes the rules of the actors that it removes.
 *
 * @param heldSources sources whose newest events may have gone to an obsolete copy
 * @param states exports of the lost changes, oldest first, for the actors that the edit adds
 * @param rules the rules that were exported with {@code states}
 * @param replacedActors actors that left the partition and came back, or were removed and added
 *     again. The state that the partition has of them is discarded
 * @param unarchivedActors added actors that had a state which no archive has
 * @param exportedActors obsolete copies whose state a lost change has moved to another partition
 */
public record EditRecovery(
    List<ActorAddress> heldSources,
    List<byte[]> states,
    List<byte[]> rules,
    List<ActorAddress> replacedActors,
    List<ActorAddress> unarchivedActors,
    List<ActorAddress> exportedActors) {
  WireWriter write(WireWriter output) {
    return output
        .writeList(heldSources, MapCodec::writeAddress)
        .writeList(states, WireWriter::writeBytes)
        .writeList(rules, WireWriter::writeBytes)
        .writeList(replacedActors, MapCodec::writeAddress)
        .writeList(unarchivedActors, MapCodec::writeAddress)
        .writeList(exportedActors, MapCodec::writeAddress);
  }

  static EditRecovery read(WireReader input) {
    return new EditRecovery(
        input.readList(MapCodec::readAddress),
        input.readList(WireReader::readBytes),
        input.readList(WireReader::readBytes),
        // Format 2 ends here.
        input.hasRemaining() ? input.readList(MapCodec::readAddress) : List.of(),
        input.hasRemaining() ? input.readList(MapCodec::readAddress) : List.of(),
        // Format 4 ends here.
        input.hasRemaining() ? input.readList(MapCodec::readAddress) : List.of());
  }
}
