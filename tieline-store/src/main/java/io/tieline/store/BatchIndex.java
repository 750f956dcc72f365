package io.tieline.store;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Finds the unsealed rows of a series through a chain per series. It belongs to the thread that
 * searches, and indexes a batch only when a search needs it, so recording a batch costs nothing per
 * row.
 */
public final class BatchIndex {
  private static final int NO_LINK = -1;

  /** A search replaces a longer chain by an array, which costs no cache miss per row. */
  private static final int MAX_CHAIN_LENGTH = 16;

  /** An entry of such an array is a link, its timestamp and its sequence. */
  private static final int ENTRY_LENGTH = 3;

  /** A link is a batch's index above a position. */
  @SuppressWarnings("ArrayRecordComponent")
  private record IndexedBatch(long[] previousLinks, long[] timestampsMs, long[] sequences) {}

  private final List<RowBatch> batches = new ArrayList<>();
  private final List<IndexedBatch> indexedBatches = new ArrayList<>();
  private final Long2LongHashMap lastLinks = new Long2LongHashMap(NO_LINK);
  private final Long2ObjectHashMap<LongArrayList> entriesBySeries = new Long2ObjectHashMap<>();
  private final LongArrayList chainEntries = new LongArrayList();

  /** Makes the index cover {@code current}. That is incremental while batches are only appended. */
  public void updateBatches(List<? extends RowBatch> current) {
    if (batches.size() > current.size()
        || (!batches.isEmpty()
            && (batches.getFirst() != current.getFirst()
                || batches.getLast() != current.get(batches.size() - 1)))) {
      batches.clear();
      indexedBatches.clear();
      lastLinks.clear();
      entriesBySeries.clear();
    }
    for (RowBatch batch : current.subList(batches.size(), current.size())) {
      long[] links = batch.listSeries();
      long firstLink = (long) batches.size() << Integer.SIZE;
      for (int position = 0; position < links.length; position++) {
        if (links[position] != RowBatch.NO_SERIES) {
          links[position] = lastLinks.put(links[position], firstLink + position);
        }
      }
      indexedBatches.add(new IndexedBatch(links, batch.listTimestamps(), batch.listSequences()));
      batches.add(batch);
    }
  }

  /** Appends the rows of {@code series} that {@code selector} accepts, in any order. */
  public void readSeries(long series, RowSelector selector, Rows output) {
    chainEntries.clear();
    for (long link = lastLinks.get(series); link != NO_LINK; ) {
      IndexedBatch batch = indexedBatches.get((int) (link >>> Integer.SIZE));
      chainEntries.addLong(link);
      chainEntries.addLong(batch.timestampsMs()[(int) link]);
      chainEntries.addLong(batch.sequences()[(int) link]);
      link = batch.previousLinks()[(int) link];
    }
    readEntries(chainEntries, selector, output);
    LongArrayList entries = entriesBySeries.get(series);
    if (entries != null) {
      readEntries(entries, selector, output);
    }
    if (entries != null || chainEntries.size() > MAX_CHAIN_LENGTH * ENTRY_LENGTH) {
      chainEntries.forEachOrderedLong(
          entriesBySeries.computeIfAbsent(series, key -> new LongArrayList())::addLong);
      lastLinks.remove(series);
    }
  }

  private void readEntries(LongArrayList entries, RowSelector selector, Rows output) {
    for (int index = 0; index < entries.size(); index += ENTRY_LENGTH) {
      if (selector.selectRow(entries.getLong(index + 1), entries.getLong(index + 2))) {
        long link = entries.getLong(index);
        batches.get((int) (link >>> Integer.SIZE)).readRows((int) link, (int) link + 1, output);
      }
    }
  }
}
