package io.tieline.raft.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the disk holds of one group: a state that the group's replica once had. After corruption it
 * may be older than what was synced, like an old disk.
 *
 * @param metadata the last value of {@link LogStore#saveMetadata}
 * @param entries consecutive entries that directly follow the snapshot, or start at index 1
 * @param compactedBytes the payloads on disk that a {@link LogCompactor} has made part of {@code
 *     snapshot}
 */
public record RecoveredGroup(
    int groupId,
    byte[] metadata,
    @Nullable Snapshot snapshot,
    List<LogEntry> entries,
    long compactedBytes) {}
