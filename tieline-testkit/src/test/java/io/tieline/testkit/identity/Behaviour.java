package io.tieline.testkit.identity;

import static io.tieline.testkit.identity.ClockFaults.roundClock;
import static io.tieline.testkit.identity.ClockFaults.scaleClock;
import static io.tieline.testkit.identity.ClockFaults.shiftClock;
import static io.tieline.testkit.identity.ClockFaults.stepClock;
import static io.tieline.testkit.identity.CounterFaults.rebootMeter;
import static io.tieline.testkit.identity.CounterFaults.repeatValues;
import static io.tieline.testkit.identity.CounterFaults.resetCounter;
import static io.tieline.testkit.identity.CounterFaults.setFirstSequence;
import static io.tieline.testkit.identity.CounterFaults.wrapCounter;
import static io.tieline.testkit.identity.GatewayFaults.drainQueue;
import static io.tieline.testkit.identity.GatewayFaults.resendAll;
import static io.tieline.testkit.identity.GatewayFaults.retryWithNewTimestamp;
import static io.tieline.testkit.identity.GatewayFaults.sendBacklog;
import static io.tieline.testkit.identity.GatewayFaults.sendBacklogFromBeforeFault;
import static io.tieline.testkit.identity.GatewayFaults.sendLastBacklog;
import static io.tieline.testkit.identity.GatewayFaults.stopAfterFault;
import static io.tieline.testkit.identity.Trace.DAY_MS;
import static io.tieline.testkit.identity.Trace.HOUR_MS;

import io.tieline.testkit.identity.Trace.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A named combination of faults, which are applied in order. */
record Behaviour(String name, List<Fault> faults) {
  private static final Fault WRONG_CLOCK =
      shiftClock(-DAY_MS, -HOUR_MS, -12_000, 16_000, 45_000, HOUR_MS);
  private static final Fault STEP_BACK = stepClock(-15_001, -100_700, -1_000_000, -HOUR_MS);
  private static final Fault COARSE_CLOCK = roundClock(8_000, 10_000, 60_000, 900_000);
  private static final Fault BACKLOG = sendBacklog(0, 20, 200, 1_000);
  private static final Fault LAST_BACKLOG = sendLastBacklog(0, 20, 200, 1_000);
  private static final Fault QUEUE = drainQueue(0, 200, 1_000, 1_600);
  private static final Fault RESET_ONTO_SAVED = resetCounter(1);
  private static final Fault RESET_BELOW_FIRST = resetCounter(500, 1_000_000);
  private static final Fault WRAP = wrapCounter(128, 256, 65_536);
  private static final Fault HIGH_COUNTER = setFirstSequence(900_000);
  private static final List<Fault> RUNNING_CLOCKS =
      List.of(
          WRONG_CLOCK,
          STEP_BACK,
          stepClock(9_000, HOUR_MS),
          ClockFaults::correctFastClock,
          scaleClock(0.98, 1));
  private static final List<Fault> ANY_CLOCKS =
      Stream.concat(
              RUNNING_CLOCKS.stream(),
              Stream.<Fault>of(
                  COARSE_CLOCK,
                  ClockFaults::stopClock,
                  ClockFaults::stopClockAtFault,
                  scaleClock(-1, 0.001),
                  ClockFaults::randomizeClock))
          .toList();

  /** The behaviours that matter only once retention has deleted readings. */
  static final List<Behaviour> AFTER_RETENTION =
      List.of(
          define(
              "timestamps: backfill after retention",
              CounterFaults::omitSequences,
              GatewayFaults::backfillLongOutage),
          define("ambiguous: resend after retention", CounterFaults::omitSequences, resendAll(0)),
          define(
              "ambiguous: boot clock after retention",
              RESET_ONTO_SAVED,
              ClockFaults::countFromBoot),
          define("second reboot after retention", CounterFaults::rebootTwice),
          define(
              "40 s gap backfilled after retention",
              HIGH_COUNTER,
              GatewayFaults::backfillShortGap));

