package io.tieline.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses segments of one level to merge. A row is rewritten once per level, until its segment
 * reaches a limit. The limits keep the unit of expiry small.
 *
 * @param fanIn the number of segments that a merge takes, unless a limit ends it earlier
 * @param maxBytes the limit on the sum of the inputs' sizes
 * @param maxSpanMs the limit on the time by which a merge postpones the expiry of a row
 */
public record MergePolicy(int fanIn, long maxBytes, long maxSpanMs) {
  /** Merging merged segments saves hardly any bytes, so it must save this many files. */
  private static final int MIN_REMERGE_FACTOR = 4;

  /** Returns the inputs of the next merge, of the lowest level; empty if none is due. */
  public List<Segment> selectInputs(SegmentCatalog catalog, Predicate<Segment> availabilityCheck) {
    return selectInputs(catalog, Segment.Kind.ROWS, availabilityCheck);
  }

  /** Selects among the segments of {@code kind}. */
  public List<Segment> selectInputs(
      SegmentCatalog catalog, Segment.Kind kind, Predicate<Segment> availabilityCheck) {
    // A merged segment covers a range of batches, so imported ones merge only with each other.
    Map<Integer, List<Segment>> tiers = new TreeMap<>();
    for (Segment segment : catalog.segments()) {
      if (segment.kind() == kind
          && segment.byteCount() <= maxBytes / (segment.level() == 0 ? 2 : MIN_REMERGE_FACTOR)
          && !segment.lost()
          && availabilityCheck.test(segment)) {
        tiers
            .computeIfAbsent(
                2 * segment.level() + (segment.firstBatch() == 0 ? 1 : 0),
                tier -> new ArrayList<>())
            .add(segment);
      }
    }
    for (List<Segment> tier : tiers.values()) {
      tier.sort(Comparator.comparingLong(Segment::firstBatch));
      List<Segment> inputs = selectRun(tier);
      if (!inputs.isEmpty()) {
        return inputs;
      }
    }
    return List.of();
  }

  /** Returns the first run of several segments that cannot grow any further. */
  private List<Segment> selectRun(List<Segment> tier) {
    List<Segment> run = new ArrayList<>();
    long runBytes = 0;
    for (Segment segment : tier) {
      if (!run.isEmpty()
          && (runBytes + segment.byteCount() > maxBytes
              || Math.abs(segment.maxSavedMs() - run.getFirst().maxSavedMs()) > maxSpanMs
              || segment.firstBatch() > run.getLast().lastBatch() + 1)) {
        if (run.size() > 1) {
          return run;
        }
        run.clear();
        runBytes = 0;
      }
      run.add(segment);
      runBytes += segment.byteCount();
      if (run.size() == fanIn) {
        return run;
      }
    }
    return List.of();
  }
}
