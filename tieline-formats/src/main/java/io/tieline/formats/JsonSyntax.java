package io.tieline.formats;

/**
 * Tells whether a line is one JSON value (RFC 8259). Jackson can say so only with an exception,
 * which takes 6 microseconds: too long for a body with a million malformed lines.
 *
 * <p>Each method takes the index at which its element starts, and returns the index after it or
 * {@link #INVALID}.
 */
final class JsonSyntax {
  private static final int INVALID = -1;

  /** Jackson's default limit. */
  private static final int MAX_DEPTH = 500;

  private final String text;

  private JsonSyntax(String text) {
    this.text = text;
  }

  static boolean isValid(String line) {
    return new JsonSyntax(line).skipPaddedValue(0, 0) == line.length();
  }

  /** Returns 0, which no rule accepts, outside the text. */
  private char getCharacter(int index) {
    return index >= 0 && index < text.length() ? text.charAt(index) : 0;
  }

  private int skipAll(int index, String characters) {
    while (characters.indexOf(getCharacter(index)) >= 0) {
      index++;
    }
    return index;
  }

  private int skipWhitespace(int index) {
    return getCharacter(index) > ' ' ? index : skipAll(index, " \t\r\n");
  }

  private int skipPaddedValue(int start, int depth) {
    int index = skipWhitespace(start);
    return skipWhitespace(
        switch (getCharacter(index)) {
          case '{' -> skipContainer(index, '}', depth + 1);
          case '[' -> skipContainer(index, ']', depth + 1);
          case '"' -> skipString(index);
          case 't' -> skipLiteral(index, "true");
          case 'f' -> skipLiteral(index, "false");
          case 'n' -> skipLiteral(index, "null");
          default -> skipNumber(index);
        });
  }

  private int skipContainer(int start, char closer, int depth) {
    if (depth > MAX_DEPTH) {
      return INVALID;
    }
    int index = skipWhitespace(start + 1);
    if (getCharacter(index) == closer) {
      return index + 1;
    }
    while (true) {
      if (closer == '}') {
        index = skipLiteral(skipWhitespace(skipString(skipWhitespace(index))), ":");
      }
      index = skipPaddedValue(index, depth);
      if (getCharacter(index) != ',') {
        return getCharacter(index) == closer ? index + 1 : INVALID;
      }
      index++;
    }
  }

  private int skipLiteral(int index, String literal) {
    return text.startsWith(literal, index) ? index + literal.length() : INVALID;
  }

  private int skipString(int start) {
    int index = skipLiteral(start, "\"");
    for (char character; (character = getCharacter(index)) >= ' '; ) {
      if (character == '"') {
        return index + 1;
      }
      index = character == '\\' ? skipEscape(index + 1) : index + 1;
    }
    return INVALID;
  }

  private int skipEscape(int index) {
    if (getCharacter(index) == 'u') {
      return skipAll(index + 1, "0123456789abcdefABCDEF") > index + 4 ? index + 5 : INVALID;
    }
    return "\"\\/bfnrt".indexOf(getCharacter(index)) >= 0 ? index + 1 : INVALID;
  }

  private int skipNumber(int start) {
    int index = getCharacter(start) == '-' ? start + 1 : start;
    index = getCharacter(index) == '0' ? index + 1 : skipDigits(index);
    if (getCharacter(index) == '.') {
      index = skipDigits(index + 1);
    }
    if (getCharacter(index) == 'e' || getCharacter(index) == 'E') {
      index = skipDigits("+-".indexOf(getCharacter(index + 1)) >= 0 ? index + 2 : index + 1);
    }
    return index;
  }

  private int skipDigits(int start) {
    int end = skipAll(start, "0123456789");
    return end > start ? end : INVALID;
  }
}
