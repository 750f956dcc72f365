package io.tieline.testkit.simulation.groundtruth;

import static io.tieline.testkit.simulation.groundtruth.Measurement.NEVER;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.workload.Reading;
import io.tieline.testkit.simulation.workload.ReadingWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the readings of some meters. It can stop, lag and replay, but as a feed it never lies.
 */
final class Gateway {
  /** What a gateway does with the readings that it queued while it was stopped. */
  enum Recovery {
    DROP,
    BACKFILL,
    SHUFFLED_BACKFILL,
    /** Sends them in order as current readings, ahead of newer ones. */
    REPLAY
  }

  private static final long TICK_NS = 50_000_000;

  /** The staleness threshold, and a tolerance for rounding and clock drift. */
  private static final long PROOF_EXPIRY_NS = 1_010_000_000L;

  /** P4's limit for flagging a view that is cut off. */
  static final long LOSS_LIMIT_NS = 2_000_000_000L;

  /** A feed's proof is up to two request intervals old when its gateway stops. */
  private static final long MIN_LOSS_NS = 300_000_000L;

  private record QueuedReading(MeterTruth meter, Measurement reading) {}

  /** A time in which the gateway confirms nothing. */
  private record Interruption(long startNs, long endNs) {}

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final String name;
  private final String site;
  private final boolean isFeed;
  private final boolean sendsMeasuredTimes;
  private final ReadingWriter writer;
  private final Disruptions disruptions;
  private final List<QueuedReading> queue = new ArrayList<>();
  private final List<Interruption> interruptions = new ArrayList<>();
  private long stopEndNs;

  /** When a stop ended the feed's instance. */
  private final List<Long> restartTimesNs = new ArrayList<>();

  private @Nullable Gateway peer;

  /** The readings with which this gateway may have taken a meter from another, or from none. */
  private final List<Measurement> joiningReadings = new ArrayList<>();

  /** The latest time at which a request to retire the feed may take effect. */
  private long retirementDeadlineNs = -1;

  /** When the feed was known to be retired, and when the gateway started again after that. */
  private record Retirement(long timeNs, long restartNs) {}

  private final List<Retirement> retirements = new ArrayList<>();

  Gateway(
      SimulatedWorld world,
      String name,
      String site,
      boolean isFeed,
      ReadingWriter writer,
      Disruptions disruptions) {
    this.world = world;
    this.name = name;
    this.site = site;
    this.isFeed = isFeed;
    this.writer = writer;
    this.disruptions = disruptions;
    random = world.getRandom().split();
    sendsMeasuredTimes = random.nextInt(3) == 0;
  }

  String getSite() {
    return site;
  }

  /** Returns the other gateway with this one's feed name. */
  @Nullable Gateway getPeer() {
    return peer;
  }

  void shareNameWith(Gateway other) {
    peer = other;
    other.peer = this;
  }

  boolean hasChangedInstanceSince(long timeNs) {
    return isFeed && writer.getInstanceChangeNs() >= timeNs;
  }

  boolean hasRestartedBetween(long fromNs, long toNs) {
    return isFeed && restartTimesNs.stream().anyMatch(timeNs -> fromNs <= timeNs && timeNs <= toNs);
  }

  boolean isFeed() {
    return isFeed;
  }

  boolean sendsMeasuredTimes() {
    return sendsMeasuredTimes;
  }

  boolean isInterrupted() {
    return wasInterruptedSince(NEVER);
  }

  boolean wasInterruptedSince(long timeNs) {
    return !interruptions.isEmpty() && interruptions.getLast().endNs() >= timeNs;
  }

  void receiveReading(MeterTruth meter, Measurement reading) {
    if (isInterrupted()) {
      queue.add(new QueuedReading(meter, reading));
    } else {
      sendReading(meter, reading, false);
    }
  }

  void sendReading(MeterTruth meter, Measurement reading, boolean backfill) {
    if (!backfill && !meter.hasJoined(this, reading)) {
      joiningReadings.add(reading);
    }
    if (!reading.hasResult() || reading.mayBeLost) {
      reading.isSentAsBackfill |= backfill;
      reading.isSentAsCurrent |= !backfill;
    }
    writer.addReading(new Reading(meter, reading.number, backfill));
  }

  void stopFor(long durationNs, Recovery recovery) {
    long startNs = beginInterruption();
    stopEndNs = startNs + durationNs;
    writer.setStopped(true);
    if (hasChangedInstanceSince(startNs)) {
      restartTimesNs.add(startNs);
    }
    world.schedule(
        durationNs,
        () -> {
          writer.setStopped(false);
          if (recovery == Recovery.REPLAY) {
            releaseReadings(startNs, 0, random.nextInt(8, 100));
            return;
          }
          queue.forEach(entry -> entry.reading().isWithheld = true);
          if (recovery == Recovery.SHUFFLED_BACKFILL) {
            Collections.shuffle(queue, random);
          }
          if (recovery != Recovery.DROP) {
            queue.forEach(entry -> sendReading(entry.meter(), entry.reading(), true));
          }
          queue.clear();
          endInterruption();
        });
  }

