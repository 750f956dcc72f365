package io.tieline.server.http;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.csv.CsvException;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.MalformedInputException;
import io.tieline.formats.ParsedEvents;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestReply;
import io.tieline.protocol.ingest.IngestRequest;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.server.http.BodyReader.Body;
import io.tieline.server.metrics.ServerMetrics;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /v1/{collection}}. The body is parsed completely before anything is sent, so a 400 or
 * 413 has saved nothing. A large body is parsed on a worker thread, and delays neither reads nor
 * the node.
 */
final class IngestHandler {
  private static final int MAX_INLINE_BYTES = 64 << 10;
  private static final int MAX_EVENT_COUNT = 1_000_000;
  private static final long NS_PER_MS = 1_000_000;

  /**
   * The owners' time, from the end of the body. The rest of the promised 1.5 s is for a busy loop,
   * garbage collection and the network.
   */
  private static final long OWNER_TIMEOUT_NS = 1_100_000_000;

  /** The same during a node's first seconds, when accepting and answering take far longer. */
  private static final long STARTUP_OWNER_TIMEOUT_NS = 600_000_000;

  private static final long STARTUP_DURATION_NS = 3_000_000_000L;

  /** After slow parsing the owners still get this, so that every attempt saves something. */
  private static final long MIN_OWNER_TIMEOUT_NS = 150_000_000;

  /** How much longer the HTTP thread waits for the node, before it answers without results. */
  private static final long NODE_GRACE_NS = 200_000_000;

  /** The same with a feed token, whose reply the router may delay by up to 200 ms. */
  private static final long FEED_GRACE_NS = 350_000_000;

  /**
   * A body that waited longer for a worker is refused unparsed, because its reply would be late.
   */
  private static final long MAX_WORKER_DELAY_NS = 600_000_000;

  /** A larger body is counted first, so that its buffer is allocated once. */
  private static final int MAX_UNSIZED_BYTES = 4 << 20;

  /** Keeps a body of blank lines from reserving room for an event per byte. */
  private static final int MIN_EXPECTED_EVENT_BYTES = 16;

  private record Submission(
      int typeIndex,
      ActorSchema source,
      EventLayout layout,
      EventFormat format,
      boolean isCompressed,
      String feed,
      boolean backfill,
      @Nullable FeedToken feedToken) {}

  private final NodeBridge node;
  private final IngestRouter router;
  private final ServerMetrics metrics;
  private final Map<EventSchema, EventLayout> layouts = new HashMap<>();
  private final BodyReader bodies;
  private final EventBufferPool buffers = new EventBufferPool();

  /** The open backfill requests that were admitted although their partitions were congested. */
  private int congestedRequestCount;

  private volatile long startupEndNs = Long.MAX_VALUE;

  IngestHandler(NodeBridge node, IngestRouter router, ServerMetrics metrics) {
    this.node = node;
    this.router = router;
    this.metrics = metrics;
    bodies = new BodyReader(node.getLoop().getHeapBudget());
  }

  BodyReader getBodyReader() {
    return bodies;
  }

  void onListening() {
    startupEndNs = NettyLoop.readClockNs() + STARTUP_DURATION_NS;
  }

  Future<?> postEvents(RoutingContext request) {
    Submission submission = parseHead(request);
    return bodies.readBody(
        request,
        body -> {
          RequestGuard.repeatCheck(request);
          // One request is always admitted, so that backfill ends on a slow cluster too.
          boolean congested =
              submission.backfill() && router.isBackfillCongested(submission.feedToken());
          if (congested && congestedRequestCount > 0) {
            throw new HttpProblem(
                503,
                "overloaded",
                "the node has other backfill queued; nothing of this body was saved");
          }
          long startNs = NettyLoop.readClockNs();
          EventBuffer buffer = buffers.acquireBuffer(submission.layout().getFieldCount());
          Future<ParsedEvents> parsed =
              body.getLength() <= (submission.isCompressed() ? 0 : MAX_INLINE_BYTES)
                  ? Future.succeededFuture(parseBody(submission, body, buffer))
                  : request
                      .vertx()
                      .executeBlocking(
                          () -> {
                            checkWorkerDelay(startNs);
                            return parseBody(submission, body, buffer);
                          },
                          false);
          return parsed.compose(events ->
              submitEvents(submission, events, startNs, congested)
                  .compose(
                      reply ->
                          sendReply(request, submission, events, reply)
                              .andThen(ignored -> buffers.releaseBuffer(buffer)),
                      // The node may still read the buffer, so it is not reused.
                      timeout ->
                          sendReply(
                              request,
                              submission,
                              events,
                              createOverloadedReply(
                                  events, submission.feed(), submission.feedToken()))));
        });
  }

  private Future<Void> sendReply(
      RoutingContext request, Submission submission, ParsedEvents events, IngestReply reply) {
    IngestResponse response = new IngestResponse(request, submission.source(), events, reply);
    for (EventResult result : EventResult.values()) {
      if (result != EventResult.SAVED_NOT_SHOWN && result != EventResult.IN_LOST_RANGE) {
        metrics.countEvents(submission.source(), result, response.getCount(result));
      }
    }
    return response.send();
  }

