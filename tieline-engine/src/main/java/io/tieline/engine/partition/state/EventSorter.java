package io.tieline.engine.partition.state;

import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Computes an order by view for a large batch, so that the rows are read as one stream and each
 * view is visited once. The order is stable: a view sees the events of its sources in the order of
 * their arrival, on which derived fields depend. Every replica computes the same order.
 */
final class EventSorter {
  private final ActorGraph graph;

  /** A key is the rank of a source's view among those with sources, scaled down to fit. */
  private char[] keysBySource = new char[0];

  private int[] keyOffsets = new int[0];

  EventSorter(ActorGraph graph) {
    this.graph = graph;
  }

  /** Call this after the sources of any view have changed. */
  void discardKeys() {
    keyOffsets = new int[0];
  }

  /**
   * Sorts the batch that the stage has open. Returns false if there are fewer events than views,
   * where sorting costs more than it saves.
   */
  boolean sortEvents(EventBatchReader batch, ApplyBuffers buffers) {
    if (keyOffsets.length == 0) {
      assignKeys();
    }
    int count = batch.getCount();
    if (count < keyOffsets.length) {
      return false;
    }
    Arrays.fill(keyOffsets, 0);
    graph.getSources().loader.loadAll(keysBySource);
    for (int start = 0; start < count; start += EventStage.CAPACITY) {
      buffers.stage.selectEvents(start, EventStage.CAPACITY);
      buffers.stage.decodeColumns(EventStage.HANDLES, EventStage.GENERATIONS);
      countKeys(buffers.stage.values, buffers.stage.getCount(), buffers.sortKeys, start);
    }
    for (int key = 0, offset = 0; key < keyOffsets.length; key++) {
      int keyCount = keyOffsets[key];
      keyOffsets[key] = offset;
      offset += keyCount;
    }
    for (int start = 0; start < count; start += EventStage.CAPACITY) {
      placeEvents(
          buffers.sortKeys, start, Math.min(count, start + EventStage.CAPACITY), buffers.order);
    }
    buffers.stage.sortBatch(buffers.order);
    return true;
  }

  private void countKeys(long[] handles, int count, char[] keys, int start) {
    for (int index = 0; index < count; index++) {
      // An invalid handle may get any key.
      int handle = (int) handles[index];
      char key = handle >= 0 && handle < keysBySource.length ? keysBySource[handle] : 0;
      keys[start + index] = key;
    }
    for (int index = start; index < start + count; index++) {
      keyOffsets[keys[index]]++;
    }
  }

  private void placeEvents(char[] keys, int start, int end, int[] order) {
    for (int index = start; index < end; index++) {
      order[keyOffsets[keys[index]]++] = index;
    }
  }

  private void assignKeys() {
    ViewTable views = graph.getViews();
    keysBySource = new char[graph.getSources().getCount()];
    int viewsPerKey = views.getCount() / Character.MAX_VALUE + 1;
    int rank = 0;
    for (int view = 0; view < views.getCount(); view++) {
      IntArrayList sources = views.getNode(view).sources();
      for (int index = 0; index < sources.size(); index++) {
        keysBySource[sources.getInt(index)] = (char) (rank / viewsPerKey);
      }
      rank += sources.isEmpty() ? 0 : 1;
    }
    keyOffsets = new int[rank / viewsPerKey + 1];
  }
}
