package io.tieline.engine.recording;

import io.tieline.api.ActorAddress;
import io.tieline.engine.recording.EventBatch.Period;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.event.EventValues;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import io.tieline.store.CatalogEdit;
import io.tieline.store.Rows;
import io.tieline.store.Segment;
import io.tieline.store.SegmentCatalog;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a partition's events and samples.
 *
 * <p>Invariant: the events of each actor and condition alternate between start and end. An event is
 * appended only by the transition that changes the recorded state, a frozen actor is exported only
 * after its last transition, and its state moves with it. Any owner can therefore log the
 * differences between the graph and this state, without knowing what its predecessors have done.
 */
public final class Recording {
  private static final ViewPeriods NO_VIEW_PERIODS = new ViewPeriods();
  private static final SourcePeriods NO_SOURCE_PERIODS = new SourcePeriods();

  /** An idle owner logs the time once a second, so a shorter step proves no gap. */
  private static final long MIN_GAP_MS = 2_000;

  // The parts of an exported source, other than its periods. No condition has such a name.
  private static final String GAP_TAG = "";
  private static final String END_TAG = "#end";
  private static final String LOSS_TAG = "#loss";
  private static final String FREEZE_TAG = "#freeze";
  private static final String PARENTS_TAG = "#parents";

  /** What follows the type of a log entry. Ordinals are logged. */
  private enum Body {
    TRANSITIONS_V4,
    SAMPLES,
    TRANSITIONS
  }

  /** What the transitions need from the graph. */
  public interface Actors {
    /** Returns whether the partition has the actor of {@code transition}. */
    boolean hasActor(Transition transition);

    /** Returns whether it has that actor, and has frozen it for a move. */
    boolean isFrozen(Transition transition);

    ActorAddress getSourceAddress(int handle);

    int getSourceCount();

    /** Returns the time of the last applied event. */
    long getWallClockMs();

    /** Returns the owner time at that event. */
    long getTimeMs();
  }

  private final RecordStream events = new RecordStream(Segment.Kind.EVENTS);
  private final RecordStream samples = new RecordStream(Segment.Kind.SAMPLES);
  private final SortedMap<String, SourcePeriods> sourcePeriods = new TreeMap<>();
  private final Map<ActorAddress, ViewPeriods> viewPeriods = new LinkedHashMap<>();
  private final EventBatch batch = new EventBatch();
  private final FeedLosses feedLosses = new FeedLosses();
  private final SourceFreezes freezes = new SourceFreezes();
  private final FormerLinks formerLinks = new FormerLinks();
  private CaptureQueue captures = new CaptureQueue();

  /** Changes whenever events may have been lost, so that their numbers may be used again. */
  private int lineage;

  private long lineageStartNumber;
  private long lastRecordedMs;
  private long lastGapStartMs;
  private long lastGapEndMs;

  /** Whether the ends of periods are kept, as they are from the first entry of format 5 on. */
  private boolean keepsEnds;

  /**
   * @param position the captures up to it are in {@code transitions}, or need none
   * @param overflowMs since when the captures after it have been dropped; 0 if they have not
   */
  public static WireWriter encodeTransitions(
      WireWriter output,
      long nowMs,
      CaptureQueue.Position position,
      long overflowMs,
      List<Transition> transitions) {
    position.write(startBody(output, Body.TRANSITIONS, nowMs)).writeVarLong(overflowMs);
    for (int index = 0; index < transitions.size(); index++) {
      transitions.get(index).write(index == 0 ? null : transitions.get(index - 1), output);
    }
    return output;
  }

  /** {@code rows} has {@code rowCount} rows of {@link RecordStream#writeRow}, in order. */
  public static WireWriter encodeSamples(
      WireWriter output, long nowMs, int rowCount, WireWriter rows) {
    return startBody(output, Body.SAMPLES, nowMs).writeVarLong(rowCount).writeRaw(rows.toBuffer());
  }

  private static WireWriter startBody(WireWriter output, Body body, long nowMs) {
    return output.writeVarLong(body.ordinal()).writeVarLong(nowMs);
  }

  public RecordStream getEvents() {
    return events;
  }

  public RecordStream getSamples() {
    return samples;
  }

