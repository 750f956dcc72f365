package io.tieline.engine.standby.operation;

import io.tieline.engine.standby.CheckpointClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.CheckpointInfo;
import io.tieline.protocol.admin.SiteCopy;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * A backup: the map, and a copy of each of its sites. Its checkpoints are files like a standby's.
 *
 * @param segments the segment files that it has
 * @param acknowledgedLostIds the segments that its checkpoints list, and whose loss an operator had
 *     acknowledged
 */
public record Backup(
    Storage storage,
    ClusterMap map,
    List<SiteCopy> copies,
    List<Segment> segments,
    List<Long> acknowledgedLostIds) {
  /** The files of one backup. A failure throws an unchecked exception. */
  public interface Storage {
    /** Writes a file durably. */
    default void writeFile(String name, byte[] bytes) {
      writeChunk(name, 0, bytes, true);
    }

    /** Writes a part of a file. The whole file is durable after the {@code last} one. */
    void writeChunk(String name, int offset, byte[] bytes, boolean last);

    /** Returns fewer than {@code length} bytes only at the end of the file. */
    byte[] readChunk(String name, int offset, int length);

    byte[] readFile(String name);
  }

  /** It is written last, so a backup that has it can be restored. */
  public static final String MANIFEST_NAME = "manifest";

  static final int CHUNK_BYTES = 512 << 10;

  private static final int FORMAT_VERSION = 4;

  /**
   * Reads the manifest and checks every file. Throws {@link IllegalArgumentException} if one is
   * corrupt.
   */
  public static Backup open(Storage storage) {
    byte[] bytes = storage.readFile(MANIFEST_NAME);
    int length = bytes.length - Integer.BYTES;
    if (length < 1
        || new WireReader(bytes, length, Integer.BYTES).readInt()
            != CheckpointInfo.computeChecksum(bytes, length)) {
      throw createCorruptionException(MANIFEST_NAME);
    }
    WireReader input = new WireReader(bytes, 0, length);
    int version = input.readByte();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "the backup has format version "
              + version
              + "; this release reads 1 to "
              + FORMAT_VERSION);
    }
    Backup backup =
        new Backup(
            storage,
            MapCodec.readMap(input),
            input.readList(SiteCopy::read),
            version >= 3 ? input.readList(Segment::read) : List.of(),
            version >= 4 ? input.readList(WireReader::readLong) : List.of());
    backup.copies.forEach(
        copy -> copy.checkpoints().forEach(checkpoint -> backup.readCheckpoint(copy, checkpoint)));
    backup.segments.forEach(backup::verifySegment);
    return backup;
  }

  private void verifySegment(Segment segment) {
    CRC32C checksum = new CRC32C();
    for (int offset = 0; offset < segment.byteCount(); offset += CHUNK_BYTES) {
      checksum.update(readChunk(segment, offset));
    }
    if ((int) checksum.getValue() != segment.checksum()) {
      throw createCorruptionException(segment.getFileName());
    }
  }

  /** Returns up to {@link #CHUNK_BYTES} of one of {@link #segments}. */
  byte[] readChunk(Segment segment, int offset) {
    int length = Math.min(CHUNK_BYTES, segment.byteCount() - offset);
    byte[] chunk = storage.readChunk(segment.getFileName(), offset, length);
    if (chunk.length < length) {
      throw createCorruptionException(segment.getFileName());
    }
    return chunk;
  }

  /**
   * Reads the checkpoints, and returns the segments that they list and the backup lacks, apart from
   * acknowledged losses. The backup is complete only if there is none.
   */
  public List<Segment> findMissingSegments() {
    Set<Long> knownIds = new HashSet<>(acknowledgedLostIds);
    segments.forEach(segment -> knownIds.add(segment.id()));
    return readListedSegments().stream()
        .filter(segment -> !knownIds.contains(segment.id()))
        .toList();
  }

  /**
   * Returns how many listed segments the backup lacks, whether or not their loss is acknowledged. A
   * manifest before version 4 names no acknowledged loss.
   */
  public int countOmittedSegments() {
    return acknowledgedLostIds.size() + findMissingSegments().size();
  }

  /** Returns the segments that the checkpoints list and the backup has. */
  public List<Segment> readRestorableSegments() {
    Set<Long> storedIds = segments.stream().map(Segment::id).collect(Collectors.toSet());
    return readListedSegments().stream()
        .filter(segment -> storedIds.contains(segment.id()))
        .toList();
  }

  /** Returns the segments with a file that the checkpoints list. */
  List<Segment> readListedSegments() {
    List<Segment> listed = new ArrayList<>();
    for (SiteCopy copy : copies) {
      for (CheckpointInfo checkpoint : copy.listPartitionCheckpoints()) {
        listed.addAll(
            CheckpointClient.decodeCatalog(checkpoint, readCheckpoint(copy, checkpoint))
                .segments());
      }
    }
    listed.removeIf(segment -> segment.byteCount() == 0);
    return listed;
  }

  public long countHistoryBytes() {
    return segments.stream().mapToLong(Segment::byteCount).sum();
  }

  /** Returns the time before which every acknowledged event is included. */
  public long getCompleteUnixMs() {
    return copies.stream().mapToLong(SiteCopy::completeUnixMs).min().orElseThrow();
  }

  void writeManifest() {
    WireWriter output =
        MapCodec.writeMap(new WireWriter().writeByte(FORMAT_VERSION), map)
            .writeList(copies, (writer, copy) -> copy.write(writer))
            .writeList(segments, (writer, segment) -> segment.write(writer))
            .writeList(acknowledgedLostIds, WireWriter::writeLong);
    storage.writeFile(
        MANIFEST_NAME,
        output
            .writeInt(CheckpointInfo.computeChecksum(output.getArray(), output.getLength()))
            .toByteArray());
  }

  /** Returns a source that uploads each checkpoint of {@code copy} to its first voter. */
  SiteSeeder.CheckpointSource createSource(AdminClient admin, SiteCopy copy) {
    CheckpointClient client = new CheckpointClient(admin, () -> map);
    return (checkpoint, firstVoter) ->
        client
            .uploadCheckpoint(
                firstVoter,
                checkpoint.getFileIdIn(copy.id()),
                checkpoint.groupId(),
                readCheckpoint(copy, checkpoint))
            .thenApply(ignored -> firstVoter);
  }

  private byte[] readCheckpoint(SiteCopy copy, CheckpointInfo checkpoint) {
    String name = checkpoint.getFileNameIn(copy.id());
    byte[] bytes = storage.readFile(name);
    if (!checkpoint.matchesBytes(bytes)) {
      throw createCorruptionException(name);
    }
    return bytes;
  }

  private static IllegalArgumentException createCorruptionException(String name) {
    return new IllegalArgumentException(
        "the backup's file " + name + " does not match its checksum");
  }
}
