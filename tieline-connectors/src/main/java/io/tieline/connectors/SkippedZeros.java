package io.tieline.connectors;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the known zeros of a skipped backlog until all of it is written. The feed confirms
 * meanwhile, so a zero that was written as current before then could hide its source's next event.
 */
final class SkippedZeros {
  /** Completes when the backlog is written, and its zeros have their results. */
  final Delivery delivery;

  private final Map<String, PendingEvent> zeros = new HashMap<>();

  /** The sources that have had an event after the backlog. */
  private final Set<String> reportingIds = new HashSet<>();

  SkippedZeros(Delivery delivery) {
    this.delivery = delivery;
  }

  void recordLaterEvent(String id) {
    reportingIds.add(id);
  }

  /** Returns the zero that {@code zero} replaces, which is then ordinary backfill. */
  @Nullable PendingEvent addZero(PendingEvent zero) {
    return zeros.put(zero.id(), zero);
  }

  /** Returns the zero that a further event of {@code id} in the backlog replaces. */
  @Nullable PendingEvent removeZero(String id) {
    return zeros.isEmpty() ? null : zeros.remove(id);
  }

  /** Returns the remaining zeros. Those of sources that have not reported since are current. */
  List<PendingEvent> listZeros() {
    List<PendingEvent> events = new ArrayList<>();
    zeros.forEach((id, zero) -> events.add(reportingIds.contains(id) ? zero : zero.toCurrent()));
    return events;
  }
}
