package io.tieline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

class JsonScannerTest {
  private static final EventLayout LAYOUT =
      new EventLayout(
          new EventSchema(
              "events",
              "id",
              List.of(new EventField("value", true, -Long.MAX_VALUE, Long.MAX_VALUE))));
  private static final String PLAIN = "{\"id\":\"M1\",\"timestamp_ms\":1,\"value\":7}";
  private static final String VARIED =
      " {\"a\" : [true,false,null,{},[ ]],\"id\":\"b\\n\\u00e9\",\"b\":-10.5e+3, \"value\":-123456789012345678,\"timestamp_ms\":0}\t";

  private final Random random = new Random(1);

  @Test
  void agreesWithJacksonOnCorruptedTextInRandomChunks() throws IOException {
    int acceptedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      String line = corruptText(VARIED);
      List<String> events =
          readEvents(EventFormat.JSON_LINES, PLAIN + "\r\n" + line + "\r\r\n" + PLAIN);
      assertThat(events).as(line).hasSize(3).startsWith("1 M1=7").endsWith("4 M1=7");
      JsonNode expected = parseWithJackson(line);
      if (events.get(1).startsWith("2 ")
          && expected.has("id")
          && expected.path("value").isIntegralNumber()) {
        acceptedCount++;
        assertThat(events.get(1))
            .as(line)
            .isEqualTo(
                "2 "
                    + expected.path("id").asString()
                    + "="
                    + expected.path("value").decimalValue().longValueExact());
      } else if (expected.isMissingNode()) {
        assertThat(events.get(1)).as(line).doesNotStartWith("2 ");
      } else {
        assertThat(events.get(1)).as(line).doesNotContain("invalid JSON");
      }
      String array = "[" + PLAIN + ",\r\n" + line + ",\n\n" + PLAIN + "] ";
      if (parseWithJackson(array).isMissingNode()) {
        assertThatThrownBy(() -> readEvents(EventFormat.JSON, array))
            .as(array)
            .isInstanceOf(MalformedInputException.class);
      } else if (!expected.isMissingNode()) {
        assertThat(readEvents(EventFormat.JSON, array)).isEqualTo(events);
      }
    }
    assertThat(acceptedCount).isBetween(1_000, 19_000);
  }

  @Test
  void refusesAnOversizedEventAndUtf16() {
    assertThatThrownBy(() ->
            readEvents(EventFormat.JSON, "[\"" + "x".repeat(3 * JsonScanner.MAX_ELEMENT_BYTES)))
        .hasMessageContaining("one event has more than");
    assertThatThrownBy(() ->
            EventFormat.JSON.openReader(
                new ByteArrayInputStream("[]".getBytes(StandardCharsets.UTF_16)), LAYOUT))
        .hasMessageContaining("not UTF-8");
  }

  private String corruptText(String original) {
    String alphabet = "\"\\,:{}[] \teE+-.01u'/\0é";
    StringBuilder text = new StringBuilder(original);
    for (int edit = random.nextInt(2); edit >= 0; edit--) {
      int index = random.nextInt(text.length());
      int source = random.nextInt(alphabet.length());
      text.replace(
          index, index + random.nextInt(3), alphabet.substring(source, source + random.nextInt(2)));
    }
    return text.toString();
  }

  private static JsonNode parseWithJackson(String text) {
    try {
      return JsonMapper.shared().readTree(text);
    } catch (JacksonException exception) {
      return MissingNode.getInstance();
    }
  }

  /** Returns each event's error, or its line, id and value. */
  private List<String> readEvents(EventFormat format, String text) throws IOException {
    int maxChunkLength = random.nextBoolean() && text.length() < 1_000 ? 30 : Integer.MAX_VALUE;
    EventReader reader =
        format.openReader(
            new ByteArrayInputStream(text.getBytes(UTF_8)) {
              @Override
              public synchronized int read(byte[] buffer, int offset, int length) {
                return super.read(
                    buffer, offset, Math.min(length, 1 + random.nextInt(maxChunkLength)));
              }
            },
            LAYOUT);
    List<String> events = new ArrayList<>();
    while (reader.readEvent()) {
      String error = reader.getError();
      events.add(
          error != null
              ? error
              : reader.getLineNumber() + " " + reader.getId() + "=" + reader.getFields()[0]);
    }
    return events;
  }
}
