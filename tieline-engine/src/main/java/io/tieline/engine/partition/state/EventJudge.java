package io.tieline.engine.partition.state;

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
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives verdicts to the events that one owner is about to log. A verdict accounts for every event
 * that this owner has proposed before it, and the graph must have every earlier owner's entries.
 */
public final class EventJudge {
  private final ActorGraph graph;
  private final SourceTable sources;
  private final ProposedEvents proposed;
  private final PlausibilityFilter plausibility;
  private final BitSet implausibleEvents = new BitSet();
  private final List<UndecidedEvents> undecided = new ArrayList<>();

  // The batch.
  private int typeIndex;
  private int fieldCount;
  private boolean backfill;
  private boolean allowsRestarts;

  /** {@code removalListener} runs when a source is removed. */
  public EventJudge(ActorGraph graph, Runnable removalListener) {
    this.graph = graph;
    sources = graph.getSources();
    plausibility = new PlausibilityFilter(graph);
    int maxFieldCount =
        IntStream.range(0, graph.types.getCount())
            .filter(graph::isSourceType)
            .map(graph.types::getEventFieldCount)
            .max()
            .orElse(0);
    proposed = new ProposedEvents(sources.identities, maxFieldCount);
    sources.removalListener =
        handle -> {
          proposed.unloadSource(handle);
          removalListener.run();
        };
  }

  public void close() {
    sources.removalListener = handle -> {};
  }

  public ProposedEvents getProposedEvents() {
    return proposed;
  }

  /**
   * Sets the {@link Verdict} code of each event, and returns the undecided ones. The caller must
   * log the batch if any event is saved.
   */
  public List<UndecidedEvents> judgeBatch(
      EventBatchReader batch, boolean backfill, long wallClockMs, byte[] codes) {
    EventValidator validator = graph.getEventApplier().findValidator(batch.getTypeIndex());
    if (validator == null) {
      // Each replica refuses such a batch.
      Arrays.fill(codes, 0, batch.getCount(), Verdict.INVALID_FIELD.getCode());
      return List.of();
    }
    this.backfill = backfill;
    typeIndex = batch.getTypeIndex();
    fieldCount = graph.types.getEventFieldCount(typeIndex);
    allowsRestarts = graph.types.getSourceType(typeIndex).allowsRestarts();
    implausibleEvents.clear();
    plausibility.filterBatch(batch, validator, implausibleEvents);
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    long unprovenColumns = validator.findUnprovenColumns(batch);
    buffers.stage.openBatch(batch);
    for (int start = 0; start < batch.getCount(); start += EventStage.CAPACITY) {
      buffers.decodeStage(start, fieldCount);
      validator.validateStage(buffers.stage, unprovenColumns, wallClockMs, buffers.stageCodes);
      judgeStage(buffers.stage, buffers.stageCodes, start, codes);
    }
    List<UndecidedEvents> result = List.copyOf(undecided);
    undecided.clear();
    return result;
  }

  private void judgeStage(EventStage stage, byte[] validations, int start, byte[] codes) {
    int count = stage.getCount();
    proposed.prefetchSources(stage.values, count);
    long position = proposed.appendStage(stage.values, count, fieldCount);
    for (int index = 0; index < count; index++) {
      Verdict verdict =
          implausibleEvents.get(start + index)
              ? Verdict.IMPLAUSIBLE_VALUE
              : Verdict.fromValidation(validations[index]);
      codes[start + index] = judgeEvent(stage, index, position + index, verdict).getCode();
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
        proposed.isCertainlyNew(handle, generation, sequence, timestampMs, allowsRestarts);
    Verdict verdict =
        aboveMarks
            ? Verdict.NEW
            : proposed.judgeByGaps(
                handle, generation, sequence, timestampMs, graph.getSettings().silentAfterMs());
    if (verdict == Verdict.UNDECIDED) {
      if (undecided.isEmpty() || undecided.getLast().isFull()) {
        undecided.add(new UndecidedEvents(typeIndex, fieldCount, backfill, allowsRestarts));
      }
      long series = sources.getHistory().getSeries(handle);
      undecided.getLast().addEvent(stage, index, series, position, verdictIfNew);
      if (!backfill && sources.identities.mayRestartAtOldKey(handle, sequence, timestampMs)) {
        undecided.getLast().getLookup().searchAllKeysOf(series);
      }
      return Verdict.UNDECIDED;
    }
    if (verdictIfNew != Verdict.NEW) {
      return verdictIfNew;
    }
    proposed.saveEvent(handle, position, aboveMarks || !backfill ? position : 0);
    return verdict;
  }

  /** Returns null once the source is loaded, and otherwise the verdict of its events. */
  private @Nullable Verdict loadSource(long handle) {
    Verdict refusal = sources.findRefusal(handle, typeIndex);
    return refusal != null || proposed.loadSource((int) handle, typeIndex, sources.getCount())
        ? refusal
        : Verdict.MOVED;
  }

  /**
   * Returns the verdicts of {@code events}, whose look-up covers every applied event. The caller
   * must at once pass the saved ones to {@link #recordLoggedEvents}.
   */
  public Verdict[] judgeUndecidedEvents(UndecidedEvents events, long wallClockMs) {
    VerdictRules rules =
        new VerdictRules(
            events,
            sources.identities,
            sources.getFormerEvents(),
            graph.types.getSourceType(events.getTypeIndex()).allowsRestarts(),
            wallClockMs,
            sources.getHistory().getCatalog().retainedFromMs(),
            graph.getSettings().silentAfterMs());
    Verdict[] verdicts = new Verdict[events.getCount()];
    IntHashSet visitedHandles = new IntHashSet();
    for (int index = 0; index < verdicts.length; index++) {
      Cursor event = events.getEvent(index);
      int handle = event.getHandle();
      Verdict refusal = sources.findRefusal(handle, events.getTypeIndex());
      if (refusal != null || sources.getHistory().getSeries(handle) != event.getSeries()) {
        verdicts[index] = refusal != null ? refusal : Verdict.MOVED;
        continue;
      }
      if (visitedHandles.add(handle)) {
        proposed.addToLookup(handle, event.getSeries(), events.getLookup());
      }
      verdicts[index] = rules.judgeEvent(event);
      if (verdicts[index].isSaved()) {
        event.addToLookup();
        if (verdicts[index] != Verdict.STORED_ONLY
            && proposed.isOvertaken(handle, event.getArrivalPosition())) {
          verdicts[index] = Verdict.OVERTAKEN;
        }
      }
    }
    return verdicts;
  }

  /** Records the saved ones of {@code events}, which {@code batch} encodes, as proposed. */
  public void recordLoggedEvents(
      EventBatchReader batch, List<Cursor> events, byte[] codes, boolean backfill) {
    ApplyBuffers buffers = ApplyBuffers.getInstance();
    int batchFieldCount = graph.types.getEventFieldCount(batch.getTypeIndex());
    buffers.stage.openBatch(batch);
    long position = proposed.getEndPosition();
    for (int start = 0; start < batch.getCount(); start += EventStage.CAPACITY) {
      buffers.decodeStage(start, batchFieldCount);
      proposed.appendStage(buffers.stage.values, buffers.stage.getCount(), batchFieldCount);
    }
    for (int index = 0; index < events.size(); index++) {
      if (Verdict.fromCode(codes[index]).isSaved()) {
        // Backfill below the marks overtakes nothing.
        Cursor event = events.get(index);
        proposed.saveEvent(
            event.getHandle(), position + index, backfill ? 0 : event.getArrivalPosition());
      }
    }
  }
}
