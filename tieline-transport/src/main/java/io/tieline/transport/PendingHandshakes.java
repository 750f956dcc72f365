package io.tieline.transport;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import io.tieline.transport.DialThrottle.Dial;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the dials of a service whose machine has accepted a socket, and not yet its handshake.
 *
 * <p>The protocols dial again every 200 ms, because a SYN may have been lost. Once the machine has
 * accepted a socket, the delay is its process's, and further sockets from each of its clients would
 * keep it overloaded. So such a service gets one new socket a second. Most delayed dials never get
 * one: their protocol closes them when the first attempt opens.
 */
final class PendingHandshakes {
  /** Bounds the delay if the path fails during a handshake, while TCP backs off. */
  static final long MAX_DELAY_NS = 1_000_000_000L;

  /** One service of one target. */
  record Key(Endpoint target, Service service) {}

  private final LongSupplier clockNs;
  private final TimerQueue timers;
  private final Map<Key, DialQueue> queues = new HashMap<>();

  PendingHandshakes(LongSupplier clockNs, TimerQueue timers) {
    this.clockNs = clockNs;
    this.timers = timers;
  }

  /** Opens the socket of {@code dial} now or later, unless it is abandoned first. */
  void submitDial(Key key, Dial dial) {
    DialQueue queue = queues.get(key);
    if (queue == null || queue.acceptedAttempt == null) {
      dial.openSocket();
    } else {
      queue.dials.add(dial);
    }
  }

  /** Records that the target's machine has accepted the socket of {@code attempt}. */
  void recordAccept(Key key, Object attempt) {
    DialQueue queue = queues.computeIfAbsent(key, DialQueue::new);
    if (queue.acceptedAttempt == null && !queue.answered) {
      queue.acceptedAttempt = attempt;
      queue.timer.cancel();
      queue.timer.scheduleBy(clockNs.getAsLong() + MAX_DELAY_NS);
    }
  }

  /** Records that {@code attempt} has opened, or else has failed or been closed. */
  void recordEnd(Key key, Object attempt, boolean opened) {
    DialQueue queue = queues.get(key);
    if (queue != null
        && (opened || queue.acceptedAttempt == null || queue.acceptedAttempt == attempt)) {
      queue.answered |= opened;
      // The listener first closes the attempts that it no longer needs.
      queue.timer.scheduleBy(clockNs.getAsLong());
    }
  }

  private final class DialQueue {
    final Key key;
    final Timer timer = timers.createTimer(this::releaseDials);

    /** Attempts time out, which bounds it. */
    final Deque<Dial> dials = new ArrayDeque<>();

    @Nullable Object acceptedAttempt;
    boolean answered;

    DialQueue(Key key) {
      this.key = key;
    }

    /** Starts all dials after an answer. Otherwise the newest starts, which has most time left. */
    void releaseDials() {
      acceptedAttempt = null;
      dials.removeIf(Dial::isAbandoned);
      if (answered || dials.isEmpty()) {
        queues.remove(key);
        dials.forEach(Dial::openSocket);
      } else {
        timer.scheduleBy(clockNs.getAsLong() + MAX_DELAY_NS);
        dials.removeLast().openSocket();
      }
    }
  }
}
