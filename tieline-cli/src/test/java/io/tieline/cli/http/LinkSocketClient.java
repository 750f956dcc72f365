package io.tieline.cli.http;

import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Records the messages of {@code /v1/links}, and answers its credit requests. */
final class LinkSocketClient implements WebSocket.Listener, AutoCloseable {
  final List<JsonNode> messages = new CopyOnWriteArrayList<>();

  final AtomicInteger frameCount = new AtomicInteger();
  private final StringBuilder frame = new StringBuilder();
  private final WebSocket socket;

  LinkSocketClient(TestCluster nodes) {
    URI uri = URI.create(nodes.url.replaceFirst("http", "ws") + "/v1/links");
    socket = nodes.http.newWebSocketBuilder().buildAsync(uri, this).join();
    sendCredit(socket, 0);
  }

  static long readClockMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  /** Sends {@code text} with its single quotes replaced by double quotes. */
  void sendText(String text) {
    sendText(socket, text);
  }

  private synchronized void sendText(WebSocket target, String text) {
    target.sendText(text.replace('\'', '"'), true).join();
  }

  private void sendCredit(WebSocket target, long id) {
    sendText(target, "{'type':'credit','id':" + id + ",'token_ms':" + readClockMs() + "}");
  }

  JsonNode waitForMessage(String type, Predicate<JsonNode> condition) {
    Predicate<JsonNode> hasType = message -> message.get("type").asString().equals(type);
    return await()
        .atMost(Duration.ofSeconds(30))
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> messages.stream().filter(hasType.and(condition)).findFirst(), Optional::isPresent)
        .orElseThrow();
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket source, CharSequence text, boolean last) {
    frame.append(text);
    if (last) {
      for (JsonNode message : JsonMapper.shared().readTree(frame.toString())) {
        messages.add(message);
        if (message.get("type").asString().equals("credit_request")) {
          sendCredit(source, message.get("id").asLong());
        }
      }
      frame.setLength(0);
      frameCount.incrementAndGet();
    }
    source.request(1);
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}
