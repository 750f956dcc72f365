package io.tieline.testkit.runtime;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** One file, as the page cache has it and as the device has it. */
final class SimulatedFile {
  /** Far smaller than a real sector, so that small writes tear too. */
  private static final int SECTOR_BYTES = 32;

  private record Range(int startOffset, int endOffset) {}

  private final List<Range> dirtyRanges = new ArrayList<>();
  private byte[] cachedBytes = {};
  private byte[] durableBytes = {};

  int getLength() {
    return cachedBytes.length;
  }

  byte[] read() {
    return cachedBytes.clone();
  }

  void readRange(int position, byte[] destination, int length) {
    System.arraycopy(cachedBytes, position, destination, 0, length);
  }

  void write(int position, byte[] data) {
    if (position + data.length > cachedBytes.length) {
      cachedBytes = Arrays.copyOf(cachedBytes, position + data.length);
    }
    System.arraycopy(data, 0, cachedBytes, position, data.length);
    dirtyRanges.add(new Range(position, position + data.length));
  }

  void sync() {
    dirtyRanges.forEach(range -> persistRange(range.startOffset(), range.endOffset()));
    dirtyRanges.clear();
  }

  /** Marks the unsynced pages clean without writing them, as Linux does after a failed fsync. */
  void failSync() {
    dirtyRanges.clear();
  }

  /** Keeps each unsynced sector with {@code survivalProbability}. */
  void losePower(RandomGenerator random, double survivalProbability) {
    for (Range range : dirtyRanges) {
      for (int offset = range.startOffset(); offset < range.endOffset(); offset += SECTOR_BYTES) {
        if (random.nextDouble() < survivalProbability) {
          persistRange(offset, Math.min(range.endOffset(), offset + SECTOR_BYTES));
        }
      }
    }
    dirtyRanges.clear();
    cachedBytes = durableBytes.clone();
  }

  void flipBit(int offset, int bitIndex) {
    cachedBytes[offset] ^= (byte) (1 << bitIndex);
    if (offset < durableBytes.length) {
      durableBytes[offset] ^= (byte) (1 << bitIndex);
    }
  }

  private void persistRange(int startOffset, int endOffset) {
    if (endOffset > durableBytes.length) {
      durableBytes = Arrays.copyOf(durableBytes, endOffset);
    }
    System.arraycopy(cachedBytes, startOffset, durableBytes, startOffset, endOffset - startOffset);
  }
}
