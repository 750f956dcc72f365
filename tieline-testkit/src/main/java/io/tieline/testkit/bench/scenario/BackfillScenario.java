package io.tieline.testkit.bench.scenario;

import io.tieline.api.ActorSchema;
import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures the steady load, and then again while every twentieth meter backfills an hour, without
 * sequences, in random order and as fast as the cluster accepts it. Refused readings are resent.
 *
 * @param flood whether the readings are not declared as backfill, and are all sent a second time
 */
record BackfillScenario(boolean flood) implements Scenario {
  private static final int METERS_PER_BACKFILLED_METER = 20;
  private static final int INTERVAL_MS = 2_000;
  private static final int JITTER_MS = 128;
  private static final int READINGS_PER_METER = (int) Duration.ofHours(1).toMillis() / INTERVAL_MS;
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(60);

  /** No current reading has this power, so backfill that replaces one shows in every sum. */
  private static final int POWER_W = 99_999;

  private static final int VOLTAGE_MV = 230_000;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    options.requireLocal(flood ? "flood" : "backfill");
    long endMs = System.currentTimeMillis() - INTERVAL_MS;
    try (Harness harness = Harness.start(options);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      LongAdder acknowledgedCount = new LongAdder();
      List<Callable<Boolean>> writers = new ArrayList<>();
      long expectedCount = 0;
      for (String site : harness.getTopology().listSites()) {
        List<String> meterIds = selectMeters(harness, site);
        long seed = options.shape().seed() + writers.size();
        int passCount = flood ? 2 : 1;
        expectedCount += (long) passCount * meterIds.size() * READINGS_PER_METER;
        writers.add(() -> {
          try (TielineClient client = harness.getAccess().connect(site)) {
            Queue<Long> refusedTags = new ConcurrentLinkedQueue<>();
            EventWriter writer = openWriter(client, acknowledgedCount, refusedTags);
            for (int pass = 1; pass <= passCount; pass++) {
              if (!writeBackfill(
                  writer, refusedTags, meterIds, endMs, new SplittableRandom(seed))) {
                throw new TimeoutException(
                    "readings had no result after " + FLUSH_TIMEOUT.toSeconds() + " s");
              }
              options.progress().accept(site + " has completed pass " + pass);
            }
            return true;
          }
        });
      }
      Measurement healthy = harness.measureWindow(options.duration());
      options.progress().accept("backfilling " + expectedCount + " readings");
      Window window = harness.openWindow();
      List<String> errors = new ArrayList<>();
      for (Future<Boolean> writer : executor.invokeAll(writers)) {
        if (writer.state() == Future.State.FAILED) {
          errors.add("a backfill writer failed: " + writer.exceptionNow());
        }
      }
      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);

      errors.forEach(options.progress());
      if (acknowledgedCount.sum() != expectedCount) {
        errors.add(
            acknowledgedCount
                + " backfilled readings were acknowledged; expected "
                + expectedCount);
      }
      return harness
          .finish(measurement)
          .putNumber("healthy_lag_p99_ms", healthy.getLagMs(99))
          .putNumber("backfill_readings_per_s", expectedCount / measurement.seconds())
          .addErrors(errors);
    }
  }

  /** Returns the meters of {@code site} that backfill, and adds their readings to the check. */
  private static List<String> selectMeters(Harness harness, String site) {
    List<String> selectedIds = new ArrayList<>();
    int meterIndex = 0;
    for (Transformer transformer : harness.getTopology().transformers()) {
      for (String meterId : transformer.meterIds()) {
        if (transformer.site().equals(site) && meterIndex++ % METERS_PER_BACKFILLED_METER == 0) {
          selectedIds.add(meterId);
          harness.getCheck().addOtherReadings(transformer, READINGS_PER_METER);
        }
      }
    }
    return selectedIds;
  }

  private EventWriter openWriter(
      TielineClient client, LongAdder acknowledgedCount, Queue<Long> refusedTags)
      throws InterruptedException {
    return client.openWriter(
        WriterOptions.forType(GridTypes.METER)
            .withBackfill(!flood)
            .withListener((tag, result) -> {
              if (result.isAcknowledged()) {
                acknowledgedCount.increment();
              } else if (result.isRetryable()) {
                refusedTags.add(tag);
              }
            }));
  }

  /** Sends the hour before {@code endMs}, and returns whether every reading has a result. */
  private static boolean writeBackfill(
      EventWriter writer,
      Queue<Long> refusedTags,
      List<String> meterIds,
      long endMs,
      SplittableRandom random)
      throws InterruptedException {
    int[] sources = writer.registerSources(meterIds);
    List<Integer> order = new ArrayList<>(IntStream.range(0, READINGS_PER_METER).boxed().toList());
    Collections.shuffle(order, random);
    long[] fields = {POWER_W, VOLTAGE_MV, 0};
    for (int round = 0; round < READINGS_PER_METER; round++) {
      for (int meter = 0; meter < sources.length; meter++) {
        long index = order.get((round + meter) % READINGS_PER_METER);
        long ageMs = index * INTERVAL_MS + random.nextInt(JITTER_MS);
        writeReading(writer, endMs, fields, (long) sources[meter] << 32 | ageMs);
      }
    }
    while (writer.flush(FLUSH_TIMEOUT)) {
      if (refusedTags.isEmpty()) {
        return true;
      }
      for (int count = refusedTags.size(); count > 0; count--) {
        writeReading(writer, endMs, fields, refusedTags.remove());
      }
    }
    return false;
  }

  /** {@code tag} has the source above the reading's age at {@code endMs}, in milliseconds. */
  private static void writeReading(EventWriter writer, long endMs, long[] fields, long tag)
      throws InterruptedException {
    writer.write((int) (tag >>> 32), 0, ActorSchema.NULL, endMs - (int) tag, fields, tag);
  }
}
