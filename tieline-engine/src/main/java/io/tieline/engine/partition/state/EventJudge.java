package io.tieline.engine.partition.state;

import io.tieline.engine.history.SeriesGap;
import io.tieline.engine.identity.EventChain;
import io.tieline.engine.identity.ProposedEvents;
import io.tieline.engine.identity.UndecidedEvents;
import io.tieline.engine.identity.UndecidedEvents.Cursor;
import io.tieline.engine.identity.Verdict;
import io.tieline.engine.identity.VerdictRules;
import io.tieline.protocol.ingest.EventBatchReader;
import io.tieline.protocol.ingest.EventStage;
import io.tieline.protocol.ingest.EventValidator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives verdicts to the events that one owner is about to log. A verdict accounts for every event
 * that this owner has proposed before it, and the graph must have every earlier owner's entries.
 */
public final class EventJudge {
  /** Learns which event of the {@link EventChain} has made an event of the batch a duplicate. */
  public interface DuplicateListener {
    void onDuplicate(int batchIndex, long originalPosition);
  }

  private final SourceTable sources;
  private final EventChain chain;
  private final ProposedEvents proposed;
  private final PlausibilityFilter plausibility;
  private final BitSet implausibleEvents = new BitSet();
  private final List<UndecidedEvents> undecided = new ArrayList<>();
  private final WaitingEvents waitingEvents = new WaitingEvents();
  private final FoundDuplicates foundDuplicates = new FoundDuplicates();
  private ActorGraph graph;

  // The batch.
  private int typeIndex;
  private int fieldCount;
  private boolean backfill;
  private boolean allowsRestarts;
  private long wallClockMs;
  private DuplicateListener duplicateListener = (_, _) -> {};

  public EventJudge(ActorGraph graph, EventChain chain) {
    this.chain = chain;
    this.graph = graph;
    sources = graph.getSources();
    plausibility = new PlausibilityFilter(graph);
    proposed = new ProposedEvents(sources.identities, chain);
    sources.removalListener = proposed::unloadSource;
  }

  /** Follows an edit that has replaced the views, and kept the sources. */
  public void setGraph(ActorGraph edited) {
    graph = edited;
    plausibility.graph = edited;
  }

  public void close() {
    sources.removalListener = handle -> {};
  }

  /**
   * Sets the {@link Verdict} code of each event, and returns the undecided ones. The batch must be
   * the chain's last, and the caller must log it if any event is saved.
   */
  public List<UndecidedEvents> judgeBatch(
      EventBatchReader batch,
      boolean backfill,
      long wallClockMs,
      byte[] codes,
      DuplicateListener duplicateListener) {
    EventValidator validator = graph.getEventApplier().findValidator(batch.getTypeIndex());
    if (validator == null) {
      // Each replica refuses such a batch.
      Arrays.fill(codes, 0, batch.getCount(), Verdict.INVALID_FIELD.getCode());
      return List.of();
    }
    this.duplicateListener = duplicateListener;
    this.backfill = backfill;
    this.wallClockMs = wallClockMs;
    typeIndex = batch.getTypeIndex();
    fieldCount = graph.types.getEventFieldCount(typeIndex);
    allowsRestarts = graph.types.getSourceType(typeIndex).allowsRestarts();
    foundDuplicates.removeExpiredEvents(wallClockMs);
    implausibleEvents.clear();
    plausibility.filterBatch(batch, validator, implausibleEvents);
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    long unprovenColumns = validator.findUnprovenColumns(batch);
    buffers.stage.openBatch(batch);
    for (int start = 0; start < batch.getCount(); start += EventStage.CAPACITY) {
      buffers.stage.selectEvents(start, EventStage.CAPACITY);
      buffers.stage.decodeColumns(EventStage.HANDLES, EventStage.MEASURED_TIMES);
      boolean valid =
          validator.validateStage(buffers.stage, unprovenColumns, wallClockMs, buffers.stageCodes);
      judgeStage(
          buffers.stage, valid && implausibleEvents.isEmpty(), buffers.stageCodes, start, codes);
    }
    List<UndecidedEvents> result = List.copyOf(undecided);
    undecided.clear();
    return result;
  }

  private void judgeStage(
      EventStage stage, boolean allValid, byte[] validations, int start, byte[] codes) {
    int count = stage.getCount();
    long position = chain.getBatchPosition() + start;
    Arrays.fill(codes, start, start + count, Verdict.NEW.getCode());
    proposed.prefetchSources(stage.values, count);
    for (int index = 0; index < count; index++) {
      if (allValid) {
        index = proposed.saveCommonEvents(stage.values, index, count, typeIndex, position);
      }
      if (index < count) {
        Verdict verdict =
            implausibleEvents.get(start + index)
                ? Verdict.IMPLAUSIBLE_VALUE
                : Verdict.fromValidation(validations[index]);
        codes[start + index] = judgeEvent(stage, index, position + index, verdict).getCode();
      }
    }
  }