  static final List<Behaviour> SINGLE =
      List.of(
          define(
              "counter: late and duplicates",
              GatewayFaults::delaySome,
              GatewayFaults::duplicateSome),
          define(
              "counter: wrong clock, late",
              WRONG_CLOCK,
              GatewayFaults::delaySome,
              GatewayFaults::duplicateSome),
          define(
              "counter: coarse clock, late", WRONG_CLOCK, COARSE_CLOCK, GatewayFaults::delaySome),
          define(
              "counter: stopped clock, late",
              ClockFaults::stopClock,
              GatewayFaults::delaySome,
              GatewayFaults::duplicateSome),
          define("counter: clock rate", scaleClock(0.001, 0.98, 1.02, 1_000)),
          define(
              "counter: clock jitter, late",
              WRONG_CLOCK,
              ClockFaults::addClockJitter,
              GatewayFaults::delaySome),
          define("counter: falling timestamps", scaleClock(-1), GatewayFaults::delaySome),
          define(
              "counter: random timestamps", ClockFaults::randomizeClock, GatewayFaults::delaySome),
          define(
              "counter: gaps, step back, late",
              CounterFaults::skipSequences,
              STEP_BACK,
              GatewayFaults::delaySome),
          define("counter: step forward", stepClock(9_000, HOUR_MS)),
          define("counter: step back", STEP_BACK),
          define("counter: step back as backfill", STEP_BACK, GatewayFaults::backfillOne),
          define("counter: jump and step back", CounterFaults::jumpCounter, STEP_BACK),
          define(
              "counter: clock stops in outage",
              ClockFaults::stopClockAtFault,
              GatewayFaults::loseOutage),
          define("counter: corrected clock, backlog", ClockFaults::correctFastClock, BACKLOG),
          define(
              "counter: corrected clock, last backlog",
              ClockFaults::correctFastClock,
              LAST_BACKLOG),
          define("counter: wrong clock, backlog", WRONG_CLOCK, BACKLOG),
          define("counter: wrong clock, queue", WRONG_CLOCK, QUEUE),
          define("counter: stopped clock, last backlog", ClockFaults::stopClock, LAST_BACKLOG),
          define("counter: last backlog at original pace", sendLastBacklog(2_000)),
          define(
              "counter: initial backlog, outage",
              shiftClock(-12_000, -DAY_MS),
              GatewayFaults::startWithBacklog),
          define("counter: delay equals lead", shiftClock(16_000), GatewayFaults::delayOneByLead),
          define(
              "counter: gateway timestamps",
              shiftClock(-HOUR_MS, -70_000),
              CounterFaults::stampAtGateway),
          define("counter: restamped duplicates", GatewayFaults::restampDuplicates),
          define(
              "counter: new generation, backlog",
              RESET_ONTO_SAVED,
              CounterFaults::raiseGeneration,
              ClockFaults::correctFastClock,
              BACKLOG),
          define(
              "counter: measured_ms in the future",
              shiftClock(0, -HOUR_MS),
              GatewayFaults::attestFutureTimes,
              GatewayFaults::delaySome),
          define("reset: onto saved", RESET_ONTO_SAVED, GatewayFaults::duplicateSome),
          define("reset: below first, wrong clock", RESET_BELOW_FIRST, WRONG_CLOCK),
          define("reset: irregular posts", resetCounter(1, 500), GatewayFaults::postIrregularly),
          define("reset: wrap, late", WRAP, GatewayFaults::delaySome, GatewayFaults::duplicateSome),
          define("reset: one sequence too high", CounterFaults::corruptOneSequence),
          define(
              "reset: after a future timestamp",
              resetCounter(1, 500),
              ClockFaults::corruptOneTimestamp),
          define("reset: into gap after late", RESET_ONTO_SAVED, GatewayFaults::resetIntoGap),
          define("reset: boot clock, onto saved", RESET_ONTO_SAVED, ClockFaults::countFromBoot),
          define(
              "reset: step back, below first",
              RESET_BELOW_FIRST,
              STEP_BACK,
              GatewayFaults::postIrregularly),
          define("reset: coarse clock, below first", RESET_BELOW_FIRST, roundClock(8_000, 60_000)),
          define("reset: stopped clock, onto saved", RESET_ONTO_SAVED, ClockFaults::stopClock),
          define(
              "reset: in outage, backfill",
              resetCounter(1, 500),
              sendBacklog(20),
              GatewayFaults::declareOutageAsBackfill),
          define(
              "reset: unseen, late reading",
              RESET_ONTO_SAVED,
              GatewayFaults::sendOneFromBeforeReset),
          define(
              "timestamps: late and duplicates",
              CounterFaults::omitSequences,
              GatewayFaults::delaySome,
              GatewayFaults::duplicateSome),
          define("timestamps: backlog", CounterFaults::omitSequences, BACKLOG),
          define("timestamps: last backlog", CounterFaults::omitSequences, LAST_BACKLOG),
          define(
              "timestamps: last backlog at original pace",
              CounterFaults::omitSequences,
              sendLastBacklog(2_000)),
          define("timestamps: queue", CounterFaults::omitSequences, QUEUE),
          define(
              "timestamps: growing delay",
              CounterFaults::omitSequences,
              GatewayFaults::delayGradually),
          define(
              "timestamps: late without gap",
              CounterFaults::omitSequences,
              GatewayFaults::insertLateReading),
          define("timestamps: file sent twice", CounterFaults::omitSequences, resendAll(0)),
          define(
              "timestamps: resend at original pace",
              CounterFaults::omitSequences,
              resendAll(2_000)),
          define(
              "timestamps: coarse clock", CounterFaults::omitSequences, roundClock(6_000, 10_000)),
          define("timestamps: step back", CounterFaults::omitSequences, STEP_BACK),
          define(
              "timestamps: step back, irregular posts",
              CounterFaults::omitSequences,
              STEP_BACK,
              GatewayFaults::postIrregularly),
          define(
              "timestamps: step back onto saved",
              CounterFaults::omitSequences,
              ClockFaults::alignClock,
              stepClock(-20_000, -110_000)),
          define(
              "timestamps: corrected clock",
              CounterFaults::omitSequences,
              ClockFaults::correctFastClock),
          define("timestamps: stopped clock", CounterFaults::omitSequences, ClockFaults::stopClock),
          define(
              "ambiguous: stopped clock, equal values",
              CounterFaults::omitSequences,
              ClockFaults::stopClock,
              repeatValues(0, 0, 60)),
          define("ambiguous: correction", GatewayFaults::correctOneValue),
          define(
              "ambiguous: reset below first, stopped clock",
              RESET_BELOW_FIRST,
              ClockFaults::stopClock),
          define("ambiguous: stopped clock, queue", ClockFaults::stopClock, QUEUE),
          define(
              "ambiguous: constant delay", ClockFaults::chooseClockOrigin, GatewayFaults::delayAll),
          define(
              "ambiguous: constant delay equals lead",
              shiftClock(HOUR_MS),
              GatewayFaults::delayAll),
          define(
              "reboot, 1970 for 10 s",
              HIGH_COUNTER,
              rebootMeter(5),
              GatewayFaults::loseReadingsBeforeFault),
          define(
              "reboot, 1970 for 80 s",
              HIGH_COUNTER,
              rebootMeter(40),
              GatewayFaults::loseReadingsBeforeFault),
          define(
              "reboot, 1970 forever",
              HIGH_COUNTER,
              rebootMeter(999),
              GatewayFaults::loseReadingsBeforeFault),
          define(
              "unnumbered 1970 for 10 s",
              CounterFaults::omitSequences,
              rebootMeter(5),
              GatewayFaults::loseReadingsBeforeFault),
          define(
              "unnumbered 1970 forever",
              CounterFaults::omitSequences,
              rebootMeter(999),
              GatewayFaults::loseReadingsBeforeFault),
          define(
              "reboot, undeclared backlog at 20 s",
              HIGH_COUNTER,
              rebootMeter(5),
              sendBacklogFromBeforeFault(20_000, 20, false)),
          define(
              "reboot, undeclared backlog at 90 s",
              HIGH_COUNTER,
              rebootMeter(5),
              sendBacklogFromBeforeFault(90_000, 20, false)),
          define(
              "reboot, undeclared backlog at 90 s paced",
              HIGH_COUNTER,
              rebootMeter(5),
              sendBacklogFromBeforeFault(90_000, 1000, false)),
          define(
              "reboot, declared backlog at 90 s paced",
              HIGH_COUNTER,
              rebootMeter(5),
              sendBacklogFromBeforeFault(90_000, 1000, true)),
          define(
              "reboot, declared backlog last",
              HIGH_COUNTER,
              rebootMeter(0),
              sendBacklogFromBeforeFault(90_000, 20, true),
              stopAfterFault(40)),
          define(
              "reboot, undeclared backlog last",
              HIGH_COUNTER,
              rebootMeter(5),
              sendBacklogFromBeforeFault(90_000, 20, false),
              stopAfterFault(40)),
          define(
              "reset inside declared backfill, last",
              HIGH_COUNTER,
              rebootMeter(0),
              GatewayFaults::backfillAroundFault,
              stopAfterFault(10)),
          define("retry restamped 120 s", HIGH_COUNTER, retryWithNewTimestamp(120_000)),
          define(
              "retry restamped 20 s, unnumbered",
              CounterFaults::omitSequences,
              retryWithNewTimestamp(20_000)),
          define("second reboot, constant values", CounterFaults::rebootTwice, repeatValues(0)),
          define("wrap 16, constant values", repeatValues(0), wrapCounter(16)),
          define("wrap 128, constant values", repeatValues(0), wrapCounter(128)),
          define("reset onto saved, constant values", RESET_ONTO_SAVED, repeatValues(0)));

