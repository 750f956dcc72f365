package io.tieline.store;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The segments of one stream. It is immutable, so a background job can use it.
 *
 * @param segments in the order of their {@linkplain SegmentName names}
 * @param lastSealedBatch every batch up to this number is in exactly one segment, or has expired
 * @param expiredBeforeMs retention has deleted no row that was saved at or after this time
 * @param retainedFromMs the same for lost rows too; 0 if no row was deleted or lost
 */
public record SegmentCatalog(
    List<Segment> segments, long lastSealedBatch, long expiredBeforeMs, long retainedFromMs) {
  public static final SegmentCatalog EMPTY = new SegmentCatalog(List.of(), 0, 0);

  private SegmentCatalog(List<Segment> segments, long lastSealedBatch, long expiredBeforeMs) {
    this(
        segments,
        lastSealedBatch,
        expiredBeforeMs,
        computeRetainedFromMs(segments, expiredBeforeMs));
  }

  private static long computeRetainedFromMs(List<Segment> segments, long expiredBeforeMs) {
    long fromMs = expiredBeforeMs;
    for (Segment segment : segments) {
      if (segment.lost() && segment.kind() == Segment.Kind.ROWS) {
        fromMs = Math.max(fromMs, segment.maxSavedMs() + 1);
      }
    }
    return fromMs;
  }

  /** Returns the segments whose kind {@linkplain Segment.Kind#isPrimary is primary}. */
  public List<Segment> listPrimarySegments() {
    return segments.stream().filter(segment -> segment.kind().isPrimary()).toList();
  }

  /** Returns the segments of one kind, in the order of their batches. */
  public List<Segment> listSegments(Segment.Kind kind) {
    return segments.stream()
        .filter(segment -> segment.kind() == kind)
        .sorted(Comparator.comparingLong(Segment::firstBatch))
        .toList();
  }

  /** Returns the number of files that no node has. */
  public long countLostSegments() {
    return listLostIds().size();
  }

  public List<Long> listLostIds() {
    return segments.stream()
        .filter(segment -> segment.lost() && segment.byteCount() > 0)
        .map(Segment::id)
        .toList();
  }

  public boolean containsFile(SegmentName name) {
    List<SegmentName> names =
        new AbstractList<>() {
          @Override
          public SegmentName get(int index) {
            return segments.get(index).getName();
          }

          @Override
          public int size() {
            return segments.size();
          }
        };
    return Collections.binarySearch(names, name) >= 0;
  }

  /**
   * Returns the result of {@code edit}; null if it was prepared for another state. Then it removes
   * a segment that is not listed, adds one that is, or would seal a batch twice or skip one.
   */
  public @Nullable SegmentCatalog applyEdit(CatalogEdit edit) {
    List<Segment> edited = new ArrayList<>(segments);
    edited.removeIf(segment -> edit.removedIds().contains(segment.id()));
    if (edited.size() != segments.size() - edit.removedIds().size()) {
      return null;
    }
    long lastBatch = lastSealedBatch;
    for (Segment added : edit.addedSegments()) {
      boolean seals =
          added.kind() == Segment.Kind.ROWS
              && added.firstBatch() > 0
              && edit.removedIds().isEmpty();
      if ((seals && added.firstBatch() != lastBatch + 1)
          || edited.stream().anyMatch(segment -> segment.id() == added.id())) {
        return null;
      }
      lastBatch = seals ? added.lastBatch() : lastBatch;
      edited.add(
          -Collections.binarySearch(edited, added, Comparator.comparing(Segment::getName)) - 1,
          added);
    }
    return new SegmentCatalog(
        List.copyOf(edited), lastBatch, Math.max(expiredBeforeMs, edit.expiredBeforeMs()));
  }

  public WireWriter write(WireWriter output) {
    return output
        .writeList(segments, (writer, segment) -> segment.write(writer))
        .writeVarLong(lastSealedBatch)
        .writeVarLong(expiredBeforeMs);
  }

  public static SegmentCatalog read(WireReader input) {
    return new SegmentCatalog(
        input.readList(Segment::read), input.readVarLong(), input.readVarLong());
  }
}
