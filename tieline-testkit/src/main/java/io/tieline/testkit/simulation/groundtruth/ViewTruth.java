package io.tieline.testkit.simulation.groundtruth;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.simulation.cluster.SimulatedHost;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.ReadChecker;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Checks every read of one actor against the states that its meters' readings justify. */
final class ViewTruth {
  private static final long NS_PER_MS = 1_000_000;

  private record Read(
      String reader, ViewSnapshot snapshot, Freshness freshness, List<MeterBounds> bounds) {
    long countMeters(Predicate<MeterBounds> condition) {
      long count = 0;
      for (MeterBounds meter : bounds) {
        count += condition.test(meter) ? 1 : 0;
      }
      return count;
    }

    boolean exceedsTenPercent(Predicate<MeterBounds> condition) {
      return 10 * countMeters(condition) > bounds.size();
    }

    long getSum(String field) {
      long value = snapshot.getField(field);
      return value == ActorSchema.NULL ? 0 : value;
    }
  }

  private final ActorAddress address;
  private final String site;
  private final List<MeterTruth> meters;
  private final Set<String> sites = new TreeSet<>();
  private final Disruptions disruptions;
  private final Map<Long, long[]> rowsByVersion = new HashMap<>();
  private final Map<String, Long> versionsByReader = new HashMap<>();

  /** {@code site} owns the actor. */
  ViewTruth(ActorAddress address, String site, List<MeterTruth> meters, Disruptions disruptions) {
    this.address = address;
    this.site = site;
    this.meters = meters;
    this.disruptions = disruptions;
    sites.add(site);
    meters.forEach(meter -> sites.add(meter.getSite()));
  }

  ActorAddress getAddress() {
    return address;
  }

  String getSite() {
    return site;
  }

  List<MeterTruth> getMeters() {
    return meters;
  }

  boolean isMeter() {
    return address.type().equals(GridTypes.METER);
  }

  /** Returns whether a fault of the cluster may make the view stale in {@code readerSite}. */
  boolean mayBeCutOff(String readerSite, long nowNs) {
    return disruptions.isPathExempt(sites, readerSite, nowNs);
  }

  boolean mayBeCutOff(SimulatedHost reader, long nowNs) {
    return disruptions.isReaderPathExempt(sites, reader.getName(), reader.getSite(), nowNs);
  }

  List<MeterBounds> computeBounds(long fromNs, long toNs) {
    List<MeterBounds> bounds = new ArrayList<>(meters.size());
    meters.forEach(meter -> bounds.add(meter.computeBounds(fromNs, toNs)));
    return bounds;
  }

  /** Checks a copy as it arrives at {@code reader}. */
  void checkVersion(String reader, ViewSnapshot snapshot) {
    Long previousVersion = versionsByReader.put(reader, snapshot.getVersion());
    if (previousVersion != null && snapshot.getVersion() < previousVersion) {
      throw new Violation(
          "VERSION_REGRESSION",
          snapshot + " arrived at " + reader + " after version " + previousVersion);
    }
    long[] row = snapshot.copyRow();
    long[] knownRow = rowsByVersion.putIfAbsent(snapshot.getVersion(), row);
    if (knownRow != null && !Arrays.equals(knownRow, row)) {
      throw new Violation(
          "TWO_VALUES",
          snapshot + " is " + Arrays.toString(knownRow) + " and " + Arrays.toString(row));
    }
  }

  void checkRead(SimulatedHost reader, ViewSnapshot snapshot, Freshness freshness, long nowNs) {
    ReadChecker.checkAgeIsPossible(snapshot, freshness, nowNs);
    if (freshness.status() == ViewStatus.STALE) {
      if (!mayBeCutOff(reader, nowNs)) {
        Read read =
            new Read(
                reader.getName(),
                snapshot,
                freshness,
                computeBounds(nowNs - ClusterSettings.DEFAULT_STALE_AFTER_MS * NS_PER_MS, nowNs));
        if (!read.exceedsTenPercent(meter -> meter.mayBeUnreachable)) {
          reportViolation(
              "FALSE_STALE",
              read,
              "at most 10% of its meters are behind a feed with a fault",
              meter -> meter.mayBeUnreachable);
        }
      }
      return;
    }
    long provenNs = nowNs - freshness.ageMs() * NS_PER_MS;
    Read read = new Read(reader.getName(), snapshot, freshness, computeBounds(provenNs, nowNs));
    checkSum(
        "HIDDEN_READING", read, "energy_wh", meter -> meter.minNumber, meter -> meter.maxNumber);
    checkSum("HIDDEN_READING", read, "power_w", meter -> meter.minPowerW, meter -> meter.maxPowerW);
    checkReadingCount(read, provenNs, nowNs);
    checkStatus(read);
    boolean lacksFeedProof =
        freshness.degradedReason() == DegradedReason.FEED_BEHIND
            && (freshness.feedAgeMs() == Freshness.UNKNOWN
                || freshness.estimatedAgeMs() != Freshness.UNKNOWN);
    if (!lacksFeedProof) {
      checkFeedAge(read, nowNs);
    }
    if (freshness.status() == ViewStatus.DEGRADED
        && !mayBeCutOff(reader, nowNs)
        && read.countMeters(meter -> meter.mayBeUnreachable || meter.mayHaveUnconfirmedFeed) == 0
        && !read.exceedsTenPercent(meter -> meter.mayBeHeld)) {
      reportViolation(
          "FALSE_DEGRADED",
          read,
          "no feed has a fault and at most 10% of its meters are held",
          meter -> meter.mayBeHeld);
    }
    if (!isMeter()) {
      checkHeldFields(read);
    }
  }

