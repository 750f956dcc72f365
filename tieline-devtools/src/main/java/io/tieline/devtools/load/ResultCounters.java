package io.tieline.devtools.load;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.ResultListener;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Recorder;
import org.agrona.collections.LongArrayQueue;

/**
 * Counts one gateway's results on its client's thread, and queues the {@link ReadingTag} of each
 * reading that must be resent. Any thread may read the counts.
 */
final class ResultCounters implements ResultListener {
  static final long NO_TAG = -1;

  /** Holds each sent reading at most once. */
  private final LongArrayQueue refusedTags = new LongArrayQueue(NO_TAG);

  private final AtomicLongArray counts = new AtomicLongArray(EventResult.values().length);
  private final Recorder latenciesUs;

  ResultCounters(Recorder latenciesUs) {
    this.latenciesUs = latenciesUs;
  }

  @Override
  public void onResult(long tag, EventResult result) {
    counts.setRelease(result.ordinal(), counts.getPlain(result.ordinal()) + 1);
    if (result.isRetryable()) {
      synchronized (refusedTags) {
        refusedTags.addLong(tag);
      }
    } else if (ReadingTag.isSampled(tag)) {
      latenciesUs.recordValue(ReadingTag.computeLatencyNs(tag, System.nanoTime()) / 1_000);
    }
  }

  /** Returns the tag of the oldest reading that must be resent, or {@link #NO_TAG}. */
  long pollRefusedTag() {
    synchronized (refusedTags) {
      return refusedTags.pollLong();
    }
  }

  long getCount(EventResult result) {
    return counts.get(result.ordinal());
  }
}
