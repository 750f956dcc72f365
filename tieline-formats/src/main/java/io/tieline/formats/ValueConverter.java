package io.tieline.formats;

import io.tieline.api.ActorSchema;
import io.tieline.csv.Numbers;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Objects;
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

  // The Unix milliseconds of the years 2001 to 2286, which have 13 digits.
  private static final long MIN_UNIX_MS = 1_000_000_000_000L;
  private static final long MAX_UNIX_MS = 9_999_999_999_999L;

  private final String name;
  private final Kind kind;
  private final BigDecimal factor;
  private final @Nullable ZoneId zone;

  /** A number among local times is more likely a spreadsheet's day count than Unix milliseconds. */
  private final boolean refusesNumbers;

  /** Without a unit, another length is likely Unix seconds or a date such as 202501091300. */
  private final boolean requiresUnixMs;

  final ValueCodes codes;

  /** {@code isMapped} is false for a field that the mapping omits, which is in its own unit. */
  ValueConverter(
      String name, Kind kind, MappingFile.Entry entry, boolean isMapped, char decimalSeparator) {
    this.name = name;
    this.kind = kind;
    BigDecimal scale = Objects.requireNonNullElse(entry.scale(), BigDecimal.ONE);
    if (scale.signum() == 0 || Math.abs(scale.scale()) > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException("scale " + scale + " is out of range");
    }
    factor = entry.unit() == null ? scale : scale.multiply(Units.computeFactor(entry.unit(), name));
    zone = entry.zone() == null ? null : parseZone(entry.zone(), kind);
    requiresUnixMs = isMapped && kind == Kind.TIME && entry.unit() == null && entry.scale() == null;
    refusesNumbers = requiresUnixMs && zone != null;
    codes = new ValueCodes(entry, kind, decimalSeparator);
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
   * @param isCell whether {@code text} is from a table, which a spreadsheet may have saved
   * @throws InvalidValueException if it is invalid
   */
  long convertText(String text, char decimalSeparator, boolean isCell) {
    if (codes.hasValues()) {
      return codes.getValue(text, decimalSeparator);
    }
    if (codes.isNoData(text)) {
      return ActorSchema.NULL;
    }
    if (kind == Kind.TIME && !isNumeric(text)) {
      return IsoTimestamps.parseUnixMs(name, text, zone);
    }
    BigDecimal number = parseNumber(text, decimalSeparator);
    if (codes.isNoData(number)) {
      return ActorSchema.NULL;
    }
    if (refusesNumbers) {
      throw new InvalidValueException(
          name,
          text,
          "is a number, but the mapping has a zone; if it is a Unix time, add its unit");
    }
    // A negative scale means that the exponent stands for digits that are not written.
    if (isCell
        && number.scale() < 0
        && number.ulp().multiply(factor).abs().compareTo(BigDecimal.ONE) > 0) {
      throw new InvalidValueException(
          name, text, "has an exponent and has lost digits; format the column as a number");
    }
    try {
      long value = number.multiply(factor).setScale(0, kind.roundingMode).longValueExact();
      if (value == ActorSchema.NULL) {
        throw new InvalidValueException(name, text, "is out of range");
      }
      if (requiresUnixMs && (value < MIN_UNIX_MS || value > MAX_UNIX_MS)) {
        throw new InvalidValueException(
            name,
            text,
            "is not 13 digits of Unix milliseconds; if it is a count of s or ms, add its unit,"
                + " and if it is a date, write it as ISO 8601");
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
