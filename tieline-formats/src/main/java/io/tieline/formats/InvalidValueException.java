package io.tieline.formats;

import io.tieline.csv.CsvException;

/** Rejects one mapped event. It has no stack trace, because every event may be invalid. */
final class InvalidValueException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidValueException(String message) {
    super(message, null, false, false);
  }

  InvalidValueException(String name, String text, String cause) {
    this(name + " " + CsvException.quoteText(text) + " " + cause);
  }
}
