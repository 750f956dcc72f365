package io.tieline.client;

import io.tieline.transport.NettyLoop;
import io.tieline.transport.TransportOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's event loop, with the blocking calls that other threads make into it. */
final class ClientLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientLoop.class);
  private static final long POLL_INTERVAL_MS = 2;

  private final NettyLoop loop;

  /** Each runs once on the loop, at the latest when it stops, and releases whoever waits. */
  private final List<Runnable> stopTasks = new CopyOnWriteArrayList<>();

  private volatile boolean running = true;

  ClientLoop(ClientOptions options) {
    loop =
        new NettyLoop(
            TransportOptions.forClient(options.site(), this::handleFailure)
                .withCredentials(options.credentials()));
  }

  NettyLoop getLoop() {
    return loop;
  }

  boolean isRunning() {
    return running;
  }

  /** Runs {@code task} on the loop and returns its result; on the loop itself, it runs at once. */
  <T> T call(Supplier<T> task) throws InterruptedException {
    if (loop.isLoopThread()) {
      return task.get();
    }
    try {
      return loop.submit(task::get).get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception.getCause());
    }
  }

  /** Evaluates {@code condition} on the loop until it holds, and returns false on timeout. */
  boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    checkMayBlock();
    long startNs = System.nanoTime();
    while (!call(condition::getAsBoolean)) {
      if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        return false;
      }
      TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MS);
    }
    return true;
  }

  /**
   * Like {@link #waitUntil}, for a {@code close}: it ignores an interrupt but keeps the status, and
   * returns at once on the loop or when the loop has stopped.
   */
  void waitUninterruptibly(BooleanSupplier condition, Duration timeout) {
    long startNs = System.nanoTime();
    boolean interrupted = false;
    while (!loop.isLoopThread()
        && System.nanoTime() - startNs < timeout.toNanos()
        && !loop.submit(condition::getAsBoolean).exceptionally(failure -> true).join()) {
      interrupted |= Thread.interrupted();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  void checkMayBlock() {
    if (loop.isLoopThread()) {
      throw new IllegalStateException("a listener must not call a method that blocks");
    }
  }

  void addStopTask(Runnable task) {
    stopTasks.add(task);
  }

  /** Runs a stop task now, unless it has run. Other threads wait for it; a listener does not. */
  void runStopTask(Runnable task) {
    CompletableFuture<Boolean> result =
        loop.submit(() -> {
          boolean pending = stopTasks.remove(task);
          if (pending) {
            task.run();
          }
          return pending;
        });
    if (!loop.isLoopThread()) {
      // The only failure is that of a stopped loop, which has run the task already.
      result.exceptionally(failure -> false).join();
    }
  }

  void runStopTasks() {
    stopTasks.forEach(this::runStopTask);
  }

  void close() {
    runStopTasks();
    running = false;
    loop.close();
  }

  private void handleFailure(Throwable failure) {
    LOGGER.error("the client stopped after an internal error", failure);
    running = false;
    stopTasks.forEach(Runnable::run);
    stopTasks.clear();
  }
}
