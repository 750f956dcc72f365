package io.tieline.testkit.simulation;

/** The faults and checks of one seed, on a cluster that is initialized and under load. */
interface SeedRun {
  /**
   * Injects and repairs the faults. Returns the time that convergence took, or 0 if not measured.
   */
  long runFaults();

  int getFaultCount();

  /** Returns the number of operations that were checked. */
  long getOperationCount();
}
