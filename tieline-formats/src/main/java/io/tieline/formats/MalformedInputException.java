package io.tieline.formats;

/** The input as a whole cannot be read, unlike one malformed event. */
public final class MalformedInputException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public MalformedInputException(String message) {
    super(message);
  }
}