  private Submission parseHead(RoutingContext request) {
    String collection = Parameters.getPathSuffix(request, 1);
    List<ActorSchema> schemas = node.getMap().getSettings().schemas();
    for (int typeIndex = 0; typeIndex < schemas.size(); typeIndex++) {
      EventSchema schema = schemas.get(typeIndex).events();
      if (schema != null && schema.collection().equals(collection)) {
        Failures.checkMethod(request, HttpMethod.POST);
        Parameters.checkNames(request, "feed", "feed_token", "backfill");
        String feed = Parameters.getText(request, "feed");
        return new Submission(
            typeIndex,
            schemas.get(typeIndex),
            layouts.computeIfAbsent(schema, EventLayout::new),
            getFormat(request),
            isCompressed(request),
            feed,
            Parameters.getBoolean(request, "backfill"),
            parseFeedToken(feed, Parameters.getText(request, "feed_token")));
      }
    }
    throw Failures.createUnknownPath(request);
  }

  /**
   * A browser sends the other types across origins without asking, so they must never be accepted.
   */
  private static EventFormat getFormat(RoutingContext request) {
    String contentType =
        Objects.requireNonNullElse(request.request().getHeader(HttpHeaders.CONTENT_TYPE), "");
    EventFormat format = EventFormat.findByContentType(contentType);
    if (format == null) {
      throw new HttpProblem(
          415,
          "unsupported_media_type",
          "Content-Type must be application/json, application/x-ndjson or text/csv, got "
              + CsvException.quoteText(contentType));
    }
    return format;
  }

  private static boolean isCompressed(RoutingContext request) {
    String encoding =
        String.join(", ", request.request().headers().getAll(HttpHeaders.CONTENT_ENCODING));
    return switch (encoding.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default ->
          throw new HttpProblem(
              415,
              "unsupported_media_type",
              "Content-Encoding "
                  + CsvException.quoteText(encoding)
                  + " is not supported; use gzip, or send the body uncompressed");
    };
  }

  private static @Nullable FeedToken parseFeedToken(String feed, String token) {
    try {
      if (!feed.isEmpty() || !token.isEmpty()) {
        FeedToken.checkFeedName(feed);
      }
      return token.isEmpty() ? null : FeedToken.parse(token);
    } catch (IllegalArgumentException exception) {
      throw HttpProblem.createInvalidParameter(String.valueOf(exception.getMessage()));
    }
  }

  private static void checkWorkerDelay(long startNs) {
    if (NettyLoop.readClockNs() - startNs > MAX_WORKER_DELAY_NS) {
      throw new HttpProblem(
          503, "overloaded", "the node is parsing other bodies; nothing of this one was saved");
    }
  }

  private static ParsedEvents parseBody(Submission submission, Body body, EventBuffer buffer) {
    if (submission.isCompressed() && body.getLength() > 0) {
      body.decompress();
    }
    body.reserveBytes(buffer.getCapacityBytes());
    buffer.setGrowthListener(body::reserveBytes);
    if (body.getLength() > MAX_UNSIZED_BYTES) {
      int expectedCount =
          Math.min(
              body.getLength() / MIN_EXPECTED_EVENT_BYTES,
              1 + body.countCharacter(submission.format() == EventFormat.JSON ? '{' : '\n'));
      buffer.reserveEvents(Math.min(expectedCount, MAX_EVENT_COUNT));
    }
    boolean isHeartbeat = body.getLength() == 0 && !submission.feed().isEmpty();
    try {
      ParsedEvents events =
          ParsedEvents.parse(
              isHeartbeat ? EventFormat.JSON_LINES : submission.format(),
              body,
              submission.layout(),
              buffer,
              MAX_EVENT_COUNT);
      if (events.getCount() > MAX_EVENT_COUNT) {
        throw new HttpProblem(
            413,
            "body_too_large",
            "the body has more than " + MAX_EVENT_COUNT + " events; split it");
      }
      body.reserveBytes(events.estimateErrorBytes());
      if (!submission.feed().isEmpty() && !submission.backfill()) {
        events.appendRejectionNotices();
      }
      return events;
    } catch (MalformedInputException exception) {
      throw new HttpProblem(400, "invalid_body", String.valueOf(exception.getMessage()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Future<IngestReply> submitEvents(
      Submission submission, ParsedEvents events, long startNs, boolean congested) {
    long nowNs = NettyLoop.readClockNs();
    long ownerDeadlineNs =
        Math.max(
            nowNs + MIN_OWNER_TIMEOUT_NS,
            startNs + (startNs < startupEndNs ? STARTUP_OWNER_TIMEOUT_NS : OWNER_TIMEOUT_NS));
    int addedCount = congested ? 1 : 0;
    congestedRequestCount += addedCount;
    return node.<IngestReply>callNode(
            (ownerDeadlineNs
                    + (submission.feedToken() == null ? NODE_GRACE_NS : FEED_GRACE_NS)
                    - nowNs)
                / NS_PER_MS,
            reply ->
                router.submit(
                    new IngestRequest(
                        submission.typeIndex(),
                        events.getValidEvents(),
                        submission.feed(),
                        submission.backfill(),
                        submission.feedToken(),
                        ownerDeadlineNs - node.getLoop().getNowNs()),
                    reply))
        .andThen(_ -> congestedRequestCount -= addedCount);
  }

  /** A feed keeps its {@code token}. Without one it gets a token that names no partition. */
  static IngestReply createOverloadedReply(
      ParsedEvents events, String feed, @Nullable FeedToken token) {
    byte[] results = new byte[events.getValidCount()];
    Arrays.fill(results, (byte) EventResult.OVERLOADED.ordinal());
    return new IngestReply(
        results,
        0,
        token != null || feed.isEmpty() ? token : new FeedToken(new TreeMap<>(), 0),
        "");
  }
}
