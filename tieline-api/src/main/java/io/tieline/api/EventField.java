package io.tieline.api;

/**
 * One application field of an event, with its inclusive range. An absent field is {@link
 * ActorSchema#NULL}.
 *
 * @param maxSufficientValue an event with a value up to this in this optional field may lack the
 *     required fields; {@link ActorSchema#NULL} if none may
 */
public record EventField(
    String name, boolean required, long minimum, long maximum, long maxSufficientValue) {
  public EventField {
    if (required && maxSufficientValue != ActorSchema.NULL) {
      throw new IllegalArgumentException(name + " is required, so it has no maxSufficientValue");
    }
  }

  public EventField(String name, boolean required, long minimum, long maximum) {
    this(name, required, minimum, maximum, ActorSchema.NULL);
  }

  public boolean canBeSufficient() {
    return maxSufficientValue != ActorSchema.NULL;
  }

  /** Returns whether an event with {@code value} in this field needs no other field. */
  public boolean isSufficient(long value) {
    return value != ActorSchema.NULL && value <= maxSufficientValue;
  }
}
