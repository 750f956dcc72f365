package io.tieline.testkit.bench.storm;

import io.netty.channel.EventLoop;
import io.tieline.api.ActorSchema;
import io.tieline.client.transport.Credentials;
import io.tieline.testkit.bench.storm.MeterModel.Reading;
import io.tieline.testkit.bench.storm.StormPlan.GatewayPlan;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import tools.jackson.databind.JsonNode;

/**
 * A gateway that posts CSV every 200 ms, as docs/feeds.md prescribes. It uses one connection while
 * replies are on time. If one is not, the next request goes to another node, with all
 * unacknowledged readings. A reading that stays unacknowledged for a cycle is demoted to backfill,
 * which has its own connection. It belongs to one event loop.
 */
final class HttpGateway {
  private static final int SEND_INTERVAL_MS = 200;
  private static final int MAX_BODY_READING_COUNT = 4_000;

  /** The {@code Retry-After} of a 503, which backfill obeys. */
  private static final int BACKFILL_RETRY_DELAY_MS = 1_000;

  private static final String CSV_HEADER =
      "meter_id,generation,sequence,timestamp_ms,power_w,voltage_mv,energy_wh\n";

  private final EventLoop loop;
  private final GatewayTraffic traffic;
  private final List<URI> nodeUrls;
  private final String path;
  private final HttpConnection backfillConnection;
  private final StringBuilder body = new StringBuilder();

  /** When each current reading without a final result was first posted. */
  private final Long2LongHashMap postTimesMs = new Long2LongHashMap(Long.MIN_VALUE);

  private long[] postedTags = {};
  private HttpConnection preferredConnection;
  private HttpConnection alternateConnection;
  private String newestToken = "";
  private String passedToken = "";
  private long newestTokenRequestMs = Long.MIN_VALUE;
  private int nodeIndex;
  private long nextSendMs;
  private long nextBackfillMs = Long.MIN_VALUE;

  HttpGateway(
      EventLoop loop,
      Credentials credentials,
      List<URI> nodeUrls,
      GatewayPlan gateway,
      GatewayTraffic traffic) {
    this.loop = loop;
    this.traffic = traffic;
    this.nodeUrls = nodeUrls;
    path = "/v1/readings?feed=" + gateway.getFeedName();
    nodeIndex = Math.floorMod(Hashing.hash(gateway.index()), nodeUrls.size());
    preferredConnection = new HttpConnection(loop, credentials, this::selectNode);
    alternateConnection = new HttpConnection(loop, credentials, this::selectNode);
    backfillConnection = new HttpConnection(loop, credentials, this::selectNode);
    nextSendMs = traffic.getFirstSendMs(SEND_INTERVAL_MS);
  }

