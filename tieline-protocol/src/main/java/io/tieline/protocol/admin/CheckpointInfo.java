package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PartitionVersions;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Describes the checkpoint of one group.
 *
 * @param index the log index of its last entry; 0 for an archive before disk format 4
 * @param length 0 for a group that starts in its initial state
 * @param checksum the CRC-32C of its bytes
 * @param editVersion the last topology change that had edited or sealed the partition
 * @param changing whether the partition was in a topology change, or lacked one
 * @param term the term of its last entry; 0 if unknown, as after {@link #read}
 * @param releasedVersions by destination, the last change whose moved actors it no longer retains
 * @param catalogOffset where its bytes list the segments of stored readings; 0 if they list none
 * @param tableBytes the heap that its sources take once it is decoded, or {@link #UNKNOWN_BYTES}
 */
public record CheckpointInfo(
    int groupId,
    long index,
    int length,
    int checksum,
    long editVersion,
    boolean changing,
    long term,
    PartitionVersions releasedVersions,
    int catalogOffset,
    long tableBytes,
    CheckpointLineage lineage) {
  public static final long UNKNOWN_BYTES = -1;

  private static final int CHANGING_FLAG = 1;

  /** The fields of disk format 4 follow. */
  private static final int EXTENDED_FLAG = 2;

  /** Matches the results of {@link #getFileName}. Its group is the copy id. */
  public static final Pattern FILE_NAME = Pattern.compile("checkpoint-([0-9a-f]{16})-[0-9]+");

  public CheckpointInfo(
      int groupId, long index, int length, int checksum, long editVersion, boolean changing) {
    this(
        groupId,
        index,
        length,
        checksum,
        editVersion,
        changing,
        0,
        PartitionVersions.EMPTY,
        0,
        UNKNOWN_BYTES,
        CheckpointLineage.UNKNOWN);
  }

  public CheckpointInfo withTerm(long newTerm) {
    return new CheckpointInfo(
        groupId,
        index,
        length,
        checksum,
        editVersion,
        changing,
        newTerm,
        releasedVersions,
        catalogOffset,
        tableBytes,
        lineage);
  }

  public static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** Returns the name of a checkpoint's file, in a data directory and in a backup. */
  public static String getFileName(long copyId, int groupId) {
    return "checkpoint-" + HexFormat.of().toHexDigits(copyId) + "-" + groupId;
  }

  /** Returns the name of this checkpoint's file in the copy {@code copyId}. */
  public String getFileNameIn(long copyId) {
    return getFileName(getFileIdIn(copyId), groupId);
  }

  /**
   * An archive rarely changes, so its content names its file, which successive copies then share.
   */
  public long getFileIdIn(long copyId) {
    return isArchive() ? (long) length << Integer.SIZE | Integer.toUnsignedLong(checksum) : copyId;
  }

  /** Returns whether this checkpoint and {@code other}, of another copy, have one file. */
  public boolean sharesFileWith(CheckpointInfo other) {
    return isArchive()
        && groupId == other.groupId
        && length == other.length
        && checksum == other.checksum;
  }

  public boolean isArchive() {
    return PartitionInfo.isCatalog(groupId);
  }

  /** Returns whether {@code other}, of the same group and epoch, has the same actors. */
  boolean hasSameActorsAs(CheckpointInfo other) {
    return equals(other)
        || (editVersion == other.editVersion && !(isAfter(other) ? other.changing : changing));
  }

  /**
   * Orders two checkpoints of one group. A rollback lowers the index. The history that follows it
   * has terms above those of every registered one, but not of a lost one that was never registered.
   */
  boolean isAfter(CheckpointInfo other) {
    return term != other.term ? hasLaterLeaderThan(other) : index > other.index;
  }

  boolean hasLaterLeaderThan(CheckpointInfo other) {
    return term != other.term
        && !lineage.lacksRegisteredHistoryOf(other.lineage)
        && (other.lineage.lacksRegisteredHistoryOf(lineage) || term > other.term);
  }

  public boolean matchesBytes(byte[] bytes) {
    return bytes.length == length && computeChecksum(bytes, length) == checksum;
  }

  public WireWriter write(WireWriter output) {
    releasedVersions
        .write(
            output
                .writeVarLong(groupId)
                .writeVarLong(index)
                .writeVarLong(length)
                .writeInt(checksum)
                .writeVarLong(editVersion)
                .writeByte(EXTENDED_FLAG | (changing ? CHANGING_FLAG : 0)))
        .writeVarLong(catalogOffset)
        .writeSignedVarLong(tableBytes);
    return lineage.write(output);
  }

  public static CheckpointInfo read(WireReader input) {
    int groupId = input.readVarInt();
    long index = input.readVarLong();
    int length = input.readVarInt();
    int checksum = input.readInt();
    long editVersion = input.readVarLong();
    int flags = input.readByte();
    boolean changing = (flags & CHANGING_FLAG) != 0;
    return (flags & EXTENDED_FLAG) == 0
        ? new CheckpointInfo(groupId, index, length, checksum, editVersion, changing)
        : new CheckpointInfo(
            groupId,
            index,
            length,
            checksum,
            editVersion,
            changing,
            0,
            PartitionVersions.read(input),
            input.readVarInt(),
            input.readSignedVarLong(),
            CheckpointLineage.read(input));
  }
}
