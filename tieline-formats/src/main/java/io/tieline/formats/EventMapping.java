package io.tieline.formats;

import io.tieline.api.EventSchema;
import io.tieline.csv.ColumnNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * Says where another system's records have the fields of an event, and how they are converted.
 * Immutable once constructed.
 */
public final class EventMapping {
  /** What delivers the records. Only a broker's message has a key or a topic. */
  public enum Input {
    FILE,
    KAFKA,
    MQTT
  }

  /** What the {@code index} of a {@link Location} refers to. */
  enum Scope {
    /** A slot of each record. */
    RECORD,
    /** A slot of the document that holds the records. */
    ENVELOPE,
    KAFKA_KEY,
    /** A level of the topic, from 1. */
    TOPIC_LEVEL
  }

  /** {@code isExpected} is true if the mapping states the location, and not as optional. */
  record Location(Scope scope, int index, ValueConverter converter, boolean isExpected) {}

  /** A record's slot. A CSV file must have the column of a required one. */
  record Slot(JsonPointer pointer, boolean required) {}

  /** By value index, with the id last: the locations, of which the first with a value counts. */
  final List<List<Location>> locations = new ArrayList<>();

  /** Those of {@code generation} and {@code sequence} that are read under their own name. */
  final List<String> unmappedCounterNames = new ArrayList<>();

  final PointerTree recordTree = new PointerTree();
  final List<Slot> recordSlots = new ArrayList<>();
  final PointerTree envelopeTree = new PointerTree();
  int envelopeSlotCount;

  /** The pointer of the records; null if each document is one. */
  final @Nullable String recordsPointer;

  final char decimalSeparator;
  private final Input input;

