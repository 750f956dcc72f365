package io.tieline.formats;

import io.tieline.api.EventField;
import io.tieline.csv.ColumnNames;
import io.tieline.csv.CsvException;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads an event from a JSON object. Unknown keys are ignored, and null means absent. */
abstract class JsonEventReader extends EventReader {
  private static final BigDecimal MIN_VALUE = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_VALUE = BigDecimal.valueOf(Long.MAX_VALUE);

  /** Converting a number takes quadratic time. */
  private static final int MAX_NUMBER_LENGTH = 1_000;

  final JsonScanner scanner;

  private final EventLayout layout;

  /** By a key's position in the previous object: its index. Most objects have the same order. */
  private final int[] expectedKeyIndexes;

  /** Caches {@link #findKeyIndex} for the keys that are not spelled as in the schema. */
  private final Map<String, Integer> otherKeyIndexes = new HashMap<>();

  private final @Nullable MappedDocument document;

  JsonEventReader(JsonScanner scanner, EventLayout layout) {
    super(layout);
    this.scanner = scanner;
    this.layout = layout;
    expectedKeyIndexes = new int[layout.jsonKeys.length + 1];
    document = layout.mapping == null ? null : new MappedDocument(layout.mapping, scanner, this);
  }

  /** Forgets the previous input, apart from the order of its keys. */
  final void resetInput() {
    if (!otherKeyIndexes.isEmpty()) {
      otherKeyIndexes.clear();
    }
    if (!getIgnoredNames().isEmpty()) {
      getIgnoredNames().clear();
    }
    if (document != null) {
      document.clearRecords();
    }
  }

  @Override
  public final List<String> listUnmatchedFields() {
    return document == null ? List.of() : document.listUnmatchedFields();
  }

  /** Consumes the next element or line, with {@link #parseObject}. Returns false at the end. */
  abstract boolean parseElement() throws IOException;

  @Override
  final boolean parseEvent() throws IOException {
    if (document == null) {
      return parseElement();
    }
    while (!document.readRecord()) {
      document.clearRecords();
      boolean hasElement = parseElement();
      if (!hasElement || getError() != null) {
        document.clearRecords();
        return hasElement;
      }
    }
    return true;
  }

  /** Consumes one JSON value, and returns false at a syntax error. */
  final boolean parseObject() {
    if (document != null && scanner.peekToken() == '{') {
      return document.scanObject();
    }
    if (!scanner.skipToken('{')) {
      int start = scanner.position;
      boolean valid = scanner.skipValue(0);
      if (valid) {
        rejectEvent(
            "expected a JSON object, got " + CsvException.quoteText(scanner.decodeToken(start)));
      }
      return valid;
    }
    if (scanner.skipToken('}')) {
      return true;
    }
    long seenKeys = 0;
    String unknownKey = null;
    do {
      int index = skipSchemaKey(Long.bitCount(seenKeys));
      if (index < 0) {
        String key = scanner.readKey();
        if (key == null) {
          return false;
        }
        index = findKeyIndex(key);
        unknownKey = index < 0 && unknownKey == null ? key : unknownKey;
      }
      if (index >= 0) {
        if ((seenKeys & 1L << index) != 0) {
          rejectEvent("the key " + getName(index) + " appears twice");
        }
        seenKeys |= 1L << index;
      }
      if (!(index < 0 ? scanner.skipValue(1) : parseValue(index))) {
        return false;
      }
    } while (scanner.skipToken(','));
    if (unknownKey != null) {
      checkRequiredKeys(seenKeys, unknownKey);
    }
    return scanner.skipCloser('}');
  }

