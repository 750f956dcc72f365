package io.tieline.csv;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the named columns of a UTF-8 table, one row at a time.
 *
 * <p>The separator (comma, semicolon or tab), line endings, a byte order mark, titles above the
 * header, column order, header case, extra columns, blank rows and padding do not matter. A
 * malformed row never affects another: a quoted cell continues on the next line only in an extra
 * column, and only if what it encloses cannot be a row.
 *
 * <p>A column index is a position in the required names followed by the optional names. The cell
 * getters throw {@link CsvException} for a malformed row or cell; the caller adds {@link
 * #getLineNumber}, and may continue.
 */
public final class CsvTable {
  private static final String SEPARATORS = ",;\t";
  private static final int MAX_TITLE_LINE_COUNT = 20;
  private static final int MAX_LINES_PER_ROW = 32;

  private final LineReader lines;
  private final List<String> names;
  private final int requiredCount;

  /** The cell index of each column, or -1. */
  private int[] cellIndexes = {};

  private Cells cells = new Cells(',');
  private char[] headerLine = {};
  private int headerCellCount;
  private int namedCellCount;
  private int minCellCount;
  private boolean lastColumnRequired;
  private long lineNumber;
  private @Nullable String rowError;

  /**
   * Reads the header. The caller closes {@code input}.
   *
   * @param requiredNames lower-case names of the columns that the header must have
   * @throws CsvException if there is no such header
   */
  public CsvTable(InputStream input, List<String> requiredNames, List<String> optionalNames)
      throws IOException {
    lines = new LineReader(new InputStreamReader(input, StandardCharsets.UTF_8));
    names = Stream.concat(requiredNames.stream(), optionalNames.stream()).toList();
    requiredCount = requiredNames.size();
    readHeader();
  }

  private void readHeader() throws IOException {
    List<String> required = names.subList(0, requiredCount);
    String error = "the input is empty";
    int titleCount = 0;
    while (titleCount < MAX_TITLE_LINE_COUNT && lines.readLine()) {
      String line = lines.copyLine();
      if (line.indexOf('\0') >= 0) {
        throw new CsvException(
            "line " + lines.lineCount + ": the input is not UTF-8 text; save it as CSV UTF-8");
      }
      List<String> header = splitHeader(line, required);
      List<String> missing = required.stream().filter(name -> !header.contains(name)).toList();
      if (missing.isEmpty()) {
        acceptHeader(line, header);
        return;
      }
      long valueCount = header.stream().filter(name -> !name.isEmpty()).count();
      if (valueCount > 0 && (titleCount++ == 0 || missing.size() < requiredCount)) {
        error =
            "line "
                + lines.lineCount
                + ": the header "
                + CsvException.quoteText(line)
                + " lacks "
                + String.join(", ", missing);
      }
      if (valueCount >= requiredCount) {
        // This may be a row of data, which must not be skipped as a title.
        break;
      }
    }
    throw new CsvException(
        error + "; expected a header with the columns " + String.join(", ", required));
  }

  /** Splits with the separator that yields the most required names, then the most cells. */
  private List<String> splitHeader(String line, List<String> required) {
    List<String> best = List.of();
    long bestScore = -1;
    for (char separator : SEPARATORS.toCharArray()) {
      Cells candidate = new Cells(separator);
      if (candidate.split(line)) {
        List<String> header =
            IntStream.range(0, candidate.getCount())
                .mapToObj(index ->
                    candidate
                        .getText(index)
                        .toLowerCase(Locale.ROOT)
                        .replace(' ', '_')
                        .replace('-', '_'))
                .toList();
        long score = (required.stream().filter(header::contains).count() << 32) + header.size();
        if (score > bestScore) {
          bestScore = score;
          best = header;
          cells = candidate;
        }
      }
    }
    return best;
  }

  private void acceptHeader(String line, List<String> header) {
    for (String name : names) {
      if (header.indexOf(name) != header.lastIndexOf(name)) {
        throw new CsvException(
            "line " + lines.lineCount + ": the header has the column " + name + " twice");
      }
    }
    headerLine = line.toCharArray();
    cellIndexes = names.stream().mapToInt(header::indexOf).toArray();
    headerCellCount = header.size();
    namedCellCount = cells.getUsedCount();
    minCellCount = IntStream.of(cellIndexes).max().orElse(0) + 1;
    lastColumnRequired = names.subList(0, requiredCount).contains(header.get(namedCellCount - 1));
  }

  /**
   * Moves to the next row that is neither blank nor a repeated header, and returns false at the
   * end.
   */
  public boolean readRow() throws IOException {
    while (lines.readLine()) {
      if (lines.start == lines.end) {
        continue;
      }
      lineNumber = lines.lineCount;
      boolean isHeader = lines.matchesLine(headerLine);
      if (!cells.split(lines.text, lines.start, lines.end) && !joinLines(lines.copyLine())) {
        rowError = "the row has an unbalanced or misplaced quote";
        return true;
      }
      if (cells.getUsedCount() > 0 && !isHeader) {
        rowError = findShapeError();
        return true;
      }
    }
    return false;
  }

  /**
   * An unquoted separator shifts the later cells. Surplus empty cells are therefore harmless only
   * if the last column cannot be empty.
   */
  private @Nullable String findShapeError() {
    boolean tooLong =
        cells.getUsedCount() > namedCellCount
            || (cells.getCount() > headerCellCount && !lastColumnRequired);
    if (!tooLong && cells.getCount() >= minCellCount) {
      return null;
    }
    return "the row has "
        + cells.getCount()
        + " cells, but the header has "
        + namedCellCount
        + " columns"
        + (tooLong ? "; look for an unquoted separator, such as the comma in 1,234" : "");
  }

  /**
   * Completes a row whose quoted cell contains line breaks, and consumes the lines only on success.
   */
  private boolean joinLines(String firstLine) throws IOException {
    StringBuilder record = new StringBuilder(firstLine);
    long quoteCount = countCharacter(firstLine, '"');
    int joinedCount = 0;
    while (quoteCount % 2 == 1 && joinedCount < MAX_LINES_PER_ROW) {
      String line = lines.peekLine(joinedCount++);
      if (line == null) {
        return false;
      }
      quoteCount += countCharacter(line, '"');
      record.append('\n').append(line);
    }
    if (joinedCount == 0 || !cells.split(record.toString()) || findShapeError() != null) {
      return false;
    }
    for (int index = 0; index < cells.getCount(); index++) {
      int cellIndex = index;
      String text = cells.getText(index);
      if (text.indexOf('\n') >= 0
          && (IntStream.of(cellIndexes).anyMatch(known -> known == cellIndex)
              || text.lines()
                  .anyMatch(
                      part -> countCharacter(part, cells.getSeparator()) + 1 >= minCellCount))) {
        return false;
      }
    }
    lines.skipLines(joinedCount);
    return true;
  }

  private static long countCharacter(String text, char character) {
    long count = 0;
    for (int index = -1; (index = text.indexOf(character, index + 1)) >= 0; ) {
      count++;
    }
    return count;
  }

  /** Returns the line, counted from 1, on which the row starts. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the cell is empty, or the table lacks the optional column. */
  public boolean isEmpty(int columnIndex) {
    if (rowError != null) {
      throw new CsvException(rowError);
    }
    return cellIndexes[columnIndex] < 0 || cells.isEmpty(cellIndexes[columnIndex]);
  }

  /** Returns the trimmed cell; empty if {@link #isEmpty}. */
  public String getText(int columnIndex) {
    String text = isEmpty(columnIndex) ? "" : cells.getText(cellIndexes[columnIndex]);
    if (text.indexOf('\ufffd') >= 0) {
      throw new CsvException(
          names.get(columnIndex)
              + " "
              + CsvException.quoteText(text)
              + " is not valid UTF-8; save the file as CSV UTF-8");
    }
    return text;
  }

  /**
   * Copies the trimmed cell to {@code destination} without allocating, and returns its length; -1
   * if it is not ASCII or does not fit.
   */
  public int copyAscii(int columnIndex, byte[] destination) {
    return isEmpty(columnIndex) ? 0 : cells.copyAscii(cellIndexes[columnIndex], destination);
  }

  /** Returns the cell as an integer; an empty cell is an error. */
  public long getInteger(int columnIndex) {
    if (isEmpty(columnIndex)) {
      throw new CsvException(names.get(columnIndex) + " is empty");
    }
    return cells.getInteger(cellIndexes[columnIndex], names.get(columnIndex));
  }

  /** Returns the cell as a decimal number; an empty cell is an error. */
  public BigDecimal getDecimal(int columnIndex) {
    return Numbers.parseDecimal(names.get(columnIndex), getText(columnIndex));
  }
}