  /**
   * Stays connected, delays each reading by {@code delayNs} for {@code durationNs}, and catches up.
   */
  void lagFor(long delayNs, long durationNs) {
    long startNs = beginInterruption();
    world.schedule(
        delayNs,
        () -> releaseReadings(startNs, startNs + delayNs + durationNs, random.nextInt(8, 100)));
  }

  /**
   * Sends what was measured up to {@code cursorNs}, at {@code speed} times real time from {@code
   * catchUpNs} on.
   */
  private void releaseReadings(long cursorNs, long catchUpNs, int speed) {
    while (!queue.isEmpty() && queue.getFirst().reading().measuredNs <= cursorNs) {
      QueuedReading entry = queue.removeFirst();
      sendReading(entry.meter(), entry.reading(), false);
    }
    if (cursorNs >= world.getTimeNs()) {
      endInterruption();
    } else {
      long stepNs = world.getTimeNs() < catchUpNs ? TICK_NS : speed * TICK_NS;
      world.schedule(TICK_NS, () -> releaseReadings(cursorNs + stepNs, catchUpNs, speed));
    }
  }

  private long beginInterruption() {
    interruptions.add(new Interruption(world.getTimeNs(), NEVER));
    writer.setBehind(true);
    return world.getTimeNs();
  }

  private void endInterruption() {
    interruptions.add(new Interruption(interruptions.removeLast().startNs(), world.getTimeNs()));
    writer.setBehind(false);
    world.writeLog("fault", name + " has caught up");
  }

  /** Retires the feed if it is stopped, lost and not shared, and its site has no fault. */
  void retireFeed(SimulatedCluster cluster) {
    long nowNs = world.getTimeNs();
    if (nowNs >= stopEndNs
        || peer != null
        || !mustBeLost(nowNs)
        || disruptions.isSiteExempt(site, nowNs - LOSS_LIMIT_NS)) {
      return;
    }
    world.writeLog("fault", "retiring " + name);
    retirementDeadlineNs = NEVER;
    long restartNs = stopEndNs;
    SimulatedClient client = cluster.addClient(site);
    new FeedAdministration(new ControlClient(client.getLoop()))
        .retireFeed(
            cluster.getNewestMap(site),
            name,
            report -> {
              world.writeLog("fault", "retired: " + report);
              if (!report.unreachableSites().contains(site)
                  && !disruptions.isSiteExempt(site, nowNs)) {
                retirementDeadlineNs = world.getTimeNs();
                if (retirementDeadlineNs < restartNs) {
                  retirements.add(new Retirement(retirementDeadlineNs, restartNs));
                }
              }
            });
  }

  /**
   * A new owner keeps no proof of a feed that gained a source after its last logged confirmation.
   */
  boolean mayLackProofSince(long timeNs) {
    return isFeed
        && disruptions.hasOwnerChangedSince(site, timeNs)
        && joiningReadings.stream()
            .anyMatch(reading -> Math.min(reading.acknowledgedNs, reading.rejectedNs) >= timeNs);
  }

  boolean mayJoinFeedWith(Measurement reading) {
    return isFeed && joiningReadings.contains(reading);
  }

  boolean mayBeRetiredSince(long timeNs) {
    return retirementDeadlineNs >= timeNs;
  }

  /** A retirement after {@code imageNs} may or may not survive the rollback. */
  void recordRollback(String rolledBackSite, long imageNs) {
    if (site.equals(rolledBackSite)) {
      retirements.removeIf(retirement -> retirement.timeNs() >= imageNs);
    }
  }

  boolean wasRetiredBetween(long fromNs, long toNs) {
    return retirements.stream()
        .anyMatch(retirement -> fromNs < retirement.timeNs() && retirement.timeNs() < toNs);
  }

  boolean hasExpiredProof(long nowNs) {
    return isFeedInterrupted(nowNs - PROOF_EXPIRY_NS, nowNs);
  }

  boolean mustBeLost(long nowNs) {
    return isFeedInterrupted(nowNs - LOSS_LIMIT_NS, nowNs);
  }

  private boolean isFeedInterrupted(long fromNs, long toNs) {
    for (Interruption interruption : interruptions) {
      if (interruption.startNs() <= fromNs && interruption.endNs() > toNs) {
        return isFeed;
      }
    }
    return false;
  }

  /** Returns whether the feed may count as lagging or lost at any time between the two. */
  boolean mayBeLost(long fromNs, long toNs) {
    if (retirements.stream()
        .anyMatch(retirement -> retirement.timeNs() < fromNs && toNs < retirement.restartNs())) {
      return false;
    }
    for (Interruption interruption : interruptions) {
      if (toNs >= interruption.startNs() + MIN_LOSS_NS
          && fromNs <= interruption.endNs() + Disruptions.CLIENT_START_NS) {
        return isFeed;
      }
    }
    return isFeed
        && (disruptions.isSiteExempt(site, fromNs)
            || writer.hasPostedToFaultyNodeSince(fromNs - Disruptions.CLIENT_START_NS));
  }

  @Override
  public String toString() {
    return name;
  }
}
