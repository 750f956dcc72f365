package io.tieline.testkit.simulation;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.Locale;
import java.util.function.Consumer;

/** The workloads of the simulator. Each has its own faults and oracles. */
public enum WorkloadKind {
  /** Many faults of the cluster, checked against the history of acknowledgements. */
  HISTORY,

  /**
   * Faults of meters and gateways and a few of the cluster, checked against the measured values.
   */
  GROUND_TRUTH,
  /** The history workload with a takeover, a planned move or a restore. */
  SITE_LOSS,
  /** The history workload with faults that wait for a state of the protocol. */
  TRIGGERED_FAULTS,
  /** Repeated and reverted moves of meters during the imports of their stored readings. */
  MOVES,
  /** Outages of meters, whose events and reports are checked against the true times. */
  EVENTS,
  /** The ground-truth workload with rollbacks that undo view moves and feed retirements. */
  ROLLED_BACK_COMMANDS,
  /** A rule that de-energizes its own meters, with faults of its webhook and edits of the rule. */
  CLOSED_LOOP,
  /** Outages of fast, slow and energy-only meters, beside faults of their gateway and moves. */
  OUTAGES,
  /** Expiry, lost segments and moves, beside wrong clocks and overlapping requests. */
  RETENTION,
  /** Uneven disks and stalled backups. */
  DISK_LIMITS,
  /** Moves of transformers while their readings wait for tens of seconds. */
  OVERLOAD;

  /** Runs the scenario that {@code seed} picks. {@code log} gets the faults and the nodes' logs. */
  public SeedResult runSeed(long seed, Consumer<String> log) {
    SimulatedWorld world = new SimulatedWorld(seed);
    world.setConstantSeed(seed % 3 == 0 ? seed : 0);
    world.setLogSink(line -> {
      log.accept(line);
      if (line.contains("malformed frame")) {
        throw new Violation("protocol", line);
      }
    });
    Scenario scenario = Scenario.pick(world.getRandom());
    if (this == GROUND_TRUTH || this == ROLLED_BACK_COMMANDS || this == CLOSED_LOOP) {
      scenario = scenario.adaptToGroundTruth(world.getRandom());
    } else if (this == SITE_LOSS) {
      scenario = scenario.adaptToSiteLoss(world.getRandom());
    } else if (this == TRIGGERED_FAULTS || this == MOVES) {
      scenario = scenario.adaptToTriggeredFaults(world.getRandom());
    } else if (this == EVENTS || this == OVERLOAD) {
      scenario = scenario.adaptToEvents(world.getRandom(), this == EVENTS ? 1 : 2);
    } else if (this == RETENTION || this == OUTAGES) {
      scenario = scenario.adaptToRetention(world.getRandom());
    }
    log.accept(scenario.toString());
    SeedRun run = null;
    Throwable failure = null;
    long recoveryNs = 0;
    try {
      run =
          switch (this) {
            case HISTORY -> new Simulation(world, scenario);
            case GROUND_TRUTH -> new GroundTruthSimulation(world, scenario, false);
            case ROLLED_BACK_COMMANDS -> new GroundTruthSimulation(world, scenario, true);
            case CLOSED_LOOP ->
                seed % 2 == 0
                    ? new AreaSimulation(world, scenario)
                    : new ClosedLoopSimulation(world, scenario);
            case OUTAGES -> new OutageSimulation(world, scenario);
            case RETENTION -> new RetentionSimulation(world, scenario);
            case MOVES -> new MoveSimulation(world, scenario);
            case DISK_LIMITS -> new DiskLimitSimulation(world, scenario);
            case EVENTS -> new EventSimulation(world, scenario);
            case OVERLOAD -> new OverloadSimulation(world, scenario);
            case SITE_LOSS -> new SiteLossSimulation(world, scenario);
            case TRIGGERED_FAULTS -> new TriggeredFaultSimulation(world, scenario);
          };
      recoveryNs = run.runFaults();
    } catch (RuntimeException | AssertionError | StackOverflowError exception) {
      failure = exception;
    }
    return new SeedResult(
        this,
        seed,
        failure,
        run == null ? 0 : run.getFaultCount(),
        run == null ? 0 : run.getOperationCount(),
        world.getTimeNs() / 1_000_000,
        recoveryNs / 1_000_000,
        world.getFrameDigest());
  }

  /** Returns the value of the option {@code --workload}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
