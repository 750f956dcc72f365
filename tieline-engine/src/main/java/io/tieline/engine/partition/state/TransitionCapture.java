package io.tieline.engine.partition.state;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.Condition;
import io.tieline.api.Input;
import io.tieline.engine.recording.CaptureQueue;
import io.tieline.engine.recording.CaptureQueue.Run;
import io.tieline.protocol.ingest.EventStage;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds each start or end of a source's condition to the {@link CaptureQueue} while its event is
 * applied, so that no later event can hide it.
 */
final class TransitionCapture {
  private record SourceCondition(String name, Predicate<Input> test) {}

  /** Those of one view type. {@code anyTest} is true if one of their tests is. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SourceConditions(SourceCondition[] conditions, Predicate<Input> anyTest) {}

  private final ActorGraph graph;
  private final SourceTable sources;
  private final SourceObservations observations;
  private final @Nullable SourceConditions[] conditionsByType;

  TransitionCapture(ActorGraph graph) {
    this.graph = graph;
    sources = graph.getSources();
    observations = new SourceObservations(graph);
    conditionsByType = new SourceConditions[graph.types.getCount()];
  }

  /**
   * An event of a live source needs no {@link #captureEvent} if this is false before and after it.
   */
  Predicate<Input> getAnyTest(int viewTypeIndex) {
    return getConditions(viewTypeIndex).anyTest();
  }

  private SourceConditions getConditions(int viewTypeIndex) {
    SourceConditions result = conditionsByType[viewTypeIndex];
    if (result == null) {
      SourceCondition[] conditions =
          graph.types.getLayout(viewTypeIndex).type().getConditions().stream()
              .filter(condition -> condition.sourceTest() != null)
              .map(TransitionCapture::createCondition)
              .toArray(SourceCondition[]::new);
      result =
          new SourceConditions(
              conditions,
              Arrays.stream(conditions)
                  .map(SourceCondition::test)
                  .reduce(Predicate::or)
                  .orElse(_ -> false));
      conditionsByType[viewTypeIndex] = result;
    }
    return result;
  }

  private static SourceCondition createCondition(Condition condition) {
    return new SourceCondition(condition.name(), Objects.requireNonNull(condition.sourceTest()));
  }

  private SourceCondition[] listConditions(int handle) {
    return getConditions(graph.getViews().getTypeIndex(sources.getView(handle))).conditions();
  }

  /**
   * Call this before an event can end a source's silence, which the owner may not have logged yet.
   */
  void captureSilence(int handle) {
    if (sources.isReporting(handle)
        || sources.isUnreachable(handle)
        || sources.getReportMs(handle) == 0) {
      return;
    }
    for (SourceCondition condition : listConditions(handle)) {
      if (!graph.getRecording().isCapturedInCondition(condition.name(), handle)
          && !observations.isSilenceUndecided(handle)
          && passesTest(condition, observations.readAsReachable(handle), false)) {
        long unixMs =
            Math.max(observations.getObservedSinceMs(handle), observations.getLastEventMs(handle));
        addCapture(condition, handle, true, unixMs, false);
      }
    }
  }

  /**
   * Call this once the event {@code index} of a stage's {@code values} is in its source's row and
   * view. A lost feed delays events, but those that it delivers prove as much as any other.
   * Backfill starts nothing: it is history.
   *
   * @param refutesSilence whether the event is delayed, and shows that its source had not paused
   * @param followsKnownZero whether the event is delayed, and has replaced a known zero
   */
  void captureEvent(
      long[] values,
      int index,
      boolean shown,
      boolean backfill,
      boolean refutesSilence,
      boolean followsKnownZero) {
    int handle = (int) values[EventStage.HANDLES + index];
    // Such backfill dates the end, and the silence after it starts nothing while the feed is lost.
    boolean datesEnd =
        backfill
            && followsKnownZero
            && sources.isUnreachable(handle)
            && values[EventStage.MEASURED_TIMES + index] != ActorSchema.NULL;
    for (SourceCondition condition : listConditions(handle)) {
      boolean contained = graph.getRecording().isCapturedInCondition(condition.name(), handle);
      if (contained
          ? endsCondition(condition, handle, shown)
              || (datesEnd && !passesTest(condition, observations.readAsLive(handle), true))
          : shown && !backfill && startsCondition(condition, handle)) {
        long unixMs =
            shown
                ? observations.getEventMs(
                    handle,
                    values[EventStage.TIMESTAMPS + index],
                    values[EventStage.MEASURED_TIMES + index],
                    !contained)
                : graph.getWallClockMs();
        CaptureQueue queue = graph.getRecording().getCaptures();
        long minEndMs = unixMs - graph.getSettings().silentAfterMs();
        if (contained
            || !queue.cancelEnd(graph.getNewestVersion(), condition.name(), handle, minEndMs)) {
          addCapture(condition, handle, !contained, unixMs, contained && refutesSilence);
        }
      }
    }
  }

  /**
   * A delayed event that its feed confirms is the source's state, although the delayed ones before
   * it make the source look as if it were still reporting.
   */
  private boolean startsCondition(SourceCondition condition, int handle) {
    return passesTest(condition, observations.readAsLive(handle), false)
        && (!sources.isNotCurrent(handle)
            || passesTest(condition, observations.readAsReachable(handle), false));
  }

  private boolean endsCondition(SourceCondition condition, int handle, boolean shown) {
    boolean trustsRow = sources.isUnreachable(handle) || (shown && !sources.isNotCurrent(handle));
    return !passesTest(condition, observations.readAsReachable(handle), true)
        && !(trustsRow && passesTest(condition, observations.readAsLive(handle), true));
  }

  /** A test changes no state, so its exception stops no replica. The owner's scan reports it. */
  private static boolean passesTest(
      SourceCondition condition, Input source, boolean failureResult) {
    try {
      return condition.test().test(source);
    } catch (Throwable thrown) {
      return failureResult;
    }
  }

  private void addCapture(
      SourceCondition condition, int handle, boolean starts, long unixMs, boolean cancelable) {
    ViewTable views = graph.getViews();
    int view = sources.getView(handle);
    ActorAddress address = views.getNode(view).address();
    CaptureQueue queue = graph.getRecording().getCaptures();
    Run run = queue.findRun(address, condition.name(), starts);
    if (run == null) {
      run = new Run(address, condition.name(), starts, new long[views.getRowLength(view)]);
    }
    System.arraycopy(
        views.working, views.getOffset(view) + ViewTable.ROW, run.row(), 0, run.row().length);
    queue.addCapture(
        graph.getNewestVersion(), graph.getWallClockMs(), handle, unixMs, run, cancelable);
  }
}
