package io.tieline.engine.migration.tracker;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;

/**
 * The latest steps of each source whose timestamps serve as sequences, by handle. A ring is a shift
 * register of unsigned 16-bit steps, with the newest at index 0. Unused steps are 0.
 */
final class StepRings {
  static final int STEP_COUNT = 16;

  /**
   * Marks an unused index of a ring that is still too short to judge. No run takes it, so the event
   * that would shift it out is a rare one.
   */
  static final int SENTINEL = Character.MAX_VALUE;

  static final int MAX_STEP = SENTINEL - 1;

  private static final int STEPS_PER_WORD = Long.SIZE / Character.SIZE;
  private static final int WORD_COUNT = STEP_COUNT / STEPS_PER_WORD;
  private static final int CARRY_SHIFT = Long.SIZE - Character.SIZE;

  /** A word whose steps are all 1. */
  private static final long UNIT_STEPS = 0x0001_0001_0001_0001L;

  /** Aligns the rings in an array that starts a heap region, so that each is in one cache line. */
  private static final int PADDING_WORD_COUNT = 2;

  private long[] words = new long[0];

  int getCapacity() {
    return words.length / WORD_COUNT;
  }

  void setCapacity(int handleCount) {
    words = Arrays.copyOf(words, getOffset(handleCount));
  }

  private static int getOffset(int handle) {
    return PADDING_WORD_COUNT + handle * WORD_COUNT;
  }

  int getStep(int handle, int index) {
    return (char) (words[getOffset(handle) + index / STEPS_PER_WORD] >>> computeShift(index));
  }

  /** Returns the shortest of the four oldest steps. */
  int findShortestOldStep(int handle) {
    return findShortestStep(words[getOffset(handle) + WORD_COUNT - 1]);
  }

  /** Sets a step that is 0. */
  void setStep(int handle, int index, long step) {
    words[getOffset(handle) + index / STEPS_PER_WORD] |= step << computeShift(index);
  }

  private static int computeShift(int index) {
    return index % STEPS_PER_WORD * Character.SIZE;
  }

  /** Adds the newest step, and discards the oldest. */
  void pushStep(int handle, long step) {
    long carry = step;
    for (int index = 0; index < WORD_COUNT; index++) {
      long word = words[getOffset(handle) + index];
      words[getOffset(handle) + index] = word << Character.SIZE | carry;
      carry = word >>> CARRY_SHIFT;
    }
  }

  /** Splits the step at {@code index} into {@code newerStep} and the rest; discards the oldest. */
  void splitStep(int handle, int index, long newerStep) {
    int offset = getOffset(handle) + index / STEPS_PER_WORD;
    int shift = computeShift(index);
    words[offset] -= newerStep << shift;
    for (int older = getOffset(handle + 1) - 1; older > offset; older--) {
      words[older] = words[older] << Character.SIZE | words[older - 1] >>> CARRY_SHIFT;
    }
    long olderSteps = words[offset] & (-1L << shift);
    words[offset] += (olderSteps << Character.SIZE) - olderSteps + (newerStep << shift);
  }

  boolean hasRing(int handle) {
    // A ring is never empty: without a step, it has a sentinel in its first half.
    return handle < getCapacity() && (words[getOffset(handle)] | words[getOffset(handle) + 1]) != 0;
  }

  void clearRing(int handle) {
    if (hasRing(handle)) {
      Arrays.fill(words, getOffset(handle), getOffset(handle + 1), 0);
    }
  }

  /** Writes the shortest step, and each step's excess over it in a common, even number of bits. */
  void writeRing(int handle, WireWriter output) {
    int offset = getOffset(handle);
    int minStep = SENTINEL;
    for (int index = 0; index < WORD_COUNT; index++) {
      minStep = Math.min(minStep, findShortestStep(words[offset + index]));
    }
    long base = minStep * UNIT_STEPS;
    long usedBits = 0;
    for (int index = 0; index < WORD_COUNT; index++) {
      usedBits |= words[offset + index] - base;
    }
    usedBits |= usedBits >>> Integer.SIZE;
    usedBits |= usedBits >>> Character.SIZE;
    int wordBytes = (Integer.SIZE + 1 - Integer.numberOfLeadingZeros((char) usedBits)) / 2;
    long mask = createStepMask(wordBytes);
    output.writeUnsigned(minStep << Byte.SIZE | wordBytes, 1 + Character.BYTES);
    for (int index = 0; index < WORD_COUNT; index++) {
      output.writeUnsigned(Long.compress(words[offset + index] - base, mask), wordBytes);
    }
  }

  void readRing(int handle, WireReader input) {
    int wordBytes = input.readIndex(Long.BYTES + 1);
    long base = input.readUnsigned(Character.BYTES) * UNIT_STEPS;
    long mask = createStepMask(wordBytes);
    for (int index = 0; index < WORD_COUNT; index++) {
      words[getOffset(handle) + index] = base + Long.expand(input.readUnsigned(wordBytes), mask);
    }
  }

  private static int findShortestStep(long word) {
    return Math.min(
        Math.min((char) word, (char) (word >>> Character.SIZE)),
        Math.min((char) (word >>> Integer.SIZE), (char) (word >>> CARRY_SHIFT)));
  }

  /** Returns the low bits of each step of a word that together fill {@code wordBytes}. */
  private static long createStepMask(int wordBytes) {
    return ((1L << (wordBytes * Byte.SIZE / STEPS_PER_WORD)) - 1) * UNIT_STEPS;
  }

  long countHeapBytes() {
    return (long) Long.BYTES * words.length;
  }
}
