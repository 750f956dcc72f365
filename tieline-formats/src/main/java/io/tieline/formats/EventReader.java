package io.tieline.formats;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorSchema;
import io.tieline.api.EventSchema;
import io.tieline.csv.CsvException;
import io.tieline.csv.CsvTable;
import io.tieline.protocol.ingest.EventBuffer;
import io.tieline.protocol.ingest.EventValidator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the events of one input. An invalid event has an error and never affects the
 * others. An event's values are its generation, sequence, timestamp and {@code measured_ms}, then
 * the schema's fields; an absent one is {@link ActorSchema#NULL}.
 */
public abstract class EventReader {
  static final int GENERATION = 0;
  static final int SEQUENCE = 1;
  static final int TIMESTAMP = 2;
  private static final int MEASURED_TIME = 3;
  static final int FIRST_FIELD = 4;
  public static final byte[] NO_KEY = {};
  public static final int MAX_IGNORED_NAME_COUNT = 1_000;

  final EventSchema schema;
  final List<String> valueNames;

  /** The first {@code idLength} bytes are the id, in UTF-8. */
  final byte[] idBytes = new byte[ActorAddress.MAX_ID_BYTES];

  int idLength;
  long lineNumber;

  /** A Kafka record's key or an MQTT message's topic, in UTF-8. */
  byte[] messageKey = NO_KEY;

  /** Whether the input is a broker's message. */
  boolean isMessage;

  @Nullable String warning;

  private final EventValidator validator;
  private final long[] values;
  private final long[] fields;
  private final Set<String> ignoredNames = new LinkedHashSet<>();
  private @Nullable String error;

  EventReader(EventLayout layout) {
    schema = layout.schema;
    validator = layout.validator;
    valueNames = layout.valueNames;
    values = new long[valueNames.size()];
    fields = new long[schema.fields().size()];
  }

  /**
   * Moves to the next event, valid or not, and returns false at the end.
   *
   * @throws MalformedInputException if the rest of the input cannot be read
   */
  public final boolean readEvent() throws IOException {
    clearEvent();
    if (!parseEvent()) {
      return false;
    }
    if (idLength == 0 && error == null) {
      error = schema.idField() + " is required";
    }
    if (error == null) {
      error =
          validator.findViolation(
              values[GENERATION],
              values[SEQUENCE],
              values[TIMESTAMP],
              values[MEASURED_TIME],
              values,
              FIRST_FIELD);
    }
    return true;
  }

  /**
   * Sets the id, the line number and the values, or rejects the event. Returns false at the end.
   */
  abstract boolean parseEvent() throws IOException;

  final void clearEvent() {
    idLength = 0;
    error = null;
    Arrays.fill(values, ActorSchema.NULL);
  }

  final void setId(String id) {
    String violation = id.isEmpty() ? null : findIdViolation(id);
    if (violation != null) {
      rejectEvent(violation);
      return;
    }
    byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
    System.arraycopy(bytes, 0, idBytes, 0, bytes.length);
    idLength = bytes.length;
  }

  /** Like {@link #setId(String)}, without allocation for an ASCII id. */
  final void setId(byte[] text, int offset, int length) {
    int count = 0;
    for (; count < Math.min(length, idBytes.length) && text[offset + count] >= 0; count++) {
      idBytes[count] = text[offset + count];
    }
    if (count == length) {
      idLength = length;
    } else {
      setId(new String(text, offset, length, StandardCharsets.UTF_8));
    }
  }

  final void setValue(int valueIndex, long value) {
    if (value == ActorSchema.NULL) {
      rejectEvent(valueNames.get(valueIndex) + " " + value + " is out of range");
    }
    values[valueIndex] = value;
  }

  /** Marks the event as invalid. The first cause is kept. */
  final void rejectEvent(String cause) {
    if (error == null) {
      error = cause;
    }
  }

  /**
   * Rejects the event if the end of the input may have cut off one of its values. This is for a
   * file, which may still be written; a request or a message has a length.
   */
  public void rejectTruncatedEvent() {
    // A truncated JSON object is a syntax error.
  }

  final void rejectTruncatedRow(CsvTable table) {
    if (table.endsWithinValue()) {
      rejectEvent(
          "the last line has no line break, so its last value may be truncated;"
              + " if the file is complete, add a line break and run the command again");
    }
  }

  /** Returns the names of the mapped fields whose keys no JSON record has had so far. */
  public List<String> listUnmatchedFields() {
    return List.of();
  }

  private @Nullable String findIdViolation(String id) {
    if (!ActorAddress.isValidId(id)) {
      return schema.idField()
          + " "
          + CsvException.quoteText(id)
          + " is longer than "
          + ActorAddress.MAX_ID_BYTES
          + " bytes";
    }
    for (int index = 0; index < id.length(); ) {
      int codePoint = id.codePointAt(index);
      // Encoding replaces an unpaired surrogate by '?', which could name another source.
      if (codePoint == 0xFFFD
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        return schema.idField() + " is not valid UTF-8";
      }
      index += Character.charCount(codePoint);
    }
    return null;
  }

  final void addIgnoredName(String name) {
    if (ignoredNames.size() < MAX_IGNORED_NAME_COUNT) {
      ignoredNames.add(name.substring(0, Math.min(name.length(), ActorAddress.MAX_ID_BYTES)));
    }
  }

  /** Returns the unknown columns or keys of the input so far. */
  public final Set<String> getIgnoredNames() {
    return ignoredNames;
  }

  /** Returns why a valid event of a broker's message may lack a field, or null. */
  public final @Nullable String getWarning() {
    return warning;
  }

  /** Returns why the event is invalid, or null. */
  public final @Nullable String getError() {
    return error;
  }

  public final String getId() {
    return new String(idBytes, 0, idLength, StandardCharsets.UTF_8);
  }

  public final long getGeneration() {
    return values[GENERATION];
  }

  public final long getSequence() {
    return values[SEQUENCE];
  }

  public final long getTimestampMs() {
    return values[TIMESTAMP];
  }

  public final long getMeasuredMs() {
    return values[MEASURED_TIME];
  }

  /** Returns the schema's fields, in an array that the next event overwrites. */
  public final long[] getFields() {
    System.arraycopy(values, FIRST_FIELD, fields, 0, fields.length);
    return fields;
  }

  /**
   * Returns what the owner must learn of an invalid event, which can end a known zero; null if the
   * event names no source.
   */
  public final @Nullable RejectionNotice findRejectionNotice() {
    return idLength == 0
        ? null
        : new RejectionNotice(
            getId(), getTimestampMs() < 0 ? EventValidator.MAX_SEQUENCE : getTimestampMs());
  }

  /** Appends the event, which must be valid, to {@code buffer}. */
  public final void copyEvent(EventBuffer buffer, long tag) {
    buffer.addEvent(idBytes, idLength, values, tag);
  }

  /** Returns the line, counted from 1, on which the event starts. */
  public final long getLineNumber() {
    return lineNumber;
  }
}
