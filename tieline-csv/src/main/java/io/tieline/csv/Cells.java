package io.tieline.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.util.Arrays;
import java.util.List;

/** The trimmed cells of one record, as ranges of one string, so that numbers need no substring. */
final class Cells {
  private static final int MAX_CELL_COUNT = 16_384;

  private final char separator;
  private final CsvReader.CsvReaderBuilder strictParser;
  private final CsvReader.CsvReaderBuilder paddedParser;
  private String text = "";
  private int[] bounds = new int[32];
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

  /**
   * Splits {@code record}, and returns false if its quotes are malformed. FastCSV needs a parser
   * for each record and an exception for each error, so it gets only the records that need
   * unescaping.
   */
  boolean split(String record) {
    count = 0;
    text = record;
    boolean needsParser = false;
    for (int start = 0, end; start <= record.length(); start = end + 1) {
      start = skipSpaces(start);
      if (record.startsWith("\"", start)) {
        int quoteIndex = record.indexOf('"', start + 1);
        while (quoteIndex >= 0 && record.startsWith("\"", quoteIndex + 1)) {
          needsParser = true;
          quoteIndex = record.indexOf('"', quoteIndex + 2);
        }
        end = skipSpaces(quoteIndex + 1);
        if (quoteIndex < 0 || (end < record.length() && record.charAt(end) != separator)) {
          return false;
        }
        addCell(start + 1, quoteIndex);
      } else {
        end = record.indexOf(separator, start);
        end = end < 0 ? record.length() : end;
        addCell(start, end);
      }
    }
    return (!needsParser && record.indexOf('\n') < 0) || parseRecord(record);
  }

  private int skipSpaces(int index) {
    for (char character;
        index < text.length()
            && ((character = text.charAt(index)) == ' ' || character == '\t')
            && character != separator; ) {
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
    text = String.join("", fields);
    int start = 0;
    for (String field : fields) {
      addCell(start, start + field.length());
      start += field.length();
    }
    return true;
  }

  private void addCell(int start, int end) {
    while (start < end && isPadding(text.charAt(start))) {
      start++;
    }
    while (start < end && isPadding(text.charAt(end - 1))) {
      end--;
    }
    if (count == MAX_CELL_COUNT) {
      // The last cell stands for all further ones, so that a row with content is never blank.
      if (start == end) {
        return;
      }
      count--;
    }
    if (2 * count == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    bounds[2 * count] = start;
    bounds[2 * count++ + 1] = end;
  }

  private static boolean isPadding(char character) {
    return character == ' ' || character == '\t' || character == '\u00a0' || character == '\ufeff';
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
    return text.substring(bounds[2 * index], bounds[2 * index + 1]);
  }

  long getInteger(int index, String name) {
    return Numbers.parseInteger(name, text, bounds[2 * index], bounds[2 * index + 1]);
  }
}
