package io.tieline.engine.detour;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Connection;
import io.tieline.runtime.ConnectionAcceptor;
import io.tieline.runtime.ConnectionListener;
import io.tieline.runtime.EventLog;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapBudget;
import io.tieline.runtime.Service;
import io.tieline.runtime.SleepDetector;
import io.tieline.runtime.Timer;
import java.util.List;
import java.util.random.RandomGenerator;

/** A node's event loop, whose dials take the path that a {@link DetourRouter} selects. */
record DetourLoop(EventLoop loop, DetourRouter router) implements EventLoop {
  @Override
  public Connection connect(Endpoint target, Service service, ConnectionListener listener) {
    return router.connectTarget(target, service, listener);
  }

  @Override
  public void listen(Service service, ConnectionAcceptor acceptor) {
    loop.listen(service, acceptor);
  }

  @Override
  public long getNowNs() {
    return loop.getNowNs();
  }

  @Override
  public long getWallClockMs() {
    return loop.getWallClockMs();
  }

  @Override
  public SleepDetector getSleepDetector() {
    return loop.getSleepDetector();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public EventLog getLog() {
    return loop.getLog();
  }

  @Override
  public int getFrameLimitBytes() {
    return loop.getFrameLimitBytes();
  }

  @Override
  public long getCpuNs() {
    return loop.getCpuNs();
  }

  @Override
  public long getBusyNs() {
    return loop.getBusyNs();
  }

  @Override
  public int getParallelism() {
    return loop.getParallelism();
  }

  @Override
  public void runInParallel(List<Runnable> tasks) {
    loop.runInParallel(tasks);
  }

  @Override
  public void runInBackground(Runnable task, Runnable callback) {
    loop.runInBackground(task, callback);
  }

  @Override
  public HeapBudget getHeapBudget() {
    return loop.getHeapBudget();
  }

  @Override
  public long getMaxHeapBytes() {
    return loop.getMaxHeapBytes();
  }

  @Override
  public int varyConstant(int value, int minimum, int maximum) {
    return loop.varyConstant(value, minimum, maximum);
  }

  @Override
  public Timer createTimer(Runnable task) {
    return loop.createTimer(task);
  }
}
