package io.tieline.devtools.load;

/**
 * When each of a series of events is due, whatever the cluster does. Each cycle has {@code
 * eventsPerCycle} events, evenly spaced over its first {@code spreadNs}.
 */
public record Schedule(long startNs, long cycleNs, long spreadNs, long eventsPerCycle) {
  public long getDueTimeNs(long eventIndex) {
    return startNs
        + eventIndex / eventsPerCycle * cycleNs
        + (long) Math.ceil((double) (eventIndex % eventsPerCycle) * spreadNs / eventsPerCycle);
  }

  /** Returns the number of events that are due at or before {@code nowNs}. */
  public long countDueEvents(long nowNs) {
    long elapsedNs = nowNs - startNs;
    if (elapsedNs < 0) {
      return 0;
    }
    long countInCycle = 1 + (long) ((double) (elapsedNs % cycleNs) * eventsPerCycle / spreadNs);
    return elapsedNs / cycleNs * eventsPerCycle + Math.min(countInCycle, eventsPerCycle);
  }
}
