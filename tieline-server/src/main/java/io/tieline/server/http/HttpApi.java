package io.tieline.server.http;

import io.micrometer.core.instrument.Gauge;
import io.tieline.engine.node.Node;
import io.tieline.server.configuration.ServerConfiguration;
import io.tieline.server.metrics.ServerMetrics;
import io.tieline.server.security.NodeSecurity;
import io.tieline.server.websocket.LinkSocketHandler;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.JdkSSLEngineOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.transport.Transport;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** The HTTP server: one event-loop thread, and two workers for large bodies. */
public final class HttpApi {
  static final String INGEST_PATH = "/v1/{collection}";
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpApi.class);
  private static final long WARM_UP_TIMEOUT_MS = 20_000;
  private static final int WORKER_COUNT = 2;
  private static final int IDLE_TIMEOUT_S = 300;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** A feed token grows with the number of partitions. */
  private static final int MAX_REQUEST_LINE_BYTES = 32 << 10;

  private static final long DRAIN_TIMEOUT_MS = 1_500;

  /** The longest wait of {@link #stop} for the bodies that are arriving. */
  public static final long PENDING_POST_TIMEOUT_MS = BodyReader.TIMEOUT_MS + DRAIN_TIMEOUT_MS;

  private static final long TOKEN_RELOAD_INTERVAL_MS = 2_000;
  private static final long NO_TIMER_ID = -1;

  private final Vertx vertx;
  private final long tokenReloadTimerId;
  private final HttpServer server;
  private final ServerMetrics metrics;
  private final RequestGuard guard;
  private final Set<Future<?>> pendingPosts = ConcurrentHashMap.newKeySet();

  /** The unanswered GET requests that needed a token. Used only on the HTTP thread. */
  private final Set<RoutingContext> pendingReads = new HashSet<>();

  /** Starts listening. */
  public HttpApi(
      ServerConfiguration configuration, Node node, NodeBridge bridge, ServerMetrics metrics)
      throws IOException, InterruptedException {
    this.metrics = metrics;
    guard =
        new RequestGuard(
            configuration.createAdmission().authenticator(),
            configuration.httpHostNames(),
            configuration.proxyHostNames());
    ConnectionLimiter limiter = new ConnectionLimiter(configuration.limits().maxConnectionCount());
    Gauge.builder("tieline.http.connections", limiter::getConnectionCount)
        .description("Open HTTP and WebSocket connections")
        .register(metrics.getRegistry());
    loadJsonClasses();
    vertx = createVertx(limiter.createTransport(metrics.createTaskListener("http")));
    Router router = Router.router(vertx);
    Routes routes = new Routes(configuration.self(), node, bridge, metrics);
    ArrivalEstimator arrivals = new ArrivalEstimator(bridge::readElapsedNs);
    for (Route route : routes.createRoutes(guard, arrivals)) {
      router
          .routeWithRegex(route.toRegex())
          .useNormalizedPath(false)
          .handler(request -> handleRequest(route, request));
    }
    router
        .route()
        .useNormalizedPath(false)
        .handler(request -> request.fail(404))
        .failureHandler(Failures::handleFailure);
    router
        .uncaughtErrorHandler(Failures::handleFailure)
        .errorHandler(400, Failures::handleFailure)
        .errorHandler(404, Failures::handleFailure);
    HttpServerOptions options = createServerOptions(configuration);
    // Vert.x has one event loop, so the timer runs on the HTTP thread.
    vertx.setPeriodic(ArrivalEstimator.TICK_INTERVAL_MS, ignored -> arrivals.recordTick());
    warmUpRequests(options);
    server =
        vertx
            .createHttpServer(options)
            .invalidRequestHandler(Failures::handleInvalidRequest)
            .exceptionHandler(Failures::logConnectionFailure)
            .requestHandler(request -> routeWhenWritable(router, request));
    try {
      limiter.startServer(server::listen).toCompletionStage().toCompletableFuture().get();
    } catch (ExecutionException exception) {
      vertx.close();
      throw new IOException(
          "cannot listen on http_address "
              + configuration.httpAddress()
              + ": "
              + Objects.requireNonNull(exception.getCause()).getMessage(),
          exception);
    }
    routes.onListening();
    NodeSecurity security = configuration.security();
    tokenReloadTimerId =
        security == null
            ? NO_TIMER_ID
            : vertx.setPeriodic(
                TOKEN_RELOAD_INTERVAL_MS,
                ignored ->
                    vertx
                        .executeBlocking(Executors.callable(security.tokens()::reloadTokens))
                        .onSuccess(_ -> refuseRevokedReads()));
  }

  /**
   * A read can wait for half a minute. A write is checked for the last time before it takes effect,
   * because its reply must state that effect.
   */
  private void refuseRevokedReads() {
    for (RoutingContext request : List.copyOf(pendingReads)) {
      try {
        if (!request.response().headWritten()) {
          RequestGuard.repeatCheck(request);
        }
      } catch (HttpProblem problem) {
        request.fail(problem);
      }
    }
  }

  /**
   * The first use of the JSON mapper loads 400 classes. On the HTTP thread of a busy machine, that
   * delayed every reply by over a second.
   */
  private static void loadJsonClasses() {
    JsonMapper mapper = JsonMapper.shared();
    mapper.writeValueAsString(
        Map.of("list", List.of("", 1L, 1.5, mapper.readTree("[{\"id\":1}]"))));
  }

  /** A failure only makes the first replies slower. */
  private void warmUpRequests(HttpServerOptions options) throws InterruptedException {
    try {
      HttpWarmUp.postSamples(vertx, options)
          .toCompletionStage()
          .toCompletableFuture()
          .get(WARM_UP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      LOGGER.warn("the warm-up of the HTTP server failed: {}", exception.toString());
    }
  }

  private static Vertx createVertx(Transport transport) {
    System.setProperty("vertx.disableDnsResolver", "true");
    return Vertx.builder()
        .withTransport(transport)
        .with(
            new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(WORKER_COUNT)
                .setInternalBlockingPoolSize(1)
                .setBlockedThreadCheckInterval(TimeUnit.MINUTES.toMillis(1))
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)))
        .build();
  }

  private static HttpServerOptions createServerOptions(ServerConfiguration configuration) {
    HttpServerOptions options =
        new HttpServerOptions()
            .setHost(configuration.httpAddress().host())
            .setPort(configuration.httpAddress().port())
            .setAcceptBacklog(4096)
            .setHttp2ClearTextEnabled(false)
            .setUseSemicolonAsQueryParamDelimiter(false)
            .setIdleTimeout(IDLE_TIMEOUT_S)
            .setMaxChunkSize(MAX_CHUNK_BYTES)
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxWebSocketFrameSize(LinkSocketHandler.MAX_FRAME_BYTES)
            .setMaxWebSocketMessageSize(LinkSocketHandler.MAX_MESSAGE_BYTES)
            .addWebSocketSubProtocol("tieline")
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false);
    NodeSecurity security = configuration.security();
    if (security != null) {
      options
          .setSsl(true)
          .setSslEngineOptions(
              OpenSSLEngineOptions.isAvailable()
                  ? new OpenSSLEngineOptions()
                  : new JdkSSLEngineOptions())
          .setKeyCertOptions(
              new PemKeyCertOptions()
                  .setCertPath(security.certificateFile().toString())
                  .setKeyPath(security.privateKeyFile().toString()));
    }
    return options;
  }

  /** Vert.x answers pipelined requests without limit, even if the client reads no response. */
  private static void routeWhenWritable(Router router, HttpServerRequest request) {
    HttpServerResponse response = request.response();
    if (!response.writeQueueFull()) {
      router.handle(request);
      return;
    }
    request.pause();
    response.drainHandler(ignored -> {
      response.drainHandler(null);
      router.handle(request);
      request.resume();
    });
  }

  private void handleRequest(Route route, RoutingContext request) {
    long startNs = NettyLoop.readClockNs();
    HalfClosure.allowUntilResponse(request);
    request.addBodyEndHandler(ignored ->
        metrics.recordRequest(
            route.path(), request.response().getStatusCode(), NettyLoop.readClockNs() - startNs));
    request
        .response()
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        .putHeader("X-Content-Type-Options", "nosniff")
        .putHeader("Cross-Origin-Resource-Policy", "same-origin");
    guard.checkRequest(request, route.access());
    // The ingest path matches any name;
    // its handler distinguishes an unknown collection from a wrong method.
    if (!route.path().equals(INGEST_PATH)) {
      Failures.checkMethod(request, route.method());
    }
    Future<?> result = route.handler().apply(request).onFailure(request::fail);
    if (route.path().equals(INGEST_PATH)) {
      pendingPosts.add(result);
      result.onComplete(ignored -> pendingPosts.remove(result));
    } else if (route.method().equals(HttpMethod.GET) && route.access() != Route.Access.PUBLIC) {
      pendingReads.add(request);
      result.onComplete(ignored -> pendingReads.remove(request));
    }
  }

  /**
   * Waits for the bodies that are arriving, stops accepting connections, and gives the other
   * requests time for their replies.
   */
  public void stop() {
    // Closing Vert.x ends its worker pool before its timers.
    vertx.cancelTimer(tokenReloadTimerId);
    try {
      Future.join(List.copyOf(pendingPosts))
          .otherwiseEmpty()
          .await(PENDING_POST_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      server
          .shutdown(DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .await(2 * DRAIN_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (TimeoutException exception) {
      Failures.logConnectionFailure(exception);
    } finally {
      vertx.close();
    }
  }
}
