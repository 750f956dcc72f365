package io.tieline.cli;

import java.io.Console;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/**
 * A progress line on standard error. It appears only on a terminal, and only once the work has
 * taken a moment.
 */
public final class ProgressBar implements AutoCloseable {
  private static final long REDRAW_INTERVAL_NS = 200_000_000;
  private static final int WIDTH = 30;
  private static final String ERASE_LINE = "\r\u001b[K";

  private final PrintWriter output;
  private final boolean enabled;
  private long lastDrawNs = System.nanoTime();
  private boolean visible;
  private @Nullable Thread clock;

  public ProgressBar(PrintWriter output) {
    this.output = output;
    Console console = System.console();
    enabled = console != null && console.isTerminal();
  }

  /**
   * Shows the elapsed seconds until {@link #close}, for work of unknown length. The cursor stays at
   * the start of that short line, so other output overwrites it.
   */
  public void startClock() {
    if (enabled) {
      clock = Thread.ofPlatform().daemon().start(this::runClock);
    }
  }

  private void runClock() {
    try {
      for (int seconds = 1; ; seconds++) {
        Thread.sleep(1000);
        synchronized (this) {
          if (Thread.currentThread().isInterrupted()) {
            return;
          }
          visible = true;
          output.print(ERASE_LINE + seconds + " s...\r");
          output.flush();
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Shows {@code label}, with a bar unless {@code total} is 0. */
  public void showProgress(long completed, long total, String label) {
    if (!enabled || System.nanoTime() - lastDrawNs < REDRAW_INTERVAL_NS) {
      return;
    }
    lastDrawNs = System.nanoTime();
    visible = true;
    output.print(ERASE_LINE);
    if (total > 0) {
      double fraction = Math.min(1, (double) completed / total);
      output.printf(
          "[%-" + WIDTH + "s] %3.0f%% ", "#".repeat((int) (fraction * WIDTH)), 100 * fraction);
    }
    output.print(label);
    output.flush();
  }

  /** Prints a line that stays, above the bar. */
  public void printLine(String line) {
    close();
    output.println(line);
    output.flush();
  }

  @Override
  public synchronized void close() {
    if (clock != null) {
      clock.interrupt();
    }
    if (visible) {
      visible = false;
      output.print(ERASE_LINE);
      output.flush();
    }
  }
}
