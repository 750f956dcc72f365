package io.tieline.csv;

import java.util.Locale;
import java.util.regex.Pattern;

/** Compares column names as people write them. */
public final class ColumnNames {
  /** A hyphen that does not join two words is a sign: {@code Power- (W)} is exported power. */
  private static final Pattern PUNCTUATION =
      Pattern.compile("(?<=[\\p{L}\\p{N}])(-|\\h+-\\h+)(?=[\\p{L}\\p{N}])|[\\h\\v_.()\\[\\]]");

  private ColumnNames() {}

  /** Returns equal text for {@code rating_kva}, {@code Rating (kVA)} and {@code ratingKva}. */
  public static String normalizeName(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
