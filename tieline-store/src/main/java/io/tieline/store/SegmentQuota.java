package io.tieline.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which segments of some catalogs fit into a budget: the newest of each kind. It depends
 * only on the catalogs, so evicting or fetching a file does not change it.
 */
public final class SegmentQuota {
  /** The value of {@link #getCutoffMs} while there is room. */
  public static final long NO_CUTOFF = -1;

  private static final List<Segment.Kind> EXPIRING_KINDS =
      List.of(Segment.Kind.ROWS, Segment.Kind.EVENTS, Segment.Kind.SAMPLES);

  /** In the order of {@link #EXPIRING_KINDS}. */
  private static final int[] WEIGHTS = {17, 10, 5};

  private final long[] cutoffsMs = new long[Segment.Kind.values().length];
  private final List<Segment> excessSegments = new ArrayList<>();

  /** Deleted ranges always fit, and reduce {@code budgetBytes} for the other kinds. */
  public SegmentQuota(Collection<SegmentCatalog> catalogs, long budgetBytes) {
    Arrays.fill(cutoffsMs, NO_CUTOFF);
    long[] bytesByKind = countBytesByKind(catalogs);
    long[] demandsBytes =
        EXPIRING_KINDS.stream().mapToLong(kind -> bytesByKind[kind.ordinal()]).toArray();
    long[] sharesBytes =
        divideBudget(
            budgetBytes - bytesByKind[Segment.Kind.DELETED_RANGES.ordinal()],
            demandsBytes,
            WEIGHTS);
    for (int index = 0; index < demandsBytes.length; index++) {
      if (demandsBytes[index] > sharesBytes[index]) {
        excludeOldest(
            catalogs, EXPIRING_KINDS.get(index), demandsBytes[index] - sharesBytes[index]);
      }
    }
  }

  private void excludeOldest(
      Collection<SegmentCatalog> catalogs, Segment.Kind kind, long excessBytes) {
    long remainingBytes = excessBytes;
    for (Segment segment :
        catalogs.stream()
            .flatMap(catalog -> catalog.segments().stream())
            .filter(segment -> segment.kind() == kind && !segment.lost())
            .sorted(Comparator.comparingLong(Segment::maxSavedMs))
            .toList()) {
      if (remainingBytes <= 0 && hasRoomFor(segment)) {
        return;
      }
      remainingBytes -= segment.byteCount();
      cutoffsMs[kind.ordinal()] = segment.maxSavedMs();
      excessSegments.add(segment);
    }
  }

  /** Returns the size of the segments of {@code catalogs} that are not lost. */
  public static long countBytes(Collection<SegmentCatalog> catalogs) {
    return Arrays.stream(countBytesByKind(catalogs)).sum();
  }

  private static long[] countBytesByKind(Collection<SegmentCatalog> catalogs) {
    long[] bytesByKind = new long[Segment.Kind.values().length];
    for (SegmentCatalog catalog : catalogs) {
      for (Segment segment : catalog.segments()) {
        bytesByKind[segment.kind().ordinal()] += segment.lost() ? 0 : segment.byteCount();
      }
    }
    return bytesByKind;
  }

  /**
   * Returns the weighted max-min fair shares of {@code budgetBytes}. Each demand gets at least its
   * weight's part, and what the others leave. No share exceeds its demand.
   */
  public static long[] divideBudget(long budgetBytes, long[] demandsBytes, int[] weights) {
    long[] sharesBytes = new long[demandsBytes.length];
    long remainingBytes = Math.clamp(budgetBytes, 0, Arrays.stream(demandsBytes).sum());
    int remainingWeight = Arrays.stream(weights).sum();
    for (int index :
        IntStream.range(0, weights.length)
            .boxed()
            .sorted(Comparator.comparingDouble(item -> (double) demandsBytes[item] / weights[item]))
            .toList()) {
      sharesBytes[index] =
          Math.min(demandsBytes[index], remainingBytes * weights[index] / remainingWeight);
      remainingBytes -= sharesBytes[index];
      remainingWeight -= weights[index];
    }
    return sharesBytes;
  }

  /** Returns the latest {@link Segment#maxSavedMs} of the segments of {@code kind} without room. */
  public long getCutoffMs(Segment.Kind kind) {
    return cutoffsMs[kind.ordinal()];
  }

  public boolean hasRoomFor(Segment segment) {
    return getCutoffMs(segment.kind()) == NO_CUTOFF
        || segment.maxSavedMs() > getCutoffMs(segment.kind());
  }

  /** Returns the listed segments without room, oldest first within each kind. */
  public List<Segment> listExcessSegments() {
    return excessSegments;
  }
}