  public FeedLosses getFeedLosses() {
    return feedLosses;
  }

  public SourceFreezes getFreezes() {
    return freezes;
  }

  public FormerLinks getFormerLinks() {
    return formerLinks;
  }

  public CaptureQueue getCaptures() {
    return captures;
  }

  /** Continues the queue of {@code original}, of whose snapshot this is a copy. */
  public void takeCaptures(Recording original) {
    captures = original.captures;
  }

  /** Returns whether the source is in the condition once its captures are logged. */
  public boolean isCapturedInCondition(String condition, int handle) {
    return captures.containsSource(
        condition, handle, getSourcePeriods(condition).containsSource(handle));
  }

  public int getLineage() {
    return lineage;
  }

  /** Returns the number of the last event that this lineage shares with the former one. */
  public long getLineageStartNumber() {
    return lineageStartNumber;
  }

  /**
   * Returns the end of the last time in which sources of {@code view} could deliver nothing; 0 if
   * none.
   */
  public long getLastGapEndMs(ActorAddress view) {
    return Math.max(lastGapEndMs, getViewPeriods(view).inheritedGapEndMs);
  }

  /** Returns the start of the gap of {@link #getLastGapEndMs}; 0 if that is unknown. */
  public long getLastGapStartMs(ActorAddress view) {
    return getLastGapEndMs(view) == lastGapEndMs ? lastGapStartMs : 0;
  }

  /**
   * Records that a source which has arrived in {@code view} could deliver nothing until {@code
   * endMs}.
   */
  public void inheritGap(ActorAddress view, long endMs) {
    if (endMs > getLastGapEndMs(view)) {
      viewPeriods.computeIfAbsent(view, _ -> new ViewPeriods()).inheritedGapEndMs = endMs;
    }
  }

  public SourcePeriods getSourcePeriods(String condition) {
    return sourcePeriods.getOrDefault(condition, NO_SOURCE_PERIODS);
  }

  public ViewPeriods getViewPeriods(ActorAddress view) {
    return viewPeriods.getOrDefault(view, NO_VIEW_PERIODS);
  }

  public Map<ActorAddress, ViewPeriods> getAllViewPeriods() {
    return Collections.unmodifiableMap(viewPeriods);
  }

  /**
   * Appends an event. Call this only while an entry is applied, so that every replica does.
   *
   * @param value see {@link EventValues}
   */
  public void appendEvent(
      String type, @Nullable ActorAddress view, long unixMs, Map<String, Object> value) {
    batch.addEvent(type, "", view, null, unixMs, null, value);
    flushEvents(unixMs);
  }

  /** Applies what one of the {@code encode} methods has written. */
  public void applyEntry(WireReader input, Actors actors) {
    Body body = input.readEnum(Body.values());
    long nowMs = input.readVarLong();
    switch (body) {
      case TRANSITIONS_V4 -> applyTransitions(input, actors, false);
      case TRANSITIONS -> {
        keepsEnds = true;
        captures.removeCaptures(CaptureQueue.Position.read(input));
        long overflowMs = input.readVarLong();
        applyTransitions(input, actors, true);
        if (overflowMs != 0) {
          captures.endOverflow();
          recordGap(
              Math.max(overflowMs, lastGapEndMs), actors.getWallClockMs(), actors.getSourceCount());
        }
      }
      case SAMPLES -> {
        samples.appendBatch(input.readVarInt(), nowMs, input.readRaw(input.getRemaining()));
        // These entries are periodic, and much rarer than transitions in a storm.
        freezes.removeExpiredFreezes(actors.getTimeMs());
      }
    }
    flushEvents(nowMs);
  }

  private void applyTransitions(WireReader input, Actors actors, boolean acceptsFrozenActors) {
    for (Transition transition = null; input.hasRemaining(); ) {
      transition = Transition.read(transition, input);
      if (!actors.hasActor(transition) || (!acceptsFrozenActors && actors.isFrozen(transition))) {
        continue;
      }
      if (transition.concernsView()) {
        applyViewTransition(transition);
      } else {
        applySourceTransition(transition, actors.getSourceAddress(transition.argument()));
      }
    }
  }

