package io.tieline.testkit.bench.storm;

import java.util.Set;

/** Which storm to run. Omitting parts isolates the cause of a result. */
public record StormOptions(Variant variant, Set<Part> omittedParts) {
  public static final StormOptions DEFAULT = new StormOptions(Variant.STANDARD, Set.of());

  /** What fails at the start of the window. */
  public enum Variant {
    /** 30% of the meters lose supply, and 15% buffer their readings. */
    STANDARD,
    /** 90% lose supply, and 5% buffer. */
    BLACKOUT,
    /**
     * Like {@link #STANDARD}, and a fifth of the gateways send nothing until the backlog starts.
     */
    LOST_GATEWAYS,
    /**
     * Like {@link #STANDARD}, and the event log and the reliability report are checked and timed.
     */
    RECORDED
  }

  /** A kind of event or client that a run can omit. */
  public enum Part {
    OUTAGE,
    BACKLOG,
    /** Without it, the whole backlog is declared as backfill. */
    UNDECLARED,
    /** The restarts of counters and clocks. */
    RESTARTS,
    MOVES,
    KILLS,
    RULES,
    /** Without it, every gateway uses the binary protocol. */
    HTTP,
    /** Without it, the run ends with the window and is never correct. That suits profiling. */
    CHECK
  }

  boolean includes(Part part) {
    return !omittedParts.contains(part);
  }
}
