package io.tieline.testkit.verification.check;

import io.tieline.testkit.verification.history.Fault;
import io.tieline.testkit.verification.history.History;
import io.tieline.testkit.verification.history.History.Command;
import io.tieline.testkit.verification.history.History.CommandBody;
import io.tieline.testkit.verification.history.Value;
import io.tieline.testkit.verification.history.Violation.Check;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.Meter;
import io.tieline.testkit.verification.history.Workload.WatchedView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no command rests on a stale view, that no decision has two ids, and that a rule keeps
 * acting where no fault has an effect. The value of a {@code shed} names the reading behind it, so
 * its age is checked like that of a read.
 */
final class CommandCheck {

  /** Covers two overloads and a stall of {@link FaultModel#FLAG_TIMEOUT_MS}. */
  private static final int SHED_TIMEOUT_MS = 5_000;

  final Histogram latenciesMs = new Histogram(3);

  private final History history;
  private final FaultModel model;
  private final Findings findings;

  CommandCheck(History history, FaultModel model, Findings findings) {
    this.history = history;
    this.model = model;
    this.findings = findings;
  }

  /** Checks what holds for every rule, and returns the first delivery of each command. */
  List<Command> checkDecisions(WatchedView view, Map<Long, Value> values) {
    Map<String, CommandBody> decisions = new HashMap<>();
    List<Command> commands = new ArrayList<>();
    for (Command command : history.commands()) {
      CommandBody body = command.body();
      if (body.view().equals(view.address()) && checkIdentity(command, decisions)) {
        checkBasis(command, view, values.get(body.version()), computeEarliestDecisionMs(body));
        commands.add(command);
      }
    }
    commands.sort(Comparator.comparingLong(command -> command.body().sequence()));
    for (int index = 1; index < commands.size(); index++) {
      Command lower = commands.get(index - 1);
      CommandBody higher = commands.get(index).body();
      if (lower.body().decidedUnixMs() > higher.decidedUnixMs() + FaultModel.CLOCK_ERROR_MS) {
        addViolation(
            Check.VERSION_REGRESSION, lower, "has a lower sequence than the earlier " + higher);
      }
    }
    return commands;
  }

  private long computeEarliestDecisionMs(CommandBody body) {
    return body.decidedUnixMs() - history.startUnixMs() - FaultModel.CLOCK_ERROR_MS;
  }

  /** Checks the result of {@link #checkDecisions} for a rule on {@code max_voltage_mv}. */
  void checkVoltageCommands(WatchedView view, List<Command> commands) {
    Meter trigger = view.meters().stream().filter(Meter::triggersRule).findFirst().orElseThrow();
    int[] sentMs = Totals.computeReachedMs(history.sentMs().get(trigger.index()));
    int[] acknowledgedMs = Totals.computeReachedMs(history.acknowledgedMs().get(trigger.index()));
    List<Fault> faults = new ArrayList<>(model.listAffectingFaults(view.sites()));
    model.listFeedFaults(view.meters()).stream()
        .filter(fault ->
            FaultModel.isLargeShare(
                view.meters().stream().filter(fault::stopsFeed).count(), view.meters().size()))
        .forEach(faults::add);
    Map<String, CommandBody> decisions = new HashMap<>();
    TreeSet<Integer> shedTimesMs = new TreeSet<>(List.of(History.NEVER));
    for (Command command : commands) {
      CommandBody body = command.body();
      long decidedMs = computeEarliestDecisionMs(body);
      if (!body.action().equals("shed")) {
        continue;
      }
      shedTimesMs.add(command.receivedMs());
      int highest = Totals.findSequence(sentMs, command.receivedMs());
      long residue = body.value() - Workload.HIGH_VOLTAGE_MV;
      int sequence = highest - Math.floorMod(highest - residue, Workload.VOLTAGE_MODULUS);
      if (sequence < Math.max(1, Totals.findSequence(acknowledgedMs, decidedMs - body.ageMs()))
          || sentMs[sequence] < decidedMs - body.ageMs() - MeterTimeline.MAX_LIVE_AGE_MS
          || trigger.computeVoltageMv(sequence) != body.value()) {
        addViolation(Check.STALE_COMMAND, command, "rests on the outdated sequence " + sequence);
        continue;
      }
      int firstSequence = sequence - sequence % Workload.READINGS_PER_VOLTAGE_PHASE;
      CommandBody earlier = decisions.put("phase " + firstSequence, body);
      if (earlier != null
          && body.decidedUnixMs() < earlier.expiresUnixMs()
          && !model.hasRollback(view, computeEarliestDecisionMs(earlier), command.receivedMs())) {
        addViolation(Check.DUPLICATE_COMMAND, command, "repeats " + earlier);
      } else if (model.isHealthy(faults, sentMs[firstSequence], command.receivedMs())) {
        latenciesMs.recordValue(command.receivedMs() - sentMs[firstSequence]);
      }
    }
    checkProgress(view, faults, sentMs, shedTimesMs);
  }

  private void checkProgress(
      WatchedView view, List<Fault> faults, int[] sentMs, TreeSet<Integer> shedTimesMs) {
    int phaseLength = Workload.READINGS_PER_VOLTAGE_PHASE;
    for (int sequence = phaseLength;
        sequence < sentMs.length && sentMs[sequence] != History.NEVER;
        sequence += 2 * phaseLength) {
      int overloadMs = sentMs[sequence];
      int deadlineMs = overloadMs + SHED_TIMEOUT_MS;
      if (shedTimesMs.tailSet(overloadMs).first() > deadlineMs
          && model.isHealthy(faults, overloadMs, deadlineMs)) {
        findings.addViolation(
            Check.MISSING_COMMAND,
            overloadMs,
            view.address() + " got no shed by " + deadlineMs + " ms");
      }
    }
  }

  /** Returns whether this is the first delivery of its id. */
  private boolean checkIdentity(Command command, Map<String, CommandBody> decisions) {
    CommandBody body = command.body();
    boolean isFirst = !decisions.containsKey("id " + body.id());
    for (String key : List.of("id " + body.id(), "sequence " + body.sequence())) {
      CommandBody other = decisions.putIfAbsent(key, body);
      if (other != null && !other.equals(body)) {
        addViolation(Check.DUPLICATE_COMMAND, command, "shares its " + key + " with " + other);
      }
    }
    return isFirst;
  }

  private void checkBasis(
      Command command, WatchedView view, @Nullable Value value, long decidedMs) {
    CommandBody body = command.body();
    if (!List.of("fresh", "degraded").contains(body.status())
        || body.ageMs() > FaultModel.STALE_AFTER_MS) {
      addViolation(Check.STALE_COMMAND, command, "rests on a stale view");
    }
    if (value != null
        && (view.isScripted() ? value.powerW() : value.maxVoltageMv()) != body.value()) {
      addViolation(Check.TWO_VALUES, command, "differs from " + value);
    }
    for (Fault fault : history.faults()) {
      if (decidedMs > fault.activeMs() + FaultModel.FLAG_TIMEOUT_MS
          && decidedMs + 2L * FaultModel.CLOCK_ERROR_MS < fault.undoMs()
          && model.cutsInputs(fault, view)) {
        addViolation(Check.STALE_COMMAND, command, "was decided in " + fault.formatSummary());
      }
    }
  }

  private void addViolation(Check check, Command command, String problem) {
    findings.addViolation(check, command.receivedMs(), command + " " + problem);
  }
}
