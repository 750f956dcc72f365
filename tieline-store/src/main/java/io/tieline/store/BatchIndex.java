package io.tieline.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Finds the unsealed rows of a series through a chain per series. It belongs to the thread that
 * searches, and indexes a batch only when a search needs it, so recording a batch costs nothing per
 * row.
 */
public final class BatchIndex {
  private static final int NO_LINK = -1;

  private final List<RowBatch> batches = new ArrayList<>();
  private Long2LongHashMap lastLinks = new Long2LongHashMap(NO_LINK);

  /** Three values per link: the previous link of its series, the batch's index and the position. */
  private IntArrayList links = new IntArrayList();

  /** The timestamp of each link. */
  private LongArrayList timestampsMs = new LongArrayList();

  /** Makes the index cover {@code current}. That is incremental while batches are only appended. */
  public void updateBatches(List<? extends RowBatch> current) {
    if (batches.size() > current.size() || !batches.equals(current.subList(0, batches.size()))) {
      batches.clear();
      lastLinks = new Long2LongHashMap(NO_LINK);
      links = new IntArrayList();
      timestampsMs = new LongArrayList();
    }
    for (RowBatch batch : current.subList(batches.size(), current.size())) {
      long[] series = batch.listSeries();
      long[] batchTimestampsMs = batch.listTimestamps();
      for (int position = 0; position < series.length; position++) {
        if (series[position] != RowBatch.NO_SERIES) {
          links.addInt((int) lastLinks.put(series[position], links.size()));
          links.addInt(batches.size());
          links.addInt(position);
          timestampsMs.addLong(batchTimestampsMs[position]);
        }
      }
      batches.add(batch);
    }
  }

  /** Appends the rows of {@code series}, from the last one recorded to the first. */
  public void readSeries(long series, Rows output) {
    readSeries(series, timestampMs -> true, output);
  }

  /** Decodes only the rows whose timestamps {@code selector} accepts. It sees each once. */
  public void readSeries(long series, LongPredicate selector, Rows output) {
    for (int link = (int) lastLinks.get(series); link != NO_LINK; link = links.getInt(link)) {
      int position = links.getInt(link + 2);
      if (selector.test(timestampsMs.getLong(link / 3))) {
        batches.get(links.getInt(link + 1)).readRows(position, position + 1, output);
      }
    }
  }
}
