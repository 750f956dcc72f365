package io.tieline.testkit.simulation.overload;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import io.tieline.testkit.simulation.overload.SteadyMeter.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A gateway with a Java writer. It resends refused readings as backfill. */
final class StreamGateway implements Consumer<Reading> {
  private static final long INTERVAL_NS = 100_000_000;

  private final SimulatedLoop loop;
  private final IngestStream currentStream;
  private final IngestStream backfillStream;

  /** By tag. */
  private final List<Reading> readings = new ArrayList<>();

  private final List<Integer> currentTags = new ArrayList<>();
  private final List<Integer> backfillTags = new ArrayList<>();

  /** The gateway had no current reading before this time that the stream has not taken. */
  private long watermarkNs;

  StreamGateway(SimulatedClient client, RouterOptions options, String feed) {
    loop = client.getLoop();
    IngestRouter router = new IngestRouter(loop, client.getDirectory(), options);
    currentStream = router.openStream(0, feed, false, this::recordResult);
    backfillStream = router.openStream(0, feed, true, this::recordResult);
    currentStream.setWatermark(() -> currentTags.isEmpty() ? Long.MAX_VALUE : watermarkNs);
    offerPeriodically();
  }

  @Override
  public void accept(Reading reading) {
    if (currentTags.isEmpty()) {
      watermarkNs = loop.getNowNs();
    }
    currentTags.add(readings.size());
    readings.add(reading);
  }

  private void offerPeriodically() {
    loop.execute(() -> {
      offerReadings(currentStream, currentTags);
      offerReadings(backfillStream, backfillTags);
      loop.getWorld().schedule(INTERVAL_NS, this::offerPeriodically);
    });
  }

  private void offerReadings(IngestStream stream, List<Integer> tags) {
    EventBuffer events = new EventBuffer(3);
    tags.forEach(tag -> readings.get(tag).addTo(events, tag));
    int takenCount = stream.offer(events, 0);
    tags.subList(0, takenCount).clear();
  }

  private void recordResult(long tag, EventResult result) {
    if (result.isRetryable()) {
      readings.get((int) tag).demoted = true;
      backfillTags.add((int) tag);
    }
  }
}
