package io.tieline.runtime.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Encodes a large state in two steps. The state's owner writes it to {@link #startCapture}, which
 * only records the sections of {@link WireWriter#writeLater}. Any thread then runs {@link
 * #encodeSections}. An instance is reusable, and keeps its memory.
 */
public final class StateCapture {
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

  /** Allocating megabytes for each capture would start marking cycles. By length. */
  private final TreeMap<Integer, ArrayDeque<long[]>> spareArrays = new TreeMap<>();

  private long spareValueCount;
  private long maxUsedValueCount;

  /** Returns the empty writer for the state. */
  public WireWriter startCapture() {
    endCapture();
    return captured.reset();
  }

  /** Drops the references to the captured state. */
  public void endCapture() {
    long usedValueCount = copiesByOriginal.values().stream().mapToLong(copy -> copy.length).sum();
    maxUsedValueCount = Math.max(maxUsedValueCount, usedValueCount);
    if (spareValueCount + usedValueCount > maxUsedValueCount * 3 / 2) {
      spareArrays.clear();
      spareValueCount = 0;
    }
    for (long[] copy : copiesByOriginal.values()) {
      spareArrays.computeIfAbsent(copy.length, length -> new ArrayDeque<>()).add(copy);
    }
    spareValueCount += usedValueCount;
    copiesByOriginal.clear();
    sections.clear();
  }

  void addSection(Consumer<WireWriter> writer) {
    sections.add(new Section(captured.getLength(), writer));
  }

  long[] copyValues(long[] values, int count) {

    return copiesByOriginal.computeIfAbsent(
        values,
        original -> {
          long[] copy = takeArray(count);
          System.arraycopy(values, 0, copy, 0, count);
          return copy;
        });
  }

  private long[] takeArray(int minLength) {
    Map.Entry<Integer, ArrayDeque<long[]>> spares = spareArrays.ceilingEntry(minLength);
    if (spares == null || spares.getKey() / 4 > minLength) {
      return new long[minLength + minLength / 8];
    }
    if (spares.getValue().size() == 1) {
      spareArrays.remove(spares.getKey());
    }
    spareValueCount -= spares.getKey();
    return spares.getValue().remove();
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
