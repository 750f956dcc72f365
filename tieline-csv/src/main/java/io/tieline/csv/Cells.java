package io.tieline.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.util.Arrays;
import java.util.List;

/** The trimmed cells of one record, as ranges of one array, so that a cell needs no string. */
final class Cells {
  private static final int MAX_CELL_COUNT = 16_384;
  private static final long NO_VALUE = -1;

  private final char separator;
  private final CsvReader.CsvReaderBuilder strictParser;
  private final CsvReader.CsvReaderBuilder paddedParser;
  private char[] text = {};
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
    return split(record.toCharArray(), 0, record.length())
        && (record.indexOf('\n') < 0 || parseRecord(record));
  }

  /**
   * Splits the line in {@code line[fromIndex, limit)}, which must not change while the cells are
   * read. FastCSV needs a parser for each record and an exception for each error, so it gets only
   * the records that need unescaping.
   */
  boolean split(char[] line, int fromIndex, int limit) {
    count = 0;
    text = line;
    boolean needsParser = false;
    for (int start = fromIndex, end; start <= limit; start = end + 1) {
      // Most cells are only digits, and one pass both delimits and converts those.
      long value = 0;
      for (end = start; end < limit && (char) (line[end] - '0') <= 9; end++) {
        value = value * 10 + (line[end] - '0');
      }
      if (end > start
          && end - start <= Numbers.MAX_SAFE_DIGIT_COUNT
          && (end == limit || line[end] == separator)) {
        addRange(start, end, value);
        continue;
      }
      start = skipSpaces(start, limit);
      if (start < limit && line[start] == '"') {
        int quoteIndex = findCharacter('"', start + 1, limit);
        while (quoteIndex + 1 < limit && line[quoteIndex + 1] == '"') {
          needsParser = true;
          quoteIndex = findCharacter('"', quoteIndex + 2, limit);
        }
        end = skipSpaces(quoteIndex + 1, limit);
        if (quoteIndex == limit || (end < limit && line[end] != separator)) {
          return false;
        }
        addCell(start + 1, quoteIndex);
      } else {
        end = findCharacter(separator, start, limit);
        addCell(start, end);
      }
    }
    return !needsParser || parseRecord(new String(line, fromIndex, limit - fromIndex));
  }

  /** Returns the first index of {@code character} from {@code index} on, or {@code limit}. */
  private int findCharacter(char character, int index, int limit) {
    while (index < limit && text[index] != character) {
      index++;
    }
    return index;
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
    text = String.join("", fields).toCharArray();
    int start = 0;
    for (String field : fields) {
      addCell(start, start + field.length());
      start += field.length();
    }
    return true;
  }

  private void addCell(int start, int end) {
    while (start < end && isPadding(text[start])) {
      start++;
    }
    while (start < end && isPadding(text[end - 1])) {
      end--;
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

  private static boolean isPadding(char character) {
    return character == ' '
        || character == '\t'
        || character == '\n'
        || character == '\u00a0'
        || character == '\ufeff';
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
    return new String(text, bounds[2 * index], bounds[2 * index + 1] - bounds[2 * index]);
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
      destination[offset] = (byte) text[start + offset];
    }
    return allBits < 0x80 ? length : -1;
  }

  long getInteger(int index, String name) {
    return values[index] != NO_VALUE
        ? values[index]
        : Numbers.parseInteger(name, text, bounds[2 * index], bounds[2 * index + 1]);
  }
}
