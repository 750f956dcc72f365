package io.tieline.connectors.sink;

import java.io.IOException;

/** Copies data from a cluster into another system. */
@FunctionalInterface
public interface Sink {
  /**
   * Runs until the calling thread is interrupted, and so never returns normally. It retries through
   * outages of either side.
   */
  void run() throws IOException, InterruptedException;
}
