package io.tieline.api;

/** The 64-bit fields of one actor, by their index in the schema. Valid only during a call. */
public interface Row {
  /** Returns the field's value, or {@link ActorSchema#NULL} if it has none. */
  long get(int field);
}
