package io.tieline.raft;

import java.util.Arrays;

/** The latest samples of a duration, one per tick. */
final class SampleWindow {
  private final long[] samplesNs;
  private long sampleCount;

  SampleWindow(int capacity) {
    samplesNs = new long[capacity];
  }

  void addSample(long durationNs) {
    samplesNs[(int) (sampleCount++ % samplesNs.length)] = durationNs;
  }

  /** Returns the highest duration that {@code count} samples reach. Missing samples count as 0. */
  long getHighestNs(int count) {
    long[] sortedNs = samplesNs.clone();
    Arrays.sort(sortedNs);
    return sortedNs[sortedNs.length - count];
  }
}
