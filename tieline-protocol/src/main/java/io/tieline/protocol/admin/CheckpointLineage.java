package io.tieline.protocol.admin;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * Relates the log of a checkpoint to the register of histories. A history is identified by its
 * first term.
 *
 * @param firstTerms the latest histories that the log consists of
 * @param registerNumber the log includes or replaces each of its group's entries up to this number
 * @param registeredTerm the history of that entry; 0 if the replica did not know it
 */
public record CheckpointLineage(List<Long> firstTerms, long registerNumber, long registeredTerm) {
  static final CheckpointLineage UNKNOWN = new CheckpointLineage(List.of(), 0, 0);

  /** Returns whether this log neither includes nor replaces a history that {@code other} names. */
  boolean lacksRegisteredHistoryOf(CheckpointLineage other) {
    return other.registeredTerm != 0
        && registerNumber < other.registerNumber
        && !firstTerms.contains(other.registeredTerm);
  }

  WireWriter write(WireWriter output) {
    return output
        .writeList(firstTerms, WireWriter::writeVarLong)
        .writeVarLong(registerNumber)
        .writeVarLong(registeredTerm);
  }

  static CheckpointLineage read(WireReader input) {
    return new CheckpointLineage(
        input.readList(WireReader::readVarLong), input.readVarLong(), input.readVarLong());
  }
}
