package io.tieline.testkit.bench.scenario;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.Report;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;

/** Spreads WebSocket subscribers over all nodes. Each links one region, and its lag counts. */
final class WebSocketScenario implements Scenario {
  private static final int DEFAULT_SUBSCRIBER_COUNT = 10_000;
  private static final int CONNECT_BATCH_SIZE = 200;
  private static final int CONNECT_TIMEOUT_SECONDS = 60;

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    if (options.requireLocal("websocket").tls()) {
      throw new IllegalArgumentException("websocket cannot take --tls");
    }
    int subscriberCount =
        options.subscriberCount() > 0 ? options.subscriberCount() : DEFAULT_SUBSCRIBER_COUNT;
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(threadCount));
    try (Harness harness = Harness.start(options.withClients(options.gatewaysPerSite(), 0))) {
      LongAdder frameCount = new LongAdder();
      WebSocketClient client =
          vertx.createWebSocketClient(
              new WebSocketClientOptions().setMaxConnections(subscriberCount));
      List<NodeInfo> nodes = harness.getNodes();
      List<String> regionIds = harness.getTopology().listRegionIds();
      List<Future<String>> connections = new ArrayList<>();
      for (int index = 0; index < subscriberCount; index++) {
        NodeInfo node = nodes.get(index % nodes.size());
        String regionId = regionIds.get(index / nodes.size() % regionIds.size());
        WebSocketSubscriber subscriber =
            new WebSocketSubscriber(
                client,
                URI.create(node.httpUrl()),
                regionId,
                harness.getObservers().addCursor(regionId, node.site() + " over WebSocket"),
                frameCount);
        connections.add(vertx.deployVerticle(subscriber));
        if (connections.size() == CONNECT_BATCH_SIZE || index == subscriberCount - 1) {
          Future.all(connections).await(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
          connections.clear();
        }
      }
      options.progress().accept("warming up " + subscriberCount + " WebSocket subscribers");
      Thread.sleep(options.warmUp().dividedBy(2));
      frameCount.reset();
      long startNs = System.nanoTime();
      Measurement measurement = harness.measureWindow(options.duration());
      double framesPerSecond = frameCount.sum() * 1e9 / (System.nanoTime() - startNs);
      client.close();
      return harness
          .finish(measurement)
          .putNumber("websocket_subscriber_count", subscriberCount)
          .putNumber("websocket_frames_per_s", framesPerSecond);
    } catch (TimeoutException exception) {
      throw new IOException(
          "WebSocket subscribers did not connect within " + CONNECT_TIMEOUT_SECONDS + " s",
          exception);
    } finally {
      vertx.close().await();
    }
  }
}