  /**
   * Rejects an event that omits a required key, which {@code unknownKey} may misspell, unless one
   * of a field's special values shows that the omission is intended.
   */
  private void checkRequiredKeys(long seenKeys, String unknownKey) {
    String missingKey = null;
    boolean accepted = false;
    for (int index = 0; index < schema.fields().size(); index++) {
      EventField field = schema.fields().get(index);
      if (field.isSufficient(getFields()[index])) {
        if (field.maxSufficientValue() < field.maximum()) {
          return;
        }
        accepted = true;
      } else if (field.required() && (seenKeys & 1L << FIRST_FIELD + index) == 0) {
        missingKey = field.name();
      }
    }
    if (accepted && missingKey != null) {
      rejectEvent(
          "%s is required beside the unknown key %s; set it to null if it has no value"
              .formatted(missingKey, CsvException.quoteText(unknownKey)));
    }
  }

  /** Skips a key that is spelled as in the schema, and returns its index; otherwise -1. */
  private int skipSchemaKey(int keyPosition) {
    scanner.peekToken();
    if (scanner.skipBytes(layout.jsonKeys[expectedKeyIndexes[keyPosition]])) {
      return expectedKeyIndexes[keyPosition];
    }
    for (int index = 0; index < layout.jsonKeys.length; index++) {
      if (scanner.skipBytes(layout.jsonKeys[index])) {
        expectedKeyIndexes[keyPosition] = index;
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the value that {@code key} names, or -1. */
  private int findKeyIndex(String key) {
    Integer index = layout.keyIndexes.get(key);
    if (index == null && (index = otherKeyIndexes.get(key)) == null) {
      index = layout.keyIndexes.getOrDefault(ColumnNames.normalizeName(key), -1);
      if (otherKeyIndexes.size() < MAX_IGNORED_NAME_COUNT) {
        otherKeyIndexes.put(key, index);
      }
      if (index < 0) {
        addIgnoredName(key);
      }
    }
    return index;
  }

  private String getName(int index) {
    return index < valueNames.size() ? valueNames.get(index) : schema.idField();
  }

  private boolean parseValue(int index) {
    byte first = scanner.peekToken();
    int start = scanner.position;
    boolean isId = index == layout.jsonKeys.length - 1;
    boolean isNumber = first == '-' || (first >= '0' && first <= '9');
    if (!(isNumber ? scanner.skipNumber() : scanner.skipValue(1))) {
      return false;
    }
    if (!isId && isNumber && scanner.isSmallInteger) {
      setValue(index, scanner.integer);
    } else if (isId && first == '"' && !scanner.hasEscapes) {
      setId(scanner.text, start + 1, scanner.position - start - 2);
    } else if (first != 'n' && isId) {
      convertId(first == '"', scanner.decodeToken(start));
    } else if (first != 'n') {
      convertValue(index, isNumber, first == '"', scanner.decodeToken(start));
    }
    return true;
  }

  private void convertId(boolean isString, String text) {
    if (isString
        || text.chars().allMatch(character -> character == '-' || Character.isDigit(character))) {
      setId(text);
    } else {
      rejectEvent(schema.idField() + " must be a string, got " + CsvException.quoteText(text));
    }
  }

  private void convertValue(int index, boolean isNumber, boolean isString, String text) {
    OptionalLong value =
        isNumber && text.length() <= MAX_NUMBER_LENGTH ? parseInteger(text) : OptionalLong.empty();
    if (value.isPresent()) {
      setValue(index, value.getAsLong());
    } else if (isNumber) {
      rejectEvent(getName(index) + " " + CsvException.quoteText(text) + " is not a 64-bit integer");
    } else {
      rejectEvent(
          getName(index)
              + " must be a number, got "
              + (isString ? "the string " : "")
              + CsvException.quoteText(text));
    }
  }

  /** Avoids the exception of {@code longValueExact}, because every event may have a fraction. */
  private static OptionalLong parseInteger(String text) {
    try {
      BigDecimal number = new BigDecimal(text).stripTrailingZeros();
      return number.scale() > 0
              || number.compareTo(MIN_VALUE) < 0
              || number.compareTo(MAX_VALUE) > 0
          ? OptionalLong.empty()
          : OptionalLong.of(number.longValue());
    } catch (ArithmeticException | NumberFormatException exception) {
      return OptionalLong.empty();
    }
  }
}
