package io.tieline.api;

import java.nio.charset.StandardCharsets;

/**
 * The name of an actor, written {@code type/id}. Ids are case-sensitive and may contain slashes.
 */
public record ActorAddress(String type, String id) {
  /** The limit on the UTF-8 length of an id from a user. */
  public static final int MAX_ID_BYTES = 128;

  /** Parses {@code type/id}. */
  public static ActorAddress parse(String text) {
    int separatorIndex = text.indexOf('/');
    if (separatorIndex <= 0 || separatorIndex == text.length() - 1) {
      throw new IllegalArgumentException("view must have the form type/id, got '" + text + "'");
    }
    return new ActorAddress(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
  }

  /** Returns whether {@code id} has 1 to {@link #MAX_ID_BYTES} bytes of UTF-8. */
  public static boolean isValidId(String id) {
    return !id.isEmpty()
        && (id.length() <= MAX_ID_BYTES / 3
            || id.getBytes(StandardCharsets.UTF_8).length <= MAX_ID_BYTES);
  }

  @Override
  public String toString() {
    return type + "/" + id;
  }
}
