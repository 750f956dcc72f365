package io.tieline.testkit.verification.check;

import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Copy;
import io.tieline.testkit.verification.history.Read;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks each copy's status against the faults: a cut is flagged within 2 s (P4), a copy that no
 * fault affects is fresh (P4, P6), and every copy is fresh again within 10 s of a heal (P5) and 3 s
 * after a fault that its site tolerates. A copy that is cut off keeps its last version (P4).
 */
final class FreshnessCheck {

  /** P4 is stated for the 99th percentile. */
  private static final double MAX_STALE_FRACTION = 0.01;

  /** The longest that a copy may be stale after a failover, while the fault lasts. */
  private static final int MAX_STALE_SPELL_MS = 500;

  /** Counts time rather than reads, because updates add reads only while a copy is live. */
  static final class StaleTime {
    long totalMs;
    long staleMs;

    void addInterval(long durationMs, boolean isFresh) {
      totalMs += durationMs;
      staleMs += isFresh ? 0 : durationMs;
    }

    double computeFraction() {
      return (double) staleMs / Math.max(1, totalMs);
    }
  }

  final StaleTime healthyTime = new StaleTime();
  final StaleTime lightLossTime = new StaleTime();
  final Map<String, Long> healMaxMsByKind = new TreeMap<>();
  long flagMaxMs;
  long cutCopyCount;
  long failoverMaxMs;

  private final History history;
  private final FaultModel model;
  private final Findings findings;
  private boolean allowsHeldMeters;

  FreshnessCheck(History history, FaultModel model, Findings findings) {
    this.history = history;
    this.model = model;
    this.findings = findings;
  }

  void checkCopy(WatchedView view, Copy copy) {
    List<Fault> faults = new ArrayList<>(model.listAffectingFaults(view, copy.reader()));
    for (Fault fault : faults) {
      if (model.cutsCopy(fault, view, copy.reader())) {
        checkFlag(copy, fault);
      }
    }
    faults.addAll(model.listFeedFaults(view.meters()));
    allowsHeldMeters = view.isScripted();
    if (!copy.reader().slow()) {
      checkHealthyReads(copy, faults);
      faults.forEach(fault -> checkHeal(copy, fault, faults));
    }
    // The other readers stay at a failed node on purpose, or take seconds between two reads.
    if (copy.reader().name().startsWith(History.Reader.JAVA_PREFIX)) {
      faults.forEach(fault -> checkFailover(view, copy, fault, faults));
    }
    checkCopyIsKept(copy);
  }

  /** {@link MeasurementCheck} decides how many scripted meters may be held. */
  private boolean isFresh(Read read) {
    return read.status() == ViewStatus.FRESH
        || (allowsHeldMeters && read.degradedReason() == DegradedReason.SOURCES_SILENT);
  }

  /** Only a restart of the reader's own node may take a copy away. */
  private void checkCopyIsKept(Copy copy) {
    Read previous = null;
    for (Read read : copy.listReadsFrom(history.readyMs())) {
      if (read.value() == null
          && previous != null
          && previous.value() != null
          && !model.wasStopped(copy.reader().node(), previous.startMs(), read.endMs())) {
        findings.addViolation(Check.LOST_COPY, copy, read, "follows " + previous);
      }
      previous = read;
    }
  }

  private void checkFailover(WatchedView view, Copy copy, Fault fault, List<Fault> faults) {
    long deadlineMs =
        fault.activeMs()
            + (model.cutsOnePair(fault)
                ? FaultModel.DETOUR_TIMEOUT_MS
                : FaultModel.FAILOVER_TIMEOUT_MS);
    if (!model.requiresFailover(fault, faults, deadlineMs)) {
      return;
    }
    long freshMs = findFreshMs(copy, fault.activeMs());
    failoverMaxMs = Math.max(failoverMaxMs, freshMs - fault.activeMs());
    if (freshMs > deadlineMs) {
      addDelay(Check.SLOW_FAILOVER, copy, fault, deadlineMs, freshMs);
    } else {
      checkCopyStaysLive(view, copy, fault, faults, deadlineMs);
    }
  }

  /** An HTTP feed keeps posting to the faulty nodes, so it may be behind. A Java feed may not. */
  private void checkCopyStaysLive(
      WatchedView view, Copy copy, Fault fault, List<Fault> faults, long fromMs) {
    boolean hasHttpFeed =
        view.meters().stream().anyMatch(meter -> meter.gateway() == GatewayKind.HTTP_FEED);
    long liveMs = fromMs;
    for (Read read : copy.listReadsFrom(fromMs)) {
      if (read.endMs() >= fault.endMs()) {
        return;
      }
      if (read.value() != null
          && (read.status() != ViewStatus.STALE
              || (hasHttpFeed && read.reason() == StaleReason.FEED_BEHIND))) {
        liveMs = read.endMs();
      } else if (read.startMs() - liveMs > MAX_STALE_SPELL_MS
          && !model.hasTopologyChange(fault.startMs(), read.endMs())
          && model.requiresFailover(fault, faults, read.endMs())) {
        findings.addViolation(
            Check.SLOW_FAILOVER,
            copy,
            read,
            "is stale again since " + liveMs + " ms: " + fault.formatSummary());
        return;
      }
    }
  }

