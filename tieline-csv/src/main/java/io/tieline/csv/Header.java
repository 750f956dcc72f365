package io.tieline.csv;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A table's header: its separator, the position of each column, and the shape of a valid row. */
final class Header {
  /** A line above the header. */
  record Title(long lineNumber, String text) {}

  private static final String SEPARATORS = ",;\t";
  private static final int MAX_TITLE_COUNT = 200;

  /** The bytes 1F 8B, decoded as UTF-8. */
  private static final String GZIP_SIGNATURE = "\u001f\ufffd";

  final char separator;

  final List<Title> titles;

  /** The cell index of each column, or -1. */
  final int[] cellIndexes;

  private final List<String> cellTexts;
  private final List<String> normalizedNames;
  private final int requiredCount;
  private final int namedCellCount;

  private final boolean lastColumnRequired;

  private Header(Cells cells, List<String> names, int requiredCount, List<Title> titles) {
    this.requiredCount = requiredCount;
    this.titles = titles;
    separator = cells.getSeparator();

    cellTexts = IntStream.range(0, cells.getCount()).mapToObj(cells::getText).toList();
    normalizedNames = cellTexts.stream().map(ColumnNames::normalizeName).toList();
    cellIndexes = names.stream().mapToInt(this::findCellIndex).toArray();
    namedCellCount = cells.getUsedCount();

    lastColumnRequired = streamRequiredIndexes().anyMatch(index -> index == namedCellCount - 1);
  }

  /** Consumes the titles and the header, which has the first {@code requiredCount} names. */
  static Header readHeader(LineReader lines, List<String> names, int requiredCount)
      throws IOException {
    List<String> required = names.subList(0, requiredCount);
    List<Title> titles = new ArrayList<>();
    String error = "the input is empty";
    int minMissingCount = Integer.MAX_VALUE;
    while (titles.size() <= MAX_TITLE_COUNT && lines.readLine()) {
      long lineNumber = lines.lineCount;
      String line = lines.copyLine();
      if (line.startsWith(GZIP_SIGNATURE)) {
        throw new CsvException("the input is compressed with gzip; decompress it first");
      }
      if (line.indexOf('\0') >= 0) {
        throw new CsvException(
            "line " + lineNumber + ": the input is not UTF-8 text; save it as CSV UTF-8");
      }
      if (line.isBlank()) {
        continue;
      }
      List<String> recordLines = lines.peekRecord(line);
      String record = String.join("\n", recordLines);
      Header header = splitHeader(record, names, requiredCount, titles);
      List<String> missing = header == null ? required : header.listMissingNames(names);
      if (header != null && missing.isEmpty()) {
        String problem = header.findProblem(names);
        if (problem != null) {
          throw new CsvException("line " + lineNumber + ": the header " + problem);
        }
        lines.skipLines(recordLines.size() - 1);
        return header;
      }
      titles.add(new Title(lineNumber, line));
      if (missing.size() < minMissingCount) {
        minMissingCount = missing.size();
        error =
            "line %d: the header %s lacks %s"
                    .formatted(lineNumber, CsvException.quoteText(line), String.join(", ", missing))
                + (line.contains("\uFFFD") ? " and is not UTF-8 text; save it as CSV UTF-8" : "");
      }
    }
    throw new CsvException(
        error + "; expected a header with the columns " + String.join(", ", required));
  }

  /** Splits with the separator that yields the most required names, then the most cells. */
  static @Nullable Header splitHeader(
      String record, List<String> names, int requiredCount, List<Title> titles) {
    Header best = null;
    long bestScore = -1;
    for (char separator : SEPARATORS.toCharArray()) {
      if (best != null && record.indexOf(separator) < 0) {
        continue;
      }
      Cells cells = new Cells(separator);
      if (cells.split(record)) {
        Header header = new Header(cells, names, requiredCount, titles);
        long foundCount = header.streamRequiredIndexes().filter(index -> index >= 0).count();
        long score = (foundCount << Integer.SIZE) + cells.getCount();
        if (score > bestScore) {
          bestScore = score;
          best = header;
        }
      }
    }
    return best;
  }

  private int findCellIndex(String name) {
    int index = cellTexts.indexOf(name);
    if (index >= 0) {
      return index;
    }
    index = normalizedNames.indexOf(ColumnNames.normalizeName(name));
    return index >= 0
            && (hasMinusSign(cellTexts.get(index))
                || ColumnNames.haveDifferentPrefixes(name, cellTexts.get(index)))
        ? -1
        : index;
  }

  /** Beside {@code Power + W}, the hyphen of {@code Power - W} is a sign. */
  private boolean hasMinusSign(String name) {
    return name.contains("-")
        && normalizedNames.contains(ColumnNames.normalizeName(name.replace('-', '+')));
  }

