package io.tieline.engine.partition.state;

import io.tieline.api.EventSchema;
import io.tieline.engine.partition.state.FeedTable.Feed;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches of events, as they were logged. A batch goes in stages through short loops:
 * decode, validate, and {@link SourceUpdater}.
 */
public final class EventApplier {
  /** The ordinal of {@link EventResult#SAVED}. */
  static final byte SAVED = 0;

  private static final BitSet NO_EVENTS = new BitSet(0);

  final EventSorter sorter;
  private final ActorGraph graph;
  private final SourceUpdater updater;
  private final PlausibilityFilter plausibility;
  private final EventValidator[] validators;
  private final EventBatchReader batch = new EventBatchReader();
  private byte @Nullable [] results;
  private int eventCount;
  private long totalEventCount;

  EventApplier(ActorGraph graph) {
    this.graph = graph;
    sorter = new EventSorter(graph);
    updater = new SourceUpdater(graph);
    plausibility = new PlausibilityFilter(graph);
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

  /**
   * Sets the bit of each implausible event of a batch that the owner is about to log. The entry
   * carries these bits, so that a replay by another version of the application saves the same
   * events.
   */
  public void findImplausibleEvents(EventBatchReader submitted, BitSet implausibleEvents) {
    int typeIndex = submitted.getTypeIndex();
    if (isSourceType(typeIndex)) {
      plausibility.filterBatch(submitted, validators[typeIndex], implausibleEvents);
    }
  }

  private boolean isSourceType(int typeIndex) {
    return typeIndex < validators.length && validators[typeIndex] != null;
  }

  /** Applies the body of an {@link EntryType#EVENTS} entry. */
  void applyBatch(EntryType type, WireReader input, long version) {
    String feedName = input.readString();
    boolean backfill = type != EntryType.EVENTS_V1 && input.readBoolean();
    BitSet implausibleEvents = type == EntryType.EVENTS_V1 ? NO_EVENTS : readEventSet(input);
    ByteBuffer batchBytes = input.readBuffer(input.getRemaining());
    batch.openBatch(batchBytes);
    eventCount = batch.getCount();
    totalEventCount += eventCount;
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    buffers.startBatch(eventCount);
    EventResult refusal = applyOpenBatch(type, feedName, backfill, implausibleEvents, version);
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
      EntryType type, String feedName, boolean backfill, BitSet implausibleEvents, long version) {
    int typeIndex = batch.getTypeIndex();
    if (!isSourceType(typeIndex)) {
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
    int formatVersion = legacy ? 1 : type == EntryType.EVENTS_V2 ? 2 : 3;
    updater.startBatch(
        typeIndex, SourceStatuses.createActiveStatus(feed), version, backfill, formatVersion);
    if (batch.isIncomplete()) {
      graph.getSources().sequences.keepExactSteps();
    }
    // The owner that logged an entry of format version 1 has already sorted it.
    applyStages(!legacy, implausibleEvents);
    graph.getFeeds().addReferences(feedId, -1);
    return null;
  }

  private void applyStages(boolean maySort, BitSet implausibleEvents) {
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    EventStage stage = buffers.stage;
    EventValidator validator = validators[batch.getTypeIndex()];
    long unprovenColumns = validator.findUnprovenColumns(batch);
    int fieldCount = graph.types.getEventFieldCount(batch.getTypeIndex());
    stage.openBatch(batch);
    boolean sorted = maySort && sorter.sortEvents(batch, buffers);
    graph.evaluator.loadParents(eventCount);
    for (int start = 0; start < eventCount; start += EventStage.CAPACITY) {
      stage.selectEvents(start, EventStage.CAPACITY);
      stage.decodeColumns(EventStage.HANDLES, EventStage.FIELDS + fieldCount * EventStage.CAPACITY);
      if (!validator.validateStage(
              stage, unprovenColumns, graph.getWallClockMs(), buffers.stageResults)
          || !implausibleEvents.isEmpty()) {
        refuseEvents(buffers, implausibleEvents);
      }
      updater.applyStage(sorted && start + EventStage.CAPACITY < eventCount);
    }
  }

  private void refuseEvents(ApplyBuffers buffers, BitSet implausibleEvents) {
    for (int index = 0; index < buffers.stage.getCount(); index++) {
      if (implausibleEvents.get(buffers.stage.getBatchIndex(index))) {
        updater.refuseInvalidEvent(index, EventResult.IMPLAUSIBLE_VALUE.ordinal());
      } else if (buffers.stageResults[index] != SAVED) {
        updater.refuseInvalidEvent(index, buffers.stageResults[index]);
      }
    }
  }

  private static BitSet readEventSet(WireReader input) {
    int length = input.readVarInt();
    return length == 0 ? NO_EVENTS : BitSet.valueOf(input.readRaw(length));
  }
}
