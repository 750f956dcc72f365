package io.tieline.formats;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The text formats of events. */
public enum EventFormat {
  JSON("application/json"),
  JSON_LINES("application/x-ndjson"),
  CSV("text/csv");

  private final String mediaType;

  EventFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns the format of a Content-Type header, or null. */
  public static @Nullable EventFormat findByContentType(String contentType) {
    return switch (contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT)) {
      case "application/json" -> JSON;
      case "application/x-ndjson", "application/ndjson", "application/jsonl" -> JSON_LINES;
      case "text/csv", "text/tab-separated-values" -> CSV;
      default -> null;
    };
  }

  /**
   * Starts reading UTF-8 text. The caller closes {@code input}.
   *
   * @throws MalformedInputException if the input does not start as this format requires
   */
  public EventReader openReader(InputStream input, EventLayout layout) throws IOException {
    layout.checkFormat(this);
    return switch (this) {
      case JSON -> new JsonArrayReader(input, layout);
      case JSON_LINES -> new JsonLinesReader(input, layout);
      case CSV ->
          layout.mapping == null
              ? new CsvEventReader(input, layout)
              : new MappedCsvReader(input, layout, layout.mapping);
    };
  }
}
