package io.tieline.testkit.load;

import io.tieline.client.EventWriter;
import io.tieline.client.TielineClient;
import io.tieline.client.WriterOptions;
import io.tieline.grid.actors.GridTypes;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Sends readings with the Java client. */
final class BinarySink implements ReadingSink {
  private final TielineClient client;
  private final EventWriter writer;
  private final int[] sources;

  BinarySink(
      ClusterAccess cluster,
      String site,
      String feed,
      List<String> meterIds,
      ResultCounters counters)
      throws IOException, InterruptedException {
    client = cluster.connect(site);
    try {
      writer =
          client.openWriter(
              WriterOptions.forType(GridTypes.METER).withFeed(feed).withListener(counters));
      sources = writer.registerSources(meterIds);
    } catch (InterruptedException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }

  @Override
  public void writeReading(int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    writer.write(sources[meter], 0, sequence, timestampMs, fields, tag);
  }

  @Override
  public boolean flush(Duration timeout) throws InterruptedException {
    return writer.flush(timeout);
  }

  @Override
  public void close() {
    client.close();
  }
}
