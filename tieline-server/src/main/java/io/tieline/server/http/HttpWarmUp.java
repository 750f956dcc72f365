package io.tieline.server.http;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.api.LinkPriority;
import io.tieline.formats.EventFormat;
import io.tieline.formats.EventLayout;
import io.tieline.formats.ParsedEvents;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.runtime.HeapBudget;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.util.Collections;
import java.util.List;

/**
 * Posts a body of each format to a temporary server on loopback, before the real one listens.
 *
 * <p>A JVM's first request loads the classes of TLS, HTTP, a parser and the reply. On a busy
 * machine that took 0.8 s outside the owners' timeout, so the first replies missed their 1.5 s. The
 * temporary server has no access to the node: it parses a body and refuses every event.
 */
final class HttpWarmUp {
  private static final String HOST = "127.0.0.1";

  /** Enough for a chunked reply, and for the first compiler to compile the code per event. */
  private static final int EVENT_COUNT = IngestResponse.ERRORS_PER_CHUNK + 1;

  private static final EventSchema EVENTS =
      new EventSchema("events", "id", List.of(new EventField("value", true, 0, 1_000)));
  private static final ActorSchema SOURCE =
      new ActorSchema("source", List.of("value"), LinkPriority.values()[0], false, EVENTS);

  private HttpWarmUp() {}

  /** Completes with the responses. The temporary server has {@code options}, except the address. */
  static Future<String> postSamples(Vertx vertx, HttpServerOptions options) {
    Router router = Router.router(vertx);
    router.routeWithRegex("/[^/]+").handler(HttpWarmUp::refuseEvents);
    HttpServer server = vertx.createHttpServer(options).requestHandler(router);
    NetClient client =
        vertx.createNetClient(
            new NetClientOptions()
                .setSsl(options.isSsl())
                .setSslEngineOptions(options.getSslEngineOptions())
                .setTrustAll(options.isSsl())
                .setHostnameVerificationAlgorithm(""));
    Future<String> responses = server.listen(0, HOST).map("");
    for (EventFormat format : EventFormat.values()) {
      responses =
          responses.compose(
              previous -> postSample(client, server.actualPort(), format).map(previous::concat));
    }
    return responses.eventually(client::close).eventually(server::close);
  }

  private static Future<String> postSample(NetClient client, int port, EventFormat format) {
    String body = createBody(format);
    String request =
        String.format(
            "POST /%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Length: %s\r\n\r\n%s",
            format, HOST, body.length(), body);
    return client
        .connect(port, HOST)
        .compose(socket -> {
          Buffer response = Buffer.buffer();
          Promise<String> closed = Promise.promise();
          socket.handler(response::appendBuffer);
          socket.endHandler(ignored -> closed.complete(response.toString()));
          return socket.write(request).compose(ignored -> closed.future());
        });
  }

  private static String createBody(EventFormat format) {
    List<String> objects =
        Collections.nCopies(
            EVENT_COUNT, "{\"id\":\"a\",\"timestamp_ms\":1700000000000,\"value\":1}");
    return switch (format) {
      case JSON -> "[" + String.join(",", objects) + "]";
      case JSON_LINES -> String.join("\n", objects);
      case CSV -> "id,timestamp_ms,value\n" + "a,1700000000000,1\n".repeat(EVENT_COUNT);
    };
  }

  private static void refuseEvents(RoutingContext request) {
    Parameters.checkNames(request);
    EventFormat format = EventFormat.valueOf(Parameters.getPathSuffix(request, 0));
    new BodyReader(new HeapBudget(Runtime.getRuntime().maxMemory()))
        .readBody(
            request,
            body ->
                request
                    .vertx()
                    .executeBlocking(
                        () ->
                            ParsedEvents.parse(
                                format,
                                body,
                                new EventLayout(EVENTS),
                                new EventBuffer(1),
                                EVENT_COUNT),
                        false)
                    .compose(events ->
                        new IngestResponse(
                                request,
                                SOURCE,
                                events,
                                IngestHandler.createOverloadedReply(events, "", null))
                            .send()))
        .onFailure(request::fail);
  }
}
