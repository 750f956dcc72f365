package io.tieline.testkit.bench;

import io.tieline.devtools.load.LoadDriver;
import io.tieline.devtools.process.Polling;
import io.tieline.protocol.ingest.EventResult;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** A measurement in progress. One window at a time may be open. */
public final class Window {
  private record Counters(
      long timeNs,
      long savedCount,
      long readCount,
      long staleReadCount,
      double crossSiteBytes,
      long generatorCpuNs) {}

  private final LoadDriver driver;
  private final RegionObservers observers;
  private final ServerProbe probe;
  private final LoopTaskProbe taskProbe;
  private final DoubleSupplier crossSiteBytes;
  private final Map<String, ServerProbe.Sample> firstSamples;
  private final Map<String, ServerProbe.Sample> lastSamples = new HashMap<>();
  private final Counters start;

  Window(
      LoadDriver driver,
      RegionObservers observers,
      ServerProbe probe,
      LoopTaskProbe taskProbe,
      DoubleSupplier crossSiteBytes)
      throws IOException {
    this.driver = driver;
    this.observers = observers;
    this.probe = probe;
    this.taskProbe = taskProbe;
    this.crossSiteBytes = crossSiteBytes;
    firstSamples = probe.readSamples();
    start = readCounters();
    observers.openWindow(start.timeNs());
    driver.takeLatencies();
  }

  private Counters readCounters() {
    return new Counters(
        System.nanoTime(),
        driver.countResults(EventResult.SAVED),
        observers.getReadCount(),
        observers.getStaleReadCount(),
        crossSiteBytes.getAsDouble(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
  }

  /** Sleeps until the window has been open for {@code elapsed}. */
  public void waitUntilElapsed(Duration elapsed) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(start.timeNs() + elapsed.toNanos() - System.nanoTime());
  }

  /**
   * Returns the servers' usage so far. Call it before a kill, so that the killed node's CPU counts.
   */
  public ServerUsage readUsage() throws IOException {
    long nowNs = System.nanoTime();
    lastSamples.putAll(probe.readSamples());
    return ServerUsage.create(
        firstSamples, lastSamples, start.timeNs(), nowNs, taskProbe.readMaxTaskMs());
  }

  /**
   * Ends the window. The load goes on while its last markers get {@code markerTimeout} to arrive.
   */
  public Measurement close(Duration markerTimeout) throws IOException, InterruptedException {
    Counters end = readCounters();
    observers.closeWindow(end.timeNs());
    ServerUsage usage = readUsage();
    Polling.waitUntil(() -> observers.hasSeenMarkers(end.timeNs()), markerTimeout);
    double seconds = (end.timeNs() - start.timeNs()) / 1e9;
    return new Measurement(
        seconds,
        (end.savedCount() - start.savedCount()) / seconds,
        observers.takeLags(),
        driver.takeLatencies(),
        end.readCount() - start.readCount(),
        end.staleReadCount() - start.staleReadCount(),
        observers.getMaxUnflaggedLagMs(),
        usage,
        (end.crossSiteBytes() - start.crossSiteBytes()) * 8 / 1e6 / seconds,
        (end.generatorCpuNs() - start.generatorCpuNs()) / 1e9 / seconds);
  }
}
