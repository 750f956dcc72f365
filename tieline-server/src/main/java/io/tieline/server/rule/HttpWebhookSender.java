package io.tieline.server.rule;

import io.tieline.core.rule.Decision;
import io.tieline.core.rule.WebhookSender;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Posts commands as JSON. Any 2xx status acknowledges; redirects are not followed. */
public final class HttpWebhookSender implements WebhookSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Executor loop;
  private @Nullable CompletableFuture<HttpClient> client;

  public HttpWebhookSender(Executor loop) {
    this.loop = loop;
  }

  @Override
  public void prepare() {
    getClient();
  }

  /** Creating a client reads the trust store, which takes too long for the loop. */
  private CompletableFuture<HttpClient> getClient() {
    if (client == null) {
      client =
          CompletableFuture.supplyAsync(() ->
              HttpClient.newBuilder()
                  .version(HttpClient.Version.HTTP_1_1)
                  .connectTimeout(TIMEOUT)
                  .build());
    }
    return client;
  }

  @Override
  public void send(String url, Decision command, Consumer<String> callback) {
    getClient()
        .thenComposeAsync(http ->
            http.sendAsync(createRequest(url, command), HttpResponse.BodyHandlers.ofInputStream()))
        .thenApply(HttpWebhookSender::readStatus)
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((status, failure) ->
            failure != null ? failure.toString() : status / 100 == 2 ? "" : "status " + status)
        .thenAcceptAsync(callback, loop);
  }

  /**
   * A request's timeout ends with the response's head, so a stalled body would hold its connection
   * without limit. Closing the body releases the connection.
   */
  private static int readStatus(HttpResponse<InputStream> response) {
    try {
      response.body().close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return response.statusCode();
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
