package io.tieline.devtools.load;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.client.TielineClient;
import io.tieline.client.transport.Credentials;
import io.tieline.devtools.process.Polling;
import io.tieline.formats.EventFormat;
import io.tieline.grid.actors.GridTypes;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Posts readings to one node of the gateway's site, one request at a time. Generated ids need no
 * quoting.
 */
final class HttpSink implements ReadingSink {
  private static final int MAX_BODY_READINGS = 50_000;
  private static final long REQUEST_INTERVAL_NS = 20_000_000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Credentials credentials;
  private final HttpClient http;
  private final EventFormat format;
  private final String url;
  private final List<String> meterIds;
  private final List<String> fieldNames;
  private final String csvHeader;
  private final String idField;
  private final ResultCounters counters;
  private final Thread sender;
  private String feedToken = "";

  // Guarded by the monitor.
  private final StringBuilder rows = new StringBuilder();
  private LongArrayList tags = new LongArrayList();
  private long unansweredCount;

  HttpSink(
      ClusterAccess cluster,
      EventFormat format,
      String site,
      String feed,
      List<String> meterIds,
      ResultCounters counters)
      throws IOException, InterruptedException {
    this.format = format;
    this.meterIds = meterIds;
    this.counters = counters;
    try (TielineClient client = cluster.connect(site)) {
      ClusterSettings settings = client.getMap().getSettings();
      EventSchema schema =
          Objects.requireNonNull(
              settings.schemas().get(settings.findTypeIndex(GridTypes.METER)).events());
      List<NodeInfo> nodes =
          client.getMap().getSites().stream()
              .filter(map -> map.name().equals(site))
              .flatMap(map -> map.nodes().stream())
              .toList();
      url =
          nodes.get(Math.floorMod(feed.hashCode(), nodes.size())).httpUrl()
              + "/v1/"
              + schema.collection()
              + "?feed="
              + feed
              + "&feed_token=";
      idField = schema.idField();
      fieldNames = schema.fields().stream().map(EventField::name).toList();
    }
    csvHeader = idField + ",sequence,timestamp_ms," + String.join(",", fieldNames) + "\n";
    credentials = cluster.credentials();
    http = credentials.createHttpClient();
    sender = Thread.ofPlatform().name(feed).daemon().start(this::sendRequests);
  }

  @Override
  public synchronized void writeReading(
      int meter, long sequence, long timestampMs, long[] fields, long tag)
      throws InterruptedException {
    while (tags.size() >= MAX_BODY_READINGS) {
      wait();
    }
    boolean isCsv = format == EventFormat.CSV;
    if (isCsv) {
      rows.append(tags.isEmpty() ? "" : "\n").append(meterIds.get(meter));
    } else {
      rows.append(tags.isEmpty() ? "" : format == EventFormat.JSON ? "," : "\n")
          .append("{\"")
          .append(idField)
          .append("\":\"")
          .append(meterIds.get(meter))
          .append('"');
    }
    appendValue("sequence", sequence);
    appendValue("timestamp_ms", timestampMs);
    for (int index = 0; index < fields.length; index++) {
      appendValue(fieldNames.get(index), fields[index]);
    }
    rows.append(isCsv ? "" : "}");
    tags.addLong(tag);
    unansweredCount++;
  }

  private void appendValue(String name, long value) {
    if (format == EventFormat.CSV) {
      rows.append(',');
    } else if (value != ActorSchema.NULL) {
      rows.append(",\"").append(name).append("\":");
    }
    if (value != ActorSchema.NULL) {
      rows.append(value);
    }
  }

  private void sendRequests() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        long startNs = System.nanoTime();
        String body;
        LongArrayList sentTags;
        synchronized (this) {
          body =
              format == EventFormat.JSON
                  ? "[" + rows + "]"
                  : format == EventFormat.CSV ? csvHeader + rows : rows.toString();
          sentTags = tags;
          rows.setLength(0);
          tags = new LongArrayList();
          notifyAll();
        }
        postUntilDecided(body, sentTags);
        synchronized (this) {
          unansweredCount -= sentTags.size();
        }
        TimeUnit.NANOSECONDS.sleep(startNs + REQUEST_INTERVAL_NS - System.nanoTime());
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A reply counts saved readings and duplicates without telling them apart, so results go to the
   * tags in any order.
   */
  private void postUntilDecided(String body, LongArrayList sentTags) throws InterruptedException {
    HttpRequest request =
        credentials
            .createRequest(URI.create(url + feedToken))
            .timeout(REQUEST_TIMEOUT)
            .header("Content-Type", format.getMediaType())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    int savedCount = 0;
    while (true) {
      try {
        HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
        JsonNode reply = JsonMapper.shared().readTree(response.body());
        savedCount += reply.path("saved_count").asInt(0);
        if (response.statusCode() != 503) {
          feedToken = reply.path("feed_token").asString("");
          int acknowledgedCount =
              reply.path("saved_count").asInt(0) + reply.path("duplicate_count").asInt(0);
          for (int index = 0; index < sentTags.size(); index++) {
            counters.onResult(
                sentTags.getLong(index),
                index >= acknowledgedCount
                    ? findRejection(reply, index - acknowledgedCount)
                    : index < savedCount ? EventResult.SAVED : EventResult.DUPLICATE);
          }
          return;
        }
      } catch (IOException exception) {
        // Resending is safe, and flush reports a node that stays unreachable.
      }
      TimeUnit.NANOSECONDS.sleep(REQUEST_INTERVAL_NS);
    }
  }

  private static EventResult findRejection(JsonNode reply, int errorIndex) {
    String reason = reply.path("errors").path(errorIndex).path("reason").asString("invalid_field");
    return reason.startsWith("unknown_")
        ? EventResult.UNKNOWN_SOURCE
        : EventResult.valueOf(reason.toUpperCase(Locale.ROOT));
  }

  private synchronized boolean isFlushed() {
    return unansweredCount == 0;
  }

  @Override
  public boolean flush(Duration timeout) throws InterruptedException {
    return Polling.waitUntil(this::isFlushed, timeout);
  }

  @Override
  public void close() {
    sender.interrupt();
    http.shutdownNow();
  }
}
