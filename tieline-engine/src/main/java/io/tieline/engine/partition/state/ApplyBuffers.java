package io.tieline.engine.partition.state;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import java.util.Arrays;

/**
 * The working memory for one batch. A thread's partitions share it, so that it stays in the cache.
 * Nothing in it outlives a batch.
 */
final class ApplyBuffers {
  private static final ThreadLocal<ApplyBuffers> INSTANCES =
      ThreadLocal.withInitial(ApplyBuffers::new);

  final EventStage stage = new EventStage();
  final byte[] stageResults = new byte[EventStage.CAPACITY];
  final int[] runViews = new int[EventStage.CAPACITY];
  final int[] runStarts = new int[EventStage.CAPACITY];

  // By event of the batch.
  byte[] results = new byte[0];
  char[] sortKeys = new char[0];
  int[] order = new int[0];

  /** Whether every result is {@link EventResult#SAVED}. */
  boolean allSaved;

  static ApplyBuffers getInstance() {
    return INSTANCES.get();
  }

  void startBatch(int eventCount) {
    if (eventCount > results.length) {
      results = new byte[2 * Integer.highestOneBit(eventCount)];
      sortKeys = new char[results.length];
      order = new int[results.length];
    }
    Arrays.fill(results, 0, eventCount, EventApplier.SAVED);
    allSaved = true;
  }

  /** Gives the event at {@code index} of the stage its result, and makes its handle negative. */
  void refuseEvent(int index, int resultOrdinal) {
    results[stage.getBatchIndex(index)] = (byte) resultOrdinal;
    stage.values[EventStage.HANDLES + index] = -1;
    allSaved = false;
  }
}
