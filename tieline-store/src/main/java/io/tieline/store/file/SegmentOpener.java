package io.tieline.store.file;

import io.tieline.store.RowMerger;
import io.tieline.store.RowSource;
import io.tieline.store.Segment;
import io.tieline.store.SegmentReader;
import java.util.List;

/** Opens segments inside a disk job. Its readers are valid only during that job. */
@FunctionalInterface
public interface SegmentOpener {
  SegmentReader openSegment(Segment segment);

  /** Returns all rows of {@code segments}, in one order. */
  default RowSource mergeRows(List<Segment> segments) {
    return new RowMerger(
        segments.stream().map(segment -> openSegment(segment).openAllRows()).toList());
  }
}
