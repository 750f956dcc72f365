package io.tieline.formats;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

/**
 * Reads one object from each line that is not blank. Each line has its own parser, so a syntax
 * error ends only that line.
 */
final class JsonLinesReader extends JsonEventReader {
  /** Later syntax errors are found without Jackson, and lose their details. */
  private static final int MAX_DETAILED_ERROR_COUNT = 1_000;

  private final BufferedReader reader;
  private int syntaxErrorCount;

  JsonLinesReader(InputStream input, EventLayout layout) {
    super(layout);
    reader = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
  }

  @Override
  boolean parseEvent() throws IOException {
    for (String line; (line = reader.readLine()) != null; ) {
      if (++lineNumber == 1 && line.startsWith("\ufffd") && line.indexOf('\0') >= 0) {
        throw new MalformedInputException("line 1: the input is not UTF-8 text");
      }
      String text = line.startsWith("\ufeff") ? line.substring(1) : line;
      if (!text.isBlank()) {
        parseLine(text);
        return true;
      }
    }
    return false;
  }

  private void parseLine(String line) {
    if (syntaxErrorCount >= MAX_DETAILED_ERROR_COUNT && !JsonSyntax.isValid(line)) {
      rejectEvent("invalid JSON");
      return;
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), line)) {
      parser.nextToken();
      parseObject(parser);
      if (parser.nextToken() != null) {
        rejectEvent("the line has more than one JSON value");
      }
    } catch (JacksonException exception) {
      syntaxErrorCount++;
      rejectEvent(describeSyntaxError(exception));
    }
  }
}
