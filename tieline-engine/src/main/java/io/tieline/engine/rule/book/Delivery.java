package io.tieline.engine.rule.book;

/**
 * What is known about a command's arrival at its receiver. The result of several attempts is the
 * highest of theirs. Ordinals are stored.
 */
public enum Delivery {
  /** There is no command. */
  NONE,
  /** No connection was established, so the receiver does not have the command. */
  NOT_DELIVERED,
  /** The receiver answered with a status other than 2xx. */
  REJECTED,
  /** A request has no answer, so the receiver may have executed the command. */
  NOT_CONFIRMED,
  /** The receiver answered with a 2xx status. */
  CONFIRMED;

  public boolean mayBeExecuted() {
    return compareTo(NOT_CONFIRMED) >= 0;
  }

  public Delivery mergeWith(Delivery other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
