package io.tieline.server.rule;

import io.netty.handler.codec.DateFormatter;
import io.tieline.engine.rule.WebhookSender;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.admin.AdminClient;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SocketAddress;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Posts commands as JSON. Any 2xx status confirms one; redirects are not followed.
 *
 * <p>An attempt tries the addresses of the webhook's host until one accepts a connection. It starts
 * with the address that confirmed the previous attempt, or else with the one after that attempt's.
 * The JDK's client cannot do that: it connects only to a name's first address.
 *
 * <p>Connections are reused. The caller bounds the open attempts, and with them the connections.
 */
public final class HttpWebhookSender implements WebhookSender {
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final long HANDSHAKE_TIMEOUT_MS = 3_000;
  private static final long MAX_ANSWER_TIMEOUT_MS = 60_000;

  /** Below the 5 s after which common servers close an idle connection. */
  private static final int KEEP_ALIVE_SECONDS = 3;

  /** A connection whose response has no complete body by then is closed. */
  private static final long BODY_TIMEOUT_MS = 200;

  /** So high that no attempt waits in the pool, where it could outlast its command. */
  private static final int MAX_POOL_SIZE = 16_384;

  /** {@link DateFormatter} throws on longer text. */
  private static final int MAX_DATE_LENGTH = 64;

  private record Result(Delivery delivery, String failure, long retryAfterMs) {}

  private record Target(URI url, List<InetAddress> addresses) {}

  /**
   * Requests start on {@code context}, so that all connections share its thread and no request
   * changes threads.
   */
  private record Client(HttpClientAgent agent, Context context) {}

  private final Executor loop;
  private final Map<String, CompletableFuture<Target>> targets = new HashMap<>();
  private long targetsExpiryNs = System.nanoTime();

  /** By {@link Rule#webhookCa}. */
  private final Map<String, CompletableFuture<Client>> clients = new HashMap<>();

  /** The address that the next attempt tries first, by the URL's host and port. */
  private final Map<String, InetAddress> firstAddresses = new ConcurrentHashMap<>();

  private @Nullable CompletableFuture<Vertx> vertx;
  private final WebhookWarmUp warmUp = new WebhookWarmUp();

