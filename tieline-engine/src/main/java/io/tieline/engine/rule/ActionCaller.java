package io.tieline.engine.rule;

import java.util.function.BooleanSupplier;

/**
 * Who waits for the result of an operator's action.
 *
 * @param timeoutNs no partition logs the action later than this after its start
 * @param hasDisconnected once it is true, no further partition gets the action
 */
public record ActionCaller(long timeoutNs, BooleanSupplier hasDisconnected) {
  /** With the check of the result, a reply precedes the 10 s timeout of the clients. */
  public static final long MAX_TIMEOUT_NS = 6_000_000_000L;

  public static final ActionCaller DEFAULT = new ActionCaller(MAX_TIMEOUT_NS, () -> false);
}