  /** Returns when the copy was first fresh with a proof from {@code proofMs} or later. */
  private long findFreshMs(Copy copy, long proofMs) {
    return copy.listReadsFrom(proofMs).stream()
        .filter(read -> isFresh(read) && read.computeProofMs() >= proofMs)
        .mapToLong(Read::endMs)
        .findFirst()
        .orElse(history.endMs());
  }

  private void addDelay(Check check, Copy copy, Fault fault, long deadlineMs, long freshMs) {
    findings.addViolation(
        check,
        deadlineMs,
        copy.formatName() + " is not fresh until " + freshMs + " ms: " + fault.formatSummary());
  }

  void checkStaleFraction() {
    if (healthyTime.computeFraction() > MAX_STALE_FRACTION) {
      findings.addViolation(
          Check.FALSE_STALE,
          history.endMs(),
          "healthy copies were not fresh for a fraction of " + healthyTime.computeFraction());
    }
  }

  private void checkFlag(Copy copy, Fault fault) {
    cutCopyCount++;
    for (Read read : copy.listReadsFrom(fault.activeMs())) {
      Value value = read.value();
      if (read.endMs() >= fault.undoMs()) {
        return;
      }
      if (value == null || read.status() == ViewStatus.STALE) {
        continue;
      }
      long elapsedMs = read.startMs() - fault.activeMs();
      flagMaxMs = Math.max(flagMaxMs, elapsedMs + FaultModel.STALE_AFTER_MS - read.ageMs());
      if (elapsedMs > FaultModel.FLAG_TIMEOUT_MS) {
        findings.addViolation(
            Check.UNFLAGGED_CUT, copy, read, "is not stale in " + fault.formatSummary());
        return;
      }
    }
  }

  private void checkHealthyReads(Copy copy, List<Fault> faults) {
    List<Fault> lightLoss =
        faults.stream().filter(fault -> fault.kind().equals(Fault.LIGHT_LOSS)).toList();
    List<Fault> otherFaults = faults.stream().filter(fault -> !lightLoss.contains(fault)).toList();
    int previousEndMs = 0;
    int lastGoodMs = 0;
    int staleSinceMs = History.NEVER;
    for (Read read : copy.reads()) {
      int durationMs = read.endMs() - previousEndMs;
      boolean isHealthy = model.isHealthy(faults, previousEndMs, read.endMs());
      previousEndMs = read.endMs();
      if (isHealthy) {
        healthyTime.addInterval(durationMs, isFresh(read));
      } else if (lightLoss.stream()
              .anyMatch(
                  fault -> fault.activeMs() <= read.startMs() && read.endMs() < fault.undoMs())
          && model.isHealthy(otherFaults, read.endMs() - durationMs, read.endMs())) {
        lightLossTime.addInterval(durationMs, isFresh(read));
      }
      if (!isHealthy || isFresh(read)) {
        staleSinceMs = History.NEVER;
        lastGoodMs = read.endMs();
        continue;
      }
      // Reads can be far apart, but the age tells when the copy turned stale between them.
      int turnedStaleMs = read.startMs() - Math.max(0, read.ageMs() - FaultModel.STALE_AFTER_MS);
      staleSinceMs = Math.max(lastGoodMs, Math.min(staleSinceMs, turnedStaleMs));
      if (read.endMs() - staleSinceMs > FaultModel.FLAG_TIMEOUT_MS) {
        findings.addViolation(
            Check.FALSE_STALE, copy, read, "is not fresh since " + staleSinceMs + " ms");
        lastGoodMs = read.endMs();
      }
    }
  }

  /** Returns whether {@code other} only keeps one node down that the copy does not need. */
  private boolean isAbsentNode(Fault other, Fault fault, Copy copy) {
    return other.startMs() < fault.startMs()
        && model.stopsOneOfFiveVoters(other)
        && copy.reader().name().startsWith(History.Reader.JAVA_PREFIX);
  }

  /** A copy has converged once it is fresh with a proof from after the fault. */
  private void checkHeal(Copy copy, Fault fault, List<Fault> faults) {
    long healedMs = findFreshMs(copy, fault.undoMs());
    long deadlineMs = fault.endMs() + FaultModel.HEAL_TIMEOUT_MS;
    long checkedUntilMs = Math.min(healedMs, deadlineMs);
    if (checkedUntilMs > history.loadEndMs()
        || faults.stream()
            .filter(other -> !isAbsentNode(other, fault, copy))
            .anyMatch(
                other -> other.endMs() > fault.endMs() && other.startMs() <= checkedUntilMs)) {
      return;
    }
    healMaxMsByKind.merge(fault.kind(), Math.max(0, healedMs - fault.endMs()), Math::max);
    if (healedMs > deadlineMs) {
      addDelay(Check.SLOW_HEAL, copy, fault, deadlineMs, healedMs);
    }
  }
}
