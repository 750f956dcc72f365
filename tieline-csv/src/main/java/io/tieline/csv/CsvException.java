package io.tieline.csv;

/** Invalid input. It has no stack trace, because one file may cause millions. */
public final class CsvException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 60;

  CsvException(String message) {
    super(message);
  }

  /** Quotes input for a message: shortened, and without control characters. */
  public static String quoteText(String text) {
    StringBuilder quoted = new StringBuilder("'");
    int index = 0;
    for (int count = 0; count < MAX_QUOTED_LENGTH && index < text.length(); count++) {
      int codePoint = text.codePointAt(index);
      quoted.appendCodePoint(Character.isISOControl(codePoint) ? '?' : codePoint);
      index += Character.charCount(codePoint);
    }
    return quoted.append(index < text.length() ? "...'" : "'").toString();
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
