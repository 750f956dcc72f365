package io.tieline.transport;

import io.tieline.runtime.Clocks;
import io.tieline.runtime.ContinuousClock;
import io.tieline.runtime.SleepDetector;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The operating system's clocks. Java 17 reaches Linux's CLOCK_BOOTTIME only through procfs. */
final class SystemClocks implements Clocks {
  /** A common multiple of the periods to which timers are aligned. */
  private static final long PHASE_PERIOD_S = 3;

  private static final long CLOCK_ORIGIN_NS = computeClockOriginNs();

  private static final ContinuousClock CLOCK =
      new ContinuousClock(new SystemClocks(System::nanoTime));

  static final SleepDetector SLEEP_DETECTOR =
      new SleepDetector(new SystemClocks(SystemClocks::readAlignedNs));

  private static final String UPTIME_FILE = "/proc/uptime";

  private final boolean hasBootClock = Files.isReadable(Path.of(UPTIME_FILE));

  private final LongSupplier monotonicClock;

  private SystemClocks(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /**
   * Makes the clock positive, and gives it the phase of the wall clock. Machines with synchronized
   * wall clocks then start their rounds together, which saves syncs; nothing else depends on it.
   */
  private static long computeClockOriginNs() {
    Instant wallTime = Instant.now();
    long nowNs = System.nanoTime();
    long originNs = Math.min(0, nowNs - 1);
    long wallNs =
        TimeUnit.SECONDS.toNanos(wallTime.getEpochSecond() % PHASE_PERIOD_S) + wallTime.getNano();
    return originNs
        - Math.floorMod(wallNs - (nowNs - originNs), TimeUnit.SECONDS.toNanos(PHASE_PERIOD_S));
  }

  /** Reads {@link #CLOCK}, relative to {@link #computeClockOriginNs}. */
  static long readAlignedNs() {
    return CLOCK.readNs() - CLOCK_ORIGIN_NS;
  }

  @Override
  public long readMonotonicNs() {
    return monotonicClock.getAsLong();
  }

  @Override
  public long readWallClockMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long readBootClockNs() {
    if (!hasBootClock) {
      return NO_BOOT_CLOCK;
    }
    // Unlike a channel, this stream also works on a thread whose interrupt flag is set.
    try (InputStream input = new FileInputStream(UPTIME_FILE)) {
      byte[] bytes = new byte[64];
      String text = new String(bytes, 0, Math.max(0, input.read(bytes)), StandardCharsets.US_ASCII);
      return Math.round(Double.parseDouble(text.split(" ", 2)[0]) * 1e9);
    } catch (IOException | NumberFormatException exception) {
      // For example, no file descriptor is free. The wall clock still reveals a sleep.
      return NO_BOOT_CLOCK;
    }
  }
}
