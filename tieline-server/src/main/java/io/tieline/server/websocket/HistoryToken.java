package io.tieline.server.websocket;

import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.link.HeldVersion;

/**
 * The text of a {@code history_id}. A node encodes only the fields that its application version
 * has, so the history and the version alone do not identify the JSON that a client holds.
 *
 * @param fieldCount the fields of all types on the encoding node; an upgrade can only add fields
 */
record HistoryToken(long historyId, int fieldCount) {
  static final HistoryToken ABSENT = new HistoryToken(HeldVersion.UNKNOWN_HISTORY, 0);

  static int countFields(ClusterSettings settings) {
    return settings.schemas().stream().mapToInt(schema -> schema.fields().size()).sum();
  }

  /** Parses the result of {@link #formatText}. A missing field count is 0. */
  static HistoryToken parseText(String text) {
    String[] parts = text.split(":", 2);
    try {
      return new HistoryToken(
          Long.parseLong(parts[0]), parts.length == 2 ? Integer.parseInt(parts[1]) : 0);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "history_id must be the string from a link message", exception);
    }
  }

  String formatText() {
    return historyId + ":" + fieldCount;
  }

  /** Omits the history if the held row may lack fields, so that its version is sent again. */
  HeldVersion createHeldVersion(long version, int nodeFieldCount) {
    return new HeldVersion(
        fieldCount < nodeFieldCount ? HeldVersion.UNKNOWN_HISTORY : historyId, version, false);
  }
}
