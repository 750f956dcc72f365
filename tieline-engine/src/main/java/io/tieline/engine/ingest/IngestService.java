package io.tieline.engine.ingest;

import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.IngestRouter;
import io.tieline.protocol.ingest.IngestTarget;
import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Service;
import java.nio.ByteBuffer;

/** Accepts ingest connections and hands their batches to the partitions that this node owns. */
public final class IngestService {
  private final BackfillPacer backfillPacer;
  private final long[] eventCounts = new long[EventResult.values().length];

  public IngestService(EventLoop loop, IngestTargets targets, IngestRouter router) {
    BatchPacer pacer = new BatchPacer(loop.getNowNs());
    backfillPacer = new BackfillPacer(loop);
    HandleVerifier handles = new HandleVerifier();
    FrameQueue frames = new FrameQueue(loop);
    OwnerAnnouncer announcer = new OwnerAnnouncer(loop, targets);
    loop.listen(
        Service.INGEST,
        connection ->
            new IngestSession(
                loop,
                targets,
                connection,
                eventCounts,
                pacer,
                backfillPacer,
                handles,
                announcer,
                frames,
                router));
  }

  /** Paces and submits a batch of backfill that this node has encoded, and that has no feed. */
  public void submitBackfill(
      IngestTarget target, ByteBuffer batch, IngestTarget.Callback callback) {
    backfillPacer.submitBatch(target, "", batch, EventBatchCodec.validate(batch), callback);
  }

  /** Returns the number of events to which this node gave {@code result}. */
  public long getEventCount(EventResult result) {
    return eventCounts[result.ordinal()];
  }
}
