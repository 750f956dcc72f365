package io.tieline.formats;

import java.io.IOException;
import java.io.InputStream;

/**
 * Reads the elements of one JSON array. After a syntax error no element can be found, so it ends
 * the input.
 */
final class JsonArrayReader extends JsonEventReader {
  /** False for the consecutive objects that a mapping also accepts. */
  private final boolean isArray;

  private boolean started;
  private boolean finished;

  JsonArrayReader(InputStream input, EventLayout layout) throws IOException {
    super(new JsonScanner(input, true, layout.hasEnvelope()), layout);
    skipWhitespace();
    isArray = scanner.skipToken('[');
    if (!isArray && layout.mapping == null) {
      throw new MalformedInputException(
          "expected a JSON array of objects; one object per line is JSON Lines (application/x-ndjson)");
    }
  }

  @Override
  boolean parseElement() throws IOException {
    skipWhitespace();
    if (!isArray && scanner.isAtLimit()) {
      return false;
    }
    if (isArray && (finished || (started ? !scanner.skipToken(',') : scanner.peekToken() == ']'))) {
      finishArray();
      return false;
    }
    started = true;
    scanner.markElement();
    boolean valid;
    while (true) {
      scanner.peekToken();
      lineNumber = scanner.lineNumber;
      valid = parseObject();
      if (!scanner.tryRestart()) {
        break;
      }
      clearEvent();
    }
    if (!valid) {
      throw createError(scanner.describeError());
    }
    return true;
  }

  private void finishArray() throws IOException {
    if (!finished && !scanner.skipCloser(']')) {
      throw createError(scanner.describeError());
    }
    finished = true;
    skipWhitespace();
    if (!scanner.isAtLimit()) {
      throw createError("unexpected content after the JSON array");
    }
  }

  private void skipWhitespace() throws IOException {
    scanner.markElement();
    do {
      scanner.peekToken();
    } while (scanner.tryRestart());
  }

  private MalformedInputException createError(String cause) {
    return new MalformedInputException(
        "line " + scanner.lineNumber + ", column " + scanner.getColumnNumber() + ": " + cause);
  }
}
