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
    return isSnakeCase(name)
        ? name.replace("_", "")
        : PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Each HTTP request has a header, and the pattern would cost as much as its rows. */
  private static boolean isSnakeCase(String name) {
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (character != '_' && (character < 'a' || character > 'z')) {
        return false;
      }
    }
    return true;
  }
}
