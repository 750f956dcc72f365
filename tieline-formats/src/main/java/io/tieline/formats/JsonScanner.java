package io.tieline.formats;

import io.tieline.csv.CsvException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Finds the tokens of JSON text (RFC 8259) in a window of its UTF-8 bytes. Jackson only unescapes:
 * as the parser it took twice as long, and an exception for each malformed line
 * (journal/text-ingest.md).
 *
 * <p>A method returns false at a syntax error, and leaves {@link #position} there. The window ends
 * with a zero byte, which no rule accepts, so a value that continues after the window fails too.
 * The caller then calls {@link #tryRestart}.
 */
final class JsonScanner {
  /** The limit on the length of an array element or a line. */
  static final int MAX_ELEMENT_BYTES = 16 << 20;

  /** The same for an object that holds many events. */
  static final int MAX_ENVELOPE_BYTES = 512 << 20;

  private static final int INITIAL_BUFFER_BYTES = 256;
  private static final int BULK_BUFFER_BYTES = 16 << 10;
  private static final int MAX_DEPTH = 500;
  private static final int MAX_SAFE_DIGIT_COUNT = 18;
  private static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(StandardCharsets.UTF_8);

  byte[] text = new byte[INITIAL_BUFFER_BYTES];
  int position;

  /** Whether the last string had an escape sequence. */
  boolean hasEscapes;

  /** Whether the last number was an integer of up to 18 digits, whose value is {@link #integer}. */
  boolean isSmallInteger;

  long integer;

  /** The line of {@link #position}, counted from 1. */
  long lineNumber = 1;

  private final InputStream input;
  private final boolean spansLines;
  private final int maxElementBytes;
  private int limit;
  private boolean ended;
  private long lineStart;
  private int markPosition;
  private long markLineNumber = 1;
  private long markLineStart;
  private String expectation = "";

  /** Skips a byte order mark. Unless {@code spansLines}, a line break is not whitespace. */
  JsonScanner(InputStream input, boolean spansLines, boolean hasEnvelope) throws IOException {
    maxElementBytes = hasEnvelope ? MAX_ENVELOPE_BYTES : MAX_ELEMENT_BYTES;
    this.input = input;
    this.spansLines = spansLines;
    while (limit < BYTE_ORDER_MARK.length && !ended) {
      fillWindow();
    }
    // Only the two byte order marks of UTF-16 consist of these bytes.
    if ((text[0] & text[1]) == (byte) 0xFE && text[0] != text[1]) {
      throw new MalformedInputException("line 1: the input is not UTF-8 text");
    }
    skipByteOrderMark();
  }

  /** Creates a scanner for {@link #startMessage}. */
  JsonScanner(boolean spansLines) {
    input = InputStream.nullInputStream();
    maxElementBytes = MAX_ELEMENT_BYTES;
    this.spansLines = spansLines;
    ended = true;
  }

  /** Takes the first {@code length} bytes of {@code message} as the only window. */
  void startMessage(byte[] message, int length) {
    // The array of a long message is not kept.
    if (length + Words.SLACK_BYTES > text.length || text.length > BULK_BUFFER_BYTES) {
      text = new byte[length + Words.SLACK_BYTES];
    }
    System.arraycopy(message, 0, text, 0, length);
    text[length] = 0;
    limit = length;
    position = 0;
    lineNumber = 1;
    lineStart = 0;
  }

  /** Starts an element, to which {@link #tryRestart} returns. */
  void markElement() {
    markPosition = position;
    markLineNumber = lineNumber;
    markLineStart = lineStart;
  }

  /**
   * If the scan has reached the window's end before the input's, extends the window and returns to
   * the mark.
   */
  boolean tryRestart() throws IOException {
    if (position < limit || ended) {
      return false;
    }
    fillWindow();
    return true;
  }

  private void fillWindow() throws IOException {
    byte[] previous = text;
    boolean isFull = limit == text.length - Words.SLACK_BYTES;
    limit -= markPosition;
    if (limit > maxElementBytes) {
      throw new MalformedInputException(
          "line "
              + markLineNumber
              + (maxElementBytes == MAX_ELEMENT_BYTES ? ": one event" : ": one envelope")
              + " has more than "
              + maxElementBytes
              + " bytes");
    }
    if (isFull && (text.length < BULK_BUFFER_BYTES || 2 * limit > text.length)) {
      text = new byte[Math.max(BULK_BUFFER_BYTES, 2 * text.length)];
    }
    System.arraycopy(previous, markPosition, text, 0, limit);
    int freeCount = text.length - Words.SLACK_BYTES - limit;
    // A long element is scanned again after each read, so its reads must be long too.
    int count =
        limit > BULK_BUFFER_BYTES
            ? input.readNBytes(text, limit, freeCount)
            : input.read(text, limit, freeCount);
    ended = count <= 0;
    limit += Math.max(0, count);
    text[limit] = 0;
    markLineStart -= markPosition;
    markPosition = 0;
    position = 0;
    lineNumber = markLineNumber;
    lineStart = markLineStart;
  }

  boolean isAtLimit() {
    return position == limit;
  }

  /** Skips whitespace, and returns the next byte. */
  byte peekToken() {
    byte next = text[position];
    return next > ' ' ? next : skipWhitespace();
  }

  private byte skipWhitespace() {
    while (true) {
      if (text[position] == ' ' || text[position] == '\t') {
        position++;
      } else if (!spansLines || !skipLineBreak()) {
        return text[position];
      }
    }
  }

  /** Skips one LF, CRLF or CR, and returns whether there was one. */
  boolean skipLineBreak() {
    int start = position;
    position += text[position] == '\r' ? 1 : 0;
    position += text[position] == '\n' ? 1 : 0;
    if (position > start) {
      lineNumber++;
      lineStart = position;
    }
    return position > start;
  }

  void skipToLineEnd() {
    position = Words.findLineEnd(text, position, limit);
  }

  void skipByteOrderMark() {
    boolean unused = skipBytes(BYTE_ORDER_MARK);
  }

  /** Skips {@code expected} if the text continues with it. Otherwise nothing changes. */
  boolean skipBytes(byte[] expected) {
    int end = position + expected.length;
    boolean matches =
        end <= limit && Arrays.equals(text, position, end, expected, 0, expected.length);
    position = matches ? end : position;
    return matches;
  }

  /** Skips whitespace, and then {@code token} if it follows. */
  boolean skipToken(char token) {
    boolean matches = peekToken() == token;
    position += matches ? 1 : 0;
    return matches;
  }

  /** Records a syntax error, and returns false. */
  boolean reportError(String expected) {
    expectation = expected;
    return false;
  }

  /** Describes the last syntax error. */
  String describeError() {
    int end = Words.findLineEnd(text, position, Math.min(limit, position + 20));
    String found = isAtLimit() ? "the end of the input" : "the end of the line";
    return "invalid JSON: expected "
        + expectation
        + ", got "
        + (end == position ? found : CsvException.quoteText(decodeRange(position, end)));
  }

  long getColumnNumber() {
    return position - lineStart + 1;
  }

  /** Skips any value that is inside {@code depth} containers. */
  boolean skipValue(int depth) {
    return switch (peekToken()) {
      case '{' -> skipContainer('}', depth + 1);
      case '[' -> skipContainer(']', depth + 1);
      case '"' -> skipString();
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    };
  }

  private boolean skipContainer(char closer, int depth) {
    if (depth > MAX_DEPTH) {
      return reportError("at most " + MAX_DEPTH + " levels of nesting");
    }
    position++;
    if (skipToken(closer)) {
      return true;
    }
    do {
      if ((closer == '}' && !(skipString() && skipColon())) || !skipValue(depth)) {
        return false;
      }
    } while (skipToken(','));
    return skipCloser(closer);
  }

  boolean skipCloser(char closer) {
    return skipToken(closer) || reportError(closer == '}' ? "',' or '}'" : "',' or ']'");
  }

  private boolean skipColon() {
    return skipToken(':') || reportError("':'");
  }

  /** Reads a key and its colon. Returns null at a syntax error. */
  @Nullable String readKey() {
    peekToken();
    int start = position;
    String key = skipString() ? decodeToken(start) : null;
    return key != null && skipColon() ? key : null;
  }

  private boolean skipLiteral(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (text[position + index] != literal.charAt(index)) {
        position = position + index == limit ? limit : position;
        return reportError("a value");
      }
    }
    position += literal.length();
    return true;
  }

  private boolean skipString() {
    if (!skipToken('"')) {
      return reportError("a key in double quotes");
    }
    hasEscapes = false;
    while (text[position = Words.findJsonStringStop(text, position)] == '\\') {
      hasEscapes = true;
      if (!skipEscape()) {
        return reportError("an escape sequence");
      }
    }
    return text[position] == '"' ? skipToken('"') : reportError("a closing quote");
  }

  private boolean skipEscape() {
    if ("\"\\/bfnrtu".indexOf(text[++position]) < 0) {
      return false;
    }
    for (int remaining = text[position++] == 'u' ? 4 : 0; remaining > 0; remaining--) {
      if (!HexFormat.isHexDigit(text[position])) {
        return false;
      }
      position++;
    }
    return true;
  }

  boolean skipNumber() {
    boolean negative = text[position] == '-';
    int start = negative ? position + 1 : position;
    position = start;
    long value = readDigits();
    integer = negative ? -value : value;
    isSmallInteger = position - start <= MAX_SAFE_DIGIT_COUNT;
    if (position == start) {
      return reportError(negative ? "a digit" : "a value");
    }
    if (text[start] == '0' && position > start + 1) {
      position = start;
      return reportError("a number without leading zeros");
    }
    return (text[position] != '.' && (text[position] | ' ') != 'e') || skipFractionAndExponent();
  }

  private boolean skipFractionAndExponent() {
    isSmallInteger = false;
    if (text[position] == '.' && !skipDigitsAfter(1)) {
      return false;
    }
    return (text[position] | ' ') != 'e'
        || skipDigitsAfter(text[position + 1] == '+' || text[position + 1] == '-' ? 2 : 1);
  }

  private boolean skipDigitsAfter(int prefixLength) {
    int start = position + prefixLength;
    position = start;
    long unused = readDigits();
    return position > start || reportError("a digit");
  }

  private long readDigits() {
    long value = 0;
    int end = position;
    int count;
    do {
      long word = Words.readWord(text, end);
      count = Words.countDigits(word);
      value = Words.appendDigits(value, word, count);
      end += count;
    } while (count == Long.BYTES);
    position = end;
    return value;
  }

  /**
   * Returns the valid value from {@code start} to the position: a string's content, a container's
   * first character, or its text.
   */
  String decodeToken(int start) {
    if (text[start] != '"') {
      return decodeRange(start, text[start] == '{' || text[start] == '[' ? start + 1 : position);
    }
    if (!hasEscapes) {
      return decodeRange(start + 1, position - 1);
    }
    try (JsonParser parser =
        Unescaper.FACTORY.createParser(ObjectReadContext.empty(), decodeRange(start, position))) {
      return parser.nextStringValue();
    }
  }

  /** Like {@link #decodeToken}, for an earlier value of the window. */
  String decodeValueAt(int start) {
    int formerPosition = position;
    position = start;
    boolean unused = skipValue(0);
    String value = decodeToken(start);
    position = formerPosition;
    return value;
  }

  private String decodeRange(int start, int end) {
    return new String(text, start, end - start, StandardCharsets.UTF_8);
  }

  /** Loads Jackson at the first escape sequence. */
  private static final class Unescaper {
    static final JsonFactory FACTORY = new JsonFactory();
  }
}
