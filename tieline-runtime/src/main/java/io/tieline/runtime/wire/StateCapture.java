package io.tieline.runtime.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Encodes a large state in two steps. The state's owner writes it to {@link #startCapture}, which
 * only records the sections of {@link WireWriter#writeLater}. Any thread then runs {@link
 * #encodeSections}. An instance is reusable, and keeps its memory.
 */
public final class StateCapture {
  /** Shorter copies are left to the garbage collector. */
  private static final int MIN_POOLED_LENGTH = 16 << 10;

  private static final int MAX_SPARE_COUNT = 12;

  private static final class Section {
    final int capturedOffset;
    final Consumer<WireWriter> writer;
    int length;

    Section(int capturedOffset, Consumer<WireWriter> writer) {
      this.capturedOffset = capturedOffset;
      this.writer = writer;
    }
  }

  private final WireWriter captured = new WireWriter(this);
  private final WireWriter encoded = new WireWriter();
  private final List<Section> sections = new ArrayList<>();
  private final Map<long[], long[]> copiesByOriginal = new IdentityHashMap<>();

  /** Allocating megabytes for each capture would start marking cycles. Ordered by length. */
  private final List<long[]> spareArrays = new ArrayList<>();

  /** Returns the empty writer for the state. */
  public WireWriter startCapture() {
    endCapture();
    return captured.reset();
  }

  /** Drops the references to the captured state. */
  public void endCapture() {
    spareArrays.addAll(copiesByOriginal.values());
    spareArrays.sort(Comparator.comparingInt(array -> array.length));
    spareArrays.subList(0, Math.max(0, spareArrays.size() - MAX_SPARE_COUNT)).clear();
    copiesByOriginal.clear();
    sections.clear();
  }

  void addSection(Consumer<WireWriter> writer) {
    sections.add(new Section(captured.getLength(), writer));
  }

  long[] copyValues(long[] values, int count) {
    if (count < MIN_POOLED_LENGTH) {
      return Arrays.copyOf(values, count);
    }
    return copiesByOriginal.computeIfAbsent(
        values,
        _ -> {
          long[] copy = takeArray(count);
          System.arraycopy(values, 0, copy, 0, count);
          return copy;
        });
  }

  private long[] takeArray(int minLength) {
    for (int index = 0; index < spareArrays.size(); index++) {
      if (spareArrays.get(index).length >= minLength) {
        return spareArrays.remove(index);
      }
    }
    if (!spareArrays.isEmpty()) {
      spareArrays.removeLast();
    }
    return new long[minLength + minLength / 8];
  }

  /** Produces {@link #getBytes}. It reads nothing that the state's owner changes. */
  public void encodeSections() {
    encoded.reset();
    int offset = 0;
    for (Section section : sections) {
      encoded.writeRaw(captured.getArray(), offset, section.capturedOffset - offset);
      offset = section.capturedOffset;
      int startLength = encoded.getLength();
      section.writer.accept(encoded);
      section.length = encoded.getLength() - startLength;
    }
    encoded.writeRaw(captured.getArray(), offset, captured.getLength() - offset);
  }

  /** Returns what an ordinary writer would have received. It is valid until the next capture. */
  public WireWriter getBytes() {
    return encoded;
  }

  /** Converts the offset of a byte that was written directly into one of {@link #getBytes}. */
  public int resolveOffset(int capturedOffset) {
    return capturedOffset
        + sections.stream()
            .filter(section -> section.capturedOffset <= capturedOffset)
            .mapToInt(section -> section.length)
            .sum();
  }
}
