package io.tieline.connectors;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The events that the client has refused, because an unreachable owner's buffer is full.
 *
 * <p>Of messages that can be read again it keeps only each meter's newest current event, which the
 * feed must not pass, and defers the others. Such a source therefore goes on for the other owners.
 * Any thread may call {@link #addEvent}; the source's thread calls the rest.
 */
final class RefusedEvents {
  private record Key(String id, boolean invalid) {}

  private final int maxSourceCount;
  private final Queue<PendingEvent> addedEvents = new ConcurrentLinkedQueue<>();
  private final Map<Key, PendingEvent> newestEvents = new LinkedHashMap<>();
  private final List<PendingEvent> otherEvents = new ArrayList<>();
  private boolean full;

  RefusedEvents(int maxSourceCount) {
    this.maxSourceCount = maxSourceCount;
  }

  void addEvent(PendingEvent event) {
    addedEvents.add(event);
  }

  boolean isEmpty() {
    sortAddedEvents();
    return newestEvents.isEmpty() && otherEvents.isEmpty();
  }

  /** Returns whether the source must take no new messages, to bound its memory. */
  boolean isFull() {
    sortAddedEvents();
    return full;
  }

  /** Removes and returns the events to write again. */
  List<PendingEvent> removeEvents() {
    sortAddedEvents();
    List<PendingEvent> events = new ArrayList<>(otherEvents);
    events.addAll(newestEvents.values());
    otherEvents.clear();
    newestEvents.clear();
    full = false;
    return events;
  }

  private void sortAddedEvents() {
    for (PendingEvent event; (event = addedEvents.poll()) != null; ) {
      if (!event.delivery().isReplayable()) {
        otherEvents.add(event);
        // A replay and the MQTT inbox limit their own unanswered events.
        full |= !event.delivery().isReplay() && event.delivery().message == null;
      } else if (event.current()) {
        newestEvents.merge(
            new Key(event.id(), event.isInvalid()), event, RefusedEvents::deferOlderEvent);
        full |= newestEvents.size() >= maxSourceCount;
      } else {
        deferEvent(event);
      }
    }
  }

  private static PendingEvent deferOlderEvent(PendingEvent first, PendingEvent second) {
    boolean ascending = first.number() < second.number();
    deferEvent(ascending ? first : second);
    return ascending ? second : first;
  }

  private static void deferEvent(PendingEvent event) {
    Objects.requireNonNull(event.delivery().deferralListener).accept(event.id());
    event.delivery().removeReference();
  }
}
