package io.tieline.connectors;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT message that is acknowledged once each of its events has a result or is stored in a
 * deferred batch. Thread-safe.
 */
final class DeferrableMessage {
  /** The messages that were deferred together. The client's buffer may still have their events. */
  static final class Group {
    /** Starts at one, for the thread that adds the messages. */
    final AtomicInteger referenceCount = new AtomicInteger(1);

    /** Whether an event was dropped from memory, so that the group's batches must be written. */
    volatile boolean needsReplay;
  }

  /** The events by consecutive number; null where one has its result. */
  private List<@Nullable PendingEvent> events = new ArrayList<>(1);

  private long firstEventNumber;
  private @Nullable Runnable acknowledgement;
  private @Nullable Group group;

  DeferrableMessage(Runnable acknowledgement) {
    this.acknowledgement = acknowledgement;
  }

  synchronized void addEvent(PendingEvent event) {
    firstEventNumber = event.number() - events.size();
    events.add(event);
  }

  synchronized void recordResult(PendingEvent event) {
    if (acknowledgement != null) {
      events.set((int) (event.number() - firstEventNumber), null);
    }
  }

  /** Omits invalid events, which are already counted as rejected. */
  synchronized List<PendingEvent> listUnansweredEvents() {
    return events.stream()
        .filter(Objects::nonNull)
        .map(Objects::requireNonNull)
        .filter(event -> !event.isInvalid())
        .toList();
  }

  synchronized boolean isAcknowledged() {
    return acknowledgement == null;
  }

  /** Records that the broker stores all of {@link #listUnansweredEvents}. */
  synchronized void markDeferred(Group deferredGroup) {
    if (acknowledgement != null) {
      group = deferredGroup;
      deferredGroup.referenceCount.incrementAndGet();
      acknowledgeMessage();
    }
  }

  /** Records that a refused event of a deferred message now exists only in its batch. */
  synchronized void requireReplay() {
    Objects.requireNonNull(group).needsReplay = true;
  }

  /** Records that every event has its result or was dropped. */
  synchronized void markComplete() {
    if (group == null) {
      acknowledgeMessage();
    } else {
      group.referenceCount.decrementAndGet();
    }
  }

  private void acknowledgeMessage() {
    Objects.requireNonNull(acknowledgement).run();
    acknowledgement = null;
    events = new ArrayList<>(0);
  }
}
