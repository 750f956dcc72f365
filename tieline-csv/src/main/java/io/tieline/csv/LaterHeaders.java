package io.tieline.csv;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Recognizes the header of a concatenated file: a record with two of the table's column names. */
final class LaterHeaders {
  private final List<String> names;
  private final int requiredCount;
  private final int minNameCount;
  private final List<String> letterSequences;
  private final int minLetterCount;
  private final StringBuilder letters = new StringBuilder();

  LaterHeaders(List<String> names, int requiredCount) {
    this.names = names;
    this.requiredCount = requiredCount;
    minNameCount = Math.clamp(requiredCount, 1, 2);
    letterSequences =
        names.stream().map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[^a-z]", "")).toList();
    minLetterCount =
        letterSequences.stream().mapToInt(String::length).sorted().limit(minNameCount).sum();
  }

  /** Returns the header in {@code text[start, end)}, which may lack columns; null for a row. */
  @Nullable Header findHeader(char[] text, int start, int end) {
    if (!mayContainNames(text, start, end)) {
      return null;
    }
    Header header =
        Header.splitHeader(new String(text, start, end - start), names, requiredCount, List.of());
    return header != null && header.countKnownColumns() >= minNameCount ? header : null;
  }

  /** Excludes an ordinary row without allocating. */
  private boolean mayContainNames(char[] text, int start, int end) {
    letters.setLength(0);
    for (int index = start; index < end; index++) {
      char lowerCase = (char) (text[index] | ' ');
      if (lowerCase >= 'a' && lowerCase <= 'z') {
        letters.append(lowerCase);
      }
    }
    int nameCount = 0;
    for (int index = 0;
        letters.length() >= minLetterCount && index < letterSequences.size();
        index++) {
      nameCount += letters.indexOf(letterSequences.get(index)) >= 0 ? 1 : 0;
    }
    return nameCount >= minNameCount;
  }
}
