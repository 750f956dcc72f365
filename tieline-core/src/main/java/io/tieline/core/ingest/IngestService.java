package io.tieline.core.ingest;

import io.tieline.protocol.ingest.IngestTargets;
import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Service;

/** Accepts ingest connections and hands their batches to the partitions that this node owns. */
public final class IngestService {
  public IngestService(EventLoop loop, IngestTargets targets) {
    loop.listen(Service.INGEST, connection -> new IngestSession(loop, targets, connection));
  }
}
