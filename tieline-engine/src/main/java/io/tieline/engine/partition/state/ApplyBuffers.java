package io.tieline.engine.partition.state;

import io.tieline.api.ActorSchema;
import io.tieline.engine.identity.Verdict;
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

  /** By event of the stage: its validation at a proposal, and its verdict when it is applied. */
  final byte[] stageCodes = new byte[EventStage.CAPACITY];

  final int[] runViews = new int[EventStage.CAPACITY];
  final int[] runStarts = new int[EventStage.CAPACITY];

  // By event of the batch.
  byte[] results = new byte[0];
  byte[] verdictCodes = new byte[0];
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
      verdictCodes = new byte[results.length];
      sortKeys = new char[results.length];
      order = new int[results.length];
    }
    Arrays.fill(results, 0, eventCount, EventApplier.SAVED);
    allSaved = true;
  }

  /** Decodes every column of the stage that begins with the event {@code start}. */
  void decodeStage(int start, int fieldCount) {
    stage.selectEvents(start, EventStage.CAPACITY);
    stage.decodeColumns(EventStage.HANDLES, EventStage.FIELDS + fieldCount * EventStage.CAPACITY);
    for (int index = 0; index < stage.getCount(); index++) {
      // An absent generation is 0. Any other negative one stays invalid.
      long generation = stage.values[EventStage.GENERATIONS + index];
      stage.values[EventStage.GENERATIONS + index] =
          generation == ActorSchema.NULL ? 0 : generation;
    }
  }

  void setResult(int index, EventResult result) {
    results[stage.getBatchIndex(index)] = (byte) result.ordinal();
    allSaved = false;
  }

  /** Gives the event at {@code index} of the stage its result, and makes its handle negative. */
  void refuseEvent(int index, Verdict verdict) {
    setResult(index, verdict.getResult());
    stage.values[EventStage.HANDLES + index] = -1;
  }
}
