package io.tieline.raft.storage;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.regex.Pattern;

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

  /** The id has the group id, the generation, and the term and index of the last entry. */
  static final Pattern ID_PATTERN =
      Pattern.compile("deposed-([0-9]{1,10})-([0-9]{1,19})-(-?[0-9]{1,19})-([0-9]{1,19})");

  private static final long UNKNOWN_SEGMENT = -1;

  /** Returns what the id and the links tell of a history whose manifest is missing or corrupt. */
  static DeposedHistory rebuildManifest(String id, long unixMs, List<String> fileNames) {
    return new DeposedHistory(
        id,
        (int) parseIdField(id, 1),
        parseIdField(id, 4),
        unixMs,
        "an unknown event, as its manifest is missing or corrupt",
        new LogEnd(parseIdField(id, 2), UNKNOWN_SEGMENT, 0),
        fileNames);
  }

  private static long parseIdField(String id, int fieldNumber) {
    return Long.parseLong(ID_PATTERN.matcher(id).replaceFirst("$" + fieldNumber));
  }

  boolean isRebuilt() {
    return end.segmentSequence() == UNKNOWN_SEGMENT;
  }

  /** Returns whether {@code index} has this history's last entry, and so all earlier ones. */
  boolean isReachedBy(GroupIndex index) {
    return index.getLastIndex() >= lastIndex
        && index.state.generation() == end.generation()
        && index.getTerm(lastIndex) == parseIdField(id, 3);
  }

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