  private void checkReadingCount(Read read, long provenNs, long nowNs) {
    long minCount = 0;
    long maxCount = 0;
    for (MeterTruth meter : meters) {
      for (Measurement reading : meter.getMeasurements()) {
        minCount += reading.mustCountAt(provenNs) ? 1 : 0;
        maxCount += reading.mayBeSavedAt(nowNs) ? 1 : 0;
      }
    }
    long count = read.getSum("reading_count");
    if (count < minCount || count > maxCount) {
      reportViolation(
          "WRONG_READING_COUNT",
          read,
          "reading_count is " + count + "; expected " + minCount + " to " + maxCount);
    }
  }

  private void checkStatus(Read read) {
    if (read.exceedsTenPercent(meter -> meter.mustBeUnreachable)) {
      reportViolation(
          "UNFLAGGED_FEED_LOSS",
          read,
          "over 10% of its meters are behind a lost feed",
          meter -> meter.mustBeUnreachable);
    }
    if (read.freshness().status() != ViewStatus.FRESH) {
      return;
    }
    if (read.countMeters(meter -> meter.hasExpiredFeed) > 0
        || read.freshness().feedAgeMs() > ClusterSettings.DEFAULT_STALE_AFTER_MS) {
      reportViolation(
          "FRESH_BEHIND_FEED",
          read,
          "a meter is behind a lagging or lost feed",
          meter -> meter.hasExpiredFeed);
    }
    if (read.exceedsTenPercent(meter -> meter.hasStoppedWriter)) {
      reportViolation(
          "FRESH_WITHOUT_WRITER",
          read,
          "over 10% of its values come from feed instances that have ended",
          meter -> meter.hasStoppedWriter);
    }
    if (read.exceedsTenPercent(meter -> meter.mustBeSilent)) {
      reportViolation(
          "FRESH_WITH_OLD_VALUES",
          read,
          "over 10% of its meters have no current reading",
          meter -> meter.mustBeSilent);
    }
  }

  /** The copy must have what its feeds had {@code feed_age_ms} ago. */
  private void checkFeedAge(Read read, long nowNs) {
    long feedProvenNs =
        nowNs - Math.max(read.freshness().ageMs(), read.freshness().feedAgeMs()) * NS_PER_MS;
    long minSum = 0;
    List<MeterBounds> pendingMeters = new ArrayList<>();
    for (int index = 0; index < meters.size(); index++) {
      MeterBounds bounds = read.bounds().get(index);
      int number = meters.get(index).findNumberAtFeed(bounds.minNumber, feedProvenNs, nowNs);
      minSum += Math.max(bounds.minNumber, number);
      if (number > bounds.minNumber) {
        pendingMeters.add(bounds);
      }
    }
    if (!pendingMeters.isEmpty() && read.getSum("energy_wh") < minSum) {
      reportViolation(
          "UNDERSTATED_FEED_AGE",
          read,
          "it lacks a reading that a feed had " + Measurement.formatTime(feedProvenNs),
          pendingMeters::contains);
    }
  }

  private void checkHeldFields(Read read) {
    checkSum(
        "WRONG_SILENT_COUNT",
        read,
        "silent_meter_count",
        meter -> meter.mustBeSilent ? 1 : 0,
        meter -> meter.mayBeSilent ? 1 : 0);
    checkSum(
        "WRONG_UNREACHABLE_COUNT",
        read,
        "unreachable_meter_count",
        meter -> meter.mustBeUnreachable ? 1 : 0,
        meter -> meter.mayBeUnreachable ? 1 : 0);
    checkSum(
        "WRONG_HELD_COUNT",
        read,
        "held_meter_count",
        meter -> meter.mustBeHeld() ? 1 : 0,
        meter -> meter.mayBeHeld ? 1 : 0);
    checkSum(
        "WRONG_HELD_POWER",
        read,
        "held_power_w",
        meter ->
            meter.mustBeHeld() || (meter.mayBeHeld && meter.minPowerW < 0) ? meter.minPowerW : 0,
        meter ->
            meter.mustBeHeld() || (meter.mayBeHeld && meter.maxPowerW > 0) ? meter.maxPowerW : 0);
  }

  private void checkSum(
      String check,
      Read read,
      String field,
      ToLongFunction<MeterBounds> minimum,
      ToLongFunction<MeterBounds> maximum) {
    long minSum = 0;
    long maxSum = 0;
    for (MeterBounds meter : read.bounds()) {
      minSum += minimum.applyAsLong(meter);
      maxSum += maximum.applyAsLong(meter);
    }
    long sum = read.getSum(field);
    if (sum < minSum || sum > maxSum) {

      reportViolation(
          check,
          read,
          field
              + " is "
              + sum
              + "; expected "
              + minSum
              + " to "
              + maxSum
              + " from"
              + describeMeters(
                  read,
                  meter ->
                      minimum.applyAsLong(meter) == 0 && maximum.applyAsLong(meter) == 0
                          ? null
                          : "=" + minimum.applyAsLong(meter) + ".." + maximum.applyAsLong(meter)));
    }
  }

  private void reportViolation(
      String check, Read read, String problem, Predicate<MeterBounds> suspects) {
    reportViolation(
        check,
        read,
        problem + ":" + describeMeters(read, meter -> suspects.test(meter) ? "" : null));
  }

  private static void reportViolation(String check, Read read, String problem) {
    throw new Violation(
        check,
        read.snapshot()
            + " on "
            + read.reader()
            + " reads "
            + read.freshness()
            + ", but "
            + problem);
  }

  /** Lists the meters for which {@code formatter} does not return null. */
  private String describeMeters(Read read, Function<MeterBounds, @Nullable String> formatter) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < meters.size(); index++) {
      String details = formatter.apply(read.bounds().get(index));
      if (details != null) {
        text.append(' ').append(meters.get(index).getId()).append(details);
      }
    }
    return text.toString();
  }
}
