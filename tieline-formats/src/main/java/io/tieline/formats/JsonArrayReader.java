package io.tieline.formats;

import java.io.InputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Reads the elements of one JSON array. After a syntax error no element can be found, so it ends
 * the input.
 */
final class JsonArrayReader extends JsonEventReader {
  private final JsonParser parser;

  JsonArrayReader(InputStream input, EventLayout layout) {
    super(layout);
    try {
      parser = FACTORY.createParser(ObjectReadContext.empty(), input);
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        throw new MalformedInputException(
            "expected a JSON array of objects; one object per line is JSON Lines (application/x-ndjson)");
      }
    } catch (JacksonException exception) {
      throw new MalformedInputException(describeSyntaxError(exception));
    }
  }

  @Override
  boolean parseEvent() {
    try {
      JsonToken token = parser.nextToken();
      if (token == null || token == JsonToken.END_ARRAY) {
        if (parser.nextToken() != null) {
          throw createError("unexpected content after the JSON array");
        }
        parser.close();
        return false;
      }
      lineNumber = parser.currentTokenLocation().getLineNr();
      parseObject(parser);
      return true;
    } catch (JacksonException exception) {
      throw createError(describeSyntaxError(exception));
    }
  }

  private MalformedInputException createError(String cause) {
    return new MalformedInputException(
        "line "
            + parser.currentLocation().getLineNr()
            + ", column "
            + parser.currentLocation().getColumnNr()
            + ": "
            + cause);
  }
}