  private Verdict judgeEvent(EventStage stage, int index, long position, Verdict verdictIfNew) {
    long[] values = stage.values;
    if (verdictIfNew == Verdict.INVALID_FIELD) {
      return verdictIfNew;
    }
    if (!proposed.isLoaded(values[EventStage.HANDLES + index], typeIndex)) {
      Verdict refusal = loadSource(values[EventStage.HANDLES + index]);
      if (refusal != null) {
        return refusal;
      }
    }
    int handle = (int) values[EventStage.HANDLES + index];
    long generation = values[EventStage.GENERATIONS + index];
    long sequence = values[EventStage.SEQUENCES + index];
    long timestampMs = values[EventStage.TIMESTAMPS + index];
    boolean aboveMarks =
        proposed
            .openSource(handle)
            .isCertainlyNew(generation, sequence, timestampMs, allowsRestarts);
    Verdict verdict =
        aboveMarks
            ? Verdict.NEW
            : proposed.judgeBelowMarks(
                stage,
                index,
                sources.getHistory().getSeries(handle),
                fieldCount,
                graph.getSettings().silentAfterMs());
    if (verdict == Verdict.DUPLICATE) {
      duplicateListener.onDuplicate(stage.getBatchIndex(index), proposed.getOriginalPosition());
    } else if (verdict == Verdict.UNDECIDED) {
      long series = sources.getHistory().getSeries(handle);
      if (foundDuplicates.containsEvent(series, stage, index, fieldCount)) {
        return Verdict.DUPLICATE;
      }
      if (undecided.isEmpty() || undecided.getLast().isFull()) {
        undecided.add(new UndecidedEvents(typeIndex, fieldCount, backfill, allowsRestarts));
      }
      undecided.getLast().addEvent(stage, index, series, position, verdictIfNew);
      if (!backfill && sources.identities.mayRestartAtOldKey(handle, sequence, timestampMs)) {
        undecided.getLast().getLookup().searchAllKeysOf(series);
      }
      if (proposed.needsGapSearch(wallClockMs) && !sources.getFormerEvents().hasSource(handle)) {
        undecided.getLast().getLookup().seekGap(series);
      }
    }
    if (!verdict.isSaved() || verdictIfNew != Verdict.NEW) {
      return verdict.isSaved() ? verdictIfNew : verdict;
    }
    proposed.saveEvent(
        generation,
        sequence,
        timestampMs,
        position,
        aboveMarks || !backfill ? position : 0,
        wallClockMs);
    return verdict;
  }

  /** Returns null once the source is loaded, and otherwise the verdict of its events. */
  private @Nullable Verdict loadSource(long handle) {
    Verdict refusal = sources.findRefusal(handle, typeIndex);
    return refusal != null
            || proposed.loadSource((int) handle, typeIndex, sources.getCount(), wallClockMs)
        ? refusal
        : Verdict.MOVED;
  }

  /**
   * Returns the verdicts of {@code events}, whose look-up is complete. The caller must at once add
   * those that have an effect to the chain, in order, and call {@link #recordLoggedEvents}.
   */
  public Verdict[] judgeUndecidedEvents(UndecidedEvents events, long wallClockMs) {
    VerdictRules rules =
        new VerdictRules(
            events,
            sources.identities,
            sources.getFormerEvents(),
            graph.types.getSourceType(events.getTypeIndex()).allowsRestarts(),
            wallClockMs,
            sources.getHistory().getRetainedFromMs(),
            graph.getSettings().silentAfterMs());
    Verdict[] verdicts = new Verdict[events.getCount()];
    IntHashSet visitedHandles = new IntHashSet();
    long nextPosition = chain.getEndPosition();
    for (int index = 0; index < verdicts.length; index++) {
      Cursor event = events.getEvent(index);
      int handle = event.getHandle();
      Verdict refusal = sources.findRefusal(handle, events.getTypeIndex());
      if (refusal != null || sources.getHistory().getSeries(handle) != event.getSeries()) {
        verdicts[index] = refusal != null ? refusal : Verdict.MOVED;
        continue;
      }
      proposed.openSource(handle);
      if (visitedHandles.add(handle)) {
        proposed.addToLookup(events.getFirstUnsearchedPosition(), events.getLookup());
        SeriesGap gap = events.getLookup().findGap(event.getSeries());
        if (gap != null) {
          proposed.recordGapSearch(gap, wallClockMs);
        }
      }
      verdicts[index] = rules.judgeEvent(event);
      if (verdicts[index] == Verdict.REBOOT_IN_LOST_RANGE && !waitingEvents.addEvent(event)) {
        verdicts[index] = Verdict.IN_LOST_RANGE;
      }
      if (verdicts[index].isSaved()) {
        event.addToLookup(nextPosition);
        if (verdicts[index] != Verdict.STORED_ONLY
            && proposed.isOvertaken(event.getArrivalPosition())) {
          verdicts[index] = Verdict.OVERTAKEN;
        }
      }
      nextPosition += verdicts[index].hasEffect() ? 1 : 0;
    }
    return verdicts;
  }

  /** Spares the resends of the stored ones of {@code events} another look-up. */
  public void cacheDuplicates(UndecidedEvents events, long wallClockMs) {
    for (int index = 0; index < events.getCount(); index++) {
      Cursor event = events.getEvent(index);
      if (event.hasStoredOriginal()) {
        foundDuplicates.addEvent(event, events.getFieldCount(), wallClockMs);
      }
    }
  }

  /** Records the saved ones of {@code events}, which are the chain's last batch, as proposed. */
  public void recordLoggedEvents(
      List<Cursor> events, byte[] codes, boolean backfill, long wallClockMs) {
    long position = chain.getBatchPosition();
    for (int index = 0; index < events.size(); index++) {
      if (Verdict.fromCode(codes[index]).isSaved()) {
        // Backfill below the marks overtakes nothing.
        Cursor event = events.get(index);
        proposed
            .openSource(event.getHandle())
            .saveEvent(
                event.getGeneration(),
                event.getOptionalSequence(),
                event.getTimestampMs(),
                position + index,
                backfill ? 0 : event.getArrivalPosition(),
                wallClockMs);
      }
    }
  }
}
