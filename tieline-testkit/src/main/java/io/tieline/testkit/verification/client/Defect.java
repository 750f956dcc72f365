package io.tieline.testkit.verification.client;

import io.tieline.protocol.ingest.EventResult;

/** What is wrong with a reading that the cluster must reject, and the documented results. */
enum Defect {
  /** A copy of an acknowledged reading, with a slightly later timestamp. */
  SEQUENCE_CONFLICT(EventResult.SEQUENCE_CONFLICT, "sequence_conflict"),
  NEGATIVE_VOLTAGE(EventResult.INVALID_FIELD, "invalid_field"),
  UNKNOWN_METER(EventResult.UNKNOWN_SOURCE, "unknown_meter"),
  /** The power is the code with which a device reports that it has no value. */
  NO_DATA(EventResult.IMPLAUSIBLE_VALUE, "implausible_value");

  final EventResult javaResult;
  final String httpReason;

  Defect(EventResult javaResult, String httpReason) {
    this.javaResult = javaResult;
    this.httpReason = httpReason;
  }
}
