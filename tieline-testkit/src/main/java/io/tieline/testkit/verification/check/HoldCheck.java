package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.check.MeterTimeline.Candidates;
import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.ScenarioRegion;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks the rule of a {@link ScenarioRegion} against what its meters measured (P7). A command must
 * be justified by the most favorable values that a correct view can have had, and must come if even
 * the least favorable ones justify it.
 */
final class HoldCheck {
  private static final int STEP_MS = 100;
  private static final int MAX_HELD_PERCENT = 50;
  private static final int MAX_PAUSE_MS = 2_000;

  /** After the hold: its pauses, the second that a restart costs, confirmation and delivery. */
  private static final int COMMAND_TIMEOUT_MS = MAX_PAUSE_MS + 2_000;

  /** A meter whose newest reading is older may have stopped, and then cannot confirm a hold. */
  private static final int REPORTING_AGE_MS = 2_000;

  /** The scan that confirms a hold precedes its decision by up to two proofs. */
  private static final int MAX_SCAN_AGE_MS = 3 * FaultModel.STALE_AFTER_MS;

  /** Its condition is met if the power times {@code sign} is above {@code thresholdW}. */
  private enum Action {
    SHED(1, ScenarioRegion.SHED_ABOVE_W),
    RESTORE(-1, -ScenarioRegion.RESTORE_BELOW_W);

    final int sign;
    final long thresholdW;

    Action(int sign, long thresholdW) {
      this.sign = sign;
      this.thresholdW = thresholdW;
    }

    static Action parseCommand(Command command) {
      return command.body().action().equals("shed") ? SHED : RESTORE;
    }
  }

  private final History history;
  private final FaultModel model;
  private final ScenarioRegion region;
  private final Findings findings;
  private final List<MeterTimeline> timelines;

  HoldCheck(History history, FaultModel model, ScenarioRegion region, Findings findings) {
    this.history = history;
    this.model = model;
    this.region = region;
    this.findings = findings;
    timelines = MeterTimeline.createTimelines(history, region.view());
  }

  /** Takes the first delivery of each command. Returns how often an action was required. */
  long checkCommands(List<Command> commands) {
    for (Command command : commands) {
      if (!isJustified(command)) {
        addViolation(
            Check.UNJUSTIFIED_COMMAND,
            command.receivedMs(),
            command + " has no hold of " + region.getHoldMs() + " ms on current values");
      }
    }
    return checkProgress(Action.SHED, commands) + checkProgress(Action.RESTORE, commands);
  }

  private List<Candidates> listCandidates(int fromMs, int toMs) {
    return timelines.stream().map(timeline -> timeline.findCandidates(fromMs, toMs)).toList();
  }

  /** Returns the candidates of a view that is not stale at {@code timeMs}. */
  private List<Candidates> listCandidates(int timeMs) {
    return listCandidates(timeMs - FaultModel.STALE_AFTER_MS, timeMs + STEP_MS);
  }

