package io.tieline.server.rule;

import io.netty.handler.codec.DateFormatter;
import io.tieline.engine.rule.Decision;
import io.tieline.engine.rule.Delivery;
import io.tieline.engine.rule.Rule;
import io.tieline.engine.rule.WebhookSender;
import io.tieline.protocol.admin.AdminClient;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SocketAddress;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Posts commands as JSON. Any 2xx status confirms one; redirects are not followed.
 *
 * <p>An attempt tries the addresses of the webhook's host until one accepts a connection. It starts
 * with the address that confirmed the previous attempt, or else with the one after that attempt's.
 * The JDK's client cannot do that: it connects only to a name's first address.
 */
public final class HttpWebhookSender implements WebhookSender {
  private static final int CONNECT_TIMEOUT_MS = 1_000;
  private static final long HANDSHAKE_TIMEOUT_MS = 3_000;
  private static final long MAX_ANSWER_TIMEOUT_MS = 60_000;

  /** {@link DateFormatter} throws on longer text. */
  private static final int MAX_DATE_LENGTH = 64;

  private record Result(Delivery delivery, String failure, long retryAfterMs) {}

  private final Executor loop;

  /** By {@link Rule#webhookCa}. */
  private final Map<String, CompletableFuture<HttpClientAgent>> clients = new HashMap<>();

  /** The address that the next attempt tries first, by the URL's host and port. */
  private final Map<String, InetAddress> firstAddresses = new ConcurrentHashMap<>();

  private @Nullable CompletableFuture<Vertx> vertx;

  public HttpWebhookSender(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void prepareWebhook(Rule rule) {
    getClient(rule);
  }

  /** Creating a client takes too long for the loop. */
  private CompletableFuture<HttpClientAgent> getClient(Rule rule) {
    if (vertx == null) {
      vertx = CompletableFuture.supplyAsync(HttpWebhookSender::createVertx);
    }
    CompletableFuture<Vertx> runtime = vertx;
    return clients.computeIfAbsent(
        rule.webhookCa(), pem -> runtime.thenApplyAsync(created -> createClient(created, pem)));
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
            .setConnectTimeout(CONNECT_TIMEOUT_MS)
            .setSslHandshakeTimeout(HANDSHAKE_TIMEOUT_MS)
            .setSslHandshakeTimeoutUnit(TimeUnit.MILLISECONDS);
    if (!pem.isEmpty()) {
      options.setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(pem)));
    }
    return vertx.createHttpClient(options);
  }

  @Override
  public void send(Rule rule, Decision command, Callback callback) {
    getClient(rule)
        .thenComposeAsync(
            client -> {
              URI url = URI.create(URI.create(rule.webhookUrl()).toASCIIString());
              return postCommand(client, url, resolveAddresses(url), 0, command)
                  .toCompletionStage();
            },
            Thread::startVirtualThread)
        .exceptionally(failure -> createFailure(Delivery.NOT_DELIVERED, failure))
        .thenAcceptAsync(
            result ->
                callback.completeAttempt(result.delivery, result.failure, result.retryAfterMs),
            loop);
  }

  private List<InetAddress> resolveAddresses(URI url) {
    try {
      List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(url.getHost()));
      Collections.rotate(
          addresses, -Math.max(0, addresses.indexOf(firstAddresses.get(url.getAuthority()))));
      return addresses;
    } catch (UnknownHostException exception) {
      throw new CompletionException(exception);
    }
  }

  /** Fails only if no address from {@code index} on accepts a connection. */
  private Future<Result> postCommand(
      HttpClientAgent client, URI url, List<InetAddress> addresses, int index, Decision command) {
    boolean usesTls = url.getScheme().equals("https");
    int port = url.getPort() > 0 ? url.getPort() : usesTls ? 443 : 80;
    HttpConnectOptions options =
        new HttpConnectOptions()
            .setServer(
                SocketAddress.inetSocketAddress(new InetSocketAddress(addresses.get(index), port)))
            .setHost(url.getHost())
            .setPort(port)
            .setSsl(usesTls);
    return client
        .connect(options)
        .compose(
            connection -> {
              firstAddresses.put(url.getAuthority(), addresses.get((index + 1) % addresses.size()));
              return sendRequest(connection, url, command)
                  .andThen(result -> {
                    if (result.result().delivery == Delivery.CONFIRMED) {
                      firstAddresses.put(url.getAuthority(), addresses.get(index));
                    }
                  });
            },
            failure ->
                index + 1 < addresses.size()
                    ? postCommand(client, url, addresses, index + 1, command)
                    : Future.failedFuture(failure));
  }

  /** Closes {@code connection} after the response's head, so a stalled body holds nothing. */
  private static Future<Result> sendRequest(
      HttpClientConnection connection, URI url, Decision command) {
    // Without handlers, Vert.x logs exceptions, whose messages can quote the response.
    connection.exceptionHandler(failure -> {});
    RequestOptions options =
        new RequestOptions()
            .setMethod(HttpMethod.POST)
            .setURI(
                (url.getRawPath().isEmpty() ? "/" : url.getRawPath())
                    + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()))
            .putHeader("Host", url.getAuthority())
            .putHeader("User-Agent", "tieline")
            .putHeader("Connection", "close")
            .putHeader("Content-Type", "application/json")
            .putHeader("Idempotency-Key", command.id());
    return connection
        .request(options)
        .compose(request ->
            request
                .exceptionHandler(failure -> {})
                .send(DecisionJson.formatCommand(command).toString()))
        .map(HttpWebhookSender::readResponse)
        .timeout(
            Math.min(MAX_ANSWER_TIMEOUT_MS, command.expiryMs() + LATE_ANSWER_MS),
            TimeUnit.MILLISECONDS)
        .otherwise(failure -> createFailure(Delivery.NOT_CONFIRMED, failure))
        .andThen(result -> connection.close());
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