  private void applySourceTransition(Transition transition, ActorAddress source) {
    SourcePeriods periods = findOrAddPeriods(transition.name());
    int handle = transition.argument();
    Transition.Kind kind = transition.kind();
    long unixMs = transition.unixMs();
    if (periods.containsSource(handle) == (kind == Transition.Kind.START)) {
      return;
    }
    if (kind == Transition.Kind.START) {
      periods.addSource(handle, unixMs);
      addEvent(transition, source, unixMs, null);
    } else if (kind == Transition.Kind.END) {
      long startMs = periods.getStartMs(handle);
      long endMs = Math.max(unixMs, startMs);
      addEvent(
          transition,
          source,
          endMs,
          new Period(startMs, periods.computeUnknownMs(handle, endMs), Rows.ABSENT));
      periods.removeSource(handle, keepsEnds ? endMs : 0);
    } else {
      periods.setUnknown(handle, kind == Transition.Kind.UNKNOWN, unixMs);
    }
  }

  private void applyViewTransition(Transition transition) {
    ActorAddress view = transition.view();
    ViewPeriods periods = viewPeriods.computeIfAbsent(view, _ -> new ViewPeriods());
    if (transition.kind() == Transition.Kind.UNREACHABLE_COUNT) {
      changeUnreachableCount(transition, periods);
    } else if (transition.kind() == Transition.Kind.END) {
      Long startMs = periods.startsMs.remove(transition.name());
      if (startMs != null) {
        if (keepsEnds) {
          periods.endsMs.put(transition.name(), Math.max(transition.unixMs(), startMs));
        }
        addEvent(
            transition,
            view,
            Math.max(transition.unixMs(), startMs),
            new Period(startMs, Rows.ABSENT, Rows.ABSENT));
      }
    } else if (periods.startsMs.putIfAbsent(transition.name(), transition.unixMs()) == null) {
      addEvent(transition, view, transition.unixMs(), null);
    }
  }

  private void changeUnreachableCount(Transition transition, ViewPeriods periods) {
    int count = transition.argument();
    int formerCount = periods.unreachableCount;
    if (count == formerCount) {
      return;
    }
    long unixMs = Math.max(transition.unixMs(), Math.max(periods.countChangeMs, lastGapEndMs));
    Map<String, Object> value = new LinkedHashMap<>(transition.value());
    value.put("unreachable_source_count", (long) count);
    if (!transition.name().isEmpty()) {
      value.put("feed", transition.name());
    }
    batch.addEvent(
        count > formerCount ? EventRows.FEED_LOST_TYPE : EventRows.FEED_RESTORED_TYPE,
        "",
        transition.view(),
        null,
        unixMs,
        formerCount == 0 ? null : new Period(periods.countChangeMs, Rows.ABSENT, formerCount),
        value);
    periods.unreachableCount = count;
    periods.countChangeMs = unixMs;
  }

  private void addEvent(
      Transition transition, ActorAddress actor, long unixMs, @Nullable Period period) {
    String suffix =
        transition.kind() == Transition.Kind.START ? EventRows.START_SUFFIX : EventRows.END_SUFFIX;
    ActorAddress parent = transition.argument() == Transition.NO_SOURCE ? null : transition.view();
    batch.addEvent(transition.name(), suffix, actor, parent, unixMs, period, transition.value());
  }

  /** Returns the recorded time of an event that is appended at {@code nowMs}. */
  public long computeRecordedMs(long nowMs) {
    return Math.max(lastRecordedMs, nowMs);
  }

  /** Appends the collected events. The recorded time never falls, so the rows are in order. */
  private void flushEvents(long nowMs) {
    if (batch.getCount() > 0) {
      lastRecordedMs = computeRecordedMs(nowMs);
      events.appendBatch(batch.getCount(), lastRecordedMs, batch.takeBytes(lineage));
    }
  }

  /** Returns whether a step of the owner time is so long that silence after it proves nothing. */
  public static boolean isGap(long stepMs, long silentAfterMs) {
    return stepMs > Math.max(MIN_GAP_MS, silentAfterMs / 2);
  }

