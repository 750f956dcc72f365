package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.csv.CsvException;
import io.tieline.csv.CsvTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Reads one event from each row of a table. */
final class CsvEventReader extends EventReader {
  private static final int ID_COLUMN = 0;

  private final CsvTable table;
  private final int[] columnIndexes;

  CsvEventReader(InputStream input, EventLayout layout) throws IOException {
    super(layout);
    List<String> required = new ArrayList<>(List.of(schema.idField()));
    List<String> optional = new ArrayList<>();
    for (int index = 0; index < valueNames.size(); index++) {
      (layout.isRequired(index) ? required : optional).add(valueNames.get(index));
    }
    columnIndexes =
        valueNames.stream()
            .mapToInt(name ->
                required.contains(name)
                    ? required.indexOf(name)
                    : required.size() + optional.indexOf(name))
            .toArray();
    try {
      table = new CsvTable(input, required, optional, this::addIgnoredName);
    } catch (CsvException exception) {
      throw new MalformedInputException(String.valueOf(exception.getMessage()));
    }
    checkRequiredFields();
  }

  /**
   * Only a file of sufficient fields may lack a required one. An ignored column may be a
   * misspelling of it.
   */
  private void checkRequiredFields() throws MalformedInputException {
    boolean hasSufficientField = false;
    List<String> missing = new ArrayList<>();
    for (int index = 0; index < schema.fields().size(); index++) {
      EventField field = schema.fields().get(index);
      if (table.hasColumn(columnIndexes[FIRST_FIELD + index])) {
        hasSufficientField |= field.canBeSufficient();
      } else if (field.required()) {
        missing.add(field.name());
      }
    }
    if (!missing.isEmpty() && !(hasSufficientField && getIgnoredNames().isEmpty())) {
      throw new MalformedInputException(
          "the header lacks "
              + String.join(", ", missing)
              + (getIgnoredNames().isEmpty()
                  ? ""
                  : "; its unknown columns are " + getIgnoredNames()));
    }
  }

  @Override
  public void rejectTruncatedEvent() {
    rejectTruncatedRow(table);
  }

  @Override
  boolean parseEvent() throws IOException {
    if (!table.readRow()) {
      return false;
    }
    lineNumber = table.getLineNumber();
    try {
      idLength = table.copyAscii(ID_COLUMN, idBytes);
      if (idLength < 0) {
        idLength = 0;
        setId(table.getText(ID_COLUMN));
      }
      for (int index = 0; index < columnIndexes.length; index++) {
        if (!table.isEmpty(columnIndexes[index])) {
          setValue(index, table.getInteger(columnIndexes[index]));
        }
      }
    } catch (CsvException exception) {
      rejectEvent(String.valueOf(exception.getMessage()));
    }
    checkGenerationColumn();
    return true;
  }

  /**
   * In a table without sequences, {@code Generation} may be solar power. A broker's message is
   * exempt, because a rejection would lose it.
   */
  private void checkGenerationColumn() {
    int columnIndex = columnIndexes[GENERATION];
    if (!isMessage
        && getGeneration() != ActorSchema.NULL
        && !table.hasColumn(columnIndexes[SEQUENCE])) {
      String column = table.getHeaderText(columnIndex).strip();
      if (!column.equals(valueNames.get(GENERATION))) {
        rejectEvent(
            "the column "
                + CsvException.quoteText(column)
                + " may be the device's counter; name it 'generation' if it is, and give it another name if it is not");
      }
    }
  }
}
