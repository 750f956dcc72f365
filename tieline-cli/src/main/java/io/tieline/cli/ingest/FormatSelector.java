package io.tieline.cli.ingest;

import io.tieline.formats.EventFormat;
import io.tieline.formats.MalformedInputException;
import java.io.IOException;
import java.io.InputStream;

/** Selects a file's format from its start, and leaves the input unread. */
final class FormatSelector {
  private static final int MAX_PREVIEW_BYTES = 32 << 20;
  private static final int GZIP_FIRST_BYTE = 0x1f;
  private static final String BLANK_BYTES = " \t\r\n\u00ef\u00bb\u00bf";

  private final InputStream input;
  private int previewBytes;

  /** The current byte; -1 at the end of the input or of the preview. */
  private int current;

  private FormatSelector(InputStream input) {
    this.input = input;
  }

  /**
   * Returns the format of {@code input}, which must support {@link InputStream#mark}.
   *
   * @param hasEnvelope whether the mapping has {@code records}
   * @throws MalformedInputException if the input is empty or compressed
   */
  static EventFormat selectFormat(InputStream input, boolean hasEnvelope) throws IOException {
    input.mark(MAX_PREVIEW_BYTES + 1);
    EventFormat format = new FormatSelector(input).readFormat(hasEnvelope);
    input.reset();
    // The former mark would make the stream's buffer grow to the limit.
    input.mark(0);
    return format;
  }

  private EventFormat readFormat(boolean hasEnvelope) throws IOException {
    return switch (readToken()) {
      case -1 -> throw new MalformedInputException("the input is empty");
      case GZIP_FIRST_BYTE ->
          throw new MalformedInputException(
              "the input is compressed with gzip; decompress it first");
      case '[' ->
          readToken() < 0 || "{[]".indexOf(current) >= 0 ? EventFormat.JSON : EventFormat.CSV;
      case '{' -> hasObjectPerLine(hasEnvelope) ? EventFormat.JSON_LINES : EventFormat.JSON;
      default -> EventFormat.CSV;
    };
  }

  /**
   * A first line that is not a whole object may be truncated. It is if an object on the second line
   * has no comma or bracket after it, which cannot happen inside a JSON value.
   */
  private boolean hasObjectPerLine(boolean hasEnvelope) throws IOException {
    if (readObjectLine()) {
      return true;
    }
    return previewBytes < MAX_PREVIEW_BYTES
        && (readToken() < 0
            ? !hasEnvelope
            : current == '{'
                && (!hasEnvelope || (readObjectLine() && (readToken() < 0 || current == '{'))));
  }

  /** Consumes the line from the current brace on, and returns whether it is exactly one object. */
  private boolean readObjectLine() throws IOException {
    int depth = 1;
    boolean inString = false;
    boolean escaped = false;
    boolean hasTrailingText = false;
    while (readByte() >= 0 && current != '\n' && current != '\r') {
      hasTrailingText |= depth == 0 && current > ' ';
      if (inString) {
        inString = escaped || current != '"';
        escaped = !escaped && current == '\\';
      } else {
        inString = current == '"';
        depth += current == '{' ? 1 : current == '}' ? -1 : 0;
      }
    }
    return depth == 0 && !hasTrailingText;
  }

  /** Returns the next byte that is neither whitespace nor part of a byte order mark. */
  private int readToken() throws IOException {
    do {
      readByte();
    } while (current >= 0 && BLANK_BYTES.indexOf(current) >= 0);
    return current;
  }

  private int readByte() throws IOException {
    current = previewBytes++ < MAX_PREVIEW_BYTES ? input.read() : -1;
    return current;
  }
}
