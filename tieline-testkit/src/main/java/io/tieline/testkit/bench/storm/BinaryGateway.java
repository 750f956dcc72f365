package io.tieline.testkit.bench.storm;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.ingest.RouterOptions;
import io.tieline.runtime.Timer;
import io.tieline.testkit.bench.ClientThread;
import io.tieline.testkit.bench.storm.MeterModel.Reading;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import io.tieline.transport.NettyLoop;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway on the ingest layer of the Java client, with its own router and connections. It writes
 * the readings of each 100 ms together. It belongs to the loop of its {@link ClientThread}.
 */
final class BinaryGateway {
  private static final int SEND_INTERVAL_MS = 100;
  private static final int MAX_OFFER_COUNT = 2_048;

  /** A stream, and the readings that it has yet to take. */
  private final class Writer {
    private final IngestStream stream;
    private final EventBuffer events = new EventBuffer(3);
    private int offeredCount;

    Writer(IngestStream stream) {
      this.stream = stream;
    }

    /** Returns whether the stream has taken all of {@code tags}. */
    boolean offerReadings(LongSupplier tags) {
      do {
        offeredCount = stream.offer(events, offeredCount);
        if (offeredCount < events.getCount()) {
          return false;
        }
        events.clear();
        offeredCount = 0;
        for (long tag;
            events.getCount() < MAX_OFFER_COUNT
                && (tag = tags.getAsLong()) != GatewayTraffic.NO_TAG; ) {
          Reading reading = getTraffic().computeReading(tag);
          events.addEvent(
              sources[GatewayTraffic.extractMeter(tag) - firstMeter],
              getTraffic().generation,
              reading.sequence,
              reading.timestampMs,
              ActorSchema.NULL,
              reading.fields,
              tag);
        }
      } while (events.getCount() > 0);
      return true;
    }
  }

  private final NettyLoop loop;
  private final Writer currentWriter;
  private final Writer backfillWriter;
  private final Timer sendTimer;
  private final Timer resultTimer;
  private final int firstMeter;
  private final int[] sources;
  private @Nullable GatewayTraffic traffic;
  private long nextSendMs;
  private long lastCompleteOfferNs;
  private boolean isBehind;
  private boolean hasUnpublishedResults;

  /** Opens the feed, and starts to locate its meters. */
  BinaryGateway(ClientThread thread, int typeIndex, StormPlan plan, GatewayPlan gateway) {
    loop = thread.getLoop();
    sendTimer = loop.createTimer(this::sendReadings);
    resultTimer = loop.createTimer(this::publishResults);
    IngestRouter router = new IngestRouter(loop, thread.getDirectory(), RouterOptions.DEFAULT);
    currentWriter =
        new Writer(router.openStream(typeIndex, gateway.getFeedName(), false, this::recordResult));
    backfillWriter =
        new Writer(router.openStream(typeIndex, gateway.getFeedName(), true, this::recordResult));
    currentWriter.stream.setWatermark(() -> isBehind ? lastCompleteOfferNs : Long.MAX_VALUE);
    firstMeter = plan.getFirstMeter(gateway.firstTransformer());
    sources =
        currentWriter.stream.registerSources(
            IntStream.range(firstMeter, plan.getFirstMeter(gateway.endTransformer()))
                .mapToObj(plan::getMeterId)
                .toList());
  }

  boolean isLocating() {
    return currentWriter.stream.isLocating();
  }

  void start(GatewayTraffic newTraffic) {
    traffic = newTraffic;
    nextSendMs = newTraffic.getFirstSendMs(SEND_INTERVAL_MS);
    scheduleSend();
  }

  private void scheduleSend() {
    sendTimer.scheduleBy(
        getTraffic().model.clock.getRemainingNs(nextSendMs) + NettyLoop.readClockNs());
  }

  private void sendReadings() {
    GatewayTraffic started = getTraffic();
    nextSendMs = started.collectReadings(nextSendMs, SEND_INTERVAL_MS);
    isBehind =
        started.isLost(nextSendMs) || !currentWriter.offerReadings(started.currentTags::pollLong);
    if (!isBehind) {
      lastCompleteOfferNs = loop.getNowNs();
      backfillWriter.offerReadings(started::pollBackfillTag);
    }
    nextSendMs += SEND_INTERVAL_MS;
    scheduleSend();
  }

  private void recordResult(long tag, EventResult result) {
    if (result.isAcknowledged()) {
      getTraffic().recordAcknowledgement(tag);
    } else if (result.isRetryable()) {
      getTraffic().recordRefusal();
      getTraffic().addBackfillTag(tag);
    } else {
      getTraffic().recordRejection(tag, result.name().toLowerCase(Locale.ROOT));
    }
    if (!hasUnpublishedResults) {
      hasUnpublishedResults = true;
      resultTimer.scheduleBy(loop.getNowNs());
    }
  }

  private void publishResults() {
    hasUnpublishedResults = false;
    getTraffic().publishResults();
  }

  private GatewayTraffic getTraffic() {
    return Objects.requireNonNull(traffic);
  }
}
