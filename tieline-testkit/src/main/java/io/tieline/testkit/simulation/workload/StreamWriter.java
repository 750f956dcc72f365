package io.tieline.testkit.simulation.workload;

import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedClient;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A gateway on the Java client. Its unacknowledged readings survive its restarts. */
public final class StreamWriter implements ReadingWriter {
  private final SimulatedWorld world;
  private final SimulatedClient client;
  private final String feed;
  private final Map<Long, Reading> pendingReadings = new TreeMap<>();
  private final ArrayDeque<Long> unofferedTags = new ArrayDeque<>();
  private final EventBuffer events = new EventBuffer(Reading.FIELD_COUNT);
  private @Nullable IngestStream currentStream;
  private @Nullable IngestStream backfillStream;
  private long nextTag;
  private long instanceChangeNs = Long.MIN_VALUE;
  private boolean isBehind;

  public StreamWriter(SimulatedWorld world, SimulatedClient client, String feed) {
    this.world = world;
    this.client = client;
    this.feed = feed;
    client.addStartListener(() -> {
      currentStream = null;
      backfillStream = null;
      unofferedTags.clear();
      unofferedTags.addAll(pendingReadings.keySet());
      client.getDirectory().addMapListener(this::offerReadings);
    });
  }

  @Override
  public void addReading(Reading reading) {
    pendingReadings.put(nextTag, reading);
    unofferedTags.add(nextTag++);
    client.getLoop().execute(this::offerReadings);
  }

  @Override
  public long getInstanceChangeNs() {
    return instanceChangeNs;
  }

  @Override
  public void setBehind(boolean behind) {
    isBehind = behind;
  }

  @Override
  public void setStopped(boolean stopped) {
    if (stopped) {
      instanceChangeNs = world.getTimeNs();
      client.kill();
    } else {
      client.start();
    }
  }

  private void offerReadings() {
    if (client.getDirectory().getMap() == null) {
      return;
    }
    if (currentStream == null || backfillStream == null) {
      currentStream =
          client.getIngestRouter().openStream(Reading.TYPE_INDEX, feed, false, this::recordResult);
      backfillStream =
          client.getIngestRouter().openStream(Reading.TYPE_INDEX, feed, true, this::recordResult);
      currentStream.setWatermark(
          () -> isBehind || !unofferedTags.isEmpty() ? Long.MIN_VALUE : Long.MAX_VALUE);
    }
    for (Long tag = unofferedTags.poll(); tag != null; tag = unofferedTags.poll()) {
      Reading reading = Objects.requireNonNull(pendingReadings.get(tag));
      events.clear();
      reading.meter().sendReading(reading.number(), events, tag, world.getTimeNs());
      if ((reading.backfill() ? backfillStream : currentStream).offer(events, 0) == 0) {
        throw new IllegalStateException(
            "the router is full at " + pendingReadings.size() + " readings");
      }
    }
  }

  private void recordResult(long tag, EventResult result) {
    Reading reading = pendingReadings.remove(tag);
    if (reading == null || result.isRetryable()) {
      throw new IllegalStateException(
          "unexpected result " + result + " for tag " + tag + " of " + client);
    }
    reading.meter().recordResult(reading.number(), result, world.getTimeNs());
  }
}
