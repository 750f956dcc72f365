package io.tieline.testkit.verification.client;

import io.tieline.devtools.process.JsonFiles;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.verification.history.History.Post;
import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Posts in every format as docs/feeds.md prescribes: on schedule, each time with all unacknowledged
 * readings. A gateway that is no feed sends every second request through a node of any site, so
 * readings race with their own retries, and some requests meet a cut.
 */
final class HttpGateway extends Gateway {
  private static final int MAX_READINGS_PER_REQUEST = 20_000;

  private final NodeAccess nodes;

  private final List<Reading> pendingCurrent = new ArrayList<>();
  private final List<Reading> pendingBackfill = new ArrayList<>();
  private volatile String feedToken = "";
  private volatile boolean keepsOldToken;

  HttpGateway(Recorder recorder, List<Meter> meters, NodeAccess nodes, SplittableRandom random) {
    super(recorder, meters, random);
    this.nodes = nodes;
  }

  @Override
  void setBehind(boolean isBehind) {
    keepsOldToken = isBehind;
  }

  @Override
  void sendReadings(int tick, List<Reading> current, List<Reading> backfill) {
    removeFinished(pendingCurrent);
    removeFinished(pendingBackfill);
    pendingCurrent.addAll(current);
    pendingBackfill.addAll(backfill);
    boolean usesOwnSite = tick % 2 == 0;
    if (isFeed && !usesOwnSite) {
      return;
    }
    List<NodeInfo> candidates = usesOwnSite ? nodes.listNodes(site) : nodes.nodes();
    NodeInfo node = candidates.get(random.nextInt(candidates.size()));
    String feed = isFeed ? "feed=" + URLEncoder.encode(name, StandardCharsets.UTF_8) : "";
    String token = feedToken;

    boolean confirms = !token.isEmpty() && pendingCurrent.size() <= MAX_READINGS_PER_REQUEST;
    postReadings(node, confirms ? feed + "&feed_token=" + token : feed, pendingCurrent, false);
    if (!pendingBackfill.isEmpty()) {
      postReadings(node, feed + "&backfill=true", pendingBackfill, true);
    }
    // An invalid reading gets one attempt.
    pendingCurrent.removeIf(reading -> reading.defect() != null);
  }

  private void removeFinished(List<Reading> readings) {
    readings.removeIf(reading -> recorder.isAcknowledged(reading.meter(), reading.sequence()));
  }

  private void postReadings(
      NodeInfo node, String query, List<Reading> pending, boolean isBackfill) {
    List<Reading> readings =
        addInvalidReading(pending.stream().limit(MAX_READINGS_PER_REQUEST).toList());
    BodyFormat format = BodyFormat.values()[random.nextInt(BodyFormat.values().length)];
    String body =
        format.formatBody(
            readings.stream().map(reading -> prepareReading(reading, isBackfill)).toList());
    HttpRequest request =
        nodes
            .createRequest(node, query.isEmpty() ? "/v1/readings" : "/v1/readings?" + query)
            .header("Content-Type", format.contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    int startMs = recorder.readClockMs();
    var unused =
        nodes
            .http()
            .sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .whenComplete((response, failure) -> recordReply(node, startMs, readings, response));
  }

  private void recordReply(
      NodeInfo node, int startMs, List<Reading> readings, @Nullable HttpResponse<String> response) {
    int endMs = recorder.readClockMs();
    int acknowledgedCount = 0;
    try {
      acknowledgedCount = response == null ? 0 : applyReply(readings, response);
    } catch (RuntimeException exception) {
      recorder.recordViolation(Check.WRONG_REPLY, name + " via " + node.name() + ": " + exception);
    }
    int status = response == null ? 0 : response.statusCode();
    recorder.recordPost(new Post(node.name(), site, startMs, endMs, status, acknowledgedCount));
  }

  private static boolean isExpectedRejection(Reading reading, String reason) {
    Defect defect = reading.defect();
    return defect != null && defect.httpReason.equals(reason);
  }

  /** Returns the number of acknowledged readings; throws if the reply breaks docs/http-api.md. */
  private int applyReply(List<Reading> readings, HttpResponse<String> response) {
    JsonNode reply = JsonFiles.MAPPER.readTree(response.body());
    boolean asksForRetry =
        response.statusCode() == 503 && response.headers().firstValue("Retry-After").isPresent();
    if (asksForRetry && !reply.has("saved_count")) {
      return 0;
    }
    BitSet failed = new BitSet();
    boolean hasRetry = false;
    for (JsonNode error : reply.path("errors")) {
      int index = error.path("index").asInt();

      if (error.path("result").asString().equals("retry")) {
        hasRetry = true;
      } else if (!isExpectedRejection(readings.get(index), error.path("reason").asString())) {
        throw new IllegalStateException(readings.get(index) + " got " + error);
      }
      failed.set(index);
    }
    int count = reply.path("saved_count").asInt(0) + reply.path("duplicate_count").asInt(0);
    if (count + failed.cardinality() != readings.size()
        || !(hasRetry ? asksForRetry : response.statusCode() == (failed.isEmpty() ? 200 : 422))) {
      throw new IllegalStateException(
          "%d readings got status %d and %.300s"
              .formatted(readings.size(), response.statusCode(), response.body()));
    }
    for (int index = 0; index < readings.size(); index++) {
      Reading reading = readings.get(index);
      if (failed.get(index)) {
        continue;
      }
      if (reading.defect() != null) {
        throw new IllegalStateException(reading + " was acknowledged");
      }
      recorder.recordAcknowledged(reading.meter(), reading.sequence());
    }
    if (reply.hasNonNull("feed_token") && !keepsOldToken) {
      feedToken = reply.path("feed_token").asString();
    }
    return count;
  }
}
