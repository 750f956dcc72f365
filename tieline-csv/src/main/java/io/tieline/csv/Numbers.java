package io.tieline.csv;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/**
 * Parses numbers, and refuses every spelling whose value depends on a locale or has lost digits.
 */
public final class Numbers {
  private static final int MAX_LENGTH = 40;
  static final int MAX_SAFE_DIGIT_COUNT = 18;
  private static final Pattern DECIMAL = Pattern.compile("[+-]?[0-9]+([.,][0-9]+)?");
  private static final Pattern GROUPED =
      Pattern.compile("[+-]?[1-9][0-9]{0,2}([.,' \u00a0\u202f][0-9]{3})+([.,][0-9]+)?");
  private static final Pattern EXPONENT =
      Pattern.compile("[+-]?[0-9]+([.,][0-9]+)?[eE][+-]?[0-9]+");

  private Numbers() {}

  /**
   * Parses the integer in {@code text[start, end)}; {@code 1921.0} is 1921. {@code name} is for
   * messages.
   */
  static long parseInteger(String name, char[] text, int start, int end) {
    boolean negative = start < end && text[start] == '-';
    int firstDigitIndex = negative ? start + 1 : start;
    int index = firstDigitIndex;
    if (index < end && end - index <= MAX_SAFE_DIGIT_COUNT) {
      long value = 0;
      for (char digit; index < end && (digit = text[index]) >= '0' && digit <= '9'; index++) {
        value = value * 10 + (digit - '0');
      }
      // pandas writes every integer of a column with empty cells in the second form.
      if (index == end
          || (index + 2 == end
              && index > firstDigitIndex
              && text[index] == '.'
              && text[index + 1] == '0')) {
        return negative ? -value : value;
      }
    }
    return parseOtherInteger(name, new String(text, start, end - start));
  }

  private static long parseOtherInteger(String name, String cell) {
    BigDecimal value = parseDecimal(name, cell).stripTrailingZeros();
    if (value.scale() > 0) {
      throw createError(name, cell, "is not an integer");
    }
    if (value.toBigInteger().bitLength() >= Long.SIZE) {
      throw createError(name, cell, "does not fit in 64 bits");
    }
    return value.longValue();
  }

  static boolean isDecimal(String text) {
    return DECIMAL.matcher(text).matches();
  }

  /** Parses a number with an optional decimal point or comma. {@code name} is for messages. */
  public static BigDecimal parseDecimal(String name, String text) {
    return parseDecimal(name, text, "write it without a thousands separator or three decimals");
  }

  /** The message for an ambiguous separator ends with {@code remedy}. */
  public static BigDecimal parseDecimal(String name, String text, String remedy) {
    if (text.length() > MAX_LENGTH) {
      throw createError(name, text, "is too long for a number");
    }
    if (GROUPED.matcher(text).matches()) {
      throw createError(name, text, "is ambiguous; " + remedy);
    }
    if (EXPONENT.matcher(text).matches()) {
      throw createError(
          name, text, "has an exponent and may have lost digits; format the column as a number");
    }
    if (!DECIMAL.matcher(text).matches()) {
      throw createError(name, text, "is not a number");
    }
    return new BigDecimal(text.replace(',', '.'));
  }

  private static CsvException createError(String name, String text, String cause) {
    return new CsvException(name + " " + CsvException.quoteText(text) + " " + cause);
  }
}
