package io.tieline.server.http;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.transport.NettyLoop;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The hand-over between the HTTP thread and the node's event loop. */
public final class NodeBridge {
  /** The limit on the operations that wait for the node's loop, including those that timed out. */
  static final int MAX_QUEUED_COUNT = 65_536;

  private final NettyLoop loop;
  private final AtomicInteger queuedCount = new AtomicInteger();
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
   * the value that it passes to its consumer, or with a 503 problem after {@code timeoutMs}. An
   * operation that has not started by then is dropped, with all that it refers to.
   */
  public <T> Future<T> callNode(long timeoutMs, Consumer<Consumer<T>> operation) {
    if (queuedCount.get() >= MAX_QUEUED_COUNT) {
      return Future.failedFuture(
          new HttpProblem(
              503, "overloaded", MAX_QUEUED_COUNT + " requests wait for the node's event loop"));
    }
    Context context = Vertx.currentContext();
    Promise<T> result = Promise.promise();
    AtomicReference<@Nullable Runnable> starter = new AtomicReference<>();
    long timerId =
        context
            .owner()
            .setTimer(
                timeoutMs,
                ignored -> {
                  starter.set(null);
                  result.tryFail(
                      new HttpProblem(
                          503,
                          "overloaded",
                          "the node did not answer within " + timeoutMs + " ms"));
                });
    starter.set(() ->
        operation.accept(value ->
            context.runOnContext(ignored -> {
              context.owner().cancelTimer(timerId);
              result.tryComplete(value);
            })));
    queuedCount.incrementAndGet();
    loop.execute(() -> {
      queuedCount.decrementAndGet();
      Runnable task = starter.getAndSet(null);
      if (task != null) {
        task.run();
      }
    });
    return result.future();
  }
}
