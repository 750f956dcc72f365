package io.tieline.transport;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.Service;
import io.tieline.runtime.Timer;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Bounds the sockets that a loop opens to targets which do not answer.
 *
 * <p>Each protocol dials a silent peer several times a second, so a partition would cost that rate
 * times the services times the peers. Once a target's dials have had no answer for 500 ms, only the
 * newest dial of each service is kept, and the others time out as if their SYN were lost. All such
 * targets share one probe timer. A partition usually heals for many targets at once, so the first
 * probe that is answered starts the deferred dials of all targets.
 */
final class DialThrottle {
  private static final long UNANSWERED_AFTER_NS = 500_000_000;
  private static final long PROBE_PERIOD_NS = 25_000_000;

  /** The bounds on the time between two probes of one target. */
  private static final long MIN_TARGET_INTERVAL_NS = 200_000_000;

  private static final long MAX_TARGET_INTERVAL_NS = 2_000_000_000;
  private static final long TARGET_EXPIRY_NS = 5_000_000_000L;

  /** A connection that has no socket yet. */
  interface Dial {
    boolean isAbandoned();

    void openSocket();
  }

  private static final class Target {
    final long firstDialNs;
    final Map<Service, Dial> deferredDials = new EnumMap<>(Service.class);
    long lastDialNs;

    Target(long nowNs) {
      firstDialNs = nowNs;
      lastDialNs = nowNs;
    }
  }

  private final LongSupplier clockNs;
  private final Timer probeTimer;

  /** The targets that were dialled since their last answer. */
  private final Map<Endpoint, Target> targets = new HashMap<>();

  DialThrottle(LongSupplier clockNs, TimerQueue timers) {
    this.clockNs = clockNs;
    probeTimer = timers.createTimer(this::sendProbe);
  }

  /** Opens the socket of {@code dial} now, later or never. */
  void submitDial(Endpoint endpoint, Service service, Dial dial) {
    long nowNs = clockNs.getAsLong();
    Target target = targets.computeIfAbsent(endpoint, key -> new Target(nowNs));
    if (isUnanswered(target)) {
      target.deferredDials.put(service, dial);
    } else {
      target.lastDialNs = nowNs;
      dial.openSocket();
    }
    probeTimer.scheduleBy(nowNs + PROBE_PERIOD_NS);
  }

  /** Records that a dial of {@code endpoint} was accepted or, if {@code !accepted}, refused. */
  void recordAnswer(Endpoint endpoint, boolean accepted) {
    Target answered = targets.remove(endpoint);
    if (answered != null) {
      startDeferredDials(answered);
      if (accepted && isUnanswered(answered)) {
        List.copyOf(targets.values()).forEach(this::startDeferredDials);
      }
    }
  }

  private boolean isUnanswered(Target target) {
    return clockNs.getAsLong() - target.firstDialNs > UNANSWERED_AFTER_NS;
  }

  private void startDeferredDials(Target target) {
    List<Dial> dials = List.copyOf(target.deferredDials.values());
    target.deferredDials.clear();
    for (Dial dial : dials) {
      target.lastDialNs = clockNs.getAsLong();
      dial.openSocket();
    }
  }

  private void sendProbe() {
    long nowNs = clockNs.getAsLong();
    targets.values().forEach(target -> target.deferredDials.values().removeIf(Dial::isAbandoned));
    targets
        .values()
        .removeIf(target ->
            target.deferredDials.isEmpty() && nowNs - target.lastDialNs > TARGET_EXPIRY_NS);
    List<Target> dueTargets =
        targets.values().stream()
            .filter(target ->
                !target.deferredDials.isEmpty()
                    && nowNs - target.lastDialNs >= MIN_TARGET_INTERVAL_NS)
            .sorted(Comparator.comparingLong(target -> target.lastDialNs))
            .limit(1 + targets.size() * PROBE_PERIOD_NS / MAX_TARGET_INTERVAL_NS)
            .toList();
    for (Target target : dueTargets) {
      target.lastDialNs = nowNs;
      Service service = target.deferredDials.keySet().iterator().next();
      Objects.requireNonNull(target.deferredDials.remove(service)).openSocket();
    }
    if (!targets.isEmpty()) {
      probeTimer.scheduleBy(nowNs + PROBE_PERIOD_NS);
    }
  }
}