  /** Records that the partition, with {@code sourceCount} sources, could receive nothing. */
  public void recordGap(long startMs, long endMs, int sourceCount) {
    if (startMs == 0 || sourceCount == 0) {
      return;
    }
    lastGapStartMs = keepsEnds ? startMs : 0;
    lastGapEndMs = Math.max(startMs, endMs);
    sourcePeriods.values().forEach(periods -> periods.addUnknownTime(lastGapEndMs - startMs));
    long unreachableCount =
        viewPeriods.values().stream().mapToLong(ViewPeriods::getUnreachableCount).sum();
    Period period = new Period(startMs, Rows.ABSENT, Math.max(0, sourceCount - unreachableCount));
    batch.addEvent(EventRows.GAP_TYPE, "", null, null, lastGapEndMs, period, Map.of());
    flushEvents(endMs);
  }

  /** Like {@link #recordGap}, for the part that follows the last gap, if there is one. */
  public void extendGap(long startMs, long endMs, int sourceCount) {
    if (endMs > lastGapEndMs) {
      recordGap(Math.max(startMs, lastGapEndMs), endMs, sourceCount);
    }
  }

  /** Call this when a version history starts that may lack entries of the former one. */
  public void startLineage(long historyId) {
    lineage = (int) (historyId >>> Integer.SIZE);
    lineageStartNumber = events.getLastNumber();
  }

  /** Follows an edit that is about to be applied to {@code catalog}. */
  public void applyEdit(SegmentCatalog catalog, CatalogEdit edit) {
    if (catalog.applyEdit(edit) != null) {
      events.applyEdit(catalog, edit);
      samples.applyEdit(catalog, edit);
    }
  }

  /** Makes the source's periods unknown from {@code unixMs} on, until a transition ends that. */
  public void startUnknownTime(int handle, long unixMs) {
    for (SourcePeriods periods : sourcePeriods.values()) {
      if (periods.containsSource(handle) && !periods.isUnknown(handle)) {
        periods.setUnknown(handle, true, unixMs);
      }
    }
  }

  /** Ends the conditions of a source that leaves the topology, with the next appended event. */
  public void endSource(int handle, ActorAddress source, ActorAddress view, long unixMs) {
    for (String name : sourcePeriods.keySet()) {
      applySourceTransition(
          new Transition(Transition.Kind.END, name, view, handle, unixMs, Map.of()), source);
    }
  }

  /** Like {@link #endSource}. */
  public void endView(ActorAddress view, long unixMs) {
    for (String name : List.copyOf(getViewPeriods(view).startsMs.keySet())) {
      applyViewTransition(
          new Transition(Transition.Kind.END, name, view, Transition.NO_SOURCE, unixMs, Map.of()));
    }
    applyViewTransition(
        new Transition(Transition.Kind.UNREACHABLE_COUNT, "", view, 0, unixMs, Map.of()));
  }

  /**
   * Returns the state that moves with a source.
   *
   * @param gapEndMs the end of a gap that may explain the source's silence; 0 without one
   * @param parents null to omit them, as format 4 does
   */
  public byte[] exportSource(int handle, long gapEndMs, FormerLinks.@Nullable MovedSource parents) {
    WireWriter output = new WireWriter(0);
    SourceFreezes.Freeze freeze = freezes.findFreeze(handle);
    if (freeze != null) {
      freeze.write(output.writeString(FREEZE_TAG));
    }
    if (gapEndMs != 0) {
      output.writeString(GAP_TAG).writeVarLong(gapEndMs);
    }
    if (feedLosses.getStartMs(handle) != 0) {
      output
          .writeString(LOSS_TAG)
          .writeVarLong(feedLosses.getStartMs(handle))
          .writeVarLong(feedLosses.getEndMs(handle));
    }
    if (parents != null) {
      parents.write(output.writeString(PARENTS_TAG));
    }
    sourcePeriods.forEach((name, periods) -> {
      if (periods.containsSource(handle)) {
        periods.writeSource(handle, 0, output.writeString(name));
      } else if (periods.getChangeMs(handle) != 0) {
        output.writeString(END_TAG).writeString(name).writeVarLong(periods.getChangeMs(handle));
      }
    });
    return output.toByteArray();
  }

