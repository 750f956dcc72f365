package io.tieline.engine.history;

import io.tieline.raft.Replica;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.Segment;
import io.tieline.store.SegmentQuota;
import io.tieline.store.file.SegmentServer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** What an owner knows of its voters' copies: how much each lacks, and what it has no room for. */
final class VoterReports {
  private static final long TIMEOUT_NS = 2_000_000_000L;
  private static final long MIN_POLL_INTERVAL_NS = 20_000_000;

  /** A voter may lose its disk, so only a report this recent lets another voter go. */
  private static final long MAX_REMOVAL_REPORT_AGE_NS = 1_000_000_000;

  private static final long WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(10);

  private record Report(
      long arrivalNs,
      long missingBytes,
      List<Long> cutoffsMs,
      long limitBytes,
      boolean usesReservedSpace) {}

  private final HistoryService service;
  private final Replica replica;
  private final Map<String, Report> reports = new HashMap<>();
  private final Set<String> polledVoters = new HashSet<>();

  /** Unlike a report, an element outlasts a failed poll. */
  private final Set<String> copyingVoters = new HashSet<>();

  private final Set<String> reclaimingVoters = new HashSet<>();

  /** The voters that have received the limits of all voters. */
  private final Set<String> informedVoters = new HashSet<>();

  private final Map<Segment.Kind, Long> warningTimesNs = new EnumMap<>(Segment.Kind.class);
  private long nextPollNs;
  private boolean exhaustsDisk;

  VoterReports(HistoryService service, Replica replica) {
    this.service = service;
    this.replica = replica;
  }

  /**
   * Asks every voter, this node included, that has no unanswered request. The request passes on the
   * reported limits, which a later owner needs if those voters are down by then.
   */
  void pollVoters() {
    if (service.loop.getNowNs() < nextPollNs) {
      return;
    }
    nextPollNs = service.loop.getNowNs() + MIN_POLL_INTERVAL_NS;
    reports.keySet().retainAll(replica.getVoters());
    copyingVoters.retainAll(replica.getVoters());
    reclaimingVoters.retainAll(replica.getVoters());
    informedVoters.retainAll(replica.getVoters());
    boolean hasAllLimits = reports.size() == replica.getVoters().size();
    for (String voter : replica.getVoters()) {
      if (polledVoters.add(voter)) {
        service.callNode(
            voter,
            HistoryService.STATUS_METHOD,
            new WireWriter()
                .writeVarLong(replica.getGroupId())
                .writeList(
                    List.copyOf(reports.entrySet()),
                    (output, entry) ->
                        output
                            .writeString(entry.getKey())
                            .writeVarLong(entry.getValue().limitBytes())),
            TIMEOUT_NS,
            ControlCallback.of(
                reply -> {
                  polledVoters.remove(voter);
                  Report report =
                      new Report(
                          service.loop.getNowNs(),
                          reply.readVarLong(),
                          reply.readList(WireReader::readSignedVarLong),
                          reply.readVarLong(),
                          reply.readBoolean());
                  if (hasAllLimits) {
                    informedVoters.add(voter);
                  }
                  reports.put(voter, report);
                  updateDiskExhaustion();
                  if (reply.readBoolean()) {
                    reclaimingVoters.add(voter);
                  } else {
                    reclaimingVoters.remove(voter);
                  }
                  if (report.missingBytes() > 0) {
                    copyingVoters.add(voter);
                  } else {
                    copyingVoters.remove(voter);
                  }
                },
                failure -> {
                  polledVoters.remove(voter);
                  reports.remove(voter);
                  updateDiskExhaustion();
                  reclaimingVoters.remove(voter);
                }));
      }
    }
  }

  boolean haveVotersReceivedLimits() {
    return informedVoters.containsAll(replica.getVoters());
  }

  /**
   * Returns the latest saved time of {@code kind} for which a majority has no room. A member
   * without a report, such as one that has lost its vote, counts as having room, unless no running
   * voter has room and its own last limit would leave it none either.
   */
  long getExpiryCutoffMs(Segment.Kind kind) {
    long commonCutoffMs = getCommonCutoffMs(kind);
    return replica.findMajorityValue(member -> {
      if (reports.get(member) instanceof Report report) {
        return report.cutoffsMs().get(kind.ordinal());
      }
      return commonCutoffMs == SegmentQuota.NO_CUTOFF
          ? SegmentQuota.NO_CUTOFF
          : Math.min(commonCutoffMs, service.getQuotas().estimateCutoffMs(member, kind));
    });
  }

  /** Returns the time for which no running voter has room. Fewer than a quorum do not show it. */
  private long getCommonCutoffMs(Segment.Kind kind) {
    return 2 * reports.size() > replica.getVoters().size()
        ? reports.values().stream()
            .mapToLong(report -> report.cutoffsMs().get(kind.ordinal()))
            .min()
            .orElseThrow()
        : SegmentQuota.NO_CUTOFF;
  }

  /**
   * Returns whether further readings would fill a voter's disk, because stopped replicas prevent
   * the expiry, and no running one can keep what it would evict.
   */
  boolean exhaustsDisk() {
    return exhaustsDisk;
  }

  private void updateDiskExhaustion() {
    boolean formerValue = exhaustsDisk;
    exhaustsDisk =
        reports.values().stream().anyMatch(Report::usesReservedSpace)
            && getExpiryCutoffMs(Segment.Kind.ROWS) < getCommonCutoffMs(Segment.Kind.ROWS);
    if (exhaustsDisk && !formerValue) {
      service
          .loop
          .getLog()
          .logWarning(
              "partition %d refuses readings: a voter's disk is nearly full, and nothing expires while most replicas are stopped. Start them, or free disk space"
                  .formatted(replica.getGroupId()));
    }
  }

  /** Logs that {@code segment} expires by {@link #getExpiryCutoffMs}, at a limited rate. */
  void warnOfEarlyExpiry(Segment segment) {
    long nowNs = service.loop.getNowNs();
    Long lastNs = warningTimesNs.get(segment.kind());
    if (lastNs == null || nowNs - lastNs >= WARNING_INTERVAL_NS) {
      warningTimesNs.put(segment.kind(), nowNs);
      service
          .loop
          .getLog()
          .logWarning(
              "partition %d: %s that were saved %d s ago expire before the end of their retention, because a majority of its replicas has reached max_history_bytes"
                  .formatted(
                      replica.getGroupId(),
                      segment.kind().name().toLowerCase(Locale.ROOT),
                      (replica.getMajorityWallClockMs() - segment.maxSavedMs()) / 1_000));
    }
  }

  /**
   * Returns whether a voter has reported {@link Replica#isReclaimingLog}. If so, the voters are
   * asked again.
   */
  boolean checkReclaimingVoters() {
    if (reclaimingVoters.isEmpty()) {
      return false;
    }
    pollVoters();
    return true;
  }

  boolean isCopyingSegments(String voter) {
    return copyingVoters.contains(voter);
  }

  /**
   * Returns whether {@code voter} has just reported that it lacks no segment. Otherwise it is asked
   * again.
   */
  boolean hasAllSegments(String voter) {
    Report report = reports.get(voter);
    if (report != null
        && report.missingBytes() == 0
        && service.loop.getNowNs() - report.arrivalNs() <= MAX_REMOVAL_REPORT_AGE_NS) {
      return true;
    }
    if (report == null || report.missingBytes() < SegmentServer.MAX_CHUNK_BYTES) {
      pollVoters();
    }
    return false;
  }
}
