package io.tieline.protocol.ingest;

import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The events of a lane that the owner could not decide, as while it imports their source's history.
 * They are resent in order after a growing delay. Their sources keep their routes, so later events
 * pass them, but the feed confirms nothing beyond them to that partition, unless they are {@link
 * EventResult#IN_LOST_RANGE}.
 */
final class RefusedEvents {
  private static final long MIN_DELAY_NS = 20_000_000L;
  private static final long MAX_DELAY_NS = 640_000_000L;

  /** Limits the resends to 50,000 a second, since each costs the owner a look-up. */
  private static final long MIN_DELAY_PER_EVENT_NS = 20_000L;

  /** {@code row} has the layout of {@link EventBuffer}. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Event(int source, long[] row, long acceptedNs, long feedNs) {}

  private final IngestStream stream;
  private final EventLoop loop;
  private final Timer timer;
  private List<Event> events = new ArrayList<>();
  private long oldestNs = Long.MAX_VALUE;
  private long oldestFeedNs = Long.MAX_VALUE;
  private long delayNs;
  private long firstRefusalNs;

  /** The {@link OutdatedRoutes#getEpoch} at the first refusal. */
  private int routeEpoch;

  RefusedEvents(IngestStream stream) {
    this.stream = stream;
    loop = stream.router.loop;
    timer = loop.createTimer(this::resendIfDue);
  }

  /** The source's route must not be outdated. */
  void addEvent(int source, long[] row, long acceptedNs, long feedNs) {
    if (events.isEmpty()) {
      delayNs = MIN_DELAY_NS;
      firstRefusalNs = loop.getNowNs();
      routeEpoch = stream.verifier.getOutdatedRoutes().getEpoch();
      timer.scheduleBy(firstRefusalNs + delayNs);
    }
    // The delay grows with the age of the oldest event, so a brief refusal costs little time.
    delayNs = Math.max(delayNs, Math.min((firstRefusalNs - acceptedNs) / 2, MAX_DELAY_NS));
    events.add(new Event(source, row, acceptedNs, feedNs));
    oldestNs = Math.min(oldestNs, acceptedNs);
    oldestFeedNs = Math.min(oldestFeedNs, feedNs);
    stream.countRefusedEvents(1);
  }

  boolean isEmpty() {
    return events.isEmpty();
  }

  long getOldestNs() {
    return oldestNs;
  }

  long getOldestFeedNs() {
    return oldestFeedNs;
  }

  /**
   * Returns whether the source of an event from up to {@code barrierNs} may have changed its
   * partition. The events are then resent at once, which finds their routes.
   */
  boolean resendIfMoved(long barrierNs) {
    if (oldestFeedNs > barrierNs || !mayHaveMoved()) {
      return false;
    }
    timer.scheduleBy(loop.getNowNs());
    return true;
  }

  boolean mayHaveMoved() {
    return !events.isEmpty() && routeEpoch != stream.verifier.getOutdatedRoutes().getEpoch();
  }

  private void resendIfDue() {
    long dueNs = firstRefusalNs + Math.max(delayNs, events.size() * MIN_DELAY_PER_EVENT_NS);
    if (loop.getNowNs() < dueNs && !mayHaveMoved()) {
      timer.scheduleBy(dueNs);
      return;
    }
    for (Event event : takeEvents()) {
      stream.resendEvent(event.source(), event.row(), event.acceptedNs(), event.feedNs());
    }
  }

  void discardEvents(LongConsumer tagConsumer) {
    timer.cancel();
    takeEvents().forEach(event -> tagConsumer.accept(event.row()[EventBuffer.TAG]));
  }

  private List<Event> takeEvents() {
    List<Event> taken = events;
    events = new ArrayList<>();
    oldestNs = Long.MAX_VALUE;
    oldestFeedNs = Long.MAX_VALUE;
    stream.countRefusedEvents(-taken.size());
    return taken;
  }
}