  private boolean isJustified(Command command) {
    Action action = Action.parseCommand(command);
    int decidedMs = (int) (command.body().decidedUnixMs() - history.startUnixMs());
    int latestMs = decidedMs + FaultModel.CLOCK_ERROR_MS;
    List<Candidates> meters =
        listCandidates(
            decidedMs - FaultModel.CLOCK_ERROR_MS - (int) command.body().ageMs(), latestMs);
    if (exceedsHeldLimit(meters, meter -> meter.mustBeHeld() && !meter.mayBeKnownZero())) {
      return false;
    }
    if (region.getHoldMs() == 0) {
      return mayMeetCondition(action, meters, 0);
    }
    int earliestEndMs = decidedMs - Workload.SILENCE_TIMEOUT_MS - MAX_PAUSE_MS;
    for (int endMs = latestMs; endMs >= earliestEndMs; endMs -= STEP_MS) {
      if (mayMeetCondition(action, meters, endMs - STEP_MS) && mayEndHold(action, endMs)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayEndHold(Action action, int endMs) {
    int metMs = 0;
    for (int timeMs = endMs - region.getHoldMs() - MAX_PAUSE_MS;
        timeMs <= endMs;
        timeMs += STEP_MS) {
      metMs += mayMeetCondition(action, listCandidates(timeMs), 0) ? STEP_MS : 0;
    }
    return metMs >= region.getHoldMs();
  }

  private static boolean mayMeetCondition(
      Action action, List<Candidates> meters, int confirmedFromMs) {
    return meters.stream()
            .mapToLong(meter -> meter.findMaxContributionW(action.sign, confirmedFromMs))
            .sum()
        > action.thresholdW;
  }

  /**
   * Returns the highest power with which each meter, if it is off at {@code timeMs}, opposes a
   * restore: its power at the sheds since the last restore.
   */
  private long[] computeShedPowersW(List<Command> commands, int timeMs) {
    long[] powersW = new long[timelines.size()];
    commands.reversed().stream()
        .filter(command -> command.receivedMs() <= timeMs)
        .takeWhile(command -> Action.parseCommand(command) == Action.SHED)
        .forEach(shed -> {
          int decidedMs = (int) (shed.body().decidedUnixMs() - history.startUnixMs());
          boolean mayBeLost = model.hasRollback(region.view(), decidedMs, timeMs);
          List<Candidates> meters =
              listCandidates(decidedMs - MAX_SCAN_AGE_MS, decidedMs + FaultModel.CLOCK_ERROR_MS);
          Arrays.setAll(
              powersW,
              index ->
                  Math.max(
                      powersW[index],
                      mayBeLost
                          ? ScenarioRegion.SHED_ABOVE_W
                          : -meters.get(index).findMinPowerW(-1)));
        });
    return powersW;
  }

  private static boolean mustMeetCondition(
      Action action, List<Candidates> meters, long[] shedPowersW) {
    long totalW = 0;
    for (int index = 0; index < meters.size(); index++) {
      Candidates meter = meters.get(index);
      long powerW = meter.findMinPowerW(action.sign);
      boolean mayBeZero = meter.findMinPowerW(1) <= 0 && meter.findMinPowerW(-1) <= 0;
      totalW +=
          meter.mustBeLive(REPORTING_AGE_MS) && !mayBeZero
              ? powerW
              : Math.min(-shedPowersW[index], powerW);
    }
    return totalW > action.thresholdW
        && !FaultModel.isLargeShare(
            meters.stream().filter(Candidates::mayBeUnreachable).count(), meters.size())
        && !exceedsHeldLimit(
            meters, meter -> !meter.mustBeLive(REPORTING_AGE_MS) && !meter.mustBeKnownZero());
  }

  private static boolean exceedsHeldLimit(List<Candidates> meters, Predicate<Candidates> isHeld) {
    return meters.stream().filter(isHeld).count() * 100 > (long) meters.size() * MAX_HELD_PERCENT;
  }

  private long checkProgress(Action action, List<Command> commands) {
    List<Fault> faults = model.listAffectingFaults(region.view().sites());
    long requiredCount = 0;
    int metMs = 0;
    for (int timeMs = history.readyMs(); timeMs < history.loadEndMs(); timeMs += STEP_MS) {
      boolean isMet =
          model.isHealthy(faults, timeMs, timeMs)
              && mustMeetCondition(
                  action,
                  listCandidates(timeMs),
                  computeShedPowersW(action == Action.RESTORE ? commands : List.of(), timeMs));
      metMs = isMet ? metMs + STEP_MS : 0;
      if (metMs == region.getHoldMs() + COMMAND_TIMEOUT_MS) {
        requiredCount++;
        if (findLastAction(commands, timeMs) != action) {
          addViolation(
              Check.BLOCKED_COMMAND,
              timeMs,
              "%s got no %s, which current values justify since %d ms"
                  .formatted(region.view().address(), action, timeMs - metMs));
        }
      }
    }
    return requiredCount;
  }

  private static Action findLastAction(List<Command> commands, int timeMs) {
    return commands.stream()
        .filter(command -> command.receivedMs() <= timeMs)
        .max(Comparator.comparingLong(command -> command.body().sequence()))
        .map(Action::parseCommand)
        .orElse(Action.RESTORE);
  }

  private void addViolation(Check check, int timeMs, String message) {
    findings.addViolation(
        check, timeMs, message + history.describeScenario(region.view().address(), timeMs));
  }
}
