package io.tieline.engine.migration.tracker;

import io.tieline.engine.migration.v1.Version1Source;
import io.tieline.engine.migration.v1.Version1Source.Generation;
import io.tieline.engine.migration.v1.Version1Source.Run;

/**
 * Converts a source's state from format version 1. Every saved sequence and every gap stays known,
 * and the retention of each gap starts anew.
 */
final class Version1Converter {
  private final TailTable tails;
  private final SourceHeader source;
  private final PageList pages;
  private final StepList steps = new StepList();

  Version1Converter(TailTable tails, SourceHeader source, PageList pages) {
    this.tails = tails;
    this.source = source;
    this.pages = pages;
  }

  /** Stores {@code state} for a {@code handle} that has no header, and rewrites its row values. */
  void convertSource(Version1Source state, long[] row, int offset, int handle, long wallClockMs) {
    source.loadHeader(handle);
    source.lowestGeneration = state.lowestGeneration();
    Generation current = state.generations().getLast();
    long headSequence = current.runs().getLast().last();
    for (Generation generation : state.generations()) {
      for (boolean timeDomain : new boolean[] {false, true}) {
        if (!collectSteps(generation, timeDomain)) {
          continue;
        }
        int index = source.addHistory(generation.number(), steps.getLast(), state.maxTimestampMs());
        History history = source.getHistory(index);
        history.timeDomain = timeDomain;
        history.timestampSequences |= timeDomain;
        history.bounds.reset(steps.getFirst(), steps.getLast(), 0, state.maxTimestampMs());
        pages.selectHistory(index);
        pages.appendSteps(steps, GapRetention.createStamp(wallClockMs));
        if (source.findHistory(current.number(), headSequence) == index) {
          source.setActiveIndex(index);
          steps.reset(headSequence);
          tails.storeTail(row, offset, handle, history, steps, state.maxTimestampMs());
        }
      }
    }
    source.storeHeader();
  }

  /**
   * Fills {@link #steps} with the runs that reach into a domain, and returns whether there is one.
   * A run that crosses a boundary is whole in both histories, each of which is asked only about its
   * domain.
   */
  private boolean collectSteps(Generation generation, boolean timeDomain) {
    boolean found = false;
    for (Run run : generation.runs()) {
      if (!reachesDomain(run, timeDomain)) {
        continue;
      }
      if (!found) {
        steps.reset(run.first());
        found = true;
      }
      // Version 1 has no durations, so any gap between counters may be long.
      steps.appendSteps(
          timeDomain ? StepList.EXACT : StepList.LONG_GAP, run.first() - steps.getLast(), 1);
      if (run.expired()) {
        steps.appendSteps(StepList.UNKNOWN, run.last() - run.first(), 1);
      } else {
        steps.appendSteps(StepList.EXACT, 1, run.last() - run.first());
      }
    }
    return found;
  }

  private static boolean reachesDomain(Run run, boolean timeDomain) {
    return timeDomain
        ? run.last() >= History.MIN_TIME_SEQUENCE && run.first() < History.TIME_SEQUENCE_LIMIT
        : !History.isInTimeDomain(run.first()) || !History.isInTimeDomain(run.last());
  }
}
