package io.tieline.protocol.ingest;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The handles of all sources that one edit takes from a partition. It is immutable. */
public final class Departures {
  /** An edit with more ranges has no list, and outdates every route to its partition. */
  private static final int MAX_RANGE_COUNT = 1_024;

  /** The partition's edit version before the edit, and after it. */
  final long baseVersion;

  final long editVersion;

  /** In ascending order, the first handle of each range and the one after its last. */
  private final int[] bounds;

  private Departures(long baseVersion, long editVersion, int[] bounds) {
    this.baseVersion = baseVersion;
    this.editVersion = editVersion;
    this.bounds = bounds;
  }

  /** Returns null if the distinct {@code handles} form too many ranges. */
  public static @Nullable Departures create(long baseVersion, long editVersion, IntStream handles) {
    int[] sorted = handles.sorted().toArray();
    int[] bounds = new int[2 * sorted.length];
    int count = 0;
    for (int handle : sorted) {
      if (count == 0 || bounds[count - 1] != handle) {
        bounds[count] = handle;
        count += 2;
      }
      bounds[count - 1] = handle + 1;
    }
    return count > 2 * MAX_RANGE_COUNT
        ? null
        : new Departures(baseVersion, editVersion, Arrays.copyOf(bounds, count));
  }

  boolean isEmpty() {
    return bounds.length == 0;
  }

  boolean containsHandle(int handle) {
    int index = Arrays.binarySearch(bounds, handle);
    return (index >= 0 ? index : -index) % 2 == 0;
  }

  public WireWriter write(WireWriter output) {
    output.writeVarLong(baseVersion).writeVarLong(editVersion).writeVarLong(bounds.length / 2);
    for (int index = 0; index < bounds.length; index++) {
      output.writeVarLong(bounds[index] - (index == 0 ? 0 : bounds[index - 1]));
    }
    return output;
  }

  static Departures read(WireReader input) {
    long baseVersion = input.readVarLong();
    long editVersion = input.readVarLong();
    int[] bounds = new int[2 * input.readIndex(MAX_RANGE_COUNT + 1)];
    Arrays.setAll(bounds, index -> input.readVarInt() + (index == 0 ? 0 : bounds[index - 1]));
    return new Departures(baseVersion, editVersion, bounds);
  }
}
