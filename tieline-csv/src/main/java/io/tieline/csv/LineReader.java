package io.tieline.csv;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds lines that end with LF, CRLF or CR, as {@link java.io.BufferedReader#readLine} does, but as
 * ranges of a buffer, so that a row needs no allocation.
 */
final class LineReader {
  private static final int MAX_RECORD_LINE_COUNT = 1_000;
  private static final int BUFFER_LENGTH = 4096;

  private final Reader reader;
  private final List<String> lookahead = new ArrayList<>();
  private char[] buffer = new char[BUFFER_LENGTH];
  private int position;
  private int limit;
  private boolean afterCarriageReturn;

  /** Whether the input has ended within a line, and not at a closing quote. */
  private boolean endsWithinCell;

  /** The current line is {@code text[start, end)}, until the next read. A peek preserves it. */
  char[] text = buffer;

  int start;
  int end;

  /** The number of lines that were read or skipped. */
  long lineCount;

  LineReader(Reader reader) {
    this.reader = reader;
  }

  /** Moves to the next line, after its byte order mark, and returns false at the end. */
  boolean readLine() throws IOException {
    if (!lookahead.isEmpty()) {
      text = lookahead.removeFirst().toCharArray();
      start = 0;
      end = text.length;
    } else if (!scanLine(false)) {
      return false;
    }
    lineCount++;
    if (start < end && text[start] == '\ufeff') {
      start++;
    }
    return true;
  }

  /** Returns whether the current line is the last, and its last cell has no delimiter after it. */
  boolean endsWithinCell() {
    return endsWithinCell && lookahead.isEmpty();
  }

  String copyLine() {
    return new String(text, start, end - start);
  }

  /** Returns a later line, or null after the last. {@code index} starts at 0 and has no gaps. */
  @Nullable String peekLine(int index) throws IOException {
    if (index == lookahead.size()) {
      if (!scanLine(true)) {
        return null;
      }
    }
    return lookahead.get(index);
  }

  /**
   * Returns {@code firstLine}, which is the current line, and the later lines up to the one that
   * closes its open quote; only {@code firstLine} if it has no open quote or no line closes it.
   */
  List<String> peekRecord(String firstLine) throws IOException {
    List<String> record = new ArrayList<>(List.of(firstLine));
    for (boolean open = hasOpenQuote(firstLine); open; ) {
      String line = record.size() < MAX_RECORD_LINE_COUNT ? peekLine(record.size() - 1) : null;
      if (line == null) {
        return List.of(firstLine);
      }
      record.add(line);
      open = !hasOpenQuote(line);
    }
    return record;
  }

  private static boolean hasOpenQuote(String line) {
    boolean open = false;
    for (int index = -1; (index = line.indexOf('"', index + 1)) >= 0; ) {
      open = !open;
    }
    return open;
  }

  /** Consumes the first {@code count} peeked lines. */
  void skipLines(int count) {
    lookahead.subList(0, count).clear();
    lineCount += count;
  }

  /** Makes the next line the current one, or with {@code isPeek} appends it to the lookahead. */
  private boolean scanLine(boolean isPeek) throws IOException {
    if (afterCarriageReturn
        && (position < limit || fillBuffer(isPeek))
        && buffer[position] == '\n') {
      position++;
    }
    int length = findLineEnd(position) - position;
    while (position + length == limit && fillBuffer(isPeek)) {
      length = findLineEnd(position + length) - position;
    }
    if (position == limit) {
      return false;
    }
    int lineEnd = position + length;
    if (isPeek) {
      lookahead.add(new String(buffer, position, length));
    } else {
      text = buffer;
      start = position;
      end = lineEnd;
    }
    endsWithinCell = lineEnd == limit && buffer[lineEnd - 1] != '"';
    afterCarriageReturn = lineEnd < limit && buffer[lineEnd] == '\r';
    position = Math.min(limit, lineEnd + 1);
    return true;
  }

  private int findLineEnd(int fromIndex) {
    for (int index = fromIndex; index < limit; index++) {
      char character = buffer[index];
      if (character <= '\r' && (character == '\n' || character == '\r')) {
        return index;
      }
    }
    return limit;
  }

  /** Appends input to the unread characters, and returns false at the end. */
  private boolean fillBuffer(boolean preservesLine) throws IOException {
    if (position > 0) {
      char[] source = buffer;
      limit -= position;
      if (preservesLine) {
        buffer = new char[limit + BUFFER_LENGTH];
      }
      System.arraycopy(source, position, buffer, 0, limit);
      position = 0;
    } else if (limit == buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * limit);
    }
    int count = reader.read(buffer, limit, buffer.length - limit);
    limit += Math.max(0, count);
    return count > 0;
  }
}
