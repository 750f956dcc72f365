package io.tieline.csv;

import com.ibm.icu.text.SpoofChecker;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Maps the characters that have one shape to one of them, by Unicode's table of confusables. */
final class Homoglyphs {
  private record Shape(String skeleton, int category) {}

  private static final SpoofChecker CHECKER = new SpoofChecker.Builder().build();
  private static final Map<Shape, String> ASCII_BY_SHAPE = new HashMap<>();

  static {
    for (int codePoint = '!'; codePoint <= '~'; codePoint++) {
      ASCII_BY_SHAPE.put(getShape(codePoint), Character.toString(codePoint));
    }
  }

  private Homoglyphs() {}

  /** Keeps characters of different categories apart, such as {@code I}, {@code l} and {@code 1}. */
  static String normalizeText(String text) {
    return text.codePoints().mapToObj(Homoglyphs::normalizeCharacter).collect(Collectors.joining());
  }

  private static String normalizeCharacter(int codePoint) {
    if (codePoint <= '~') {
      return Character.toString(codePoint);
    }
    Shape shape = getShape(codePoint);
    return ASCII_BY_SHAPE.getOrDefault(shape, shape.skeleton() + (char) shape.category());
  }

  private static Shape getShape(int codePoint) {
    return new Shape(
        CHECKER.getSkeleton(Character.toString(codePoint)), Character.getType(codePoint));
  }
}
