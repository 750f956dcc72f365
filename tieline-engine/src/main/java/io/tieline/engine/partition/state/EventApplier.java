package io.tieline.engine.partition.state;

import io.tieline.api.EventSchema;
import io.tieline.engine.identity.EntryReplay;
import io.tieline.engine.identity.VerdictCodec;
import io.tieline.engine.partition.entry.EntryType;
import io.tieline.engine.partition.feed.FeedTable;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches of events, as they were logged. A batch goes in stages through short loops:
 * decode, validate, and {@link SourceUpdater}.
 */
public final class EventApplier {
  /** The ordinal of {@link EventResult#SAVED}. */
  static final byte SAVED = 0;

  /** An event counts as at least this long, so that dense batches make no longer tasks. */
  private static final int MIN_EVENT_BYTES = 32;

  final EventSorter sorter;
  private final ActorGraph graph;
  private final SourceUpdater updater;
  private final EventValidator[] validators;
  private final EventBatchReader batch = new EventBatchReader();
  private byte @Nullable [] results;
  private int eventCount;
  private long totalEventCount;
  private long extraWorkBytes;

  EventApplier(ActorGraph graph) {
    this.graph = graph;
    sorter = new EventSorter(graph);
    updater = new SourceUpdater(graph);
    validators = new EventValidator[graph.types.getCount()];
    for (int typeIndex = 0; typeIndex < validators.length; typeIndex++) {
      EventSchema schema = graph.types.getLoggedSchema(typeIndex).events();
      if (schema != null) {
        validators[typeIndex] = new EventValidator(schema);
      }
    }
  }

  /**
   * Returns an {@link EventResult} ordinal per event of the last batch; null if all were saved. It
   * is valid until this thread applies a batch of any partition.
   */
  public byte @Nullable [] getResults() {
    return results;
  }

  /** Returns the number of events in the last batch. */
  public int getEventCount() {
    return eventCount;
  }

  /** Returns the number of events in all batches since this instance was created. */
  public long getTotalEventCount() {
    return totalEventCount;
  }

  long takeExtraWorkBytes() {
    long byteCount = extraWorkBytes;
    extraWorkBytes = 0;
    return byteCount;
  }

  /** Returns null unless {@code typeIndex} is that of a source type. */
  @Nullable EventValidator findValidator(int typeIndex) {
    return typeIndex < validators.length ? validators[typeIndex] : null;
  }

  /** Applies the body of an {@link EntryType#EVENTS} entry. */
  void applyBatch(EntryType type, WireReader input, long version) {
    String feedName = input.readString();
    boolean backfill = type != EntryType.EVENTS_V1 && input.readBoolean();
    byte[] verdicts = type == EntryType.EVENTS_V1 ? new byte[0] : input.readBytes();
    ByteBuffer batchBytes = input.readBuffer(input.getRemaining());
    batch.openBatch(batchBytes);
    eventCount = batch.getCount();
    totalEventCount += eventCount;
    extraWorkBytes = Math.max(0, (long) MIN_EVENT_BYTES * eventCount - batchBytes.limit());
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    buffers.startBatch(eventCount);
    EventResult refusal = applyOpenBatch(type, feedName, backfill, verdicts, version);
    if (refusal != null) {
      Arrays.fill(buffers.results, 0, eventCount, (byte) refusal.ordinal());
    }
    results = refusal == null && buffers.allSaved ? null : buffers.results;
    if (type == EntryType.EVENTS) {
      graph.getSources().getHistory().recordBatch(batchBytes, graph.getWallClockMs(), results);
    }
    batch.closeBatch();
  }

  /** Returns the result of all events if the batch is refused as a whole; otherwise null. */
  private @Nullable EventResult applyOpenBatch(
      EntryType type, String feedName, boolean backfill, byte[] verdicts, long version) {
    int typeIndex = batch.getTypeIndex();
    if (findValidator(typeIndex) == null) {
      return EventResult.UNKNOWN_SOURCE;
    }
    boolean legacy = type == EntryType.EVENTS_V1;
    Feed feed = null;
    if (!feedName.isEmpty()) {
      feed =
          legacy
              ? graph.getFeeds().findOrAddFeed(feedName)
              : graph.statuses.admitFeed(feedName, version);
      if (feed == null) {
        return EventResult.OVERLOADED;
      }
    }
    int feedId = feed == null ? FeedTable.NO_FEED : feed.getId();
    // The reference removes a new feed again if it does not become the feed of any source.
    graph.getFeeds().addReferences(feedId, 1);
    EntryReplay replay = null;
    if (type == EntryType.EVENTS) {
      VerdictCodec.readVerdicts(
          new WireReader(verdicts), ApplyBuffers.getInstance().verdictCodes, eventCount);
      graph
          .getSources()
          .getFormerEvents()
          .expireEvents(
              graph.getWallClockMs(),
              graph.getSources().getHistory().getCatalog().retainedFromMs());
    } else {
      replay = LegacyEntries.startReplay(graph, type, batch, backfill, verdicts);
    }
    updater.startBatch(
        typeIndex, SourceStatuses.createActiveStatus(feed), version, backfill, replay);
    // The owner that logged an entry of format version 1 has already sorted it.
    applyStages(!legacy);
    graph.getFeeds().addReferences(feedId, -1);
    return null;
  }

  private void applyStages(boolean maySort) {
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    int fieldCount = graph.types.getEventFieldCount(batch.getTypeIndex());
    buffers.stage.openBatch(batch);
    boolean sorted = maySort && sorter.sortEvents(batch, buffers);
    graph.evaluator.loadParents(eventCount);
    for (int start = 0; start < eventCount; start += EventStage.CAPACITY) {
      buffers.decodeStage(start, fieldCount);
      updater.applyStage(sorted && start + EventStage.CAPACITY < eventCount);
    }
  }
}
