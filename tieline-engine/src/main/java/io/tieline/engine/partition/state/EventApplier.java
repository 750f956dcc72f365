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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches of events. This is the hot path of every replica. A batch goes in stages through
 * short loops: decode, validate, and {@link SourceUpdater}.
 */
public final class EventApplier {
  /** The decoded columns of this many events fit in the first-level cache. */
  static final int STAGE_EVENT_COUNT = 256;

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

  /** Applies the body of an {@link EntryType#EVENTS} entry. */
  void applyBatch(EntryType type, WireReader input, long version) {
    String feedName = input.readString();
    boolean backfill = type != EntryType.EVENTS_V1 && input.readBoolean();
    batch.openBatch(input.getArray(), input.getPosition(), input.getRemaining());
    eventCount = batch.getCount();
    totalEventCount += eventCount;
    if (eventCount > results.length) {
      results = new byte[2 * Integer.highestOneBit(eventCount)];
    }
    applyOpenBatch(type, feedName, backfill, version);
    batch.closeBatch();
  }

  private void applyOpenBatch(EntryType type, String feedName, boolean backfill, long version) {
    int typeIndex = batch.getTypeIndex();
    if (typeIndex >= validators.length || validators[typeIndex] == null) {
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
    int fieldCount =
        Objects.requireNonNull(graph.types.getSchema(typeIndex).events()).fields().size();
    EventValidator validator = validators[typeIndex];
    boolean valid = validator.acceptsByHeaders(batch);
    allSaved = true;
    // The reference removes a new feed again if it does not become the feed of any source.
    graph.getFeeds().addReferences(feedId, 1);
    updater.startBatch(SourceStatuses.createActiveStatus(feed), version, backfill, legacy);
    for (int start = 0; start < eventCount; start += STAGE_EVENT_COUNT) {
      int count = Math.min(eventCount - start, STAGE_EVENT_COUNT);
      batch.decodeEvents(start, start + count, events);
      events.padFields(fieldCount);
      if (valid) {
        Arrays.fill(stageResults, SAVED);
      } else {
        allSaved &= validator.validateBatch(events, graph.getWallClockMs(), stageResults);
      }
      if (!legacy) {
        allSaved &= plausibility.filterEvents(events, stageResults);
      }
      allSaved &= updater.applyEvents(events, stageResults);
      System.arraycopy(stageResults, 0, results, start, count);
    }
    graph.getFeeds().addReferences(feedId, -1);
  }

  private void refuseBatch(EventResult result) {
    allSaved = false;
    Arrays.fill(results, 0, eventCount, (byte) result.ordinal());
  }
}
