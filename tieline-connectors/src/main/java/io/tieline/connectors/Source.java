package io.tieline.connectors;

import java.io.IOException;

/** Copies messages from a broker into a cluster. */
public interface Source {
  /** Runs on the calling thread until {@link #stop}. Outages of either side are waited out. */
  void run() throws IOException, InterruptedException;

  /** Makes {@link #run} finish what is in flight and return. Any thread may call this. */
  void stop();
}
