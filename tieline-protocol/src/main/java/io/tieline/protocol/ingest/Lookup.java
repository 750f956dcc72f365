package io.tieline.protocol.ingest;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One id of a {@link SourceLocator}, and the events that wait for it. */
final class Lookup {
  static final int NO_ATTEMPT = -1;

  final String id;
  long[] rows = new long[0];
  int eventCount;
  long oldestNs = Long.MAX_VALUE;

  /** A bit for each of the first 64 sites that has answered that it lacks the id. */
  long absentSites;

  /** Whether an attempt has ended without reaching a site that has the id. */
  boolean unreachable;

  /** The partition that has answered {@link EventResult#DEPARTED}, or -1. */
  int formerPartitionId = -1;

  /** Where the source was frozen at the last attempt, so that the next needs no search; or -1. */
  long frozenLocation = -1;

  /** The epoch of the attempt whose result is awaited, or {@link #NO_ATTEMPT}. */
  int attemptEpoch = NO_ATTEMPT;

  /** Whether the {@link SourceForwarder} has ended it. Queues and calls may still list it. */
  boolean forwarded;

  @Nullable LongPredicate obsoleteTags;
  long retryNs;

  /** Until when the look-up continues without events. */
  long retentionEndNs = Long.MIN_VALUE;

  WaitingTimes.@Nullable Group timeGroup;

  Lookup(String id) {
    this.id = id;
  }
}
