package io.tieline.formats;

import io.tieline.csv.CsvException;
import io.tieline.csv.CsvTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.stream.Stream;

/** Reads one event from each row of a table whose columns an {@link EventMapping} names. */
final class MappedCsvReader extends EventReader {
  private final CsvTable table;
  private final MappedRecord row;
  private final List<String> counterNames;
  private final int[] counterColumnIndexes;

  MappedCsvReader(InputStream input, EventLayout layout, EventMapping mapping) throws IOException {
    super(layout);
    List<EventMapping.Slot> slots = mapping.recordSlots;
    List<String> required = listColumns(slots.stream().filter(EventMapping.Slot::required));
    List<String> optional = listColumns(slots.stream().filter(slot -> !slot.required()));
    List<String> columns = Stream.concat(required.stream(), optional.stream()).toList();
    int[] columnIndexes = listColumns(slots.stream()).stream().mapToInt(columns::indexOf).toArray();
    counterNames = mapping.unmappedCounterNames;
    counterColumnIndexes = counterNames.stream().mapToInt(columns::indexOf).toArray();
    try {
      table = new CsvTable(input, required, optional, this::addIgnoredName);
      checkCounterColumns();
    } catch (CsvException | InvalidValueException exception) {
      throw new MalformedInputException(String.valueOf(exception.getMessage()));
    }
    row =
        new MappedRecord(mapping) {
          @Override
          String getSlotText(EventMapping.Location location, String name) {
            return table.getText(columnIndexes[location.index()]);
          }

          @Override
          char getDecimalSeparator() {
            return mapping.decimalSeparator;
          }

          @Override
          boolean isRow() {
            return true;
          }
        };
  }

  /**
   * Another system's {@code Generation} may be solar power, and its {@code Sequence} a phase order.
   * Reading or ignoring such a column would each be a guess at the readings' identity.
   */
  private void checkCounterColumns() {
    for (int index = 0; index < counterColumnIndexes.length; index++) {
      String name = counterNames.get(index);
      String column = table.getHeaderText(counterColumnIndexes[index]);
      if (!column.isEmpty() && !column.equals(name)) {
        throw new InvalidValueException(
            ("the column %1$s may be the device's counter %2$s; in the mapping's fields, add"
                    + " '%2$s: {column: %2$s}' if it is, and '%2$s: []' if it is not")
                .formatted(CsvException.quoteText(column), name));
      }
    }
  }

  @Override
  public void rejectTruncatedEvent() {
    rejectTruncatedRow(table);
  }

  private static List<String> listColumns(Stream<EventMapping.Slot> slots) {
    return slots.map(slot -> slot.pointer().getMatchingProperty()).toList();
  }

  @Override
  boolean parseEvent() throws IOException {
    if (!table.readRow()) {
      return false;
    }
    lineNumber = table.getLineNumber();
    row.copyEvent(this);
    try {
      // A later header may have added the column.
      checkCounterColumns();
    } catch (InvalidValueException exception) {
      rejectEvent(String.valueOf(exception.getMessage()));
    }
    return true;
  }
}
