package io.tieline.formats;

import io.tieline.api.ActorSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@code no_data} and {@code values} of a mapping's entry. A numeric code that never matched
 * would be saved as a measurement, so each matches by its value or is refused. Immutable.
 */
final class ValueCodes {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]{1,3})?");
  private static final Pattern PREFIXED_INTEGER =
      Pattern.compile("([+-]?)0(?:[xX](\\p{XDigit}+)|o([0-7]+)|b([01]+))");
  private static final Pattern ZERO_FRACTION = Pattern.compile("([+-]?[0-9]+)([.,])(0+)");

  private final Set<String> noDataTexts = new HashSet<>();

  /** Compares by value, so that -9999 includes -9999.0. */
  private final Set<BigDecimal> noDataNumbers = new TreeSet<>();

  private final Map<String, Long> values = new HashMap<>();

  ValueCodes(MappingFile.Entry entry, ValueConverter.Kind kind, char decimalSeparator) {
    for (String code : Objects.requireNonNullElse(entry.noData(), List.<@Nullable String>of())) {
      addNoDataCode(Objects.requireNonNullElse(code, "null").strip(), kind, decimalSeparator);
    }
    if (entry.values() != null) {
      if (entry.values().isEmpty() || entry.unit() != null || entry.scale() != null) {
        throw new IllegalArgumentException("values needs an entry, and excludes unit and scale");
      }
      entry
          .values()
          .forEach(
              (text, value) -> values.put(text.strip(), value == null ? ActorSchema.NULL : value));
      for (String text : List.copyOf(values.keySet())) {
        BigInteger integer = parsePrefixedInteger(text);
        values.putIfAbsent(
            integer == null ? stripZeroFraction(text, '.') : integer.toString(), values.get(text));
      }
    }
  }

  private void addNoDataCode(String text, ValueConverter.Kind kind, char decimalSeparator) {
    noDataTexts.add(text);
    String decimal = decimalSeparator == ',' ? text.replace(',', '.') : text;
    BigInteger integer = parsePrefixedInteger(text);
    if (integer != null) {
      noDataNumbers.add(new BigDecimal(integer));
    } else if (DECIMAL.matcher(decimal).matches()) {
      noDataNumbers.add(new BigDecimal(decimal));
    } else if (kind != ValueConverter.Kind.TIME
        && text.chars().anyMatch(Character::isDigit)
        && text.chars().noneMatch(Character::isLetter)) {
      throw new IllegalArgumentException(
          "no_data '" + text + "' is not one number; write a list such as [-9999, 99999.9]");
    }
  }

  /** Returns the value of a hexadecimal, octal or binary YAML integer; otherwise null. */
  private static @Nullable BigInteger parsePrefixedInteger(String text) {
    Matcher groups = PREFIXED_INTEGER.matcher(text);
    if (!groups.matches()) {
      return null;
    }
    int radix = groups.group(2) != null ? 16 : groups.group(3) != null ? 8 : 2;
    return new BigInteger(groups.group(1) + text.substring(groups.end(1) + 2), radix);
  }

  /** Returns {@code 1} for {@code 1.0}, unless the zeros may be a group of thousands. */
  private static String stripZeroFraction(String text, char decimalSeparator) {
    Matcher groups = ZERO_FRACTION.matcher(text);
    return groups.matches()
            && (groups.group(2).charAt(0) == decimalSeparator || groups.group(3).length() != 3)
        ? groups.group(1)
        : text;
  }

  boolean hasValues() {
    return !values.isEmpty();
  }

  /** Returns the integer that {@code values} lists for {@code text}, or the null value. */
  long getValue(String text, char decimalSeparator) {
    Long value = values.get(text);
    return value != null
        ? value
        : values.getOrDefault(stripZeroFraction(text, decimalSeparator), ActorSchema.NULL);
  }

  boolean isNoData(String text) {
    return !noDataTexts.isEmpty() && noDataTexts.contains(text);
  }

  boolean isNoData(BigDecimal number) {
    return noDataNumbers.contains(number);
  }
}
