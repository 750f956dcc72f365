package io.tieline.engine.partition.state;

import static io.tieline.engine.partition.state.SourceUpdater.SAVED;

import io.tieline.api.EventSchema;
import io.tieline.engine.partition.state.FeedTable.Feed;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.runtime.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches of events. This is the hot path of every replica. A batch goes in stages through
 * short loops: decode, validate, and {@link SourceUpdater}.
 */
public final class EventApplier {
  /** The decoded columns of this many events fit in the first-level cache. */
  static final int STAGE_EVENT_COUNT = 256;

  private static final byte IMPLAUSIBLE = (byte) EventResult.IMPLAUSIBLE_VALUE.ordinal();
  private static final BitSet NO_EVENTS = new BitSet(0);

  private final ActorGraph graph;
  private final SourceUpdater updater;
  private final PlausibilityFilter plausibility;
  private final EventValidator[] validators;
  private final EventColumns events;
  private final EventBatchReader batch = new EventBatchReader();
  private final byte[] stageResults = new byte[STAGE_EVENT_COUNT];
  private byte[] results = new byte[0];
  private boolean allSaved;
  private int eventCount;
  private long totalEventCount;

  EventApplier(ActorGraph graph, EventColumns events) {
    this.graph = graph;
    this.events = events;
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

  /** Returns an {@link EventResult} ordinal per event of the last batch; null if all were saved. */
  public byte @Nullable [] getResults() {
    return allSaved ? null : results;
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
    if (!isSourceType(typeIndex)) {
      return;
    }
    plausibility.startBatch();
    filterBatch(submitted, implausibleEvents);
    if (plausibility.startSecondPass()) {
      implausibleEvents.clear();
      filterBatch(submitted, implausibleEvents);
    }
  }

  private void filterBatch(EventBatchReader submitted, BitSet implausibleEvents) {
    boolean valid = validators[submitted.getTypeIndex()].acceptsByHeaders(submitted);
    for (int start = 0; start < submitted.getCount(); start += STAGE_EVENT_COUNT) {
      // The entry has no time yet, so no timestamp counts as future.
      decodeStage(submitted, start, valid, Long.MAX_VALUE - EventValidator.MAX_FUTURE_MS);
      if (!plausibility.filterEvents(events, stageResults)) {
        for (int index = 0; index < events.getCount(); index++) {
          implausibleEvents.set(start + index, stageResults[index] == IMPLAUSIBLE);
        }
      }
    }
  }

  private boolean isSourceType(int typeIndex) {
    return typeIndex < validators.length && validators[typeIndex] != null;
  }

  /** Fills {@link #events} and {@link #stageResults}, and returns whether every event is valid. */
  private boolean decodeStage(
      EventBatchReader reader, int start, boolean validByHeaders, long wallClockMs) {
    int typeIndex = reader.getTypeIndex();
    reader.decodeEvents(start, Math.min(reader.getCount(), start + STAGE_EVENT_COUNT), events);
    events.padFields(
        Objects.requireNonNull(graph.types.getSchema(typeIndex).events()).fields().size());
    if (validByHeaders) {
      Arrays.fill(stageResults, SAVED);
      return true;
    }
    return validators[typeIndex].validateBatch(events, wallClockMs, stageResults);
  }

  /** Applies the body of an {@link EntryType#EVENTS} entry. */
  void applyBatch(EntryType type, WireReader input, long version) {
    String feedName = input.readString();
    boolean backfill = type != EntryType.EVENTS_V1 && input.readBoolean();
    BitSet implausibleEvents = type == EntryType.EVENTS_V1 ? NO_EVENTS : readEventSet(input);
    batch.openBatch(input.readBuffer(input.getRemaining()));
    eventCount = batch.getCount();
    totalEventCount += eventCount;
    if (eventCount > results.length) {
      results = new byte[2 * Integer.highestOneBit(eventCount)];
    }
    applyOpenBatch(type, feedName, backfill, implausibleEvents, version);
    batch.closeBatch();
  }

  private void applyOpenBatch(
      EntryType type, String feedName, boolean backfill, BitSet implausibleEvents, long version) {
    int typeIndex = batch.getTypeIndex();
    if (!isSourceType(typeIndex)) {
      refuseBatch(EventResult.UNKNOWN_SOURCE);
      return;
    }
    boolean legacy = type == EntryType.EVENTS_V1;
    Feed feed = null;
    if (!feedName.isEmpty()) {
      feed =
          legacy
              ? graph.getFeeds().findOrAddFeed(feedName)
              : graph.statuses.admitFeed(feedName, version);
      if (feed == null) {
        refuseBatch(EventResult.OVERLOADED);
        return;
      }
    }
    int feedId = feed == null ? FeedTable.NO_FEED : feed.getId();
    boolean valid = validators[typeIndex].acceptsByHeaders(batch);
    allSaved = true;
    // The reference removes a new feed again if it does not become the feed of any source.
    graph.getFeeds().addReferences(feedId, 1);
    updater.startBatch(SourceStatuses.createActiveStatus(feed), version, backfill, legacy);
    for (int start = 0; start < eventCount; start += STAGE_EVENT_COUNT) {
      int count = Math.min(eventCount - start, STAGE_EVENT_COUNT);
      boolean allValid = decodeStage(batch, start, valid, graph.getWallClockMs());
      for (int index = implausibleEvents.nextSetBit(start);
          index >= 0 && index < start + count;
          index = implausibleEvents.nextSetBit(index + 1)) {
        stageResults[index - start] = IMPLAUSIBLE;
        allValid = false;
      }
      allSaved &= updater.applyEvents(events, stageResults, allValid) && allValid;
      System.arraycopy(stageResults, 0, results, start, count);
    }
    graph.getFeeds().addReferences(feedId, -1);
  }

  private static BitSet readEventSet(WireReader input) {
    int length = input.readVarInt();
    return length == 0 ? NO_EVENTS : BitSet.valueOf(input.readRaw(length));
  }

  private void refuseBatch(EventResult result) {
    allSaved = false;
    Arrays.fill(results, 0, eventCount, (byte) result.ordinal());
  }
}
