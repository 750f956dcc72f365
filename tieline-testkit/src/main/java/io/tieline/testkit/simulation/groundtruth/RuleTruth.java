package io.tieline.testkit.simulation.groundtruth;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Rule;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.Disruptions;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks P7 for one rule on {@code power_w}: each command is justified, and each justified one
 * comes.
 */
final class RuleTruth {
  static final long SAMPLE_INTERVAL_NS = 100_000_000;

  /** A rule has this {@code maxClockLagMs} or the default. */
  static final long UNLIMITED_CLOCK_LAG_MS = Long.MAX_VALUE;

  private static final long NS_PER_MS = 1_000_000;

  /** An owner decides on a copy that is at most this old. */
  private static final long MAX_AGE_NS = 1_000 * NS_PER_MS;

  private static final long MAX_PAUSE_NS = 2_000 * NS_PER_MS;

  /** The time to save a confirming reading, publish it, log the decision and call the webhook. */
  private static final long DECISION_NS = 1_500 * NS_PER_MS;

  /** The states that the rule's owner may have seen in the sample interval up to {@code timeNs}. */
  private record Sample(
      long timeNs, List<MeterBounds> bounds, boolean mayBeStale, boolean mayExceedHeldLimit) {}

  private final Rule rule;
  private final ViewTruth view;
  private final Disruptions disruptions;
  private final long silentAfterNs;
  private final long holdNs;
  private final boolean limitsClockLag;
  private final ShedTruth shed;
  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, Decision> commandsById = new HashMap<>();
  private @Nullable Decision lastCommand;
  private long lastCommandNs;

  /** {@link Action#NONE} while either action may follow. */
  private Action expectedAction = Action.SHED;

  private long rollbackNs = -1;
  private boolean mayHaveMissedCommand;

  RuleTruth(Rule rule, ViewTruth view, Disruptions disruptions, long silentAfterNs) {
    this.rule = rule;
    this.view = view;
    this.disruptions = disruptions;
    this.silentAfterNs = silentAfterNs;
    holdNs = rule.holdMs() * NS_PER_MS;
    limitsClockLag = rule.maxClockLagMs() != UNLIMITED_CLOCK_LAG_MS;
    shed = new ShedTruth(view.getMeters().size(), getSign(Action.SHED));
  }

  int getCommandCount() {
    return commandsById.size();
  }

  void recordRollback(String site, long nowNs) {
    if (site.equals(view.getSite())) {
      expectedAction = Action.NONE;
      rollbackNs = nowNs;
      shed.recordRollback();
    }
  }

  /** Call this every {@link #SAMPLE_INTERVAL_NS}. Fails if a command is overdue. */
  void recordSample(long nowNs) {
    List<MeterBounds> bounds = view.computeBounds(nowNs - MAX_AGE_NS - SAMPLE_INTERVAL_NS, nowNs);
    samples.add(
        new Sample(
            nowNs,
            bounds,
            view.mayBeCutOff(view.getSite(), nowNs)
                || exceedsPercent(bounds, 10, meter -> meter.mayBeUnreachable),
            exceedsPercent(
                bounds,
                rule.maxHeldPercent(),
                meter ->
                    ((meter.mayBeHeld || meter.mayBeOutdated) && !meter.isKnownZero)
                        || (limitsClockLag && meter.mayBeDelayed))));
    mayHaveMissedCommand |= disruptions.isSiteExempt(view.getSite(), nowNs);
    if (expectedAction == Action.NONE) {
      return;
    }
    // Each meter reports within a third of the silence timeout, and may skip one reading.
    long deadlineNs = holdNs + MAX_AGE_NS + silentAfterNs * 2 / 3 + DECISION_NS;
    // A source that turns held restarts a hold that began after the source's last reading.
    if (isCommandDue(nowNs - deadlineNs, false)
        || isCommandDue(nowNs - deadlineNs - silentAfterNs * 2 / 3 - MAX_AGE_NS, true)) {
      throw new Violation(
          "MISSING_COMMAND",
          "live values have justified "
              + expectedAction
              + " for at least "
              + deadlineNs / NS_PER_MS
              + " ms: "
              + rule);
    }
  }

