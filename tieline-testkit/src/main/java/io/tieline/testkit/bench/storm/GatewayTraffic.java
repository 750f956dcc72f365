package io.tieline.testkit.bench.storm;

import io.tieline.api.ActorSchema;
import io.tieline.testkit.bench.storm.MeterModel.Reading;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import io.tieline.testkit.bench.storm.StormPlan.Role;
import io.tieline.testkit.bench.storm.Timeline.Series;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayQueue;

/**
 * Decides which readings one gateway has to send, and counts their results. A reading is a tag,
 * which holds its meter and cycle. The load is open-loop: readings queue up while the cluster is
 * behind. It belongs to the gateway's thread, unless a method says otherwise.
 */
final class GatewayTraffic {
  private static final int LATE_ACK_MS = 1_000;

  static final long NO_TAG = -1;
  private static final int CYCLE_BIAS = 1 << 20;

  /** Buffered readings, which are sent oldest first. */
  private final class Backlog {
    private final int[] meters;
    private long takenCount;

    Backlog(Role role) {
      meters =
          Arrays.stream(metersByPhase)
              .filter(meter -> model.plan.getRole(model.plan.findTransformer(meter)) == role)
              .toArray();
    }

    long getTotalCount() {
      return (long) meters.length * model.plan.schedule.getBufferedCycleCount();
    }

    long pollTag() {
      if (takenCount >= (long) (dueBacklogShare * getTotalCount())) {
        return NO_TAG;
      }
      long index = takenCount++;
      return createReading(
          meters[(int) (index % meters.length)],
          model.getFirstBufferedCycle() + (int) (index / meters.length));
    }
  }

  final MeterModel model;
  final long generation;

  /** The readings that are not declared as backfill, in the order of their arrival. */
  final LongArrayQueue currentTags = new LongArrayQueue(NO_TAG);

  private final LongArrayQueue backfillTags = new LongArrayQueue(NO_TAG);
  private final GatewayPlan gateway;
  private final Timeline timeline;
  private final ErrorLog errors;
  private final long[] readingCounts;
  private final int[] metersByPhase;
  private final Backlog declaredBacklog;
  private final Backlog undeclaredBacklog;
  private final Reading reading = new Reading();
  private double dueBacklogShare;
  private int cycle;
  private int meterIndex;
  private long pendingCount;
  private long currentResultCount;
  private long backlogResultCount;
  private long refusalCount;
  private long oldestResultMs = Long.MAX_VALUE;
  private boolean hasEnded;
  private volatile boolean isStopped;
  private volatile boolean isDrained;

  /** {@code readingCounts} gets the number of readings of each of this gateway's transformers. */
  GatewayTraffic(
      MeterModel model,
      GatewayPlan gateway,
      long generation,
      Timeline timeline,
      ErrorLog errors,
      long[] readingCounts) {
    this.model = model;
    this.gateway = gateway;
    this.generation = generation;
    this.timeline = timeline;
    this.errors = errors;
    this.readingCounts = readingCounts;
    metersByPhase =
        IntStream.range(
                model.plan.getFirstMeter(gateway.firstTransformer()),
                model.plan.getFirstMeter(gateway.endTransformer()))
            .mapToLong(meter -> Timeline.addLabel(model.getPhaseMs(meter), meter))
            .sorted()
            .mapToInt(Timeline::extractLabel)
            .toArray();
    declaredBacklog = new Backlog(Role.DECLARED_BACKLOG);
    undeclaredBacklog = new Backlog(Role.UNDECLARED_BACKLOG);
    cycle = model.clock.firstCycle();
    for (int meter : metersByPhase) {
      if (model.isBuffered(meter, cycle)) {
        backfillTags.addLong(createReading(meter, model.getFirstBufferedCycle() - 1));
      }
    }
  }

  static int extractMeter(long tag) {
    return (int) (tag >> 32);
  }

  private static int extractCycle(long tag) {
    return (int) tag - CYCLE_BIAS;
  }

  private long createReading(int meter, int readingCycle) {
    readingCounts[model.plan.findTransformer(meter)]++;
    pendingCount++;
    return (long) meter << 32 | (readingCycle + CYCLE_BIAS);
  }

  /**
   * Returns the first of the times, {@code intervalMs} apart, that include those of the markers.
   */
  long getFirstSendMs(int intervalMs) {
    int meter =
        Arrays.stream(metersByPhase)
            .filter(model::isMarker)
            .findAny()
            .orElse(model.plan.getFirstMeter(gateway.firstTransformer()));
    return model.clock.getLoadStartMs() + model.getPhaseMs(meter) % intervalMs;
  }

