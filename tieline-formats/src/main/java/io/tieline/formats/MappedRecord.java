package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.csv.CsvException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A record of another system's format, which an {@link EventMapping} turns into an event. */
abstract class MappedRecord {
  final EventMapping mapping;

  MappedRecord(EventMapping mapping) {
    this.mapping = mapping;
  }

  /**
   * Returns the text in the slot of a {@code RECORD} or {@code ENVELOPE} location; empty if absent.
   */
  abstract String getSlotText(EventMapping.Location location, String name);

  /** Returns the decimal separator of the text that {@link #getSlotText} last returned. */
  abstract char getDecimalSeparator();

  /** Returns whether the record is a row of a table. */
  abstract boolean isRow();

  /** Sets the id and the values of {@code reader}'s event, or rejects it. */
  final void copyEvent(EventReader reader) {
    int valueCount = reader.valueNames.size();
    try {
      for (EventMapping.Location location : mapping.locations.get(valueCount)) {
        if (reader.idLength == 0) {
          reader.setId(getText(location, reader.schema.idField(), reader));
        }
      }
      for (int index = 0; index < valueCount; index++) {
        copyValue(index, reader);
      }
    } catch (CsvException | InvalidValueException exception) {
      reader.rejectEvent(String.valueOf(exception.getMessage()));
    }
  }

  private void copyValue(int valueIndex, EventReader reader) {
    List<EventMapping.Location> locations = mapping.locations.get(valueIndex);
    for (int index = 0; index < locations.size(); index++) {
      EventMapping.Location location = locations.get(index);
      String text = getText(location, reader.valueNames.get(valueIndex), reader).strip();
      long value =
          text.isEmpty()
              ? ActorSchema.NULL
              : location.converter().convertText(text, getDecimalSeparator(), isRow());
      if (value != ActorSchema.NULL) {
        reader.setValue(valueIndex, value);
        return;
      }
    }
  }

  private String getText(EventMapping.Location location, String name, EventReader reader) {
    return switch (location.scope()) {
      case RECORD, ENVELOPE -> getSlotText(location, name);
      case KAFKA_KEY -> new String(reader.messageKey, StandardCharsets.UTF_8);
      case TOPIC_LEVEL -> {
        String[] levels = new String(reader.messageKey, StandardCharsets.UTF_8).split("/", -1);
        yield location.index() <= levels.length ? levels[location.index() - 1] : "";
      }
    };
  }
}
