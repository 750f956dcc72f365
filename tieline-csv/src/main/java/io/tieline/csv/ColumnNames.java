package io.tieline.csv;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares column names as people write them. */
public final class ColumnNames {
  /**
   * A hyphen that does not join two words is a sign: {@code Power- (W)} is exported power. A dot
   * between digits belongs to a code such as {@code 1.7.0}. NumPy writes its header as a comment.
   */
  private static final Pattern PUNCTUATION =
      Pattern.compile(
          "(?<=[\\p{L}\\p{N}])(-|\\h+-\\h+)(?=[\\p{L}\\p{N}])|[\\h\\v_()\\[\\]]|(?<!\\d)\\.|\\.(?!\\d)|^#\\h");

  private static final Pattern PREFIXED_UNIT =
      Pattern.compile("(?<!\\p{L})[mM](?=(Wh?|V|A|VAh?|varh?)(?!\\p{L}))");

  private ColumnNames() {}

  /** Returns equal text for {@code rating_kva}, {@code Rating (kVA)} and {@code ratingKva}. */
  public static String normalizeName(String name) {
    return isSnakeCase(name)
        ? name.replace("_", "")
        : PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Returns whether one name has a unit such as mW, and the other MW. */
  static boolean haveDifferentPrefixes(String first, String second) {
    Matcher firstUnit = PREFIXED_UNIT.matcher(first);
    Matcher secondUnit = PREFIXED_UNIT.matcher(second);
    return firstUnit.find() && secondUnit.find() && !firstUnit.group().equals(secondUnit.group());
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
