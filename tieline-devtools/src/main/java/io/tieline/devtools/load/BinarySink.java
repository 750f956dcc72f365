package io.tieline.devtools.load;

import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.grid.actors.GridTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends readings with the Java client. */
final class BinarySink implements ReadingSink {
  /** Fewer than a writer accepts before it blocks. */
  private static final int MAX_PENDING_BACKFILL_COUNT = 60_000;

  private final TielineClient client;
  private final EventWriter[] writers;
  private final EventWriter backfillWriter;
  private final AtomicInteger pendingBackfillCount = new AtomicInteger();
  private final int[] sources;

  BinarySink(
      ClusterAccess cluster,
      String site,
      String feed,
      int feedCount,
      List<String> meterIds,
      ResultCounters counters)
      throws IOException, InterruptedException {
    client = cluster.connect(site);
    try {
      WriterOptions options = WriterOptions.forType(GridTypes.METER).withFeed(feed);
      writers = new EventWriter[feedCount];
      for (int index = 0; index < feedCount; index++) {
        writers[index] =
            client.openWriter(
                options.withFeed(index == 0 ? feed : feed + "-" + index).withListener(counters));
      }
      backfillWriter =
          client.openWriter(
              options
                  .withBackfill(true)
                  .withListener((tag, result) -> {
                    pendingBackfillCount.decrementAndGet();
                    counters.onResult(tag, result);
                  }));
      sources = writers[0].registerSources(meterIds);
    } catch (InterruptedException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  @Override
  public void writeReading(int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    writers[meter % writers.length].write(sources[meter], 0, sequence, timestampMs, fields, tag);
  }

  @Override
  public int getBackfillCapacity() {
    return MAX_PENDING_BACKFILL_COUNT - pendingBackfillCount.get();
  }

  @Override
  public void writeBackfill(int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    pendingBackfillCount.incrementAndGet();
    backfillWriter.write(sources[meter], 0, sequence, timestampMs, fields, tag);
  }

  @Override
  public boolean flush(Duration timeout) throws InterruptedException {
    for (EventWriter writer : writers) {
      if (!writer.flush(timeout)) {
        return false;
      }
    }
    return backfillWriter.flush(timeout);
  }

  @Override
  public void close() {
    client.close();
  }
}
