package io.tieline.protocol.ingest;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a partition's owners have told a router about its latest edits. */
final class PartitionEdits {
  private static final int MAX_EDIT_COUNT = 4;

  /**
   * A rollback can lose an edit before any map names it, and another edit can take its version.
   * That takes longer than this, so until then the last answer still describes the pending edit.
   */
  private static final long PENDING_EDIT_TIMEOUT_NS = 3_000_000_000L;

  /** The tokens of two owners differ by a random offset, which is almost never below this. */
  private static final long MAX_TOKEN_AGE_NS = 60_000_000_000L;

  /** Oldest first. */
  private final List<Departures> edits = new ArrayList<>(0);

  private long editVersion;
  private long lastToken = FeedToken.NO_TOKEN;
  private long lastAnswerNs;

  /** Handles {@link IngestMessage#EDIT_VERSIONS}. */
  void onEditVersion(long version) {
    if (version < editVersion) {
      edits.clear();
    }
    editVersion = version;
  }

  /** Handles {@link IngestMessage#DEPARTURES}. */
  void onDepartures(Departures departures) {
    edits.removeIf(edit -> edit.editVersion > departures.baseVersion);
    edits.add(departures);
    if (edits.size() > MAX_EDIT_COUNT) {
      edits.remove(0);
    }
  }

  /** Handles {@link IngestMessage#OWNER}, which the other two precede. */
  void onToken(long token, long nowNs) {
    lastToken = token;
    lastAnswerNs = nowNs;
  }

  /**
   * Returns a bound on the partition's edit version when it issued {@code token}; {@link
   * Long#MAX_VALUE} unless this router has received that token or a later one.
   */
  long findEditVersion(long token) {
    return lastToken != FeedToken.NO_TOKEN
            && Long.compareUnsigned(lastToken - token, MAX_TOKEN_AGE_NS) <= 0
        ? editVersion
        : Long.MAX_VALUE;
  }

  /** Returns the latest known edit that takes the source with {@code handle} away, or null. */
  @Nullable Departures findDeparture(int handle) {
    Departures result = null;
    for (Departures edit : edits) {
      result = edit.containsHandle(handle) ? edit : result;
    }
    return result;
  }

  /** Returns whether no source of {@code edit} can have been back when {@code token} was issued. */
  boolean excludesReturn(Departures edit, long token) {
    return findEditVersion(token) <= edit.editVersion
        && edits.stream().anyMatch(known -> known == edit);
  }

  /**
   * Returns the known edits after {@code baseVersion} that have departures; null unless they
   * include every edit up to {@code requiredVersion}.
   */
  @Nullable List<Departures> listDepartures(long baseVersion, long requiredVersion, long nowNs) {
    List<Departures> result = new ArrayList<>(0);
    long coveredVersion = baseVersion;
    for (Departures edit : edits) {
      if (edit.baseVersion == coveredVersion
          && (edit.editVersion <= editVersion || nowNs - lastAnswerNs < PENDING_EDIT_TIMEOUT_NS)) {
        coveredVersion = edit.editVersion;
      }
      if (edit.editVersion > baseVersion && !edit.isEmpty()) {
        result.add(edit);
      }
    }
    return coveredVersion >= requiredVersion ? result : null;
  }
}
