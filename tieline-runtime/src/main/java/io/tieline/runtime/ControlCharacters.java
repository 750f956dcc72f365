package io.tieline.runtime;

/** Keeps text from outside the process from forging log lines or controlling a terminal. */
public final class ControlCharacters {
  private ControlCharacters() {}

  /** Returns {@code text} with a question mark for each control character. */
  public static String replaceAll(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }
}
