package io.tieline.connectors;

import java.io.IOException;
import java.nio.file.FileSystemException;

/** Turns the nested exceptions of a broker's client into one message. */
public final class SourceFailures {
  private SourceFailures() {}

  /** Returns an exception that names {@code operation} and the innermost cause. */
  public static IOException createFailure(String operation, Throwable failure) {
    String cause = failure.toString();
    for (Throwable inner = failure; inner != null; inner = inner.getCause()) {
      if (inner.getMessage() != null) {
        cause = inner instanceof FileSystemException ? inner.toString() : inner.getMessage();
      }
    }
    return new IOException("cannot " + operation + ": " + cause, failure);
  }
}