  private EventMapping(MappingFile file, EventLayout layout, Input input) {
    this.input = input;
    recordsPointer = file.records();
    if (recordsPointer != null) {
      envelopeTree.addPointer(PointerTree.parsePointer(recordsPointer)).holdsRecords = true;
    }
    decimalSeparator = parseSeparator(file.decimalSeparator());
    EventSchema schema = layout.schema;
    List<String> names =
        Stream.concat(layout.valueNames.stream(), Stream.of(schema.idField())).toList();
    Map<String, @Nullable List<MappingFile.@Nullable Entry>> fields =
        Objects.requireNonNullElse(file.fields(), Map.of());
    for (String name : fields.keySet()) {
      if (!names.contains(name)) {
        throw new IllegalArgumentException(name + " is not a field; the fields are " + names);
      }
    }
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index);
      try {
        // Solar power under the name Generation must not order the readings as well.
        boolean isClaimed =
            index < EventReader.TIMESTAMP && fields.get(name) == null && hasColumn(fields, name);
        locations.add(
            isClaimed ? List.of() : createLocations(name, index, fields.get(name), layout));
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(name + ": " + exception.getMessage(), exception);
      }
    }
  }

  /**
   * Returns the layout of {@code schema} with the mapping in {@code file}, or without any if that
   * is null.
   *
   * @throws IllegalArgumentException if the mapping is invalid, or needs what {@code input} lacks
   */
  public static EventLayout loadLayout(EventSchema schema, @Nullable Path file, Input input)
      throws IOException {
    EventLayout layout = new EventLayout(schema);
    try {
      return file == null
          ? layout
          : new EventLayout(schema, new EventMapping(MappingFile.readFile(file), layout, input));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
  }

  /** Returns whether an entry reads the column or top-level key {@code name}, in any spelling. */
  private static boolean hasColumn(
      Map<String, @Nullable List<MappingFile.@Nullable Entry>> fields, String name) {
    return fields.values().stream()
        .filter(Objects::nonNull)
        .flatMap(List::stream)
        .filter(Objects::nonNull)
        .map(entry ->
            entry.pointer() != null && entry.pointer().startsWith("/")
                ? entry.pointer().substring(1)
                : Objects.requireNonNullElse(entry.column(), ""))
        .anyMatch(column -> ColumnNames.normalizeName(column).equals(name));
  }

  private static char parseSeparator(@Nullable String separator) {
    if (separator != null && !separator.equals(".") && !separator.equals(",")) {
      throw new IllegalArgumentException(
          "decimal_separator must be \".\" or \",\", got '" + separator + "'");
    }
    return separator == null ? ValueConverter.UNKNOWN_SEPARATOR : separator.charAt(0);
  }

  private List<Location> createLocations(
      String name,
      int valueIndex,
      @Nullable List<MappingFile.@Nullable Entry> entries,
      EventLayout layout) {
    boolean isId = valueIndex == layout.valueNames.size();
    ValueConverter.Kind kind =
        valueIndex < EventReader.TIMESTAMP
            ? ValueConverter.Kind.COUNTER
            : valueIndex < EventReader.FIRST_FIELD
                ? ValueConverter.Kind.TIME
                : ValueConverter.Kind.MEASUREMENT;
    MappingFile.Entry defaults =
        new MappingFile.Entry(null, null, null, null, null, null, null, null, null, null, null);
    if (entries == null) {
      boolean required = isId || layout.isRequired(valueIndex);
      ValueConverter converter = new ValueConverter(name, kind, defaults, false, decimalSeparator);
      if (kind == ValueConverter.Kind.COUNTER) {
        unmappedCounterNames.add(name);
      }
      return List.of(createLocation(name, defaults, converter, required, false));
    }
    List<Location> result = new ArrayList<>();
    for (MappingFile.Entry listed : entries) {
      MappingFile.Entry entry = Objects.requireNonNullElse(listed, defaults);
      if (isId
          && Stream.of(entry.unit(), entry.scale(), entry.zone(), entry.noData(), entry.values())
              .anyMatch(Objects::nonNull)) {
        throw new IllegalArgumentException("an id is text, and takes no conversion");
      }
      ValueConverter converter = new ValueConverter(name, kind, entry, true, decimalSeparator);
      boolean isExpected = !Boolean.TRUE.equals(entry.optional());
      result.add(createLocation(name, entry, converter, isExpected || isId, isExpected));
    }
    return result;
  }

  private Location createLocation(
      String name,
      MappingFile.Entry entry,
      ValueConverter converter,
      boolean required,
      boolean isExpected) {
    if (Stream.of(
                entry.pointer(),
                entry.envelopePointer(),
                entry.column(),
                entry.kafkaKey(),
                entry.topicLevel())
            .filter(Objects::nonNull)
            .count()
        > 1) {
      throw new IllegalArgumentException(
          "give one of pointer, envelope_pointer, column, kafka_key and topic_level");
    }
    if (Boolean.TRUE.equals(entry.kafkaKey())) {
      checkArgument(input == Input.KAFKA, "kafka_key applies only to source kafka");
      return new Location(Scope.KAFKA_KEY, 0, converter, isExpected);
    }
    if (entry.topicLevel() != null) {
      checkArgument(input == Input.MQTT, "topic_level applies only to source mqtt");
      checkArgument(entry.topicLevel() >= 1, "topic_level counts from 1");
      return new Location(Scope.TOPIC_LEVEL, entry.topicLevel(), converter, isExpected);
    }
    if (entry.envelopePointer() != null) {
      checkArgument(recordsPointer != null, "envelope_pointer needs the key records");
      PointerTree node = envelopeTree.addPointer(PointerTree.parsePointer(entry.envelopePointer()));
      node.slot = node.slot == PointerTree.NO_SLOT ? envelopeSlotCount++ : node.slot;
      return new Location(Scope.ENVELOPE, node.slot, converter, isExpected);
    }
    JsonPointer pointer =
        entry.pointer() == null
            ? JsonPointer.empty().appendProperty(Objects.requireNonNullElse(entry.column(), name))
            : PointerTree.parsePointer(entry.pointer());
    PointerTree node = recordTree.addPointer(pointer);
    if (node.slot == PointerTree.NO_SLOT) {
      node.slot = recordSlots.size();
      recordSlots.add(new Slot(pointer, required));
    } else if (required) {
      recordSlots.set(node.slot, new Slot(pointer, true));
    }
    return new Location(Scope.RECORD, node.slot, converter, isExpected);
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code format} cannot have the mapped locations. */
  void checkFormat(EventFormat format) {
    checkArgument(
        format != EventFormat.CSV
            || (recordsPointer == null
                && recordSlots.stream().allMatch(slot -> slot.pointer().tail().matches())),
        "the input is CSV, but the mapping has records or a nested pointer; use column");
  }
}
