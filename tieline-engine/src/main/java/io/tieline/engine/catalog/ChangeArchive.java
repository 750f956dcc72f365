package io.tieline.engine.catalog;

import io.tieline.engine.partition.change.ArchiveKey;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a catalog that keeps the newest topology changes of all sites, so that a partition
 * which loses one can be reconciled. Records are opaque here.
 */
final class ChangeArchive {
  private static final int MAX_BYTES = 32 << 20;
  private static final int MAX_RECORD_COUNT = 4_096;

  /** Keeps the list of all keys within one reply. */
  private static final int MAX_PARTITION_ID_COUNT = 200_000;

  private final SequencedMap<ArchiveKey, byte[]> records = new LinkedHashMap<>();
  private long byteCount;
  private long partitionIdCount;

  /** Adds a record unless its key exists, and evicts the oldest ones beyond the limits. */
  void addRecord(ArchiveKey key, byte[] bytes) {
    if (records.putIfAbsent(key, bytes) == null) {
      byteCount += bytes.length;
      partitionIdCount += key.partitionIds().size();
    }
    while (byteCount > MAX_BYTES
        || records.size() > MAX_RECORD_COUNT
        || partitionIdCount > MAX_PARTITION_ID_COUNT) {
      Map.Entry<ArchiveKey, byte[]> oldest = records.pollFirstEntry();
      byteCount -= oldest.getValue().length;
      partitionIdCount -= oldest.getKey().partitionIds().size();
    }
  }

  /**
   * Writes the keys, the version below which a missing record may have been evicted, and the
   * lengths.
   */
  WireWriter writeKeys(WireWriter output) {
    boolean nearlyFull =
        byteCount > MAX_BYTES / 10 * 9
            || records.size() > MAX_RECORD_COUNT / 10 * 9
            || partitionIdCount > MAX_PARTITION_ID_COUNT / 10 * 9;
    return output
        .writeList(records.keySet(), (writer, key) -> key.write(writer))
        .writeVarLong(nearlyFull ? records.firstEntry().getKey().version() : 0)
        .writeList(records.values(), (writer, bytes) -> writer.writeVarLong(bytes.length));
  }

  byte @Nullable [] findRecord(ArchiveKey key) {
    return records.get(key);
  }

  void writeSnapshot(WireWriter output) {
    output.writeList(
        records.entrySet(),
        (writer, entry) -> entry.getKey().write(writer).writeBytes(entry.getValue()));
  }

  /** A snapshot of format version 1 has no archive. */
  static ChangeArchive restoreSnapshot(WireReader input) {
    ChangeArchive archive = new ChangeArchive();
    for (int remaining = input.hasRemaining() ? input.readCount() : 0; remaining > 0; remaining--) {
      archive.addRecord(ArchiveKey.read(input), input.readBytes());
    }
    return archive;
  }
}
