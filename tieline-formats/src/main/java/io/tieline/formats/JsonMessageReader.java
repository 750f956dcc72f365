package io.tieline.formats;

/**
 * Reads the objects, and arrays of objects, of a message that its sender cannot correct. A syntax
 * error invalidates only its element. If unbalanced quotes or brackets hide the element's end, each
 * object that may start in the skipped text is an invalid event of its own.
 */
final class JsonMessageReader extends JsonEventReader {
  private final boolean spansLines;
  private boolean inArray;
  private int skippedObjectCount;

  /** Unless {@code spansLines}, a line break ends every element and array. */
  JsonMessageReader(boolean spansLines, EventLayout layout) {
    super(new JsonScanner(spansLines), layout);
    this.spansLines = spansLines;
  }

  /** Abandons the previous message, and starts on the first {@code length} bytes of this one. */
  JsonMessageReader startMessage(byte[] message, int length) {
    scanner.startMessage(message, length);
    resetInput();
    inArray = false;
    skippedObjectCount = 0;
    return this;
  }

  @Override
  boolean parseElement() {
    if (skippedObjectCount > 0) {
      skippedObjectCount--;
      rejectEvent("invalid JSON: an object cannot be separated from the invalid one before it");
      return true;
    }
    skipSeparators();
    lineNumber = scanner.lineNumber;
    if (isAtEnd()) {
      boolean truncated = inArray;
      inArray = false;
      rejectEvent("invalid JSON: the array has no ']', so further events may be missing");
      return truncated;
    }
    int start = scanner.position;
    boolean isObject = scanner.text[start] == '{';
    boolean valid = parseObject();
    if (!valid) {
      int parsedIdLength = idLength;
      clearEvent();
      idLength = parsedIdLength;
      rejectEvent(scanner.describeError());
    }
    if (!valid || !isObject) {
      scanner.position = start;
      scanner.lineNumber = lineNumber;
      skipElement();
      skippedObjectCount = Math.max(0, countObjects(start, scanner.position) - 1);
    }
    return true;
  }

  private void skipSeparators() {
    while (true) {
      if (scanner.peekToken() != '{') {
        scanner.skipByteOrderMark();
      }
      if (scanner.skipToken(inArray ? ']' : '[')) {
        inArray = !inArray;
      } else if (!scanner.skipToken(',') && (inArray || !scanner.skipLineBreak())) {
        return;
      }
    }
  }

  private boolean isAtEnd() {
    byte next = scanner.text[scanner.position];
    return scanner.isAtLimit() || (!spansLines && (next == '\n' || next == '\r'));
  }

  /** Follows only quotes and brackets, so that a nested object is never read as an event. */
  private void skipElement() {
    boolean inString = false;
    for (int depth = 0; !isAtEnd(); ) {
      if (scanner.skipLineBreak()) {
        continue;
      }
      byte next = scanner.text[scanner.position];
      if (!inString && depth == 0 && (next == ',' || (next == ']' && inArray))) {
        return;
      }
      scanner.position++;
      if (next == '"') {
        inString = !inString;
      } else if (inString) {
        scanner.position += next == '\\' && !isAtEnd() ? 1 : 0;
      } else if (next == '{' || next == '[') {
        depth++;
      } else if ((next == '}' || next == ']') && --depth <= 0) {
        return;
      }
    }
  }

  /** Counts the opening braces that follow no colon, inside quotes too. */
  private int countObjects(int start, int end) {
    int count = 0;
    byte previous = 0;
    for (int index = start; index < end; index++) {
      byte next = scanner.text[index];
      count += next == '{' && previous != ':' ? 1 : 0;
      previous = Character.isWhitespace(next) ? previous : next;
    }
    return count;
  }
}
