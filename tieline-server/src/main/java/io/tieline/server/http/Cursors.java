package io.tieline.server.http;

import io.tieline.csv.CsvException;
import io.tieline.protocol.cluster.LookupCodec;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Encodes the position after a page as an opaque {@code next_cursor}. */
final class Cursors {
  private static final String FORMAT_PREFIX = "1";

  private Cursors() {}

  static String encodePosition(String position) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString((FORMAT_PREFIX + position).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the position, which is empty for an empty cursor, or throws a 400 problem. */
  static String decodePosition(String cursor) {
    try {
      String text =
          cursor.isEmpty()
              ? FORMAT_PREFIX
              : new String(Base64.getUrlDecoder().decode(cursor), StandardCharsets.UTF_8);
      if (text.startsWith(FORMAT_PREFIX)
          && text.getBytes(StandardCharsets.UTF_8).length <= LookupCodec.MAX_ID_BYTES + 1) {
        return text.substring(1);
      }
    } catch (IllegalArgumentException exception) {
      // Reported below.
    }
    throw createInvalidCursor(cursor);
  }

  static HttpProblem createInvalidCursor(String cursor) {
    return HttpProblem.createInvalidParameter(
        "cursor " + CsvException.quoteText(cursor) + " is not the next_cursor of a page");
  }
}
