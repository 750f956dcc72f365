package io.tieline.server.rule;

import io.netty.handler.codec.DateFormatter;
import io.tieline.engine.rule.Decision;
import io.tieline.engine.rule.Rule;
import io.tieline.engine.rule.WebhookSender;
import io.tieline.protocol.admin.AdminClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;

/** Posts commands as JSON. Any 2xx status acknowledges; redirects are not followed. */
public final class HttpWebhookSender implements WebhookSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** {@link DateFormatter} throws on longer text. */
  private static final int MAX_DATE_LENGTH = 64;

  private final Executor loop;

  /** By {@link Rule#webhookCa}. */
  private final Map<String, CompletableFuture<HttpClient>> clients = new HashMap<>();

  public HttpWebhookSender(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void prepareWebhook(Rule rule) {
    getClient(rule);
  }

  /** Creating a client reads the trust store, which takes too long for the loop. */
  private CompletableFuture<HttpClient> getClient(Rule rule) {
    return clients.computeIfAbsent(
        rule.webhookCa(), pem -> CompletableFuture.supplyAsync(() -> createClient(pem)));
  }

  private static HttpClient createClient(String pem) {
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT);
    if (!pem.isEmpty()) {
      builder.sslContext(WebhookTrust.createContext(pem));
    }
    return builder.build();
  }

  @Override
  public void send(Rule rule, Decision command, Callback callback) {
    getClient(rule)
        .thenComposeAsync(http ->
            http.sendAsync(
                createRequest(rule.webhookUrl(), command),
                HttpResponse.BodyHandlers.ofInputStream()))
        .thenApply(HttpWebhookSender::closeBody)
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure != null) {
                callback.accept(describeFailure(AdminClient.unwrapFailure(failure)));
              } else if (response.statusCode() / 100 == 2) {
                callback.accept("");
              } else {
                callback.completeAttempt(
                    "status " + response.statusCode(), parseRetryAfterMs(response.headers()));
              }
            },
            loop);
  }

  /** Other messages can quote the response, which can repeat the URL and its secret. */
  private static String describeFailure(Throwable failure) {
    return failure instanceof SSLHandshakeException || failure instanceof ConnectException
        ? failure.toString()
        : failure.getClass().getName();
  }

  /** A date counts from the response's own {@code Date}, if any. An invalid header gives 0. */
  private static long parseRetryAfterMs(HttpHeaders headers) {
    String text = headers.firstValue("Retry-After").orElse("0");
    if (text.matches("[0-9]{1,12}")) {
      return Long.parseLong(text) * 1_000;
    }
    Date retryDate = DateFormatter.parseHttpDate(text, 0, Math.min(text.length(), MAX_DATE_LENGTH));
    long nowMs =
        headers
            .firstValue("Date")
            .filter(date -> date.length() <= MAX_DATE_LENGTH)
            .map(DateFormatter::parseHttpDate)
            .map(Date::getTime)
            .orElseGet(System::currentTimeMillis);
    return retryDate == null ? 0 : Math.max(0, retryDate.getTime() - nowMs);
  }

  /**
   * A request's timeout ends with the response's head, so a stalled body would hold its connection
   * without limit. Closing the body releases the connection.
   */
  private static HttpResponse<InputStream> closeBody(HttpResponse<InputStream> response) {
    try {
      response.body().close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return response;
  }

  private static HttpRequest createRequest(String url, Decision command) {
    return HttpRequest.newBuilder(URI.create(url))
        .timeout(TIMEOUT)
        .header("Content-Type", "application/json")
        .header("Idempotency-Key", command.id())
        .POST(HttpRequest.BodyPublishers.ofString(DecisionJson.formatCommand(command).toString()))
        .build();
  }
}