  /** Returns the next node of the site, if possible one to which no current readings are posted. */
  private URI selectNode() {
    for (int attempt = 0; attempt < nodeUrls.size(); attempt++) {
      nodeIndex = (nodeIndex + 1) % nodeUrls.size();
      URI url = nodeUrls.get(nodeIndex);
      if (!preferredConnection.isConnectedTo(url) && !alternateConnection.isConnectedTo(url)) {
        break;
      }
    }
    return nodeUrls.get(nodeIndex);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void scheduleSend() {
    loop.schedule(
        this::sendReadings, traffic.model.clock.getRemainingNs(nextSendMs), TimeUnit.NANOSECONDS);
  }

  private void sendReadings() {
    nextSendMs = traffic.collectReadings(nextSendMs, SEND_INTERVAL_MS);
    if (!traffic.isLost(nextSendMs)) {
      if (preferredConnection.isBusy() && !alternateConnection.isBusy() && !newestToken.isEmpty()) {
        HttpConnection lateConnection = preferredConnection;
        preferredConnection = alternateConnection;
        alternateConnection = lateConnection;
      }
      if (!preferredConnection.isBusy()) {
        postCurrentReadings();
      }
      if (!backfillConnection.isBusy() && nextSendMs >= nextBackfillMs) {
        postBackfill();
      }
    }
    nextSendMs += SEND_INTERVAL_MS;
    scheduleSend();
  }

  private void postCurrentReadings() {
    LongStream.Builder builder = LongStream.builder();
    for (long tag : postedTags) {
      if (postTimesMs.get(tag) > nextSendMs - StormSchedule.CYCLE_MS) {
        builder.add(tag);
      } else if (removePostedTag(tag)) {
        traffic.addBackfillTag(tag);
      }
    }
    while (postTimesMs.size() < MAX_BODY_READING_COUNT && !traffic.currentTags.isEmpty()) {
      long tag = traffic.currentTags.pollLong();
      postTimesMs.put(tag, nextSendMs);
      builder.add(tag);
    }
    if (traffic.currentTags.isEmpty() || passedToken.isEmpty()) {
      passedToken = newestToken;
    }
    long[] tags = builder.build().toArray();
    postedTags = tags;
    long requestMs = nextSendMs;
    preferredConnection.postCsv(
        path + "&feed_token=" + passedToken,
        formatBody(tags),
        reply -> {
          if (reply.hasNonNull("feed_token") && requestMs > newestTokenRequestMs) {
            newestTokenRequestMs = requestMs;
            newestToken = reply.path("feed_token").asString();
          }
          recordResults(tags, reply, this::removePostedTag, tag -> {});
        });
  }

  private boolean removePostedTag(long tag) {
    return postTimesMs.remove(tag) != postTimesMs.missingValue();
  }

  private void retryBackfill(long tag) {
    nextBackfillMs = nextSendMs + BACKFILL_RETRY_DELAY_MS;
    traffic.addBackfillTag(tag);
  }

  private void postBackfill() {
    long[] tags =
        LongStream.generate(traffic::pollBackfillTag)
            .limit(MAX_BODY_READING_COUNT)
            .takeWhile(tag -> tag != GatewayTraffic.NO_TAG)
            .toArray();
    if (tags.length > 0) {
      backfillConnection.postCsv(
          path + "&backfill=true&feed_token=" + newestToken,
          formatBody(tags),
          reply -> recordResults(tags, reply, tag -> true, this::retryBackfill));
    }
  }

  private CharSequence formatBody(long[] tags) {
    body.setLength(0);
    body.append(CSV_HEADER);
    for (long tag : tags) {
      Reading reading = traffic.computeReading(tag);
      body.append(traffic.model.plan.getMeterId(GatewayTraffic.extractMeter(tag)));
      body.append(',').append(traffic.generation).append(',');
      if (reading.sequence != ActorSchema.NULL) {
        body.append(reading.sequence);
      }
      body.append(',').append(reading.timestampMs);
      for (long field : reading.fields) {
        body.append(',').append(field);
      }
      body.append('\n');
    }
    return body;
  }

  /**
   * {@code completer} returns false for a reading that another request has completed or demoted.
   */
  private void recordResults(
      long[] tags, JsonNode reply, LongPredicate completer, LongConsumer retrier) {
    if (!reply.has("saved_count")) {
      for (long tag : tags) {
        if (!reply.isMissingNode()) {
          traffic.recordRefusal();
        }
        retrier.accept(tag);
      }
    } else {
      JsonNode[] errors = new JsonNode[tags.length];
      reply.path("errors").forEach(error -> errors[error.path("index").asInt()] = error);
      for (int index = 0; index < tags.length; index++) {
        JsonNode error = errors[index];
        if (error != null && error.path("result").asString().equals("retry")) {
          traffic.recordRefusal();
          retrier.accept(tags[index]);
        } else if (completer.test(tags[index])) {
          if (error == null) {
            traffic.recordAcknowledgement(tags[index]);
          } else {
            traffic.recordRejection(tags[index], error.path("reason").asString());
          }
        }
      }
    }
    traffic.publishResults();
  }
}
