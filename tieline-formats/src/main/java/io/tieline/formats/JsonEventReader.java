package io.tieline.formats;

import io.tieline.csv.ColumnNames;
import io.tieline.csv.CsvException;
import io.tieline.runtime.ControlCharacters;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.sym.PropertyNameMatcher;

/** Reads an event from a JSON object. Unknown keys are ignored, and null means absent. */
abstract class JsonEventReader extends EventReader {
  static final JsonFactory FACTORY = new JsonFactory();
  private static final BigDecimal MIN_VALUE = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_VALUE = BigDecimal.valueOf(Long.MAX_VALUE);

  private final PropertyNameMatcher keyMatcher;
  private final Map<String, Integer> keyIndexes;

  /** Caches {@link #findKeyIndex} for the keys that are not spelled as in the schema. */
  private final Map<String, Integer> otherKeyIndexes = new HashMap<>();

  JsonEventReader(EventLayout layout) {
    super(layout);
    keyMatcher = layout.keyMatcher;
    keyIndexes = layout.keyIndexes;
  }

  /** Consumes the JSON value that starts at the parser's current token. */
  final void parseObject(JsonParser parser) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      rejectEvent("expected a JSON object, got " + CsvException.quoteText(parser.getString()));
      parser.skipChildren();
      return;
    }
    long seenKeys = 0;
    for (int match;
        (match = parser.nextNameMatch(keyMatcher)) != PropertyNameMatcher.MATCH_END_OBJECT;
        parser.skipChildren()) {
      String key = parser.currentName();
      JsonToken token = parser.nextToken();
      int index = match >= 0 ? match : findKeyIndex(key);
      if (index < 0) {
        continue;
      }
      if ((seenKeys & 1L << index) != 0) {
        rejectEvent("the key " + key + " appears twice");
      }
      seenKeys |= 1L << index;
      if (token == JsonToken.VALUE_NULL) {
        continue;
      }
      if (index < valueNames.size()) {
        parseValue(parser, index);
      } else if (token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT) {
        setId(parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
      } else {
        rejectEvent(key + " must be a string, got " + CsvException.quoteText(parser.getString()));
      }
    }
  }

  /** Returns the index of the value that {@code key} names, or -1. */
  private int findKeyIndex(String key) {
    Integer index = keyIndexes.get(key);
    if (index == null && (index = otherKeyIndexes.get(key)) == null) {
      index = keyIndexes.getOrDefault(ColumnNames.normalizeName(key), -1);
      if (otherKeyIndexes.size() < MAX_IGNORED_NAME_COUNT) {
        otherKeyIndexes.put(key, index);
      }
      if (index < 0) {
        addIgnoredName(key);
      }
    }
    return index;
  }

  private void parseValue(JsonParser parser, int index) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
      setValue(index, parser.getLongValue());
      return;
    }
    String text = parser.getString();
    if (!token.isNumeric()) {
      rejectEvent(
          valueNames.get(index)
              + " must be a number, got "
              + (token == JsonToken.VALUE_STRING ? "the string " : "")
              + CsvException.quoteText(text));
      return;
    }
    OptionalLong value = parseInteger(text);
    if (value.isPresent()) {
      setValue(index, value.getAsLong());
    } else {
      rejectEvent(
          valueNames.get(index) + " " + CsvException.quoteText(text) + " is not a 64-bit integer");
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

  /** Returns the parser's message without its references to the parser's own settings. */
  static String describeSyntaxError(JacksonException exception) {
    return "invalid JSON: "
        + ControlCharacters.replaceAll(
            exception
                .getOriginalMessage()
                .replaceFirst(
                    "(?s)( \\(start marker| \\(for \\w+ starting|: enable `| \\(not recognized).*",
                    ""));
  }
}
