package io.tieline.protocol.ingest;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this router uses a partition which a rollback has set back to before some sources
 * left it. While that partition is cut off from the other sites it cannot know, and acknowledges
 * events that never reach their present owner. The router must then confirm no feed to that owner.
 */
final class RollbackDetector {
  /** A partition that has not answered for this long is no longer in use. */
  private static final long REPLY_TIMEOUT_NS = 3_000_000_000L;

  /**
   * An origin announces a reconciliation as it finishes, which can be after the destination has.
   * For this long, an origin that seems obsolete is therefore asked again.
   */
  private static final long RECHECK_DURATION_NS = 1_000_000_000L;

  static final int NO_ORIGIN = -1;

  private static final class Report {
    EditVersions versions = EditVersions.INITIAL;
    long replyNs;

    /**
     * When {@link #versions} replaced an earlier report. An origin's reply from before then may
     * precede the move, and shows no rollback.
     */
    long changedNs = Long.MIN_VALUE;

    /** The same, or else the time of the first report. */
    long originsReportedNs;
  }

  private final Map<Integer, Report> reportsByPartition = new HashMap<>();

  /**
   * Returns whether {@code versions} lacks an edit that the partition has reported before, or that
   * {@code map} publishes. The partition may then have sources whose cached routes lead elsewhere.
   */
  boolean hasLostEdit(int partitionId, EditVersions versions, @Nullable ClusterMap map) {
    Report report = reportsByPartition.get(partitionId);
    return (report != null && versions.editVersion() < report.versions.editVersion())
        || (map != null
            && versions.editVersion() < EditVersions.findPublished(map, partitionId).editVersion());
  }

  /** Handles {@link IngestMessage#EDIT_VERSIONS}. */
  void onVersions(int partitionId, EditVersions versions, long nowNs) {
    Report report = reportsByPartition.get(partitionId);
    if (report == null) {
      report = new Report();
      report.originsReportedNs = nowNs;
      reportsByPartition.put(partitionId, report);
    } else if (!report.versions.originVersions().equals(versions.originVersions())) {
      report.changedNs = nowNs;
      report.originsReportedNs = nowNs;
    }
    report.versions = versions;
    report.replyNs = nowNs;
  }

  /** Records an owner's reply, which the partition's last reported versions apply to. */
  void onReply(int partitionId, long nowNs) {
    Report report = reportsByPartition.get(partitionId);
    if (report != null) {
      report.replyNs = nowNs;
    }
  }

  /** Returns whether the result of {@link #findObsoleteOrigin} may rest on an outdated report. */
  boolean needsRecheck(int partitionId, long nowNs) {
    Report report = reportsByPartition.get(partitionId);
    return report != null && nowNs - report.originsReportedNs < RECHECK_DURATION_NS;
  }

  /**
   * Returns a partition in use that may have an obsolete copy of a source of {@code partitionId},
   * or {@link #NO_ORIGIN}.
   */
  int findObsoleteOrigin(int partitionId, long nowNs) {
    Report report = reportsByPartition.get(partitionId);
    if (report == null) {
      return NO_ORIGIN;
    }
    for (Map.Entry<Integer, Long> required :
        report.versions.originVersions().versions().entrySet()) {
      Report origin = reportsByPartition.get(required.getKey());
      if (origin != null
          && origin.versions.transferVersion() < required.getValue()
          && origin.replyNs > Math.max(report.changedNs, nowNs - REPLY_TIMEOUT_NS)) {
        return required.getKey();
      }
    }
    return NO_ORIGIN;
  }
}
