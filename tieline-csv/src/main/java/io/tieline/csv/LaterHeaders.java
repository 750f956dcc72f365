package io.tieline.csv;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the header of a concatenated file: a record with two of the table's column names. One
 * name suffices in a record without a digit, unless the rows above it have none either.
 */
final class LaterHeaders {
  private final List<String> names;
  private final int requiredCount;
  private final int minNameCount;
  private final List<String> letterSequences;
  private final int minLetterCount;
  private final StringBuilder letters = new StringBuilder();
  private boolean followsDigit;
  private boolean followsRow;

  LaterHeaders(List<String> names, int requiredCount) {
    this.names = names;
    this.requiredCount = requiredCount;
    minNameCount = Math.clamp(requiredCount, 1, 2);
    letterSequences = names.stream().map(this::extractLetters).toList();
    minLetterCount =
        letterSequences.stream().mapToInt(String::length).sorted().limit(minNameCount).sum();
  }

  /** Returns the header in {@code text[start, end)}, which may lack columns; null for a row. */
  @Nullable Header findHeader(char[] text, int start, int end) {
    boolean hasDigit = hasDigit(text, start, end);
    int nameCount = (followsDigit || !followsRow) && !hasDigit ? 1 : minNameCount;
    followsDigit |= hasDigit;
    followsRow = true;
    if (nameCount == minNameCount && !mayContainNames(text, start, end)) {
      return null;
    }
    Header header =
        Header.splitHeader(new String(text, start, end - start), names, requiredCount, List.of());
    return header != null && header.countKnownColumns() >= nameCount ? header : null;
  }

  private String extractLetters(String name) {
    collectLetters(name.toCharArray(), 0, name.length());
    return letters.toString();
  }

  private void collectLetters(char[] text, int start, int end) {
    letters.setLength(0);
    for (int index = start; index < end; index++) {
      if (isLetter(text[index])) {
        letters.append((char) (text[index] | ' '));
      }
    }
  }

  private static boolean hasDigit(char[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      if (text[index] >= '0' && text[index] <= '9') {
        return true;
      }
    }
    return false;
  }

  private static boolean isLetter(char character) {
    return (char) ((character | ' ') - 'a') <= 'z' - 'a';
  }

  /** Excludes an ordinary row without allocating. */
  private boolean mayContainNames(char[] text, int start, int end) {
    int letterCount = 0;
    for (int index = start; index < end; index++) {
      letterCount += isLetter(text[index]) ? 1 : 0;
    }
    if (letterCount < minLetterCount) {
      return false;
    }
    collectLetters(text, start, end);
    int nameCount = 0;
    for (String sequence : letterSequences) {
      nameCount += letters.indexOf(sequence) >= 0 ? 1 : 0;
    }
    return nameCount >= minNameCount;
  }
}
