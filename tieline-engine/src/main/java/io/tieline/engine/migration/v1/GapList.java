package io.tieline.engine.migration.v1;

import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The decoded gaps of one generation of one source; a reusable work area.
 *
 * <p>A gap is a maximal range of sequences that were never seen. Before each gap is a run, which is
 * either all seen or <i>expired</i>: it contains dropped gaps, and only its two ends are known to
 * be seen. The first run starts at the imaginary sequence -1, so the range below a source's first
 * sequence is an ordinary gap. Everything above the last gap is one more run, all seen.
 *
 * <p>A gap is encoded as the varint {@code length * 2 + hasRun}, then, unless its run is a single
 * sequence, the varint {@code (runLength - 1) * 2 + expired}. A reading every two seconds with its
 * timestamp as the sequence thus takes two bytes.
 */
final class GapList {
  /** How many gaps {@link #compact} keeps by each of its criteria. */
  static final int KEPT_GAP_COUNT = 16;

  static final int MAX_ENCODED_GAP_BYTES = 20;

  private long[] firsts = new long[64];
  private long[] lasts = new long[64];
  private boolean[] expiredRuns = new boolean[64];
  private final long[] longestLengths = new long[KEPT_GAP_COUNT];
  private int count;
  private int insertionIndex;

  static void encodeGap(
      long runStart, boolean runExpired, long first, long last, WireWriter output) {
    long run = (first - 1 - runStart) << 1 | (runExpired ? 1 : 0);
    output.writeVarLong((last + 1 - first) << 1 | (run != 0 ? 1 : 0));
    if (run != 0) {
      output.writeVarLong(run);
    }
  }

  /**
   * Marks {@code sequence} as seen in the encoded gaps, if it is the lowest of a gap with more
   * sequences, as in an ascending backfill. That changes one gap, so the others are not decoded.
   *
   * @return the new length of the encoding; 0 if the case differs or {@code block} is too small
   */
  static int shortenEncodedGap(byte[] block, int length, long sequence, WireWriter scratch) {
    WireReader input = new WireReader(block, 0, length);
    for (long runStart = -1; runStart < sequence && input.hasRemaining(); ) {
      int startOffset = input.getPosition();
      long gap = input.readVarLong();
      long run = (gap & 1) == 0 ? 0 : input.readVarLong();
      long first = runStart + (run >>> 1) + 1;
      long last = first + (gap >>> 1) - 1;
      if (first == sequence && first < last) {
        encodeGap(runStart, (run & 1) != 0, first + 1, last, scratch.reset());
        int endOffset = startOffset + scratch.getLength();
        if (endOffset + input.getRemaining() > block.length) {
          return 0;
        }
        if (endOffset != input.getPosition()) {
          System.arraycopy(block, input.getPosition(), block, endOffset, input.getRemaining());
        }
        System.arraycopy(scratch.getArray(), 0, block, startOffset, scratch.getLength());
        return endOffset + input.getRemaining();
      }
      runStart = last + 1;
    }
    return 0;
  }

  void clear() {
    count = 0;
    insertionIndex = -1;
  }

  void decode(WireReader input) {
    clear();
    while (input.hasRemaining()) {
      long gap = input.readVarLong();
      long run = (gap & 1) == 0 ? 0 : input.readVarLong();
      long runStart = getLastRunStart();
      long first = runStart + (run >>> 1) + 1;
      long last = first + (gap >>> 1) - 1;
      if (runStart < -1 || first <= runStart || last < first - 1) {
        throw new MalformedDataException("sequence gap " + count + " exceeds 63 bits");
      }
      addGap(first, last);
      expiredRuns[count - 1] = (run & 1) != 0;
    }
  }

  void encode(WireWriter output) {
    for (int index = 0; index < count; index++) {
      encodeGap(getRunStart(index), expiredRuns[index], firsts[index], lasts[index], output);
    }
  }

  /** Returns whether the seen sequences are one run, so that the run's start describes them. */
  boolean hasOnlyInitialGap() {
    return count == 0 || (count == 1 && firsts[0] == 0 && lasts[0] >= 0 && !expiredRuns[0]);
  }

  int getCount() {
    return count;
  }

  /** Returns the first sequence of the run above the last gap. */
  long getLastRunStart() {
    return getRunStart(count);
  }

  private long getRunStart(int gapIndex) {
    return gapIndex == 0 ? -1 : lasts[gapIndex - 1] + 1;
  }