  /** Returns whether {@code row} has one of {@code names} in a column that is read. */
  boolean hasNameInKnownColumn(Cells row, List<String> names) {
    List<String> normalized = names.stream().map(ColumnNames::normalizeName).toList();
    return IntStream.of(cellIndexes)
        .filter(index -> index >= 0)
        .mapToObj(row::getText)
        .map(ColumnNames::normalizeName)
        .anyMatch(normalized::contains);
  }

  /** Returns whether this record is a row without its line break, followed by {@code other}. */
  boolean endsWithHeader(Header other) {
    String text = String.join("\n", normalizedNames);
    return normalizedNames.size() > other.normalizedNames.size()
        && text.endsWith(String.join("\n", other.normalizedNames));
  }

  /** Returns whether a number precedes the first known name. */
  boolean startsWithValues() {
    return cellTexts.stream()
        .limit(IntStream.of(cellIndexes).filter(index -> index >= 0).min().orElse(0))
        .anyMatch(Numbers::isDecimal);
  }

  String getCellText(int cellIndex) {
    return cellTexts.get(cellIndex);
  }

  long countKnownColumns() {
    return IntStream.of(cellIndexes).filter(index -> index >= 0).count();
  }

  private List<String> listMissingNames(List<String> names) {
    return IntStream.range(0, requiredCount)
        .filter(column -> cellIndexes[column] < 0)
        .mapToObj(names::get)
        .toList();
  }

  private IntStream streamRequiredIndexes() {
    return IntStream.of(cellIndexes).limit(requiredCount);
  }

  /** Returns why no row can be read by this header, as the predicate of a sentence; or null. */
  @Nullable String findProblem(List<String> names) {
    List<String> missing = listMissingNames(names);
    if (!missing.isEmpty()) {
      return "lacks " + String.join(", ", missing);
    }
    for (String name : names) {
      String normalizedName = ColumnNames.normalizeName(name);
      if (normalizedNames.indexOf(normalizedName) != normalizedNames.lastIndexOf(normalizedName)) {
        return "has the column " + name + " twice";
      }
    }
    return null;
  }

  List<String> listIgnoredNames() {
    return IntStream.range(0, namedCellCount)
        .filter(index -> IntStream.of(cellIndexes).noneMatch(known -> known == index))
        .mapToObj(cellTexts::get)
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /**
   * An unquoted separator shifts the later cells. Surplus empty cells are therefore harmless only
   * if the last column cannot be empty.
   */
  @Nullable String findShapeError(Cells cells) {
    boolean tooLong =
        cells.getUsedCount() > namedCellCount
            || (cells.getCount() > cellTexts.size() && !lastColumnRequired);
    if (!tooLong && cells.getCount() >= namedCellCount) {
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
   * Returns whether {@code line} may be a row of data: it fills every required column, has numbers
   * where {@code sample} has, and has digits in the same cells, with at most one exception.
   *
   * @param sample a row without a shape error; null if the table has none
   */
  boolean resemblesRow(String line, @Nullable Cells sample) {
    Cells cells = splitIgnoringQuotes(line);
    if (cells == null
        || streamRequiredIndexes()
            .anyMatch(index -> index >= cells.getCount() || cells.isEmpty(index))) {
      return false;
    }
    int differenceCount = 0;
    for (int column = 0; sample != null && column < requiredCount; column++) {
      String cell = cells.getText(cellIndexes[column]).replace("\"", "");
      String expected = sample.getText(cellIndexes[column]);
      if (Numbers.isDecimal(expected) && !Numbers.isDecimal(cell)) {
        return false;
      }
      differenceCount += hasDigit(cell) == hasDigit(expected) ? 0 : 1;
    }
    return differenceCount <= 1;
  }

  /**
   * Returns whether {@code line} resembles a row, but has other required values than {@code row}.
   */
  boolean resemblesAnotherRow(String line, Cells row) {
    Cells cells = splitIgnoringQuotes(line);
    return cells != null
        && resemblesRow(line, row)
        && streamRequiredIndexes()
            .anyMatch(index -> !cells.getText(index).replace("\"", "").equals(row.getText(index)));
  }

  boolean hasEveryColumn(String line) {
    Cells cells = splitIgnoringQuotes(line);
    return cells != null && cells.getCount() >= namedCellCount;
  }

  /** Returns how many required columns of {@code row}, which has no shape error, hold a number. */
  long countNumbers(Cells row) {
    return streamRequiredIndexes().filter(index -> Numbers.isDecimal(row.getText(index))).count();
  }

  private @Nullable Cells splitIgnoringQuotes(String line) {
    Cells cells = new Cells(separator);
    return cells.split(line) || cells.split(line.replace("\"", "")) ? cells : null;
  }

  static boolean hasDigit(String text) {
    return text.chars().anyMatch(Character::isDigit);
  }
}
