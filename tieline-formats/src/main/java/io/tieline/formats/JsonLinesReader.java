package io.tieline.formats;

import java.io.IOException;
import java.io.InputStream;

/** Reads one object from each line that is not blank. A syntax error ends only its line. */
final class JsonLinesReader extends JsonEventReader {
  JsonLinesReader(InputStream input, EventLayout layout) throws IOException {
    super(new JsonScanner(input, false, layout.hasEnvelope()), layout);
  }

  @Override
  boolean parseElement() throws IOException {
    while (true) {
      scanner.markElement();
      lineNumber = scanner.lineNumber;
      boolean hasContent = parseLine();
      boolean hasLineBreak = scanner.skipLineBreak();
      // A line that ends with LF is complete, and does not wait for further input.
      if (!(hasLineBreak && scanner.text[scanner.position - 1] == '\n') && scanner.tryRestart()) {
        clearEvent();
      } else if (hasContent || !hasLineBreak) {
        return hasContent;
      }
    }
  }

  /** Consumes a line up to its end, and returns false if it is blank. */
  private boolean parseLine() {
    if (scanner.peekToken() != '{') {
      scanner.skipByteOrderMark();
    }
    if (isAtLineEnd()) {
      return false;
    }
    if (!parseObject()) {
      clearEvent();
      rejectEvent(scanner.describeError());
    } else if (!isAtLineEnd()) {
      rejectEvent("the line has more than one JSON value");
    }
    scanner.skipToLineEnd();
    return true;
  }

  private boolean isAtLineEnd() {
    byte next = scanner.peekToken();
    return next == '\n' || next == '\r' || scanner.isAtLimit();
  }
}