  /** Returns the run before each gap, without the imaginary sequence. */
  List<Version1Source.Run> listRuns() {
    List<Version1Source.Run> runs = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      if (firsts[index] > 0) {
        runs.add(
            new Version1Source.Run(
                Math.max(0, getRunStart(index)), firsts[index] - 1, expiredRuns[index]));
      }
    }
    return runs;
  }

  /** Adds a gap above all others. */
  void addGap(long first, long last) {
    insertGap(count, first, last);
  }

  /** Looks {@code sequence} up, and marks it as seen if the outcome is {@code LATE}. */
  Version1Outcome recordSequence(long sequence) {
    int index = count;
    while (index > 0 && lasts[index - 1] >= sequence) {
      index--;
    }
    if (index == count) {
      return Version1Outcome.DUPLICATE;
    }
    if (sequence < firsts[index]) {
      boolean isRunEnd = sequence == getRunStart(index) || sequence == firsts[index] - 1;
      return expiredRuns[index] && !isRunEnd ? Version1Outcome.EXPIRED : Version1Outcome.DUPLICATE;
    }
    insertionIndex = index;
    if (firsts[index] == lasts[index]) {
      removeGap(index);
    } else if (sequence == firsts[index]) {
      firsts[index]++;
    } else if (sequence == lasts[index]) {
      lasts[index]--;
    } else {
      insertGap(index + 1, sequence + 1, lasts[index]);
      lasts[index] = sequence - 1;
    }
    return Version1Outcome.LATE;
  }

  /**
   * Drops every gap except the {@code recentCount} highest, the 16 longest, the lowest, and the 16
   * around the latest late sequence, which keep the retries of a backfill decidable.
   */
  void compact(int recentCount) {
    int recentIndex = count;
    for (int remaining = Math.max(recentCount, KEPT_GAP_COUNT);
        remaining > 0 && recentIndex > 0; ) {
      recentIndex--;
      remaining -= firsts[recentIndex] <= lasts[recentIndex] ? 1 : 0;
    }
    if (recentIndex <= KEPT_GAP_COUNT) {
      return;
    }
    findLongestLengths(recentIndex);
    long threshold = longestLengths[0];
    int tieCount = 0;
    while (tieCount < KEPT_GAP_COUNT && longestLengths[tieCount] == threshold) {
      tieCount++;
    }
    int keptCount = 1;
    boolean dropped = false;
    for (int index = 1; index < count; index++) {
      long length = lasts[index] - firsts[index];
      if (length < 0
          && index + 1 < count
          && expiredRuns[index + 1]
          && (dropped || expiredRuns[index])) {
        dropped = true;
      } else if (index >= recentIndex
          || length > threshold
          || (length == threshold && tieCount-- > 0)
          || (insertionIndex >= 0 && Math.abs(index - insertionIndex) <= KEPT_GAP_COUNT / 2)) {
        firsts[keptCount] = firsts[index];
        lasts[keptCount] = lasts[index];
        expiredRuns[keptCount++] = expiredRuns[index] || dropped;
        dropped = false;
      } else {
        dropped = true;
      }
    }
    count = keptCount;
  }

  /** Sets {@code longestLengths}, in ascending order, from the gaps 1 to {@code endIndex - 1}. */
  private void findLongestLengths(int endIndex) {
    Arrays.fill(longestLengths, -1);
    for (int index = 1; index < endIndex; index++) {
      long length = lasts[index] - firsts[index];
      if (length > longestLengths[0]) {
        int rank = 0;
        for (; rank + 1 < KEPT_GAP_COUNT && longestLengths[rank + 1] < length; rank++) {
          longestLengths[rank] = longestLengths[rank + 1];
        }
        longestLengths[rank] = length;
      }
    }
  }

  private void insertGap(int index, long first, long last) {
    if (count == firsts.length) {
      firsts = Arrays.copyOf(firsts, 2 * count);
      lasts = Arrays.copyOf(lasts, 2 * count);
      expiredRuns = Arrays.copyOf(expiredRuns, 2 * count);
    }
    if (index < count) {
      moveGaps(index, index + 1);
    }
    count++;
    firsts[index] = first;
    lasts[index] = last;
    expiredRuns[index] = false;
  }

  /** Removes a gap of one sequence, or leaves it empty where it delimits an expired run. */
  private void removeGap(int index) {
    if (expiredRuns[index] || (index + 1 < count && expiredRuns[index + 1])) {
      firsts[index]++;
    } else {
      moveGaps(index + 1, index);
      count--;
    }
  }

  private void moveGaps(int fromIndex, int toIndex) {
    System.arraycopy(firsts, fromIndex, firsts, toIndex, count - fromIndex);
    System.arraycopy(lasts, fromIndex, lasts, toIndex, count - fromIndex);
    System.arraycopy(expiredRuns, fromIndex, expiredRuns, toIndex, count - fromIndex);
  }
}
