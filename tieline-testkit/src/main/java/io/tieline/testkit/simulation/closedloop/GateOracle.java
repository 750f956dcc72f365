package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.OperatorRequest;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Cause;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks each command against the inhibits, a manual shed, {@code min_shed_ms} and the spread. It
 * knows only what the dispatcher and the receivers have seen.
 */
final class GateOracle {
  /** Precedes the number of a restore of all views, in its reason. */
  static final String REQUEST_PREFIX = "request ";

  private static final long NS_PER_MS = 1_000_000;

  /** Covers the clocks' drift, and the uncertainty of the owner time after a failover or move. */
  private static final long TOLERANCE_NS = 1_000 * NS_PER_MS;

  /** A time in which the rules that it covers must not decide. */
  static final class Interruption {
    final long startNs;
    long endNs = Long.MAX_VALUE;

    /** Null for a pause of the gateways. */
    private final @Nullable OperatorRequest inhibit;

    /** The restores of all views that were complete before it. */
    private final int requestCount;

    private Interruption(long startNs, @Nullable OperatorRequest inhibit, int requestCount) {
      this.startNs = startNs;
      this.inhibit = inhibit;
      this.requestCount = requestCount;
    }

    /** An inhibit of one view follows that view to any rule. */
    private boolean coversCommand(Decision command) {
      return inhibit == null
          || inhibit.name().isEmpty()
          || (inhibit.view() == null
              ? inhibit.name().equals(command.rule())
              : inhibit.view().equals(command.evidence().view()));
    }
  }

  /** The sheds that a view's receiver has executed since its last restore. */
  private static final class Shed {
    long firstNs = Long.MAX_VALUE;
    long lastNs;
    boolean manual;
  }

  private final SimulatedWorld world;
  private final Restoration restoration;
  private final long restoreAfterNs;
  private final List<Interruption> interruptions = new ArrayList<>();
  private final List<Long> requestTimesNs = new ArrayList<>();
  private final Map<ActorAddress, Shed> sheds = new HashMap<>();

  GateOracle(SimulatedWorld world, Restoration restoration, long restoreAfterMs) {
    this.world = world;
    this.restoration = restoration;
    restoreAfterNs = restoreAfterMs * NS_PER_MS;
  }

  /** {@code inhibit} is acknowledged, or null for views that are stale from {@code startNs} on. */
  Interruption startInterruption(long startNs, @Nullable OperatorRequest inhibit) {
    interruptions.add(new Interruption(startNs, inhibit, requestTimesNs.size()));
    return interruptions.getLast();
  }

  /** Returns the reason of a new restore of all views. */
  String startRequest() {
    requestTimesNs.add(world.getTimeNs());
    return REQUEST_PREFIX + (requestTimesNs.size() - 1);
  }

  /** Call this for each attempt, before the receiver has it. */
  void checkAttempt(Decision command) {
    long decidedNs = SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs());
    String reason = command.justification().reason();
    if (command.justification().cause() != Cause.OPERATOR) {
      checkInhibits(command, -1);
      if (command.action() == Action.RESTORE) {
        checkRestore(command, decidedNs);
      }
    } else if (reason.startsWith(REQUEST_PREFIX)) {
      int number = Integer.parseInt(reason.substring(REQUEST_PREFIX.length()));
      checkInhibits(command, number);
      checkSpread(command, requestTimesNs.get(number), decidedNs, List.of());
    }
  }

  /** Call this when a receiver has executed {@code command}. */
  void recordExecution(Decision command) {
    if (command.action() == Action.RESTORE) {
      sheds.remove(command.evidence().view());
      return;
    }
    Shed shed = sheds.computeIfAbsent(command.evidence().view(), _ -> new Shed());
    shed.firstNs = Math.min(shed.firstNs, world.getTimeNs());
    shed.lastNs = world.getTimeNs();
    shed.manual |= command.justification().cause() == Cause.OPERATOR;
  }

  /** {@code requestNumber} is -1 for a rule's own command. */
  private void checkInhibits(Decision command, int requestNumber) {
    long timeNs = world.getTimeNs();
    for (Interruption interruption : interruptions) {
      OperatorRequest inhibit = interruption.inhibit;
      if (inhibit != null
          && interruption.coversCommand(command)
          && timeNs >= interruption.startNs
          && timeNs < interruption.endNs
          && (requestNumber < interruption.requestCount || inhibit.view() != null)) {
        throw new Violation(
            "INHIBITED_COMMAND",
            "%s follows the inhibit of %s".formatted(command, inhibit.describeTarget()));
      }
    }
  }

  private void checkRestore(Decision command, long decidedNs) {
    Shed shed = sheds.get(command.evidence().view());
    if (shed == null || decidedNs < shed.firstNs) {
      return;
    }
    if (shed.manual) {
      throw new Violation("MANUAL_SHED_ENDED", command + " ends a dispatcher's shed");
    }
    long earliestNs = shed.lastNs + restoration.minShedMs() * NS_PER_MS;
    if (decidedNs < earliestNs - TOLERANCE_NS) {
      throw new Violation(
          "EARLY_RESTORE",
          "%s is %d ns before the end of min_shed_ms".formatted(command, earliestNs - decidedNs));
    }
    // The timer can start at the decision of a shed that is executed later.
    long timerEndNs = shed.firstNs - command.expiryMs() * NS_PER_MS + restoreAfterNs;
    checkSpread(
        command,
        command.justification().cause() == Cause.RESTORE_AFTER
            ? Math.max(earliestNs, timerEndNs)
            : earliestNs - restoration.holdMs() * NS_PER_MS,
        decidedNs,
        interruptions.stream().filter(each -> each.coversCommand(command)).toList());
  }

  /** The view's delay must fit between {@code dueNs} and the decision, outside {@code excluded}. */
  private void checkSpread(
      Decision command, long dueNs, long decidedNs, List<Interruption> excluded) {
    long countedNs = 0;
    long fromNs = dueNs;
    for (Interruption interruption :
        excluded.stream().sorted(Comparator.comparingLong(each -> each.startNs)).toList()) {
      countedNs += Math.max(0, Math.min(decidedNs, interruption.startNs) - fromNs);
      fromNs = Math.min(decidedNs, Math.max(fromNs, interruption.endNs));
    }
    countedNs += Math.max(0, decidedNs - fromNs);
    long delayNs = restoration.computeDelayMs(command.evidence().view()) * NS_PER_MS;
    if (countedNs < delayNs - TOLERANCE_NS) {
      throw new Violation(
          "UNSPREAD_RESTORE",
          "%s waited for %d of its delay of %d ns".formatted(command, countedNs, delayNs));
    }
  }
}