  /** Each trace of these has other faults. */
  static final List<Behaviour> MIXED =
      List.of(
          define(
              "mixed: counter, running clocks",
              mixFaults(RUNNING_CLOCKS, List.of(CounterFaults::skipSequences))),
          define(
              "mixed: counter, any clocks",
              mixFaults(ANY_CLOCKS, List.of(CounterFaults::skipSequences))),
          define(
              "mixed: timestamps",
              mixFaults(
                  List.of(
                      STEP_BACK,
                      ClockFaults::correctFastClock,
                      shiftClock(0, -12_000, 10_000),
                      roundClock(1, 1_000)),
                  List.of(CounterFaults::omitSequences))),
          define(
              "mixed: reset, running clocks",
              mixFaults(RUNNING_CLOCKS, List.of(RESET_ONTO_SAVED, RESET_BELOW_FIRST, WRAP))));

  private static Behaviour define(String name, Fault... faults) {
    return new Behaviour(name, List.of(faults));
  }

  /** Combines two of {@code clocks}, one of {@code counters}, and random gateway faults. */
  private static Fault mixFaults(List<Fault> clocks, List<Fault> counters) {
    List<List<Fault>> gatewayGroups =
        List.of(
            List.of(BACKLOG, LAST_BACKLOG, QUEUE),
            List.of(GatewayFaults::delaySome),
            List.of(GatewayFaults::duplicateSome),
            List.of(GatewayFaults::postIrregularly));
    return trace -> {
      List<Fault> faults = new ArrayList<>(trace.sampleElements(clocks, 2));
      faults.addAll(trace.sampleElements(counters, 1));
      for (List<Fault> group : gatewayGroups) {
        faults.addAll(trace.sampleElements(group, trace.random.nextDouble() < 0.6 ? 1 : 0));
      }
      faults.forEach(fault -> fault.applyTo(trace));
    };
  }
}
