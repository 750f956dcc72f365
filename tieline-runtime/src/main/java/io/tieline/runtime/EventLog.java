package io.tieline.runtime;

/** Where code without I/O reports events that an operator should see. Not for the hot path. */
public interface EventLog {
  void logInfo(String message);

  void logWarning(String message);
}
