package io.tieline.testkit.bench;

import io.tieline.client.transport.Credentials;
import io.tieline.protocol.cluster.NodeInfo;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads {@code /metrics} of every node that can be reached. */
public final class MetricsReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final List<NodeInfo> nodes;
  private final Credentials credentials;
  private final HttpClient http;

  public MetricsReader(List<NodeInfo> nodes, Credentials credentials) {
    this.nodes = nodes;
    this.credentials = credentials;
    http = credentials.createHttpClient();
  }

  /**
   * Gives {@code listener} each node's name and text as it arrives, on any thread, and then
   * returns.
   */
  void readTexts(BiConsumer<String, String> listener) {
    requestTexts(listener).forEach(CompletableFuture::join);
  }

  /** Like {@link #readTexts}, without waiting. */
  public List<CompletableFuture<Void>> requestTexts(BiConsumer<String, String> listener) {
    return nodes.stream()
        .map(node ->
            http.sendAsync(
                    credentials
                        .createRequest(URI.create(node.httpUrl() + "/metrics"))
                        .timeout(TIMEOUT)
                        .build(),
                    HttpResponse.BodyHandlers.ofString())
                .thenAccept(response -> listener.accept(node.name(), response.body()))
                .exceptionally(failure -> null))
        .toList();
  }

  /** Returns the first value of {@code name}, after any labels in braces, or NaN. */
  public static double findNumber(String text, String name) {
    Matcher matcher =
        Pattern.compile("(?m)^" + name + "(?:\\{.*\\})?\\s+([0-9][0-9.eE+-]*)").matcher(text);
    return matcher.find() ? Double.parseDouble(matcher.group(1)) : Double.NaN;
  }
}
