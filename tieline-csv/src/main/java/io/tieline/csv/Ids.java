package io.tieline.csv;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Finds ids that a spreadsheet has damaged, and different ids that look alike. */
public final class Ids {
  private static final int SPREADSHEET_DIGIT_COUNT = 15;

  /** The chance that this many digits of undamaged ids are all zero is one in a million. */
  private static final int MIN_ZEROED_DIGIT_COUNT = 6;

  private static final String MONTH = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
  private static final Pattern EXPONENT = Pattern.compile("\\d([.,]\\d+)?[eE]\\+\\d+");
  private static final Pattern DATE =
      Pattern.compile(
          "\\d\\d?(-|\\. ?)" + MONTH + "|" + MONTH + "-\\d\\d|\\d\\d?/\\d\\d?/(19|20)\\d\\d");
  private static final Pattern ERROR_VALUE = Pattern.compile("##+|#N/A|#NV|#[A-Z/0]+[!?]|nan|NaN");
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{Cc}&&[^\\s]]");
  private static final Pattern SPACES = Pattern.compile("[\\h\\v]+");
  private static final Pattern DASH = Pattern.compile("[\\p{Pd}−]");
  private static final Pattern NUMBER_PADDING = Pattern.compile("^0+(?=\\d)|[.,]0+$");

  private Ids() {}

  /** Throws if {@code id} is what a spreadsheet writes in place of the text that it was given. */
  static void checkId(String columnName, String id) {
    // Most ids start with a capital letter and a digit, and so match none of the patterns.
    if (id.length() < 2
        || (Character.isLetter(id.charAt(0)) && id.charAt(1) < 'a')
        || isDigits(id)) {
      return;
    }
    String cause =
        EXPONENT.matcher(id).matches()
            ? "is a rounded number"
            : DATE.matcher(id).matches()
                ? "is a date"
                : ERROR_VALUE.matcher(id).matches() ? "is an error value" : null;
    if (cause != null) {
      throw createDamageError(columnName + " " + CsvException.quoteText(id) + " " + cause);
    }
  }

  /**
   * Compares all ids of one column. Logs a warning if two differ only in case or in the zeros
   * around a number.
   *
   * @throws CsvException if two cannot be told apart on a screen, or all long numbers are rounded
   */
  public static void checkColumn(String columnName, Set<String> ids) {
    checkRounding(columnName, ids);
    checkAppearance(columnName, ids);
    String pair = findEqualPair(ids, Ids::normalizeSpelling);
    if (pair != null) {
      LoggerFactory.getLogger(Ids.class)
          .warn("{} has the similar ids {}; they name different actors", columnName, pair);
    }
  }

  /** Throws {@link CsvException} if two of {@code ids} cannot be told apart on a screen. */
  public static void checkAppearance(String columnName, Set<String> ids) {
    String pair = findEqualPair(ids, Ids::normalizeAppearance);
    if (pair != null) {
      throw new CsvException(
          columnName + " has the ids " + pair + ", which look the same; use one spelling");
    }
  }

  /** Prefixes an apostrophe if a spreadsheet would evaluate {@code id} as a formula. */
  public static String escapeId(String id) {
    return isFormula(id) ? "'" + id : id;
  }

  static String unescapeId(String cell) {
    return cell.startsWith("'") && isFormula(cell) ? cell.substring(1) : cell;
  }

  /** Skips apostrophes, so that an id that looks escaped is escaped too. */
  private static boolean isFormula(String text) {
    int index = 0;
    while (index < text.length() && text.charAt(index) == '\'') {
      index++;
    }
    return index < text.length() && "=+-@".indexOf(text.charAt(index)) >= 0;
  }

  private static void checkRounding(String columnName, Set<String> ids) {
    int zeroedCount = 0;
    for (String id : ids) {
      if (id.length() > SPREADSHEET_DIGIT_COUNT && isDigits(id)) {
        if (id.chars().skip(SPREADSHEET_DIGIT_COUNT).anyMatch(digit -> digit != '0')) {
          return;
        }
        zeroedCount += id.length() - SPREADSHEET_DIGIT_COUNT;
      }
    }
    if (zeroedCount >= MIN_ZEROED_DIGIT_COUNT) {
      throw createDamageError(
          "every long " + columnName + " has only zeros after digit " + SPREADSHEET_DIGIT_COUNT);
    }
  }

  private static CsvException createDamageError(String finding) {
    return new CsvException(
        finding
            + ", so a spreadsheet has probably replaced the id; export it again with the column formatted as text");
  }

  /** Describes two ids with the same normal form. Stores only ids that differ from theirs. */
  private static @Nullable String findEqualPair(Set<String> ids, UnaryOperator<String> normalizer) {
    Map<String, String> idsByKey = new HashMap<>();
    for (String id : ids) {
      String key = normalizer.apply(id);
      if (!key.equals(id)) {
        String other = ids.contains(key) ? key : idsByKey.putIfAbsent(key, id);
        if (other != null) {
          return quoteCodePoints(other) + " and " + quoteCodePoints(id);
        }
      }
    }
    return null;
  }

  private static String normalizeAppearance(String id) {
    if (isInRange(id, '!', '~')) {
      return id;
    }
    String text = Normalizer.normalize(INVISIBLE.matcher(id).replaceAll(""), Normalizer.Form.NFKC);
    return Homoglyphs.normalizeText(
        DASH.matcher(SPACES.matcher(text).replaceAll(" ")).replaceAll("-").strip());
  }

  private static String normalizeSpelling(String id) {
    boolean padded = (id.startsWith("0") || id.endsWith("0")) && isInRange(id, ',', '9');
    return padded ? NUMBER_PADDING.matcher(id).replaceAll("") : id.toUpperCase(Locale.ROOT);
  }

  private static boolean isDigits(String id) {
    return isInRange(id, '0', '9');
  }

  private static boolean isInRange(String id, char first, char last) {
    for (int index = 0; index < id.length(); index++) {
      if (id.charAt(index) < first || id.charAt(index) > last) {
        return false;
      }
    }
    return true;
  }

  private static String quoteCodePoints(String id) {
    return id.codePoints()
        .mapToObj(code ->
            code >= ' ' && code <= '~' ? Character.toString(code) : "<U+%04X>".formatted(code))
        .collect(Collectors.joining("", "'", "'"));
  }
}