  /**
   * Replaces the state of a source by a result of {@link #exportSource}. Call it after {@link
   * #importView}.
   *
   * @return whether the state names a parent other than {@code view}
   */
  public boolean importSource(
      int handle, ActorAddress source, ActorAddress view, byte[] state, long nowMs) {
    long key = EventRows.computeKey(source.toString());
    sourcePeriods.values().forEach(periods -> periods.removeSource(handle, 0));
    feedLosses.setLoss(handle, 0, 0);
    importFreeze(handle, state);
    formerLinks.removeSource(key);
    boolean changesParent = false;
    for (WireReader input = new WireReader(state); input.hasRemaining(); ) {
      String name = input.readString();
      switch (name) {
        case GAP_TAG -> inheritGap(view, input.readVarLong());
        case LOSS_TAG -> feedLosses.setLoss(handle, input.readVarLong(), input.readVarLong());
        case FREEZE_TAG -> SourceFreezes.Freeze.read(input);
        case END_TAG ->
            findOrAddPeriods(input.readString()).removeSource(handle, input.readVarLong());
        case PARENTS_TAG -> {
          FormerLinks.MovedSource parents = FormerLinks.MovedSource.read(key, input);
          long parentKey = EventRows.computeKey(view.toString());
          changesParent = parents.parentKey() != parentKey;
          formerLinks.putSource(parents.withParent(parentKey, nowMs));
        }
        default -> findOrAddPeriods(name).readSource(handle, 0, input);
      }
    }
    return changesParent;
  }

  /** The first part of {@link #importSource}, on which the source's status depends. */
  public void importFreeze(int handle, byte[] state) {
    WireReader input = new WireReader(state);
    boolean frozen = input.hasRemaining() && input.readString().equals(FREEZE_TAG);
    freezes.setFreeze(handle, frozen ? SourceFreezes.Freeze.read(input).withImported(true) : null);
  }

  private SourcePeriods findOrAddPeriods(String condition) {
    return sourcePeriods.computeIfAbsent(condition, _ -> new SourcePeriods());
  }

  /** Returns the state that moves with a view. */
  public byte[] exportView(ActorAddress view) {
    return viewPeriods.containsKey(view)
        ? getViewPeriods(view).write(new WireWriter()).toByteArray()
        : new byte[0];
  }

  /** Replaces the state of a view by a result of {@link #exportView}. */
  public void importView(ActorAddress view, byte[] state) {
    viewPeriods.compute(
        view, (_, _) -> state.length == 0 ? null : ViewPeriods.read(new WireReader(state), true));
  }

  public void writeSnapshot(WireWriter output) {
    output.writeInt(lineage).writeVarLong(lineageStartNumber);
    output.writeVarLong(lastRecordedMs).writeVarLong(lastGapEndMs);
    events.writeSnapshot(output);
    samples.writeSnapshot(output);
    output.writeList(
        sourcePeriods.entrySet(),
        (writer, entry) -> entry.getValue().writeSnapshot(writer.writeString(entry.getKey())));
    output.writeList(
        viewPeriods.entrySet(),
        (writer, entry) -> entry.getValue().write(MapCodec.writeAddress(writer, entry.getKey())));
    feedLosses.writeSnapshot(output.writeBoolean(keepsEnds).writeVarLong(lastGapStartMs));
    formerLinks.writeSnapshot(output);
    freezes.writeSnapshot(output);
  }

  /** Fills a new object. */
  public void restoreSnapshot(WireReader input, int formatVersion) {
    lineage = input.readInt();
    lineageStartNumber = input.readVarLong();
    lastRecordedMs = input.readVarLong();
    lastGapEndMs = input.readVarLong();
    events.restoreSnapshot(input);
    samples.restoreSnapshot(input);
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      findOrAddPeriods(input.readString()).restoreSnapshot(input, formatVersion);
    }
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      viewPeriods.put(MapCodec.readAddress(input), ViewPeriods.read(input, formatVersion >= 5));
    }
    if (formatVersion >= 5) {
      keepsEnds = input.readBoolean();
      lastGapStartMs = input.readVarLong();
      feedLosses.restoreSnapshot(input);
      formerLinks.restoreSnapshot(input);
      freezes.restoreSnapshot(input);
    }
  }
}
