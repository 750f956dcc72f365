package io.tieline.testkit.simulation.oracle;

/** A broken promise. It ends the simulation of its seed. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** {@code promise} is P1 to P6, or the name of another property. */
  public Violation(String promise, String message) {
    super(promise + ": " + message);
  }
}
