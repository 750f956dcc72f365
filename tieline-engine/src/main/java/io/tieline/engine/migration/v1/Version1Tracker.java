package io.tieline.engine.migration.v1;

import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sequence tracker of format version 1. Its outcomes must never change, because replicas replay
 * the log entries of that version with it.
 *
 * <p>What the next event in order needs is in three values of the caller's source row, which start
 * as zeros, and which the caller stores in its snapshots. The rest is here, by handle: where the
 * run of seen sequences that ends at the highest one starts, and, for a source with gaps, a block
 * of {@link GapList}'s encoding. A new gap is appended to the block; only a full block is decoded
 * and compacted.
 *
 * <p>A block grows to {@link #BASE_BLOCK_BYTES}, and beyond that while the partition's budget
 * lasts. The busiest sources fill their blocks first, so they get the longest histories.
 */
public final class Version1Tracker {
  private static final int NEXT_SEQUENCE = 0;
  private static final int GENERATION = 1;
  private static final int MAX_TIMESTAMP_MS = 2;

  public static final int VERSION = 1;
  private static final int MIN_BLOCK_BYTES = 32;
  private static final int BASE_BLOCK_BYTES = 192;
  private static final int MAX_BLOCK_BYTES = 3072;
  private static final long BUDGET_BYTES = 4 << 20;

  private final GapList gaps = new GapList();
  private final WireWriter encoded = new WireWriter(MAX_BLOCK_BYTES);

  /** Without a block, the only gap is the range below the run's start; 0 means no gap. */
  private long[] runStarts = new long[0];

  private char[] usedLengths = new char[0];
  private byte[][] blocks = new byte[0][];
  private byte[][] pastGenerations = new byte[0][];

  /** The sum of the block bytes above {@link #BASE_BLOCK_BYTES}. */
  private long extraBytes;

  /**
   * Classifies an event that passed {@code EventValidator}, and records it if it is new.
   *
   * @param row holds the source's three values at {@code offset}
   * @param handle the source's small, dense number
   */
  public Version1Outcome recordEvent(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    if (sequence == row[offset + NEXT_SEQUENCE] && generation == row[offset + GENERATION]) {
      row[offset + NEXT_SEQUENCE]++;
      row[offset + MAX_TIMESTAMP_MS] = Math.max(row[offset + MAX_TIMESTAMP_MS], timestampMs);
      return Version1Outcome.NEWEST;
    }
    return recordOutOfOrder(row, offset, handle, generation, sequence, timestampMs);
  }

  /** Returns whether the source whose values are at {@code offset} has a saved event. */
  public static boolean hasEvents(long[] row, int offset) {
    return row[offset + NEXT_SEQUENCE] > 0;
  }

  /** Decodes the state of a source for which {@link #hasEvents} holds. */
  public Version1Source decodeSource(long[] row, int offset, int handle) {
    ensureCapacity(handle + 1);
    PastGenerations past = new PastGenerations(pastGenerations[handle]);
    List<Version1Source.Generation> generations = past.listGenerations(gaps);
    loadGaps(handle);
    gaps.addGap(row[offset + NEXT_SEQUENCE], EventValidator.MAX_SEQUENCE + 1);
    generations.add(new Version1Source.Generation(row[offset + GENERATION], gaps.listRuns()));
    return new Version1Source(
        past.getLowestDecidable(), row[offset + MAX_TIMESTAMP_MS], generations);
  }

  private Version1Outcome recordOutOfOrder(
      long[] row, int offset, int handle, long generation, long sequence, long timestampMs) {
    ensureCapacity(handle + 1);
    if (generation > row[offset + GENERATION]) {
      archiveGeneration(handle, row[offset + GENERATION], row[offset + NEXT_SEQUENCE]);
      row[offset + GENERATION] = generation;
      row[offset + NEXT_SEQUENCE] = 0;
    }
    Version1Outcome outcome;
    if (generation < row[offset + GENERATION]) {
      PastGenerations past = new PastGenerations(pastGenerations[handle]);
      outcome = past.recordSequence(generation, sequence, gaps);
      pastGenerations[handle] = past.encode();
    } else if (sequence >= row[offset + NEXT_SEQUENCE]) {
      appendGap(handle, row[offset + NEXT_SEQUENCE], sequence);
      row[offset + NEXT_SEQUENCE] = sequence + 1;
      outcome = Version1Outcome.NEWEST;
    } else {
      outcome = recordLowerSequence(handle, sequence);
    }
    if (timestampMs > row[offset + MAX_TIMESTAMP_MS]) {
      if (outcome == Version1Outcome.DUPLICATE) {
        return Version1Outcome.CONFLICT;
      }
      if (outcome != Version1Outcome.EXPIRED) {
        row[offset + MAX_TIMESTAMP_MS] = timestampMs;
      }
    }
    return outcome;
  }

  private void appendGap(int handle, long nextSequence, long sequence) {
    byte[] block = blocks[handle];
    int usedLength = usedLengths[handle];
    if (usedLength > 0 && block != null && block.length - usedLength >= 2) {
      GapList.encodeGap(runStarts[handle], false, nextSequence, sequence - 1, encoded.reset());
      if (encoded.getLength() <= block.length - usedLength) {
        for (int index = 0; index < encoded.getLength(); index++) {
          block[usedLength + index] = encoded.getArray()[index];
        }
        usedLengths[handle] = (char) (usedLength + encoded.getLength());
        runStarts[handle] = sequence;
        return;
      }
    }
    if (nextSequence == 0) {
      runStarts[handle] = sequence;
    } else {
      loadGaps(handle);
      gaps.addGap(nextSequence, sequence - 1);
      storeGaps(handle);
    }
  }

  private Version1Outcome recordLowerSequence(int handle, long sequence) {
    if (sequence >= runStarts[handle]) {
      return Version1Outcome.DUPLICATE;
    }
    byte[] block = blocks[handle];
    int length =
        block == null
            ? 0
            : GapList.shortenEncodedGap(block, usedLengths[handle], sequence, encoded);
    if (length > 0) {
      usedLengths[handle] = (char) length;
      return Version1Outcome.LATE;
    }
    loadGaps(handle);
    Version1Outcome outcome = gaps.recordSequence(sequence);
    if (outcome == Version1Outcome.LATE) {
      storeGaps(handle);
    }
    return outcome;
  }

  private void archiveGeneration(int handle, long generation, long nextSequence) {
    if (nextSequence > 0) {
      loadGaps(handle);
      PastGenerations past = new PastGenerations(pastGenerations[handle]);
      past.addGeneration(generation, gaps, nextSequence);
      pastGenerations[handle] = past.encode();
    }
    runStarts[handle] = 0;
    usedLengths[handle] = 0;
  }

  private void loadGaps(int handle) {
    byte[] block = blocks[handle];
    if (block != null && usedLengths[handle] > 0) {
      gaps.decode(new WireReader(block, 0, usedLengths[handle]));
    } else {
      gaps.clear();
      if (runStarts[handle] > 0) {
        gaps.addGap(0, runStarts[handle] - 1);
      }
    }
  }

  private void storeGaps(int handle) {
    runStarts[handle] = Math.max(0, gaps.getLastRunStart());
    if (gaps.hasOnlyInitialGap()) {
      // Otherwise every source that ever had a late event would keep an object to be marked.
      usedLengths[handle] = 0;
      setBlock(handle, null);
      return;
    }
    gaps.encode(encoded.reset());
    byte[] block = blocks[handle];
    int capacity = block == null ? 0 : block.length;
    if (encoded.getLength() > capacity) {
      if (capacity < BASE_BLOCK_BYTES) {
        capacity = encoded.getLength() <= MIN_BLOCK_BYTES ? MIN_BLOCK_BYTES : BASE_BLOCK_BYTES;
      } else if (2 * capacity <= MAX_BLOCK_BYTES && extraBytes + capacity <= BUDGET_BYTES) {
        capacity *= 2;
      } else {
        gaps.compact(gaps.getCount() * (capacity - BASE_BLOCK_BYTES) / capacity / 2);
        gaps.encode(encoded.reset());
        if (encoded.getLength() + GapList.MAX_ENCODED_GAP_BYTES > capacity) {
          capacity = encoded.getLength() + 2 * GapList.MAX_ENCODED_GAP_BYTES;
        }
      }
    }
    // A snapshot cannot tell an empty block from none.
    capacity = Math.max(capacity, Math.max(encoded.getLength(), MIN_BLOCK_BYTES));
    if (block == null || capacity != block.length) {
      block = new byte[capacity];
      setBlock(handle, block);
    }
    System.arraycopy(encoded.getArray(), 0, block, 0, encoded.getLength());
    usedLengths[handle] = (char) encoded.getLength();
  }

  private void setBlock(int handle, byte @Nullable [] block) {
    extraBytes += countExtraBytes(block) - countExtraBytes(blocks[handle]);
    blocks[handle] = block;
  }

  private static int countExtraBytes(byte @Nullable [] block) {
    return block == null ? 0 : Math.max(0, block.length - BASE_BLOCK_BYTES);
  }

  private void ensureCapacity(int sourceCount) {
    if (sourceCount > runStarts.length) {
      int capacity = Math.max(sourceCount, runStarts.length + runStarts.length / 4);
      runStarts = Arrays.copyOf(runStarts, capacity);
      usedLengths = Arrays.copyOf(usedLengths, capacity);
      blocks = Arrays.copyOf(blocks, capacity);
      pastGenerations = Arrays.copyOf(pastGenerations, capacity);
    }
  }

  /** Writes what the tracker holds of one source. The caller also moves its row values. */
  public void exportSource(int handle, WireWriter output) {
    ensureCapacity(handle + 1);
    byte[] block = blocks[handle];
    byte[] past = pastGenerations[handle];
    output.writeVarLong(runStarts[handle]);
    output.writeVarLong((block == null ? 0 : block.length) << 1 | (past == null ? 0 : 1));
    if (block != null) {
      output.writeVarLong(usedLengths[handle]).writeRaw(block, 0, usedLengths[handle]);
    }
    if (past != null) {
      output.writeBytes(past);
    }
  }

  /** Replaces the state of {@code handle} by what {@link #exportSource} wrote. */
  public void importSource(int handle, WireReader input) {
    ensureCapacity(handle + 1);
    removeSource(handle);
    runStarts[handle] = input.readVarLong();
    int header = input.readIndex(2 * Character.MAX_VALUE);
    if (header >= 2) {
      byte[] block = new byte[header >> 1];
      int usedLength = input.readIndex(block.length + 1);
      System.arraycopy(input.getArray(), input.skipBytes(usedLength), block, 0, usedLength);
      usedLengths[handle] = (char) usedLength;
      setBlock(handle, block);
    }
    if ((header & 1) != 0) {
      pastGenerations[handle] = input.readBytes();
    }
  }

  /** Frees the state of a source that left the partition. */
  public void removeSource(int handle) {
    if (handle < runStarts.length) {
      runStarts[handle] = 0;
      usedLengths[handle] = 0;
      setBlock(handle, null);
      pastGenerations[handle] = null;
    }
  }

  /** Writes the state of every source. Equal states give equal bytes. */
  public void writeSnapshot(WireWriter output) {
    int count = runStarts.length;
    while (count > 0
        && runStarts[count - 1] == 0
        && blocks[count - 1] == null
        && pastGenerations[count - 1] == null) {
      count--;
    }
    output.writeByte(VERSION).writeVarLong(count);
    for (int handle = 0; handle < count; handle++) {
      exportSource(handle, output);
    }
  }

  /** Replaces the state of every source. */
  public void restoreSnapshot(WireReader input) {
    int version = input.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "sequence state has format version " + version + "; expected " + VERSION);
    }
    int count = input.readCount();
    ensureCapacity(count);
    for (int handle = 0; handle < runStarts.length; handle++) {
      if (handle < count) {
        importSource(handle, input);
      } else {
        removeSource(handle);
      }
    }
  }
}