  /**
   * Returns whether the gateway neither receives readings nor confirms its feed at {@code timeMs}.
   */
  boolean isLost(long timeMs) {
    return gateway.isLost() && timeMs >= 0 && timeMs < model.plan.schedule.getBacklogStartMs();
  }

  /**
   * Queues the readings of all send times that have passed, and returns the last of those times. A
   * late gateway thus confirms its feed only after it has sent everything that it has.
   */
  long collectReadings(long scheduledMs, int intervalMs) {
    long delayMs = Math.max(0, model.clock.getNowMs() - scheduledMs);
    timeline.recordValue(Series.GENERATOR_DELAY_MS, scheduledMs, delayMs);
    long dueMs = scheduledMs + delayMs - delayMs % intervalMs;
    boolean wasStopped = isStopped;
    while (!hasEnded) {
      int meter = metersByPhase[meterIndex];
      long timeMs = model.getTimeMs(meter, cycle);
      if (timeMs > dueMs) {
        break;
      }
      if (model.hasCurrentReading(meter, cycle) && !isLost(timeMs)) {
        currentTags.addLong(createReading(meter, cycle));
      }
      if (++meterIndex == metersByPhase.length) {
        meterIndex = 0;
        cycle++;
      }
    }
    hasEnded = wasStopped;
    // A stopped gateway abandons the rest of its backlog, which the report counts as unsaved.
    dueBacklogShare = wasStopped ? 0 : model.getDueBacklogShare(dueMs);
    for (long tag; (tag = undeclaredBacklog.pollTag()) != NO_TAG; ) {
      currentTags.addLong(tag);
    }
    isDrained = wasStopped && pendingCount == 0;
    return dueMs;
  }

  /** Returns the next reading to send as backfill, or {@link #NO_TAG}. */
  long pollBackfillTag() {
    return backfillTags.isEmpty() ? declaredBacklog.pollTag() : backfillTags.pollLong();
  }

  void addBackfillTag(long tag) {
    backfillTags.addLong(tag);
  }

  /** The result is valid until the next call. */
  Reading computeReading(long tag) {
    model.computeReading(extractMeter(tag), extractCycle(tag), reading);
    return reading;
  }

  void recordAcknowledgement(long tag) {
    pendingCount--;
    int meter = extractMeter(tag);
    int readingCycle = extractCycle(tag);
    if (!model.isBuffered(meter, readingCycle)) {
      currentResultCount++;
      oldestResultMs = Math.min(oldestResultMs, model.getTimeMs(meter, readingCycle));
    } else if (readingCycle >= model.getFirstBufferedCycle()) {
      backlogResultCount++;
    }
  }

  void recordRefusal() {
    refusalCount++;
  }

  void recordRejection(long tag, String reason) {
    pendingCount--;
    errors.addError(
        "a valid reading was rejected as " + reason,
        () -> {
          Reading rejected = computeReading(tag);
          return "meter "
              + model.plan.getMeterId(extractMeter(tag))
              + ", cycle "
              + extractCycle(tag)
              + (rejected.sequence == ActorSchema.NULL ? "" : ", sequence " + rejected.sequence)
              + ", timestamp_ms "
              + rejected.timestampMs
              + ", at "
              + model.clock.getNowMs()
              + " ms";
        });
  }

  /** Moves the counts of the results since the previous call to the timeline. */
  void publishResults() {
    long nowMs = model.clock.getNowMs();
    timeline.recordValue(Series.CURRENT_READINGS, nowMs, currentResultCount);
    timeline.recordValue(Series.BACKLOG_READINGS, nowMs, backlogResultCount);
    timeline.recordValue(Series.REFUSED_READINGS, nowMs, refusalCount);
    if (currentResultCount > 0) {
      timeline.recordValue(
          gateway.usesHttp() ? Series.HTTP_ACK_MS : Series.ACK_MS, nowMs, nowMs - oldestResultMs);
      if (nowMs - oldestResultMs > LATE_ACK_MS) {
        timeline.recordValue(Series.NOT_CURRENT_MS, nowMs, nowMs - model.clock.getLoadStartMs());
      }
    }
    currentResultCount = 0;
    backlogResultCount = 0;
    refusalCount = 0;
    oldestResultMs = Long.MAX_VALUE;
  }

  /** Creates no more readings. Any thread may call this. */
  void stop() {
    isStopped = true;
  }

  /** Returns whether it has stopped and every reading has a result. Any thread may call this. */
  boolean isDrained() {
    return isDrained;
  }
}
