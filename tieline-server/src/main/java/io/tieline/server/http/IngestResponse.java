package io.tieline.server.http;

import io.tieline.api.ActorSchema;
import io.tieline.formats.EventErrors;
import io.tieline.formats.ParsedEvents;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/**
 * The reply to an ingest request. It lists every error, in chunks that the client's reading paces.
 */
final class IngestResponse {
  static final int ERRORS_PER_CHUNK = 2_000;
  private static final long WRITE_TIMEOUT_MS = 30_000;
  private static final EventResult[] RESULTS = EventResult.values();

  private final RoutingContext request;
  private final ActorSchema source;
  private final ParsedEvents events;
  private final IngestReply reply;
  private final int[] resultCounts = new int[RESULTS.length];
  private final ByteArrayOutputStream output = new ByteArrayOutputStream(256);
  private final JsonGenerator json = Responses.createGenerator(output);
  private final Promise<Void> written = Promise.promise();
  private final Map<EventResult, String> resultMembers = new EnumMap<>(EventResult.class);
  private final StringBuilder entry = new StringBuilder();
  private int rejectedCount;
  private int validIndex;
  private int invalidIndex;

  IngestResponse(
      RoutingContext request, ActorSchema source, ParsedEvents events, IngestReply reply) {
    this.request = request;
    this.source = source;
    this.events = events;
    this.reply = reply;
    for (int index = 0; index < events.getValidCount(); index++) {
      resultCounts[reply.results()[index]]++;
    }
    resultCounts[EventResult.INVALID_FIELD.ordinal()] += events.getInvalidCount();
  }

  int getCount(EventResult result) {
    return resultCounts[result.ordinal()];
  }

  Future<Void> send() {
    int errorCount =
        events.getCount() - getCount(EventResult.SAVED) - getCount(EventResult.DUPLICATE);
    boolean needsRetry = false;
    for (EventResult result : RESULTS) {
      needsRetry |= result.isRetryable() && getCount(result) > 0;
    }
    HttpServerResponse response = request.response();
    Responses.setStatus(response, errorCount == 0 ? 200 : needsRetry ? 503 : 422);
    response.putHeader(HttpHeaders.CONTENT_TYPE, Responses.JSON);
    json.writeStartObject()
        .writeNumberProperty("saved_count", getCount(EventResult.SAVED))
        .writeNumberProperty("duplicate_count", getCount(EventResult.DUPLICATE))
        .writeNumberProperty("not_shown_count", reply.notShownCount());
    if (!reply.stopMessage().isEmpty()) {
      json.writeStringProperty("detail", reply.stopMessage());
    }
    FeedToken feedToken = reply.feedToken();
    if (feedToken != null) {
      json.writeStringProperty("feed_token", feedToken.toString());
    }
    if (!events.getIgnoredNames().isEmpty()) {
      json.writeArrayPropertyStart("ignored_columns");
      events.getIgnoredNames().forEach(json::writeString);
      json.writeEndArray();
    }
    json.writeArrayPropertyStart("errors");
    if (errorCount >= ERRORS_PER_CHUNK) {
      response.setChunked(true);
      long timerId =
          request
              .vertx()
              .setTimer(
                  WRITE_TIMEOUT_MS,
                  ignored -> {
                    request.request().connection().close();
                    written.tryComplete();
                  });
      written.future().onComplete(ignored -> request.vertx().cancelTimer(timerId));
    }
    validIndex = errorCount == 0 ? events.getCount() : 0;
    writeChunk();
    return written.future();
  }

  private void writeChunk() {
    int errorCount = 0;
    while (errorCount < ERRORS_PER_CHUNK && validIndex + invalidIndex < events.getCount()) {
      errorCount += writeNextEvent() ? 1 : 0;
    }
    if (errorCount < ERRORS_PER_CHUNK) {
      json.writeEndArray().writeEndObject().writeRaw('\n').close();
      request.response().end(Buffer.buffer(output.toByteArray()));
      written.tryComplete();
      return;
    }
    json.flush();
    Buffer chunk = Buffer.buffer(output.toByteArray());
    output.reset();
    request
        .response()
        .write(chunk)
        .onSuccess(ignored -> request.vertx().runOnContext(next -> writeChunk()))
        .onFailure(ignored -> written.tryComplete());
  }

  /** Advances by one event, and returns whether it had an error. */
  private boolean writeNextEvent() {
    int position = validIndex + invalidIndex;
    if (invalidIndex < events.getInvalidCount()
        && events.getInvalidPosition(invalidIndex) == position) {
      int index = invalidIndex++;
      writeError(
          position,
          EventResult.INVALID_FIELD,
          events.getInvalidLineNumber(index),
          () -> events.getInvalidMessage(index));
      return true;
    }
    int index = validIndex++;
    EventResult result = reply.getResult(index);
    if (result.isAcknowledged()) {
      return false;
    }
    EventBuffer valid = events.getValidEvents();
    writeError(
        position,
        result,
        valid.getTag(index),
        () -> EventErrors.describeResult(result, source, valid.getId(index)));
    return true;
  }

  /** Writes from a template, because a reply may list a million errors within its deadline. */
  private void writeError(int position, EventResult result, long line, Supplier<String> message) {
    String members = resultMembers.computeIfAbsent(result, this::formatResultMembers);
    entry.setLength(0);
    entry.append("{\"index\":").append(position).append(members);
    if (!result.isRetryable()) {
      if (rejectedCount++ < ParsedEvents.MAX_MESSAGE_COUNT) {
        entry.append(",\"message\":").append(quoteJson(message.get()));
      }
      entry.append(",\"line\":").append(line);
    }
    json.writeRawValue(entry.append('}').toString());
  }

  private String formatResultMembers(EventResult result) {
    return ",\"result\":"
        + quoteJson(result.isRetryable() ? "retry" : "rejected")
        + ",\"reason\":"
        + quoteJson(EventErrors.getReason(result, source));
  }

  /** Unlike raw text, the generator's strings may hold an unpaired surrogate from the input. */
  private static String quoteJson(String text) {
    ByteArrayOutputStream quoted = new ByteArrayOutputStream();
    Responses.createGenerator(quoted).writeString(text).close();
    return quoted.toString(StandardCharsets.UTF_8);
  }
}
