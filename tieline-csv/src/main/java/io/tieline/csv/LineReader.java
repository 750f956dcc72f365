package io.tieline.csv;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds lines that end with LF, CRLF or CR, as {@link java.io.BufferedReader#readLine} does, but as
 * ranges of a buffer, so that a row needs no allocation.
 */
final class LineReader {
  private static final int INITIAL_BUFFER_BYTES = 512;
  private static final int BULK_BUFFER_BYTES = 16 << 10;
  private static final int MAX_RECORD_LINE_COUNT = 1_000;

  private final InputStream input;
  private final List<String> lookahead = new ArrayList<>();
  private byte[] buffer = new byte[INITIAL_BUFFER_BYTES];
  private int position;
  private int limit;
  private boolean afterCarriageReturn;

  /** The current line is {@code text[start, end)}, until the next read or peek. */
  byte[] text = buffer;

  int start;
  int end;

  /** The number of lines that were read or skipped. */
  long lineCount;

  LineReader(InputStream input) {
    this.input = input;
  }

  /** Moves to the next line, after its byte order mark, and returns false at the end. */
  boolean readLine() throws IOException {
    if (!lookahead.isEmpty()) {
      text = Words.encodeText(lookahead.removeFirst());
      start = 0;
      end = text.length - Words.SLACK_BYTES;
    } else if (!scanLine()) {
      return false;
    }
    lineCount++;
    if (Cells.hasByteOrderMark(text, start, end)) {
      start += Cells.BYTE_ORDER_MARK_BYTES;
    }
    return true;
  }

  String copyLine() {
    return new String(text, start, end - start, StandardCharsets.UTF_8);
  }

  boolean matchesLine(byte[] line) {
    return Arrays.equals(text, start, end, line, 0, line.length);
  }

  /** Returns a later line, or null after the last. {@code index} starts at 0 and has no gaps. */
  @Nullable String peekLine(int index) throws IOException {
    if (index == lookahead.size()) {
      if (!scanLine()) {
        return null;
      }
      lookahead.add(copyLine());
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

  private boolean scanLine() throws IOException {
    if (afterCarriageReturn && (position < limit || fillBuffer()) && buffer[position] == '\n') {
      position++;
    }
    int length = Words.findLineEnd(buffer, position, limit) - position;
    while (position + length == limit && fillBuffer()) {
      length = Words.findLineEnd(buffer, position + length, limit) - position;
    }
    text = buffer;
    start = position;
    end = position + length;
    afterCarriageReturn = end < limit && buffer[end] == '\r';
    position = Math.min(limit, end + 1);
    return start < limit;
  }

  /** Appends input to the unread bytes, and returns false at the end. */
  private boolean fillBuffer() throws IOException {
    boolean isFull = limit == buffer.length - Words.SLACK_BYTES;
    byte[] previous = buffer;
    if (isFull && (position == 0 || buffer.length < BULK_BUFFER_BYTES)) {
      buffer = new byte[Math.max(BULK_BUFFER_BYTES, 2 * buffer.length)];
    }
    limit -= position;
    System.arraycopy(previous, position, buffer, 0, limit);
    position = 0;
    int count = input.read(buffer, limit, buffer.length - Words.SLACK_BYTES - limit);
    limit += Math.max(0, count);
    return count > 0;
  }
}
