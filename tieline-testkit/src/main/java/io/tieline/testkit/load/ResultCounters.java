package io.tieline.testkit.load;

import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.ResultListener;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Recorder;

/** Counts one gateway's results on its client's thread. Any thread may read the counts. */
final class ResultCounters implements ResultListener {
  /** The tag of a reading whose latency is not sampled. Any other tag is a scheduled send time. */
  static final long NOT_SAMPLED = 0;

  private final AtomicLongArray counts = new AtomicLongArray(EventResult.values().length);
  private final Recorder latenciesUs;

  ResultCounters(Recorder latenciesUs) {
    this.latenciesUs = latenciesUs;
  }

  @Override
  public void onResult(long tag, EventResult result) {
    counts.setRelease(result.ordinal(), counts.getPlain(result.ordinal()) + 1);
    if (tag != NOT_SAMPLED) {
      latenciesUs.recordValue(Math.max(0, System.nanoTime() - tag) / 1_000);
    }
  }

  long getCount(EventResult result) {
    return counts.get(result.ordinal());
  }
}
