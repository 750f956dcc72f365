package io.tieline.formats;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import io.tieline.csv.ColumnNames;
import io.tieline.protocol.ingest.EventValidator;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What readers derive from a schema. That costs more than parsing one event, so the readers of many
 * small inputs should share an instance. Immutable.
 */
public final class EventLayout {
  final EventSchema schema;
  final EventValidator validator;

  /** The names of an event's values, in order. */
  final List<String> valueNames;

  /** The index of each value by its name and its normalized name; the id's is the value count. */
  final Map<String, Integer> keyIndexes = new HashMap<>();

  /** By the same index, each name as a JSON key: quoted, and followed by a colon. */
  final byte[][] jsonKeys;

  /** Null if the input has the schema's own names and units. */
  final @Nullable EventMapping mapping;

  public EventLayout(EventSchema schema) {
    this(schema, null);
  }

  EventLayout(EventSchema schema, @Nullable EventMapping mapping) {
    this.mapping = mapping;
    this.schema = schema;
    validator = new EventValidator(schema);
    valueNames =
        Stream.concat(
                Stream.of("generation", "sequence", "timestamp_ms", schema.getMeasuredTimeName()),
                schema.fields().stream().map(EventField::name))
            .toList();
    valueNames.forEach(name -> keyIndexes.put(name, keyIndexes.size()));
    keyIndexes.put(schema.idField(), valueNames.size());
    jsonKeys =
        Stream.concat(valueNames.stream(), Stream.of(schema.idField()))
            .map(name -> ('"' + name + "\":").getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    Map.copyOf(keyIndexes)
        .forEach((name, index) -> keyIndexes.putIfAbsent(ColumnNames.normalizeName(name), index));
  }

  /** Returns whether every event needs the value. */
  boolean isRequired(int valueIndex) {
    return valueIndex == EventReader.TIMESTAMP
        || (valueIndex >= EventReader.FIRST_FIELD
            && schema.fields().stream().noneMatch(EventField::canBeSufficient)
            && schema.fields().get(valueIndex - EventReader.FIRST_FIELD).required());
  }

  /** Returns whether one JSON object of the input holds several events. */
  public boolean hasEnvelope() {
    return mapping != null && mapping.recordsPointer != null;
  }

  /** Throws {@link IllegalArgumentException} if the mapping cannot apply to {@code format}. */
  public void checkFormat(EventFormat format) {
    if (mapping != null) {
      mapping.checkFormat(format);
    }
  }

  public int getFieldCount() {
    return schema.fields().size();
  }
}
