package io.tieline.testkit.simulation.oracle;

/** A broken promise. It ends the simulation of its seed. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code promise} is P1 to P7, or the name of a check. */
  public Violation(String promise, String message) {
    super(promise + ": " + message);
  }
}
