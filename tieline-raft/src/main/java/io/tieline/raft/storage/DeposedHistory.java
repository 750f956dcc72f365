package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * The manifest of a replica's history that another history has replaced.
 *
 * @param id unique on its node, and the name of the manifest's file
 * @param lastIndex later entries in the linked files are not part of the history
 * @param unixMs when the history was set aside
 * @param fileNames the original names of the linked files
 */
public record DeposedHistory(
    String id,
    int groupId,
    long lastIndex,
    long unixMs,
    String reason,
    LogEnd end,
    List<String> fileNames) {

  /**
   * Where the history ends in the node's log, whose last linked segment continues with other
   * records.
   *
   * @param generation see {@link GroupState}
   */
  public record LogEnd(long generation, long segmentSequence, long segmentBytes) {}

  /** Returns the name under which this history keeps the file {@code fileName}. */
  public String getLinkName(String fileName) {
    return id + DeposedHistories.LINK_SEPARATOR + fileName;
  }

  WireWriter write(WireWriter output) {
    return output
        .writeVarLong(groupId)
        .writeVarLong(lastIndex)
        .writeLong(unixMs)
        .writeString(reason)
        .writeVarLong(end.generation())
        .writeVarLong(end.segmentSequence())
        .writeVarLong(end.segmentBytes())
        .writeList(fileNames, WireWriter::writeString);
  }

  static DeposedHistory read(String id, WireReader input) {
    return new DeposedHistory(
        id,
        input.readVarInt(),
        input.readVarLong(),
        input.readLong(),
        input.readString(),
        new LogEnd(input.readVarLong(), input.readVarLong(), input.readVarLong()),
        input.readList(WireReader::readString));
  }
}
