package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewTable;
import io.tieline.protocol.ingest.EventBatchReader;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Orders a large batch by view before it is logged, so that each replica walks through its rows in
 * ascending order and visits each view once. The sort is stable: a view sees the events of its
 * sources in the order of their arrival, on which derived fields depend.
 */
final class BatchSorter {
  private static final int STAGE_EVENT_COUNT = 256;

  private final long[] handles = new long[STAGE_EVENT_COUNT];
  private final ActorGraph graph;

  /** A key is the rank of a source's view among those with sources, from 1; 0 for no source. */
  private int[] keysBySource = new int[0];

  private int[] keyOffsets = new int[0];
  private int[] keys = new int[0];

  BatchSorter(ActorGraph graph) {
    this.graph = graph;
  }

  /** Call this after a source has changed its view. */
  void discardKeys() {
    keyOffsets = new int[0];
  }

  /**
   * Returns the index in {@code batch} of each event in sorted order; or null if there are fewer
   * events than views, where sorting costs more than it saves.
   */
  int @Nullable [] sortEvents(EventBatchReader batch) {
    if (keyOffsets.length == 0) {
      assignKeys();
    }
    int count = batch.getCount();
    if (count < keyOffsets.length) {
      return null;
    }
    if (count > keys.length) {
      keys = new int[Integer.highestOneBit(count) * 2];
    }
    Arrays.fill(keyOffsets, 0);
    for (int start = 0; start < count; start += STAGE_EVENT_COUNT) {
      int end = Math.min(count, start + STAGE_EVENT_COUNT);
      batch.decodeHandles(start, end, handles);
      countKeys(start, end);
    }
    for (int key = 0, offset = 0; key < keyOffsets.length; key++) {
      int keyCount = keyOffsets[key];
      keyOffsets[key] = offset;
      offset += keyCount;
    }
    int[] order = new int[count];
    for (int index = 0; index < count; index++) {
      order[keyOffsets[keys[index]]++] = index;
    }
    return order;
  }

  /** Returns the indexes that {@code events} have in the sorted batch. */
  static BitSet sortEventSet(BitSet events, int @Nullable [] order) {
    if (order == null || events.isEmpty()) {
      return events;
    }
    BitSet sorted = new BitSet();
    for (int index = 0; index < order.length; index++) {
      sorted.set(index, events.get(order[index]));
    }
    return sorted;
  }

  /** Returns {@code sortedResults} in the order of the batch that {@code order} sorts. */
  static byte[] restoreOrder(byte[] sortedResults, int[] order) {
    byte[] results = new byte[order.length];
    for (int index = 0; index < order.length; index++) {
      results[order[index]] = sortedResults[index];
    }
    return results;
  }

  private void countKeys(int start, int end) {
    for (int index = start; index < end; index++) {
      long handle = handles[index - start];
      keys[index] = handle >= 0 && handle < keysBySource.length ? keysBySource[(int) handle] : 0;
    }
    for (int index = start; index < end; index++) {
      keyOffsets[keys[index]]++;
    }
  }

  private void assignKeys() {
    ViewTable views = graph.getViews();
    keysBySource = new int[graph.getSources().getCount()];
    int lastKey = 0;
    for (int view = 0; view < views.getCount(); view++) {
      IntArrayList sources = views.getNode(view).sources();
      lastKey += sources.isEmpty() ? 0 : 1;
      for (int index = 0; index < sources.size(); index++) {
        keysBySource[sources.getInt(index)] = lastKey;
      }
    }
    keyOffsets = new int[lastKey + 1];
  }
}
