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
    text.codePoints()
        .limit(MAX_QUOTED_LENGTH)
        .forEach(codePoint ->
            quoted.appendCodePoint(Character.isISOControl(codePoint) ? '?' : codePoint));
    return quoted.append(quoted.length() <= text.length() ? "...'" : "'").toString();
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
