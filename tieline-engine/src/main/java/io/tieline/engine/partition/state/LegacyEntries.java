package io.tieline.engine.partition.state;

import io.tieline.engine.identity.EntryReplay;
import io.tieline.engine.migration.LegacyBatch;
import io.tieline.engine.migration.LegacyReplay;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.protocol.ingest.EventBatchReader;
import java.util.BitSet;
import java.util.Objects;

/** Passes the events of the disk formats 1 to 3 to the migration. */
final class LegacyEntries {
  private LegacyEntries() {}

  /** Sets the verdict codes of the invalid events, and returns what judges the others. */
  static EntryReplay startReplay(
      ActorGraph graph,
      EntryType type,
      EventBatchReader events,
      boolean backfill,
      byte[] implausibleBits) {
    int typeIndex = events.getTypeIndex();
    int formatVersion = type == EntryType.EVENTS_V1 ? 1 : type == EntryType.EVENTS_V2 ? 2 : 3;
    LegacyBatch batch =
        new LegacyBatch(
            formatVersion,
            graph.getTimeMs(),
            graph.getWallClockMs(),
            backfill,
            graph.types.getSourceType(typeIndex),
            events);
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    batch.validateEvents(
        Objects.requireNonNull(graph.getEventApplier().findValidator(typeIndex)),
        BitSet.valueOf(implausibleBits),
        buffers.stage,
        buffers.verdictCodes);
    SourceTable sources = graph.getSources();
    return new LegacyReplay(
        sources.legacy, batch, sources.getCount(), graph.types.getEventFieldCount(typeIndex));
  }
}
