package io.tieline.runtime.control;

/** The outcome that a control reply states. Ordinals are sent on the wire. */
enum ReplyStatus {
  FAILED,
  SUCCEEDED,
  /** The caller's role does not include the method's, so no retry can succeed. */
  FORBIDDEN
}
