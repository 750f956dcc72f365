package io.tieline.testkit.bench.scenario;

import io.tieline.devtools.process.JsonFiles;
import io.tieline.testkit.bench.LagRecorder;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.http.WebSocket;
import io.vertx.core.http.WebSocketClient;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** One connection to {@code /v1/links} that links a region, grants credit and reports each row. */
final class WebSocketSubscriber extends VerticleBase {
  private final WebSocketClient client;
  private final URI nodeUrl;
  private final String regionId;
  private final LagRecorder.Cursor cursor;
  private final LongAdder frameCount;

  WebSocketSubscriber(
      WebSocketClient client,
      URI nodeUrl,
      String regionId,
      LagRecorder.Cursor cursor,
      LongAdder frameCount) {
    this.client = client;
    this.nodeUrl = nodeUrl;
    this.regionId = regionId;
    this.cursor = cursor;
    this.frameCount = frameCount;
  }

  @Override
  public Future<?> start() {
    return client
        .connect(nodeUrl.getPort(), nodeUrl.getHost(), "/v1/links")
        .onSuccess(socket -> {
          socket.textMessageHandler(frame -> handleFrame(socket, frame));
          sendCredit(socket, "");
          socket.writeTextMessage(
              JsonFiles.MAPPER.writeValueAsString(
                  Map.of("type", "subscribe", "id", 1, "view", "region/" + regionId)));
        });
  }

  private void handleFrame(WebSocket socket, String frame) {
    frameCount.increment();
    long minVoltageMv = 0;
    long silentCount = 0;
    String type = "";
    // A tree for each of 250,000 frames a second would saturate the benchmark's threads.
    try (JsonParser parser = JsonFiles.MAPPER.createParser(frame)) {
      while (parser.nextToken() != null) {
        if (parser.currentToken() == JsonToken.PROPERTY_NAME) {
          switch (parser.currentName()) {
            case "type" -> type = parser.nextStringValue();
            case "min_voltage_mv" -> minVoltageMv = parser.nextLongValue(0);
            case "silent_meter_count" -> silentCount = parser.nextLongValue(0);
            case "id" -> {
              if (type.equals("credit_request")) {
                sendCredit(socket, ",\"id\":" + parser.nextLongValue(0));
              }
            }
            default -> {}
          }
        } else if (parser.currentToken() == JsonToken.END_OBJECT && type.equals("row")) {
          cursor.recordView(minVoltageMv, silentCount, System.nanoTime());
          type = "";
        }
      }
    }
  }

  private static void sendCredit(WebSocket socket, String idMember) {
    socket.writeTextMessage(
        "{\"type\":\"credit\",\"token_ms\":" + System.nanoTime() / 1_000_000 + idMember + "}");
  }
}
