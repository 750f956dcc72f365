package io.tieline.formats;

import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Tells a misspelled JSON key from another key. A false positive rejects valid readings, so a
 * difference in a digit, a short word or a last letter, as for a phase or a unit, is no
 * misspelling.
 */
final class Misspellings {
  /** A sign is a word, unless it is a hyphen between letters or digits. */
  private static final Pattern WORD =
      Pattern.compile("\\p{Lu}?\\p{Ll}+|[\\p{L}\\p{N}+]|(?<![\\p{L}\\p{N}])-|-(?![\\p{L}\\p{N}])");

  private static final int MIN_WORD_LENGTH = 4;

  private Misspellings() {}

  /** Ignores case, punctuation, a plural, and one typing error inside each word. */
  static boolean areSimilar(String first, String second) {
    List<String> firstWords = listWords(first);
    List<String> secondWords = listWords(second);
    // The case of a single letter has a meaning, as in V for a voltage and v for a version.
    if (firstWords.isEmpty() || first.length() == 1) {
      return false;
    }
    boolean similar = firstWords.size() == secondWords.size();
    for (int index = 0; similar && index < firstWords.size(); index++) {
      similar = areSimilarWords(firstWords.get(index), secondWords.get(index));
    }
    return similar || String.join("", firstWords).equals(String.join("", secondWords));
  }

  private static List<String> listWords(String key) {
    return WORD.matcher(key)
        .results()
        .map(MatchResult::group)
        .map(word -> word.toLowerCase(Locale.ROOT))
        .toList();
  }

  private static boolean areSimilarWords(String first, String second) {
    int length = Math.min(first.length(), second.length());
    if (length < MIN_WORD_LENGTH) {
      return first.equals(second);
    }
    if (first.equals(second + "s") || second.equals(first + "s")) {
      return true;
    }
    int prefixLength = 0;
    while (prefixLength < length && first.charAt(prefixLength) == second.charAt(prefixLength)) {
      prefixLength++;
    }
    int firstEnd = first.length();
    int secondEnd = second.length();
    while (Math.min(firstEnd, secondEnd) > prefixLength
        && first.charAt(firstEnd - 1) == second.charAt(secondEnd - 1)) {
      firstEnd--;
      secondEnd--;
    }
    String firstRest = first.substring(prefixLength, firstEnd);
    String secondRest = second.substring(prefixLength, secondEnd);
    boolean inside = prefixLength > 0 && firstEnd < first.length();
    return first.equals(second)
        || (inside && firstRest.length() <= 1 && secondRest.length() <= 1)
        || (firstRest.length() == 2
            && secondRest.contentEquals(new StringBuilder(firstRest).reverse()));
  }
}
