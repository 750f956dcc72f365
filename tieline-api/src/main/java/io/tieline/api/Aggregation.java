package io.tieline.api;

/** How the engine computes one field of a view from the values that its inputs add. */
public enum Aggregation {
  /** The sum, or 0 without values. Event ranges must keep it inside 64 bits. */
  SUM,
  /** The lowest value, or {@link ActorSchema#NULL} without values. */
  MINIMUM,
  /** The highest value, or {@link ActorSchema#NULL} without values. */
  MAXIMUM,
  /** Not aggregated: starts as 0, and keeps what {@link ViewType#deriveFields} last set. */
  DERIVED
}