  public HttpWebhookSender(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void prepareWebhook(Rule rule) {
    CompletableFuture<Client> client = getClient(rule);
    if (warmUp.recordArmedState(System.nanoTime())) {
      client.thenAcceptAsync(this::warmUpClient, Thread::startVirtualThread);
    }
  }

  private void warmUpClient(Client client) {
    WebhookWarmUp.postSamples(
        client.context.owner(),
        (url, command) -> startPost(client, lookUpTarget(url), command, ""));
  }

  /** Creating a client takes too long for the loop. */
  private CompletableFuture<Client> getClient(Rule rule) {
    if (vertx == null) {
      vertx = CompletableFuture.supplyAsync(HttpWebhookSender::createVertx);
    }
    CompletableFuture<Vertx> runtime = vertx;
    return clients.computeIfAbsent(
        rule.webhookCa(),
        pem ->
            runtime.thenApplyAsync(
                created -> new Client(createClient(created, pem), created.getOrCreateContext())));
  }

  private static Vertx createVertx() {
    return Vertx.vertx(
        new VertxOptions()
            .setEventLoopPoolSize(1)
            .setWorkerPoolSize(1)
            .setInternalBlockingPoolSize(1)
            .setUseDaemonThread(true)
            .setBlockedThreadCheckInterval(TimeUnit.MINUTES.toMillis(1))
            .setFileSystemOptions(
                new FileSystemOptions()
                    .setClassPathResolvingEnabled(false)
                    .setFileCachingEnabled(false)));
  }

  private static HttpClientAgent createClient(Vertx vertx, String pem) {
    HttpClientOptions options =
        new HttpClientOptions()
            .setSsl(true)
            .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
            .setConnectTimeout(CONNECT_TIMEOUT_MS)
            .setSslHandshakeTimeout(HANDSHAKE_TIMEOUT_MS)
            .setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS);
    if (!pem.isEmpty()) {
      options.setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(pem)));
    }
    // Without a handler, Vert.x logs exceptions, whose messages can quote the response.
    return vertx
        .httpClientBuilder()
        .with(options)
        .with(new PoolOptions().setHttp1MaxSize(MAX_POOL_SIZE))
        .withConnectHandler(connection -> connection.exceptionHandler(failure -> {}))
        .build();
  }

  @Override
  public void send(Rule rule, Decision command, Callback callback) {
    getClient(rule)
        .thenCombine(
            resolveTarget(rule.webhookUrl()),
            (client, target) -> startPost(client, target, command, rule.webhookSecret()))
        .thenCompose(result -> result)
        .exceptionally(failure -> createFailure(Delivery.NOT_DELIVERED, failure))
        .thenAcceptAsync(
            result ->
                callback.completeAttempt(result.delivery, result.failure, result.retryAfterMs),
            loop);
  }

  private CompletableFuture<Result> startPost(
      Client client, Target target, Decision command, String secret) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    client.context.runOnContext(ignored ->
        Future.succeededFuture()
            .compose(started ->
                postCommand(client.agent, target.url, orderAddresses(target), 0, command, secret))
            .onComplete(result::complete, result::completeExceptionally));
    return result;
  }

  /** Shares one look-up among the attempts of a second. */
  private CompletableFuture<Target> resolveTarget(String webhookUrl) {
    if (System.nanoTime() - targetsExpiryNs >= 0) {
      targetsExpiryNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
      targets.clear();
    }
    return targets.computeIfAbsent(
        webhookUrl,
        text ->
            CompletableFuture.supplyAsync(() -> lookUpTarget(text), Thread::startVirtualThread));
  }

  private static Target lookUpTarget(String webhookUrl) {
    URI url = URI.create(URI.create(webhookUrl).toASCIIString());
    try {
      // The pool compares servers by name, so these have only their numeric addresses.
      return new Target(
          url,
          Stream.of(InetAddress.getAllByName(url.getHost()))
              .map(address -> InetAddress.ofLiteral(address.getHostAddress()))
              .toList());
    } catch (UnknownHostException exception) {
      throw new CompletionException(exception);
    }
  }

  private List<InetAddress> orderAddresses(Target target) {
    List<InetAddress> addresses = new ArrayList<>(target.addresses);
    Collections.rotate(
        addresses, -Math.max(0, addresses.indexOf(firstAddresses.get(target.url.getAuthority()))));
    return addresses;
  }

  /** Fails only if no address from {@code index} on accepts a connection. */
  private Future<Result> postCommand(
      HttpClientAgent client,
      URI url,
      List<InetAddress> addresses,
      int index,
      Decision command,
      String secret) {
    boolean usesTls = url.getScheme().equals("https");
    int port = url.getPort() > 0 ? url.getPort() : usesTls ? 443 : 80;
    String body = DecisionJson.formatCommand(command).toString();
    RequestOptions options =
        createOptions(url, command, secret, body)
            .setServer(
                SocketAddress.inetSocketAddress(new InetSocketAddress(addresses.get(index), port)))
            .setHost(url.getHost())
            .setPort(port)
            .setSsl(usesTls);
    return client
        .request(options)
        .compose(
            request -> {
              firstAddresses.put(url.getAuthority(), addresses.get((index + 1) % addresses.size()));
              return sendRequest(request, body, command)
                  .andThen(result -> {
                    if (result.result().delivery == Delivery.CONFIRMED) {
                      firstAddresses.put(url.getAuthority(), addresses.get(index));
                    }
                  });
            },
            failure ->
                index + 1 < addresses.size()
                    ? postCommand(client, url, addresses, index + 1, command, secret)
                    : Future.failedFuture(failure));
  }

  private static RequestOptions createOptions(
      URI url, Decision command, String secret, String body) {
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setURI(
                (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
                    + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()))
            .putHeader("Host", url.getAuthority())
            .putHeader("User-Agent", "tieline")
            .putHeader("Content-Type", "application/json")
            .putHeader("Idempotency-Key", command.id());
    return secret.isEmpty()
        ? options
        : options.putHeader("Tieline-Signature", "sha256=" + signBody(secret, body));
  }

  private static String signBody(String secret, String body) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), mac.getAlgorithm()));
      return HexFormat.of().formatHex(mac.doFinal(body.getBytes(StandardCharsets.UTF_8)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JVM lacks HmacSHA256", exception);
    }
  }

  /** When it completes, the connection is back in the pool or closed. */
  private static Future<Result> sendRequest(
      HttpClientRequest request, String body, Decision command) {
    InterimResponseFilter.addToConnection(request.connection());
    return request
        .exceptionHandler(failure -> {})
        .send(body)
        .compose(response -> {
          Result result = readResponse(response);
          return response
              .end()
              .timeout(BODY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .onFailure(failure -> request.connection().close())
              .transform(ended -> Future.succeededFuture(result));
        })
        .timeout(
            Math.min(MAX_ANSWER_TIMEOUT_MS, command.expiryMs() + LATE_ANSWER_MS),
            TimeUnit.MILLISECONDS)
        .onFailure(failure -> request.connection().close())
        .otherwise(failure -> createFailure(Delivery.NOT_CONFIRMED, failure));
  }

  private static Result readResponse(HttpClientResponse response) {
    response.exceptionHandler(failure -> {});
    int status = response.statusCode();
    if (status / 100 == 2) {
      return new Result(Delivery.CONFIRMED, "", 0);
    }
    // A proxy answers with 502 or 504 when it lacks the answer of the receiver.
    Delivery delivery = status == 502 || status == 504 ? Delivery.NOT_CONFIRMED : Delivery.REJECTED;
    return new Result(delivery, "status " + status, parseRetryAfterMs(response));
  }

  /** Other messages can quote the URL or the response, which can repeat the URL and its secret. */
  private static Result createFailure(Delivery delivery, Throwable wrapped) {
    Throwable failure = AdminClient.unwrapFailure(wrapped);
    if (failure instanceof SSLHandshakeException
        && failure.getCause() instanceof SSLHandshakeException cause) {
      // The message of Vert.x does not say what is wrong with the certificate.
      failure = cause;
    }
    boolean precedesRequest =
        failure instanceof SSLHandshakeException
            || failure instanceof ConnectException
            || failure instanceof UnknownHostException;
    return new Result(
        delivery, precedesRequest ? failure.toString() : failure.getClass().getName(), 0);
  }

  /** A date counts from the response's own {@code Date}, if any. An invalid header gives 0. */
  private static long parseRetryAfterMs(HttpClientResponse response) {
    String text = Objects.requireNonNullElse(response.getHeader("Retry-After"), "0");
    if (text.matches("[0-9]{1,12}")) {
      return Long.parseLong(text) * 1_000;
    }
    Date retryDate = parseDate(text);
    Date responseDate = parseDate(response.getHeader("Date"));
    long nowMs = responseDate == null ? System.currentTimeMillis() : responseDate.getTime();
    return retryDate == null ? 0 : Math.max(0, retryDate.getTime() - nowMs);
  }

  private static @Nullable Date parseDate(@Nullable String text) {
    return text == null || text.length() > MAX_DATE_LENGTH
        ? null
        : DateFormatter.parseHttpDate(text);
  }
}
