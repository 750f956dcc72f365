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

  MappedCsvReader(InputStream input, EventLayout layout, EventMapping mapping) throws IOException {
    super(layout);
    List<EventMapping.Slot> slots = mapping.recordSlots;
    List<String> required = listColumns(slots.stream().filter(EventMapping.Slot::required));
    List<String> optional = listColumns(slots.stream().filter(slot -> !slot.required()));
    List<String> columns = Stream.concat(required.stream(), optional.stream()).toList();
    int[] columnIndexes = listColumns(slots.stream()).stream().mapToInt(columns::indexOf).toArray();
    try {
      table = new CsvTable(input, required, optional, this::addIgnoredName);
    } catch (CsvException exception) {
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
        };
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
    return true;
  }
}
