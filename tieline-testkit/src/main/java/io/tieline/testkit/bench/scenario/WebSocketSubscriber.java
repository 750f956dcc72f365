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
import tools.jackson.databind.JsonNode;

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
    for (JsonNode message : JsonFiles.MAPPER.readTree(frame)) {
      String type = message.path("type").asString();
      if (type.equals("row")) {
        JsonNode value = message.path("value");
        cursor.recordView(
            value.path("min_voltage_mv").asLong(0),
            value.path("silent_meter_count").asLong(0),
            System.nanoTime());
      } else if (type.equals("credit_request")) {
        sendCredit(socket, ",\"id\":" + message.path("id").asLong());
      }
    }
  }

  private static void sendCredit(WebSocket socket, String idMember) {
    socket.writeTextMessage(
        "{\"type\":\"credit\",\"token_ms\":" + System.nanoTime() / 1_000_000 + idMember + "}");
  }
}
