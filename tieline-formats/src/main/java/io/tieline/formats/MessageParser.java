package io.tieline.formats;

import java.io.ByteArrayInputStream;
import java.io.IOException;

/**
 * Reads a broker's messages, one at a time. All JSON messages share a reader, because creating one
 * costs more than parsing an event. Not thread-safe.
 */
public final class MessageParser {
  private final EventFormat format;
  private final EventLayout layout;
  private final JsonMessageReader jsonReader;

  public MessageParser(EventFormat format, EventLayout layout) {
    layout.checkFormat(format);
    this.format = format;
    this.layout = layout;
    jsonReader = new JsonMessageReader(format == EventFormat.JSON, layout);
  }

  /**
   * Returns a reader that is valid until the next call. A message cannot be refused as a whole: a
   * JSON syntax error invalidates only its element. Trailing zero bytes, as of a C string, are
   * ignored.
   *
   * @param key the Kafka record's key or the MQTT message's topic, for a mapping
   * @throws MalformedInputException if a CSV message has no valid header
   */
  public EventReader openMessage(byte[] message, byte[] key) throws IOException {
    int length = message.length;
    while (length > 0 && message[length - 1] == 0) {
      length--;
    }
    EventReader reader =
        format == EventFormat.CSV
            ? format.openReader(new ByteArrayInputStream(message, 0, length), layout)
            : jsonReader.startMessage(message, length);
    reader.messageKey = key;
    reader.isMessage = true;
    reader.warning = null;
    return reader;
  }
}
