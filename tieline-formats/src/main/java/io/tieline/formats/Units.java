package io.tieline.formats;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Converts between SI prefixes. A field's unit is the last word of its name. */
final class Units {
  private static final List<String> BASE_UNITS =
      List.of("W", "Wh", "V", "A", "VA", "VAh", "var", "varh", "Hz", "s");
  private static final Map<String, Integer> PREFIX_EXPONENTS =
      Map.of("n", -9, "u", -6, "\u00b5", -6, "m", -3, "", 0, "k", 3, "M", 6, "G", 9);
  private static final List<String> FIELD_PREFIXES = List.of("", "m", "k");

  private Units() {}

  /** Returns the factor from {@code unit}, such as kW, to the unit of {@code fieldName}. */
  static BigDecimal computeFactor(String unit, String fieldName) {
    for (String base : BASE_UNITS) {
      for (String fieldPrefix : FIELD_PREFIXES) {
        if (fieldName.endsWith("_" + fieldPrefix + base.toLowerCase(Locale.ROOT))) {
          return BigDecimal.ONE.scaleByPowerOfTen(
              parseExponent(unit, base) - parseExponent(fieldPrefix + base, base));
        }
      }
    }
    throw new IllegalArgumentException("the field's name ends with no known unit; use scale");
  }

  private static int parseExponent(String unit, String base) {
    Integer exponent =
        unit.endsWith(base)
            ? PREFIX_EXPONENTS.get(unit.substring(0, unit.length() - base.length()))
            : null;
    if (exponent == null) {
      throw new IllegalArgumentException(
          "unit must be %s with an optional prefix n, u, m, k, M or G, got '%s'"
              .formatted(base, unit));
    }
    return exponent;
  }
}
