package io.tieline.csv;

import java.util.Locale;
import java.util.regex.Pattern;

/** Compares column names as people write them. */
public final class ColumnNames {
  private static final Pattern PUNCTUATION = Pattern.compile("[\\h\\v_.()\\[\\]-]+");

  private ColumnNames() {}

  /** Returns equal text for {@code rating_kva}, {@code Rating (kVA)} and {@code ratingKva}. */
  public static String normalizeName(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
