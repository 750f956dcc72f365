package io.tieline.store;

import java.util.Arrays;

/**
 * A growable table in one array. A row has a series and columns, of which the first two are times
 * that are never absent. A column beyond {@link #getColumnCount} reads as {@link #ABSENT}.
 */
public final class Rows {
  public static final long ABSENT = Long.MIN_VALUE;

  /** The column with the Unix milliseconds at which the row was saved. Retention uses it. */
  public static final int SAVED = 0;

  /** The column with the row's own time, by which a search skips segments. */
  public static final int TIMESTAMP = 1;

  /** The optional column with the row's number, by which a search selects rows. */
  public static final int SEQUENCE = 3;

  /** Each row is its series, followed by its columns. */
  long[] values = new long[0];

  int stride = 1 + TIMESTAMP + 1;
  private int count;

  public int getCount() {
    return count;
  }

  public int getColumnCount() {
    return stride - 1;
  }

  public long getSeries(int row) {
    return values[row * stride];
  }

  public void setSeries(int row, long series) {
    values[row * stride] = series;
  }

  public long get(int row, int column) {
    return column + 1 < stride ? values[row * stride + 1 + column] : ABSENT;
  }

  public void set(int row, int column, long value) {
    values[row * stride + 1 + column] = value;
  }

  /** Sets a column of {@code rowCount} rows to the first of {@code columnValues}. */
  public void setColumn(int firstRow, int rowCount, int column, long[] columnValues) {
    for (int row = 0; row < rowCount; row++) {
      values[(firstRow + row) * stride + 1 + column] = columnValues[row];
    }
  }

  /** Returns the columns of {@code row}, without its series. */
  public long[] copyColumns(int row) {
    return Arrays.copyOfRange(values, row * stride + 1, (row + 1) * stride);
  }

  /** Removes the rows from {@code newCount} on. */
  public Rows truncate(int newCount) {
    count = Math.min(count, newCount);
    return this;
  }

  public Rows clear() {
    return truncate(0);
  }

  /** Widens the table to at least {@code columnCount} columns. The added values are absent. */
  public Rows ensureColumnCount(int columnCount) {
    if (columnCount >= stride) {
      long[] widened = new long[count * (columnCount + 1)];
      Arrays.fill(widened, ABSENT);
      for (int row = 0; row < count; row++) {
        System.arraycopy(values, row * stride, widened, row * (columnCount + 1), stride);
      }
      values = widened;
      stride = columnCount + 1;
    }
    return this;
  }

  /** Makes room for {@code rowCount} rows in all. */
  public Rows ensureCapacity(int rowCount) {
    int length = Math.multiplyExact(rowCount, stride);
    if (length > values.length) {
      values = Arrays.copyOf(values, Math.max(length, values.length + values.length / 2));
    }
    return this;
  }

  /** Adds rows whose series and values the caller must set, and returns the index of the first. */
  public int addUnsetRows(int rowCount) {
    ensureCapacity(count + rowCount);
    count += rowCount;
    return count - rowCount;
  }

  public void addRow(long series, long... columns) {
    int offset = ensureColumnCount(columns.length).addUnsetRows(1) * stride;
    values[offset] = series;
    System.arraycopy(columns, 0, values, offset + 1, columns.length);
    Arrays.fill(values, offset + 1 + columns.length, offset + stride, ABSENT);
  }

  /** Appends the rows of {@code source} from {@code start} up to {@code end}. */
  public void addRows(Rows source, int start, int end) {
    int offset = ensureColumnCount(source.getColumnCount()).addUnsetRows(end - start) * stride;
    if (source.stride == stride) {
      System.arraycopy(source.values, start * stride, values, offset, (end - start) * stride);
      return;
    }
    for (int row = start; row < end; row++) {
      setRow(count - (end - row), source, row);
    }
  }

  void setRow(int row, Rows source, int sourceRow) {
    int offset = row * ensureColumnCount(source.getColumnCount()).stride;
    System.arraycopy(source.values, sourceRow * source.stride, values, offset, source.stride);
    for (int index = source.stride; index < stride; index++) {
      values[offset + index] = ABSENT;
    }
  }

  /**
   * Returns the first row from {@code start} on that does not follow the one before it, or {@code
   * end}.
   */
  int findUnorderedRow(int start, int end) {
    for (int row = start; row < end; row++) {
      int offset = row * stride;
      long series = values[offset];
      long previousSeries = values[offset - stride];
      // Without a branch at each change of the series, which would be mispredicted.
      int order =
          2 * Integer.signum(Long.compare(series, previousSeries))
              + Integer.signum(Long.compare(values[offset + 1], values[offset + 1 - stride]));
      if (order <= 0 && compareRow(row - 1, this, row) >= 0) {
        return row;
      }
    }
    return end;
  }

  /** Returns the first row from {@code start} on that does not precede {@code otherRow}. */
  int skipRowsBefore(int start, Rows other, int otherRow) {
    long otherSeries = other.getSeries(otherRow);
    long otherSavedMs = other.values[otherRow * other.stride + 1 + SAVED];
    int row = start;
    for (int offset = start * stride;
        row < count && values[offset] <= otherSeries;
        offset += stride) {
      if (values[offset] == otherSeries
          && values[offset + 1 + SAVED] >= otherSavedMs
          && compareRow(row, other, otherRow) >= 0) {
        break;
      }
      row++;
    }
    return row;
  }

  /** Compares in the order of a segment: by series, and then column by column. */
  public int compareRow(int row, Rows other, int otherRow) {
    for (int index = 0; index < Math.min(stride, other.stride); index++) {
      long value = values[row * stride + index];
      long otherValue = other.values[otherRow * other.stride + index];
      if (value != otherValue) {
        return value < otherValue ? -1 : 1;
      }
    }
    int order = 0;
    for (int column = Math.min(stride, other.stride) - 1;
        order == 0 && column < Math.max(stride, other.stride) - 1;
        column++) {
      order = Long.compare(get(row, column), other.get(otherRow, column));
    }
    return order;
  }
}
