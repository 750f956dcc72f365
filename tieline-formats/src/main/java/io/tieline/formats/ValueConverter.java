package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.csv.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Converts the text at one location of a mapping to a field's integer. Immutable. */
final class ValueConverter {
  /** What a value is, which decides how a fraction is rounded. */
  enum Kind {
    COUNTER(RoundingMode.UNNECESSARY),
    TIME(RoundingMode.FLOOR),
    MEASUREMENT(RoundingMode.HALF_EVEN);

    private final RoundingMode roundingMode;

    Kind(RoundingMode roundingMode) {
      this.roundingMode = roundingMode;
    }
  }

  /** Stands for a file that may use either separator, so that {@code 1.234} is ambiguous. */
  static final char UNKNOWN_SEPARATOR = '?';

  /** Bounds the digits and the exponent of a number, and so the time to round it. */
  private static final int MAX_DIGIT_COUNT = 400;

  private final String name;
  private final Kind kind;
  private final BigDecimal factor;
  private final @Nullable ZoneId zone;

  /** A number among local times is more likely a spreadsheet's day count than Unix milliseconds. */
  private final boolean refusesNumbers;

  private final Set<String> noDataTexts = new HashSet<>();

  /** Compares by value, so that -9999 includes -9999.0. */
  private final Set<BigDecimal> noDataNumbers = new TreeSet<>();

  private final Map<String, Long> values = new HashMap<>();

  ValueConverter(String name, Kind kind, MappingFile.Entry entry) {
    this.name = name;
    this.kind = kind;
    BigDecimal scale = Objects.requireNonNullElse(entry.scale(), BigDecimal.ONE);
    if (scale.signum() == 0 || Math.abs(scale.scale()) > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException("scale " + scale + " is out of range");
    }
    factor = entry.unit() == null ? scale : scale.multiply(Units.computeFactor(entry.unit(), name));
    zone = entry.zone() == null ? null : parseZone(entry.zone(), kind);
    refusesNumbers = zone != null && entry.unit() == null && entry.scale() == null;
    for (String code : Objects.requireNonNullElse(entry.noData(), List.<@Nullable String>of())) {
      String text = Objects.requireNonNullElse(code, "null");
      noDataTexts.add(text);
      if (text.matches("[+-]?[0-9]+(\\.[0-9]+)?([eE][+-]?[0-9]{1,3})?")) {
        noDataNumbers.add(new BigDecimal(text));
      }
    }
    if (entry.values() != null) {
      if (entry.values().isEmpty() || entry.unit() != null || entry.scale() != null) {
        throw new IllegalArgumentException("values needs an entry, and excludes unit and scale");
      }
      entry
          .values()
          .forEach((text, value) -> values.put(text, value == null ? ActorSchema.NULL : value));
    }
  }

  private static ZoneId parseZone(String zone, Kind kind) {
    if (kind != Kind.TIME) {
      throw new IllegalArgumentException("zone applies only to a time");
    }
    try {
      return ZoneId.of(zone);
    } catch (DateTimeException exception) {
      throw new IllegalArgumentException(
          "zone must be a name such as Europe/Berlin or UTC, or an offset, got '" + zone + "'",
          exception);
    }
  }

  /**
   * Returns the value of {@code text}, which is not empty, or {@link ActorSchema#NULL}.
   *
   * @throws InvalidValueException if it is invalid
   */
  long convertText(String text, char decimalSeparator) {
    if (!values.isEmpty()) {
      return values.getOrDefault(text, ActorSchema.NULL);
    }
    if (!noDataTexts.isEmpty() && noDataTexts.contains(text)) {
      return ActorSchema.NULL;
    }
    if (kind == Kind.TIME && !isNumeric(text)) {
      return IsoTimestamps.parseUnixMs(name, text, zone);
    }
    BigDecimal number = parseNumber(text, decimalSeparator);
    if (noDataNumbers.contains(number)) {
      return ActorSchema.NULL;
    }
    if (refusesNumbers) {
      throw new InvalidValueException(
          name,
          text,
          "is a number, but the mapping has a zone; if it is a Unix time, add its unit");
    }
    try {
      long value = number.multiply(factor).setScale(0, kind.roundingMode).longValueExact();
      if (value == ActorSchema.NULL) {
        throw new InvalidValueException(name, text, "is out of range");
      }
      return value;
    } catch (ArithmeticException exception) {
      throw new InvalidValueException(name, text, "is not a 64-bit integer after scaling");
    }
  }

  /** Tells a Unix time from a date, which has a hyphen, a colon or a T after its first digit. */
  private static boolean isNumeric(String text) {
    for (int index = 1; index < text.length(); index++) {
      char character = text.charAt(index);
      if ((character < '0' || character > '9') && ".,eE+".indexOf(character) < 0) {
        return false;
      }
    }
    return true;
  }

  private BigDecimal parseNumber(String text, char decimalSeparator) {
    if (decimalSeparator == UNKNOWN_SEPARATOR) {
      return Numbers.parseDecimal(name, text, "set the mapping's decimal_separator");
    }
    try {
      if (text.length() <= MAX_DIGIT_COUNT && (decimalSeparator == '.' || text.indexOf('.') < 0)) {
        BigDecimal number = new BigDecimal(text.replace(decimalSeparator, '.'));
        if (Math.abs((long) number.scale()) <= MAX_DIGIT_COUNT) {
          return number;
        }
      }
      throw new InvalidValueException(
          name, text, "is not a number in range with the separator " + decimalSeparator);
    } catch (NumberFormatException exception) {
      throw new InvalidValueException(
          name,
          text,
          text.chars().anyMatch(Character::isDigit)
              ? "is not a plain number with the decimal_separator '" + decimalSeparator + "'"
              : "is not a number; if it means no data, list it in no_data");
    }
  }
}
