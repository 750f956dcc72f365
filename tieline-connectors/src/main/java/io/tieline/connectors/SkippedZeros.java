package io.tieline.connectors;

import io.tieline.runtime.wire.IdHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the known zeros of a skipped backlog until all of it has been read. The feed confirms
 * meanwhile, so a zero that was written as current before then could hide its source's next event.
 * It holds at most one zero per source, apart from those that wait for the cluster's removals.
 */
final class SkippedZeros {
  private record ReleasedZero(PendingEvent event, boolean lastInBacklog) {}

  /** Completes when the backlog has been read, and each zero has a result or is deferred. */
  private final Delivery backlogDelivery;

  private final Map<String, PendingEvent> zeros = new HashMap<>();
  private final Queue<ReleasedZero> releasedZeros = new ArrayDeque<>();
  private boolean readingFinished;

  /**
   * The hashes of the sources that have had an event after the backlog. A collision only leaves a
   * zero held.
   */
  private final LongHashSet reportingIds = new LongHashSet();

  SkippedZeros(Runnable completionTask) {
    backlogDelivery = new Delivery(completionTask);
  }

  /**
   * Returns the delivery for one zero of a record. The zero keeps that record's proof, and can be
   * deferred like its other events. It does not delay the record's completion, which paces the
   * reading.
   */
  Delivery createDelivery(Delivery recordDelivery) {
    backlogDelivery.addReference();
    Delivery delivery =
        Delivery.forSkippedMessages(
            backlogDelivery::removeReference, recordDelivery.deferralListener);
    delivery.proof = recordDelivery.proof;
    delivery.unknownListener = recordDelivery.unknownListener;
    return delivery;
  }

  void recordLaterEvent(String id) {
    reportingIds.add(computeHash(id));
  }

  private static long computeHash(String id) {
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    return IdHash.computeHash(0, bytes, 0, bytes.length);
  }

  /** {@code zero} has a delivery from {@link #createDelivery}. */
  void addZero(PendingEvent zero) {
    recordBacklogEvent(zero.id());
    zeros.put(zero.id(), zero);
  }

  /** Releases the zero that a further event of {@code id} replaces, as ordinary backfill. */
  void recordBacklogEvent(String id) {
    PendingEvent replacedZero = zeros.isEmpty() ? null : zeros.remove(id);
    if (replacedZero != null) {
      releasedZeros.add(new ReleasedZero(replacedZero, false));
    }
  }

  /** Releases the remaining zeros. A repeated call has no effect. */
  void finishReading() {
    if (!readingFinished) {
      readingFinished = true;
      zeros.values().forEach(zero -> releasedZeros.add(new ReleasedZero(zero, true)));
      zeros.clear();
      backlogDelivery.removeReference();
    }
  }

  /** Returns the next released zero. It is current if its source has not reported since. */
  @Nullable PendingEvent peekReleasedZero() {
    ReleasedZero zero = releasedZeros.peek();
    if (zero == null) {
      return null;
    }
    return zero.lastInBacklog() && !reportingIds.contains(computeHash(zero.event().id()))
        ? zero.event().toCurrent()
        : zero.event();
  }

  void removeReleasedZero() {
    releasedZeros.remove();
  }

  boolean isFinished() {
    return readingFinished && releasedZeros.isEmpty();
  }
}
