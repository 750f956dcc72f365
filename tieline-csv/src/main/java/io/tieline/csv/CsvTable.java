package io.tieline.csv;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads the named columns of a UTF-8 table, one row at a time.
 *
 * <p>The separator (comma, semicolon or tab), line endings, a byte order mark, titles and metadata
 * above the header, column order, the case and punctuation of names, extra columns, blank rows and
 * padding do not matter. A later header applies to the rows below it. A malformed row never affects
 * another: a quoted cell continues on later lines only if at most one of its record's lines
 * resembles a row.
 *
 * <p>A column index is a position in the required names followed by the optional names. The cell
 * getters throw {@link CsvException} for a malformed row or cell; the caller adds {@link
 * #getLineNumber}, and may continue.
 */
public final class CsvTable {
  private static final String QUOTE_ERROR = "the row has an unbalanced or misplaced quote";

  private static final int SAMPLE_LINE_COUNT = 100;

  private final LineReader lines;
  private final List<String> names;
  private final LaterHeaders laterHeaders;
  private final Consumer<String> ignoredListener;
  private final Set<String> ignoredNames = new HashSet<>();
  private Header header;
  private int[] cellIndexes;
  private Cells cells;

  /** The error of every row below a later header that cannot be used. */
  private @Nullable String headerError;

  private long lineNumber;
  private @Nullable String rowError;

  /** Whether the first row is loaded, but {@link #readRow} has not returned it. */
  private boolean rowPending;

  /**
   * Reads the header, and logs a warning with the name of each ignored column. The caller closes
   * {@code input}.
   *
   * @param requiredNames lower-case names of the columns that the header must have
   * @throws CsvException if there is no such header
   */
  public CsvTable(InputStream input, List<String> requiredNames, List<String> optionalNames)
      throws IOException {
    this(
        input,
        requiredNames,
        optionalNames,
        name ->
            LoggerFactory.getLogger(CsvTable.class)
                .warn(
                    "ignoring the column {}; the optional columns are {}",
                    CsvException.quoteText(name),
                    optionalNames));
  }

  /** Reads the header, and passes the name of each ignored column to {@code ignoredListener}. */
  public CsvTable(
      InputStream input,
      List<String> requiredNames,
      List<String> optionalNames,
      Consumer<String> ignoredListener)
      throws IOException {
    lines = new LineReader(new InputStreamReader(input, StandardCharsets.UTF_8));
    names = Stream.concat(requiredNames.stream(), optionalNames.stream()).toList();
    this.ignoredListener = ignoredListener;
    laterHeaders = new LaterHeaders(names, requiredNames.size());
    setHeader(Header.readHeader(lines, names, requiredNames.size()));
    if (!header.titles.isEmpty()) {
      checkTitles();
    }
  }

  private void setHeader(Header newHeader) {
    header = newHeader;
    cellIndexes = header.cellIndexes;
    cells = new Cells(header.separator);
    header.listIgnoredNames().stream().filter(ignoredNames::add).forEach(ignoredListener);
  }

  /** A row of data above the header must not be skipped as a title. */
  private void checkTitles() throws IOException {
    List<Header.Title> titles = header.titles;
    rowPending = readRow();
    Cells sample = findSampleRow();
    for (Header.Title title : titles) {
      if (header.resemblesRow(title.text(), sample)) {
        throw new CsvException(
            "line %d: %s looks like a row, but is above the header; move or delete it"
                .formatted(title.lineNumber(), CsvException.quoteText(title.text())));
      }
    }
  }

  /** Returns the well-formed row with the most numbers among the first; null if there is none. */
  private @Nullable Cells findSampleRow() throws IOException {
    Cells sample = rowPending && rowError == null ? cells : null;
    String line;
    for (int index = 0;
        index < SAMPLE_LINE_COUNT && (line = lines.peekLine(index)) != null;
        index++) {
      Cells row = new Cells(header.separator);
      if (row.split(line)
          && row.getUsedCount() > 0
          && header.findShapeError(row) == null
          && (sample == null || header.countNumbers(row) > header.countNumbers(sample))) {
        sample = row;
      }
    }
    return sample;
  }

  /** Moves to the next row that is neither blank nor a header, and returns false at the end. */
  public boolean readRow() throws IOException {
    if (rowPending) {
      rowPending = false;
      return true;
    }
    while (lines.readLine()) {
      if (lines.start == lines.end) {
        continue;
      }
      lineNumber = lines.lineCount;
      boolean isComplete = cells.split(lines.text, lines.start, lines.end);
      if ((isComplete && cells.getUsedCount() == 0)
          || consumeHeader(lines.text, lines.start, lines.end, isComplete)) {
        continue;
      }
      if (isComplete) {
        rowError = header.findShapeError(cells);
      } else {
        List<String> record = lines.peekRecord(lines.copyLine());
        char[] text = String.join("\n", record).toCharArray();
        if (record.size() > 1
            && record.stream()
                .noneMatch(line -> header.resemblesRow(line, null) && Header.hasDigit(line))
            && consumeHeader(text, 0, text.length, false)) {
          lines.skipLines(record.size() - 1);
          continue;
        }
        rowError = joinLines(record);
      }
      rowError = headerError == null ? rowError : headerError;
      return true;
    }
    return false;
  }

  /** Returns whether a record is a usable header. Any header applies to the following rows. */
  private boolean consumeHeader(char[] text, int start, int end, boolean isSplit) {
    Header later = laterHeaders.findHeader(text, start, end);
    if (later == null
        || (isSplit
            && header.findShapeError(cells) == null
            && !header.hasNameInKnownColumn(cells, names))
        || (later.startsWithValues() && later.endsWithHeader(header))) {
      return false;
    }
    String problem =
        later.startsWithValues() && !header.startsWithValues()
            ? "follows a row without a line break"
            : later.findProblem(names);
    headerError = problem == null ? null : "the header in line " + lineNumber + " " + problem;
    if (problem == null) {
      setHeader(later);
    }
    return problem == null;
  }

  /**
   * Completes a row whose quoted cell contains line breaks. Returns the error, and consumes the
   * later lines only if there is none.
   */
  private @Nullable String joinLines(List<String> record) {
    // A row that stray quotes have swallowed has all of its cells, unlike a part of this row.
    List<String> fullLines = record.stream().filter(header::hasEveryColumn).toList();
    if (record.size() == 1
        || !cells.split(String.join("\n", record))
        || header.findShapeError(cells) != null
        || fullLines.stream().filter(line -> header.resemblesRow(line, cells)).count() > 1
        || fullLines.stream().anyMatch(line -> header.resemblesAnotherRow(line, cells))) {
      return QUOTE_ERROR;
    }
    for (int column = 0; column < cellIndexes.length; column++) {
      if (cellIndexes[column] >= 0 && cells.getText(cellIndexes[column]).contains("\n")) {
        return QUOTE_ERROR + ", or a line break inside " + names.get(column);
      }
    }
    lines.skipLines(record.size() - 1);
    return null;
  }

  /** Returns the line, counted from 1, on which the row starts. */
  public long getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the input ends, without a line break, in a cell of this row that is read. */
  public boolean endsWithinValue() {
    return lines.endsWithinCell()
        && IntStream.of(cellIndexes).anyMatch(index -> index == cells.getCount() - 1);
  }

  /** Returns the column's name as the header spells it; empty if the table lacks the column. */
  public String getHeaderText(int columnIndex) {
    return hasColumn(columnIndex) ? header.getCellText(cellIndexes[columnIndex]) : "";
  }

  public boolean hasColumn(int columnIndex) {
    return cellIndexes[columnIndex] >= 0;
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
   * Like {@link #getText}, but undoes {@link Ids#escapeId}, and refuses what a spreadsheet writes
   * in place of an id.
   */
  public String getId(int columnIndex) {
    String id = getText(columnIndex);
    Ids.checkId(names.get(columnIndex), id);
    return Ids.unescapeId(id);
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
