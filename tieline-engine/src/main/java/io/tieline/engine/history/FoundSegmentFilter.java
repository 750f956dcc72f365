package io.tieline.engine.history;

import io.tieline.store.BatchIndex;
import io.tieline.store.RowBatch;
import io.tieline.store.RowSelector;
import io.tieline.store.RowSource;
import io.tieline.store.Rows;
import io.tieline.store.SegmentReader;
import java.util.List;

/**
 * The rows of a returning or imported segment, without the readings that are stored elsewhere.
 * Those have other saved times, so neither a merge nor a read would drop them.
 */
final class FoundSegmentFilter implements RowSource {
  private final RowSource foundRows;
  private final List<SegmentReader> otherSegments;
  private final BatchIndex batchIndex = new BatchIndex();
  private final Rows rows = new Rows();
  private final Rows storedRows = new Rows();

  FoundSegmentFilter(
      RowSource foundRows, List<SegmentReader> otherSegments, List<RowBatch> unsealedBatches) {
    this.foundRows = foundRows;
    this.otherSegments = otherSegments;
    batchIndex.updateBatches(unsealedBatches);
  }

  @Override
  public boolean readRows(Rows output) {
    int startCount = output.getCount();
    while (output.getCount() == startCount && foundRows.readRows(rows.clear())) {
      ReadingLookup lookup = lookUpRows();
      for (int row = 0; row < rows.getCount(); row++) {
        if (!lookup.hasFact(row, ReadingLookup.Fact.EQUAL)) {
          output.addRows(rows, row, row + 1);
        }
      }
    }
    return output.getCount() > startCount;
  }

  private ReadingLookup lookUpRows() {
    int columnCount = Math.max(rows.getColumnCount(), ReadingColumns.FIRST_FIELD);
    ReadingLookup lookup = new ReadingLookup(columnCount - ReadingColumns.FIRST_FIELD);
    for (int row = 0; row < rows.getCount(); row++) {
      lookup.addProbe(
          rows.getSeries(row),
          rows.get(row, ReadingColumns.GENERATION),
          rows.get(row, ReadingColumns.SEQUENCE),
          rows.get(row, ReadingColumns.TIMESTAMP),
          rows.copyColumns(row),
          ReadingColumns.FIRST_FIELD,
          1);
    }
    for (ReadingLookup.SeriesProbes group : lookup.listSeries()) {
      RowSelector selector =
          (timestampMs, sequence) -> lookup.addStoredKey(group, timestampMs, sequence);
      batchIndex.readSeries(group.series, selector, storedRows.clear());
      lookup.addStoredRows(group, storedRows);
      for (SegmentReader segment : otherSegments) {
        RowSource source = segment.openSeries(group.series, selector);
        while (source.readRows(storedRows.clear())) {
          lookup.addStoredRows(group, storedRows);
        }
      }
    }
    return lookup;
  }
}
