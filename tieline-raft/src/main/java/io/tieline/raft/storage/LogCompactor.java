package io.tieline.raft.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lets recovery drop entries as it reads, so that its memory does not grow with the log. */
public interface LogCompactor {
  LogCompactor NONE = (snapshot, entries) -> null;

  /**
   * Called after each entry is added to {@code entries}, which follow {@code snapshot}. Returns a
   * snapshot at the index of one of them that is known to be committed, or null.
   */
  @Nullable Snapshot findSnapshot(@Nullable Snapshot snapshot, List<LogEntry> entries);
}
