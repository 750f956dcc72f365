package io.tieline.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The trimmed cells of one record, as ranges of one array, so that a cell needs no string. */
final class Cells {
  static final int BYTE_ORDER_MARK_BYTES = 3;

  private static final int MAX_CELL_COUNT = 16_384;
  private static final long NO_VALUE = -1;

  private final char separator;
  private final CsvReader.CsvReaderBuilder strictParser;
  private final CsvReader.CsvReaderBuilder paddedParser;
  private byte[] text = {};
  private int[] bounds = new int[32];

  /** The value of each cell that has only digits, or {@link #NO_VALUE}. */
  private long[] values = new long[16];

  private int count;

  Cells(char separator) {
    this.separator = separator;
    strictParser = CsvReader.builder().fieldSeparator(separator).allowUnclosedQuote(false);
    paddedParser =
        CsvReader.builder()
            .fieldSeparator(separator)
            .allowUnclosedQuote(false)
            .trimWhitespacesAroundQuotes(true);
  }

  /** Splits {@code record}, and returns false if its quotes are malformed. */
  boolean split(String record) {
    byte[] line = Words.encodeText(record);
    return split(line, 0, line.length - Words.SLACK_BYTES)
        && (record.indexOf('\n') < 0 || parseRecord(record));
  }

  /**
   * Splits the line in {@code line[fromIndex, limit)}, which must not change while the cells are
   * read. FastCSV needs a parser for each record and an exception for each error, so it gets only
   * the records that need unescaping.
   */
  boolean split(byte[] line, int fromIndex, int limit) {
    count = 0;
    text = line;
    boolean needsParser = false;
    for (int start = fromIndex, end; start <= limit; start = end + 1) {
      // Most cells are only digits, and one pass both delimits and converts those.
      long value = 0;
      end = start;
      int digitCount;
      do {
        long word = Words.readWord(line, end);
        digitCount = Math.min(limit - end, Words.countDigits(word));
        value = Words.appendDigits(value, word, digitCount);
        end += digitCount;
      } while (digitCount == Long.BYTES);
      if (end > start
          && end - start <= Numbers.MAX_SAFE_DIGIT_COUNT
          && (end == limit || line[end] == separator)) {
        addRange(start, end, value);
        continue;
      }
      start = skipSpaces(start, limit);
      if (start < limit && line[start] == '"') {
        int quoteIndex = Words.findCharacter(line, '"', start + 1, limit);
        while (quoteIndex + 1 < limit && line[quoteIndex + 1] == '"') {
          needsParser = true;
          quoteIndex = Words.findCharacter(line, '"', quoteIndex + 2, limit);
        }
        end = skipSpaces(quoteIndex + 1, limit);
        if (quoteIndex == limit || (end < limit && line[end] != separator)) {
          return false;
        }
        addCell(start + 1, quoteIndex);
      } else {
        end = Words.findCharacter(line, separator, start, limit);
        addCell(start, end);
      }
    }
    return !needsParser
        || parseRecord(new String(line, fromIndex, limit - fromIndex, StandardCharsets.UTF_8));
  }

  private int skipSpaces(int index, int limit) {
    while (index < limit
        && (text[index] == ' ' || text[index] == '\t')
        && text[index] != separator) {
      index++;
    }
    return index;
  }

  private boolean parseRecord(String record) {
    count = 0;
    List<String> fields;
    try {
      boolean padded = record.contains(" \"") || record.contains("\" ");
      fields = (padded ? paddedParser : strictParser).ofSingleCsvRecord(record).getFields();
    } catch (CsvParseException exception) {
      return false;
    }
    text = Words.encodeText(String.join("", fields));
    int start = 0;
    for (String field : fields) {
      int end = start + field.getBytes(StandardCharsets.UTF_8).length;
      addCell(start, end);
      start = end;
    }
    return true;
  }

  private void addCell(int start, int end) {
    for (int length; start < end && (length = measurePadding(start, end)) > 0; ) {
      start += length;
    }
    while (start < end) {
      int lastIndex = end - 1;
      while (lastIndex > start && (text[lastIndex] & 0xC0) == 0x80) {
        lastIndex--;
      }
      if (measurePadding(lastIndex, end) != end - lastIndex) {
        break;
      }
      end = lastIndex;
    }
    addRange(start, end, NO_VALUE);
  }

  private void addRange(int start, int end, long value) {
    if (count == MAX_CELL_COUNT) {
      // The last cell stands for all further ones, so that a row with content is never blank.
      if (start == end) {
        return;
      }
      count--;
    }
    if (2 * count == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
      values = Arrays.copyOf(values, 2 * values.length);
    }
    values[count] = value;
    bounds[2 * count] = start;
    bounds[2 * count++ + 1] = end;
  }

  /**
   * Returns the length of the blank, no-break space or byte order mark at {@code index}; otherwise
   * 0.
   */
  private int measurePadding(int index, int end) {
    byte first = text[index];
    if (first >= 0) {
      return first == ' ' || first == '\t' || first == '\n' ? 1 : 0;
    }
    if (first == (byte) 0xC2 && index + 1 < end && text[index + 1] == (byte) 0xA0) {
      return 2;
    }
    return hasByteOrderMark(text, index, end) ? BYTE_ORDER_MARK_BYTES : 0;
  }

  static boolean hasByteOrderMark(byte[] text, int index, int end) {
    return index + BYTE_ORDER_MARK_BYTES <= end
        && text[index] == (byte) 0xEF
        && text[index + 1] == (byte) 0xBB
        && text[index + 2] == (byte) 0xBF;
  }

  char getSeparator() {
    return separator;
  }

  int getCount() {
    return count;
  }

  /** Returns the number of cells up to the last one that is not empty. */
  int getUsedCount() {
    int usedCount = count;
    while (usedCount > 0 && isEmpty(usedCount - 1)) {
      usedCount--;
    }
    return usedCount;
  }

  boolean isEmpty(int index) {
    return bounds[2 * index] == bounds[2 * index + 1];
  }

  String getText(int index) {
    return new String(
        text, bounds[2 * index], bounds[2 * index + 1] - bounds[2 * index], StandardCharsets.UTF_8);
  }

  int copyAscii(int index, byte[] destination) {
    int start = bounds[2 * index];
    int length = bounds[2 * index + 1] - start;
    if (length > destination.length) {
      return -1;
    }
    int allBits = 0;
    for (int offset = 0; offset < length; offset++) {
      allBits |= text[start + offset];
      destination[offset] = text[start + offset];
    }
    return allBits >= 0 ? length : -1;
  }

  /** Returns the value of a cell that has only digits; otherwise a negative number. */
  long findPlainInteger(int index) {
    return values[index];
  }

  long getInteger(int index, String name) {
    return Numbers.parseInteger(name, text, bounds[2 * index], bounds[2 * index + 1]);
  }
}
