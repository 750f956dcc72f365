package io.tieline.connectors;

import io.tieline.runtime.wire.IdHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the known zeros of a skipped backlog until all of it is written. The feed confirms
 * meanwhile, so a zero that was written as current before then could hide its source's next event.
 */
final class SkippedZeros {
  /** Completes when the backlog is written, and its zeros have their results. */
  final Delivery delivery;

  private final Map<String, PendingEvent> zeros = new HashMap<>();

  /**
   * The hashes of the sources that have had an event after the backlog. A collision only leaves a
   * zero held.
   */
  private final LongHashSet reportingIds = new LongHashSet();

  SkippedZeros(Delivery delivery) {
    this.delivery = delivery;
  }

  void recordLaterEvent(String id) {
    reportingIds.add(computeHash(id));
  }

  private static long computeHash(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return IdHash.computeHash(0, bytes, 0, bytes.length);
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
    zeros.forEach(
        (id, zero) -> events.add(reportingIds.contains(computeHash(id)) ? zero : zero.toCurrent()));
    return events;
  }
}