  /**
   * Returns whether the meters that were live from {@code fromNs} on satisfied the condition
   * throughout.
   */
  private boolean isCommandDue(long fromNs, boolean allowsNewlyHeld) {
    if (fromNs < Math.max(lastCommandNs, samples.getFirst().timeNs())) {
      return false;
    }
    int sign = getSign(expectedAction);
    long[] contributions = new long[view.getMeters().size()];
    Arrays.fill(contributions, Long.MAX_VALUE);
    int firstIndex = findSampleIndex(fromNs);
    for (Sample sample : samples.subList(firstIndex, samples.size()).reversed()) {
      if (sample.mayBeStale() || sample.mayExceedHeldLimit()) {
        return false;
      }
      long sum = 0;
      for (int index = 0; index < contributions.length; index++) {
        MeterBounds meter = sample.bounds().get(index);
        if (!allowsNewlyHeld && (meter.mayBeHeld || meter.mayBeOutdated) && meter.mayBeLive) {
          return false;
        }
        contributions[index] =
            Math.min(contributions[index], meter.getMinContribution(sign, limitsClockLag));
        if (expectedAction == Action.RESTORE) {
          contributions[index] =
              Math.min(contributions[index], shed.getMinContribution(index, meter));
        }
        sum += contributions[index];
      }
      if (sum <= sign * getThreshold(expectedAction)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Checks one delivery. {@code clockErrorNs} is that of the site's node with a wrong clock, or 0.
   */
  void checkCommand(Decision command, long clockErrorNs, long nowNs) {
    Decision known = commandsById.putIfAbsent(command.id(), command);
    if (known != null) {
      // The owner time is not sent, and a move converts it to that of the new partition.
      if (!known.withOwnerTime(0).equals(command.withOwnerTime(0))) {
        throw new Violation("COMMAND_ORDER", "one id names " + known + " and " + command);
      }
      return;
    }
    long decidedNs = SimulatedWorld.convertToTrueTimeNs(command.decidedUnixMs());
    if (decidedNs < 0 || decidedNs > nowNs + MAX_AGE_NS) {
      decidedNs -= clockErrorNs;
    }
    decidedNs = Math.min(decidedNs + NS_PER_MS, nowNs);
    // Beside a wrong clock, the median can be a follower's, which is low by its frames' delay.
    boolean mayBeLow = clockErrorNs < 0 && disruptions.isSiteExempt(view.getSite(), decidedNs);
    long latestNs = Math.min(decidedNs + (mayBeLow ? MAX_AGE_NS : SAMPLE_INTERVAL_NS), nowNs);
    String problem = findMissingJustification(command, decidedNs, latestNs);
    if (!problem.isEmpty()) {
      throw new Violation(
          problem,
          command
              + " "
              + Measurement.formatTime(decidedNs)
              + " is not justified by current values: "
              + rule);
    }
    if (lastCommand != null && command.sequence() <= lastCommand.sequence()) {
      if (decidedNs > lastCommandNs) {
        throw new Violation(
            "COMMAND_ORDER", command + " has no higher sequence than " + lastCommand);
      }
      return;
    }
    if (expectedAction != Action.NONE
        && command.action() != expectedAction
        && !mayHaveMissedCommand) {
      throw new Violation("COMMAND_ORDER", "expected " + expectedAction + ", got " + command);
    }
    if (command.action() == Action.SHED) {
      // The scan that confirms a hold precedes its decision by up to two proofs.
      shed.recordShed(view.computeBounds(decidedNs - 3 * MAX_AGE_NS, latestNs));
    } else {
      shed.recordRestore(mayHaveMissedCommand);
    }
    lastCommand = command;
    lastCommandNs = nowNs;
    mayHaveMissedCommand = false;
    if (decidedNs > rollbackNs) {
      expectedAction = command.action() == Action.SHED ? Action.RESTORE : Action.SHED;
    }
  }

  /** Returns the name of the check that the command fails; empty if there is none. */
  private String findMissingJustification(Decision command, long decidedNs, long latestNs) {
    Action action = command.action();
    List<MeterBounds> bounds =
        view.computeBounds(
            decidedNs - command.evidence().ageMs() * NS_PER_MS - SAMPLE_INTERVAL_NS, latestNs);
    if (command.evidence().status() == ViewStatus.STALE
        || command.evidence().ageMs() * NS_PER_MS > MAX_AGE_NS
        || exceedsPercent(bounds, 10, meter -> meter.mustBeUnreachable)
        || exceedsPercent(bounds, rule.maxHeldPercent(), MeterBounds::mustBeHeld)) {
      return "COMMAND_WHILE_BLOCKED";
    }
    if (!mayHoldCondition(action, bounds, index -> true)
        || command.justification().threshold() != getThreshold(action)
        || getSign(action) * (command.justification().provenValue() - getThreshold(action)) <= 0) {
      return "COMMAND_ON_HELD_VALUE";
    }
    if (action == expectedAction
        && action == Action.RESTORE
        && !mayHaveMissedCommand
        && !mayRestoreWithShedLoad(bounds)) {
      return "OWN_RESTORE";
    }
    if (holdNs == 0) {
      return "";
    }
    long earliestEndNs = decidedNs - silentAfterNs - 2 * MAX_AGE_NS - MAX_PAUSE_NS;
    for (int endIndex = findSampleIndex(decidedNs);
        endIndex >= findSampleIndex(earliestEndNs);
        endIndex--) {
      if (mayEndHold(action, endIndex, latestNs)) {
        return "";
      }
    }
    return "FROZEN_HOLD";
  }

  private boolean mayRestoreWithShedLoad(List<MeterBounds> bounds) {
    int sign = getSign(Action.RESTORE);
    long sum = 0;
    for (int index = 0; index < bounds.size(); index++) {
      MeterBounds meter = bounds.get(index);
      sum +=
          Math.min(
              meter.getMaxContribution(sign, limitsClockLag),
              shed.getMaxContribution(index, meter));
    }
    return sum > sign * rule.restoreThreshold();
  }

  /**
   * A meter's value is frozen, and does not count, from its last reading before the decision on.
   */
  private boolean mayEndHold(Action action, int endIndex, long decidedNs) {
    // The hold may begin and end between samples.
    long remainingNs = holdNs - 2 * SAMPLE_INTERVAL_NS;
    long pausedNs = 0;
    for (int index = endIndex; index >= 0 && remainingNs > 0; index--) {
      Sample sample = samples.get(index);
      if (mayHoldCondition(
          action,
          sample.bounds(),
          meterIndex ->
              view.getMeters()
                  .get(meterIndex)
                  .mayBeConfirmed(sample.timeNs() - SAMPLE_INTERVAL_NS, decidedNs))) {
        remainingNs -= SAMPLE_INTERVAL_NS;
      } else {
        pausedNs += SAMPLE_INTERVAL_NS;
        if (!sample.mayBeStale() || pausedNs > MAX_PAUSE_NS) {
          return false;
        }
      }
    }
    return remainingNs <= 0;
  }

  private boolean mayHoldCondition(
      Action action, List<MeterBounds> bounds, IntPredicate isConfirmed) {
    int sign = getSign(action);
    long sum = 0;
    for (int index = 0; index < bounds.size(); index++) {
      long contribution = bounds.get(index).getMaxContribution(sign, limitsClockLag);
      sum += isConfirmed.test(index) ? contribution : Math.min(0, contribution);
    }
    return sum > sign * getThreshold(action);
  }

  /** Returns the index of the last sample up to {@code timeNs}, or 0. */
  private int findSampleIndex(long timeNs) {
    return Math.clamp(
        (timeNs - samples.getFirst().timeNs()) / SAMPLE_INTERVAL_NS, 0, samples.size() - 1);
  }

  /** Returns 1 if {@code action} needs a value above its threshold, and -1 for one below. */
  private int getSign(Action action) {
    return (rule.threshold() > rule.restoreThreshold()) == (action == Action.SHED) ? 1 : -1;
  }

  private long getThreshold(Action action) {
    return action == Action.SHED ? rule.threshold() : rule.restoreThreshold();
  }

  private static boolean exceedsPercent(
      List<MeterBounds> bounds, int percent, Predicate<MeterBounds> condition) {
    return 100 * bounds.stream().filter(condition).count() > (long) percent * bounds.size();
  }
}
