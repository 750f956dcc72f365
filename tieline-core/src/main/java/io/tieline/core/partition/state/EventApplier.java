package io.tieline.core.partition.state;

import static io.tieline.core.partition.state.SourceTable.STATUS_MASK;

import io.tieline.api.Event;
import io.tieline.api.EventSchema;
import io.tieline.api.SourceType;
import io.tieline.core.partition.state.FeedTable.Feed;
import io.tieline.core.sequence.SequenceOutcome;
import io.tieline.protocol.ingest.EventBatchCodec;
import io.tieline.protocol.ingest.EventColumns;
import io.tieline.protocol.ingest.EventResult;
import io.tieline.protocol.ingest.EventValidator;
import io.tieline.protocol.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Applies batches of events to the sources. This is the hot path of every replica. */
public final class EventApplier {
  /** The rows of this many events fit in the first-level cache. */
  private static final int STAGE_EVENT_COUNT = 64;

  private final ActorGraph graph;
  private final SourceTable sources;
  private final SourceCursor source;
  private final EventValidator[] validators;
  private final EventColumns events;
  private final EventCursor event = new EventCursor();
  private final byte[] results = new byte[EventBatchCodec.MAX_EVENT_COUNT];
  private boolean allSaved;
  private int eventCount;
  private long totalEventCount;

  EventApplier(ActorGraph graph, EventColumns events) {
    this.graph = graph;
    this.events = events;
    sources = graph.getSources();
    source = new SourceCursor(sources, graph.types);
    validators = new EventValidator[graph.types.getCount()];
    for (int typeIndex = 0; typeIndex < validators.length; typeIndex++) {
      EventSchema schema = graph.types.getSchema(typeIndex).events();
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
  void applyBatch(WireReader input, long version) {
    String feedName = input.readString();
    EventBatchCodec.decode(input.getArray(), input.getPosition(), input.getRemaining(), events);
    eventCount = events.getCount();
    totalEventCount += eventCount;
    int typeIndex = events.getTypeIndex();
    if (typeIndex >= validators.length || validators[typeIndex] == null) {
      refuseBatch(EventResult.UNKNOWN_SOURCE);
      return;
    }
    Feed feed = feedName.isEmpty() ? null : graph.getFeeds().findOrAddFeed(feedName);
    if (feed == null && !feedName.isEmpty()) {
      refuseBatch(EventResult.OVERLOADED);
      return;
    }
    int feedId = feed == null ? FeedTable.NO_FEED : feed.getId();
    allSaved = validators[typeIndex].validateBatch(events, graph.getWallClockMs(), results);
    // The reference removes a new feed again if it does not become the feed of any source.
    graph.getFeeds().addReferences(feedId, 1);
    long status = SourceStatuses.createActiveStatus(feed);
    for (int start = 0; start < eventCount; start += STAGE_EVENT_COUNT) {
      int end = Math.min(eventCount, start + STAGE_EVENT_COUNT);
      checkHandlesAndLoadRows(typeIndex, start, end);
      applyEvents(graph.types.getSourceType(typeIndex), start, end, status, version);
    }
    graph.getFeeds().addReferences(feedId, -1);
  }

  private void refuseBatch(EventResult result) {
    allSaved = false;
    Arrays.fill(results, 0, eventCount, (byte) result.ordinal());
  }

  /** Refuses the events whose handles are invalid, and loads the rows of the others. */
  private void checkHandlesAndLoadRows(int typeIndex, int start, int end) {
    long[] handles = events.getHandles();
    sources.loadRows(handles, start, end);
    for (int index = start; index < end; index++) {
      long handle = handles[index];
      if (results[index] == 0
          && (handle < 0
              || handle >= sources.getCount()
              || !sources.acceptsEvents((int) handle, typeIndex))) {
        setResult(index, EventResult.MOVED);
      }
    }
    if (graph.evaluator.isSuspended()) {
      return;
    }
    int loadedView = -1;
    for (int index = start; index < end; index++) {
      int view =
          results[index] == 0
              ? SourceTable.extractView(sources.getMetadata((int) handles[index]))
              : loadedView;
      if (view != loadedView) {
        graph.getViews().loadView(view);
        loadedView = view;
      }
    }
  }

  private void applyEvents(SourceType type, int start, int end, long status, long version) {
    long[] handles = events.getHandles();
    for (int index = start; index < end; index++) {
      if (results[index] == 0) {
        EventResult result = applyEvent(type, index, (int) handles[index], status, version);
        if (result != EventResult.SAVED) {
          setResult(index, result);
        }
      }
    }
  }

  private void setResult(int index, EventResult result) {
    results[index] = (byte) result.ordinal();
    allSaved = false;
  }

  private EventResult applyEvent(
      SourceType type, int index, int handle, long status, long version) {
    long[] rows = sources.rows;
    int offset = handle * sources.stride;
    event.index = index;
    SequenceOutcome outcome =
        sources.sequences.recordEvent(
            rows,
            offset + SourceTable.SEQUENCE_STATE,
            handle,
            event.getGeneration(),
            event.getSequence(),
            event.getTimestampMs());
    if (outcome != SequenceOutcome.NEWEST && outcome != SequenceOutcome.LATE) {
      return outcome.getResult();
    }
    long metadata = rows[offset + SourceTable.METADATA];
    int view = SourceTable.extractView(metadata);
    graph.evaluator.startSourceChange(view, source.moveTo(handle), version);
    if (outcome == SequenceOutcome.NEWEST) {
      rows[offset + SourceTable.ACTIVITY_MS] = graph.getTimeMs();
      if ((metadata & STATUS_MASK) != status) {
        graph.statuses.setStatus(handle, status);
      }
      type.applyEvent(event, source);
    } else {
      type.applyLateEvent(event, source);
    }
    rows[offset + SourceTable.VERSION] = version;
    graph.evaluator.finishSourceChange(source);
    graph.observer.onSourceChanged(handle);
    return EventResult.SAVED;
  }

  /** A flyweight that shows one event of the batch to the application. */
  private final class EventCursor implements Event {
    private int index;

    @Override
    public long getGeneration() {
      return events.getGenerations()[index];
    }

    @Override
    public long getSequence() {
      return events.getSequences()[index];
    }

    @Override
    public long getTimestampMs() {
      return events.getTimestampsMs()[index];
    }

    @Override
    public long get(int field) {
      return events.getField(field)[index];
    }
  }
}
