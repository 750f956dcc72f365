package io.tieline.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.cluster.Directory;
import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeBridgeTest {
  private final Vertx vertx = Vertx.vertx();
  private final AtomicInteger startedCount = new AtomicInteger();

  /** Returns the distinct results and failure messages. */
  private List<String> callNode(NodeBridge bridge, int callCount, long timeoutMs) {
    CompletableFuture<List<String>> outcomes = new CompletableFuture<>();
    vertx.runOnContext(_ ->
        Future.all(
                Stream.generate(() ->
                        bridge
                            .<String>callNode(
                                timeoutMs,
                                reply -> reply.accept("call " + startedCount.incrementAndGet()))
                            .otherwise(Throwable::getMessage))
                    .limit(callCount)
                    .toList())
            .onSuccess(all -> outcomes.complete(all.<String>list().stream().distinct().toList())));
    return outcomes.join();
  }

  @Test
  void aStalledLoopQueuesALimitedNumberOfCallsAndDropsThoseThatTimedOut() throws Exception {
    Directory directory =
        (Directory)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Directory.class}, (_, _, _) -> null);
    CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    try (NettyLoop loop =
        new NettyLoop(TransportOptions.forClient("a", Throwable::printStackTrace))) {
      NodeBridge bridge = new NodeBridge(loop, directory);
      loop.execute(stallEnd::join);
      List<String> outcomes = callNode(bridge, NodeBridge.MAX_QUEUED_COUNT + 1, 1);
      stallEnd.complete(true);
      loop.submit(() -> true).get();

      assertThat(outcomes)
          .containsExactly(
              "the node did not answer within 1 ms",
              "65536 requests wait for the node's event loop");
      assertThat(callNode(bridge, 1, 60_000)).containsExactly("call 1");
    } finally {
      vertx.close().await();
    }
  }
}
