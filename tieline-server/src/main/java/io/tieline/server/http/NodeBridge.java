package io.tieline.server.http;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The hand-over between the HTTP thread and the node's event loop. */
public final class NodeBridge {
  private final NettyLoop loop;
  private volatile @Nullable ClusterMap map;

  /** Call it on {@code loop}. */
  public NodeBridge(NettyLoop loop, Directory directory) {
    this.loop = loop;
    map = directory.getMap();
    directory.addMapListener(() -> map = directory.getMap());
  }

  public NettyLoop getLoop() {
    return loop;
  }

  /** Returns a monotonic time that includes any suspension of the machine. */
  long readElapsedNs() {
    long nowNs = NettyLoop.readClockNs();
    return nowNs + loop.getSleepDetector().getSleptNs(nowNs, System.currentTimeMillis());
  }

  public @Nullable ClusterMap findMap() {
    return map;
  }

  /** Returns the newest map, or throws a 503 problem. */
  public ClusterMap getMap() {
    ClusterMap current = map;
    if (current == null) {
      throw new HttpProblem(
          503,
          "not_initialized",
          "this node has not joined a cluster yet; a new cluster needs 'tieline cluster init'");
    }
    return current;
  }

  /**
   * Starts {@code operation} on the node's loop, and completes on the calling Vert.x thread with
   * the value that it passes to its consumer, or with a 503 problem after {@code timeoutMs}.
   */
  public <T> Future<T> callNode(long timeoutMs, Consumer<Consumer<T>> operation) {
    Context context = Vertx.currentContext();
    Promise<T> result = Promise.promise();
    long timerId =
        context
            .owner()
            .setTimer(
                timeoutMs,
                ignored ->
                    result.tryFail(
                        new HttpProblem(
                            503,
                            "overloaded",
                            "the node did not answer within " + timeoutMs + " ms")));
    loop.execute(() ->
        operation.accept(value ->
            context.runOnContext(ignored -> {
              context.owner().cancelTimer(timerId);
              result.tryComplete(value);
            })));
    return result.future();
  }
}
