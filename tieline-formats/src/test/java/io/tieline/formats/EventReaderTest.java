package io.tieline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorSchema;
import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventReaderTest {
  private static final EventSchema SCHEMA =
      new EventSchema(
          "samples",
          "id",
          List.of(
              new EventField("level", true, -5000, 5000), new EventField("total", false, 0, 99)));
  private static final String VALID = "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":1}";
  private static final String VALID_EVENT = "a[-, -, 7, 1, -]";

  private static List<String> readEvents(EventFormat format, String text) throws IOException {
    return listEvents(
        format.openReader(new ByteArrayInputStream(text.getBytes(UTF_8)), new EventLayout(SCHEMA)));
  }

  private static List<String> readMessage(EventFormat format, String text) throws IOException {
    return listEvents(
        new MessageParser(format, new EventLayout(SCHEMA))
            .openMessage(text.getBytes(UTF_8), EventReader.NO_KEY));
  }

  static List<String> listEvents(EventReader reader) throws IOException {
    List<String> events = new ArrayList<>();
    while (reader.readEvent()) {
      events.add(
          reader.getError() != null
              ? "line " + reader.getLineNumber() + ": " + reader.getError()
              : reader.getId()
                  + Arrays.toString(
                          new long[] {
                            reader.getGeneration(),
                            reader.getSequence(),
                            reader.getTimestampMs(),
                            reader.getFields()[0],
                            reader.getFields()[1]
                          })
                      .replace(Long.toString(ActorSchema.NULL), "-"));
    }
    return events;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "'total':5 | a[-, -, 7, -, 5]",
        "'total':5,'levl':1 | line 1: level is required beside the unknown key 'levl'",
        "'total':5,'note':1,'level':null | a[-, -, 7, -, 5]",
        "'total':5,'note':1,'level':2 | a[-, -, 7, 2, 5]",
        "'total':5,'note':1,'supply':0 | a[-, -, 7, -, 5]",
        "'total':5,'note':1,'supply':1 | line 1: level is required beside",
      },
      quoteCharacter = '"')
  void anUnknownKeyMayMisspellARequiredOne(String members, String expected) throws IOException {
    EventSchema schema =
        new EventSchema(
            "samples",
            "id",
            List.of(
                new EventField("level", true, 0, 9),
                new EventField("total", false, 0, 99, 99),
                new EventField("supply", false, 0, 1, 0)));
    byte[] line =
        ("{'id':'a','timestamp_ms':7," + members + "}").replace('\'', '"').getBytes(UTF_8);
    assertThat(
            listEvents(
                EventFormat.JSON_LINES.openReader(
                    new ByteArrayInputStream(line), new EventLayout(schema))))
        .singleElement()
        .asString()
        .startsWith(expected);
  }

  @Test
  void aGenerationInAnotherSpellingNeedsASequenceOrAMessage() throws IOException {
    String table = "ID,Timestamp (ms),Level,%s\na,7,1,3000%s\n";
    assertThat(readEvents(EventFormat.CSV, table.formatted("Generation", "")).getFirst())
        .contains("'Generation' may be the device's counter");
    assertThat(readEvents(EventFormat.CSV, table.formatted("Generation", "").replace("3000", "")))
        .containsExactly("a[-, -, 7, 1, -]");
    assertThat(readEvents(EventFormat.CSV, table.formatted(" generation", "")))
        .containsExactly("a[3000, -, 7, 1, -]");
    assertThat(readEvents(EventFormat.CSV, table.formatted("Generation,Sequence", ",2")))
        .containsExactly("a[3000, 2, 7, 1, -]");
    assertThat(readMessage(EventFormat.CSV, table.formatted("Generation", "")))
        .containsExactly("a[3000, -, 7, 1, -]");
  }

  @Test
  void allFormatsGiveTheSameEvents() throws IOException {
    String first =
        "{\"level\":-1921.0,\"id\":\"é/1\",\"note\":{\"id\":[1]},\"timestamp_ms\":1e3,\"total\":null}";
    String second =
        "{\"id\":17,\"timestamp_ms\":2,\"sequence\":3,\"Generation\":4,\"level\":5,\"total\":6}";
    List<String> expected = List.of("é/1[-, -, 1000, -1921, -]", "17[4, 3, 2, 5, 6]");
    assertThat(readEvents(EventFormat.JSON, "\ufeff[" + first + ",\n" + second + "]"))
        .isEqualTo(expected);
    assertThat(readEvents(EventFormat.JSON_LINES, "\ufeff" + first + "\r\n \r\n" + second))
        .isEqualTo(expected);
    assertThat(
            readEvents(
                EventFormat.CSV,
                "total;ID;level;generation;sequence;timestamp_ms\n;é/1;-1921.0;;;1000\n6;17;5;4;3;2"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @EnumSource(EventFormat.class)
  void readsNamesWithUnitsAndListsIgnoredNames(EventFormat format) throws IOException {
    String object = "{\"id\":\"a\",\"timestampMs\":7,\"level\":1,\"(Total)\":9,\"totl\":8}";
    String text =
        switch (format) {
          case JSON -> "[" + object + "]";
          case JSON_LINES -> object;
          case CSV -> "id,Timestamp (ms),level,(Total),totl\na,7,1,9,8";
        };
    assertThat(readEvents(format, text)).containsExactly("a[-, -, 7, 1, 9]");
    EventReader reader =
        format.openReader(new ByteArrayInputStream(text.getBytes(UTF_8)), new EventLayout(SCHEMA));
    assertThat(reader.readEvent()).isTrue();
    assertThat(reader.getIgnoredNames()).containsExactly("totl");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"id\":\"a\",\"timestamp_ms\":7}|level is required",
        "{\"timestamp_ms\":7,\"level\":1}|id is required",
        "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":1,\"level\":2}|appears twice",
        "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":1.5}|not a 64-bit integer",
        "{\"id\":\"a\",\"timestamp_ms\":18446744073709551623,\"level\":1}|not a 64-bit integer",
        "{\"id\":\"a\",\"timestamp_ms\":1e999999999,\"level\":1}|not a 64-bit integer",
        "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":1,\"total\":-9223372036854775808}|out of range",
        "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":5001}|between -5000 and 5000",
        "{\"id\":\"a\",\"timestamp_ms\":7,\"level\":[{}]}|must be a number",
        "{\"id\":\"\\ud800\",\"timestamp_ms\":7,\"level\":1}|not valid UTF-8",
        "[1,{}]|expected a JSON object",
        "null|expected a JSON object"
      })
  void oneInvalidObjectIsOneError(String invalid, String expectedCause) throws IOException {
    for (List<String> events :
        List.of(
            readEvents(EventFormat.JSON, "[" + VALID + ",\n" + invalid + ",\n" + VALID + "]"),
            readEvents(EventFormat.JSON_LINES, VALID + "\n" + invalid + "\n" + VALID))) {
      assertThat(events).hasSize(3).startsWith(VALID_EVENT).endsWith(VALID_EVENT);
      assertThat(events.get(1)).startsWith("line 2: ").contains(expectedCause);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":\"a", "{\"id\":\"a\",", "garbage", VALID + VALID, VALID + "}"})
  void oneMalformedLineIsOneError(String line) throws IOException {
    List<String> events = readEvents(EventFormat.JSON_LINES, line + "\n" + VALID);
    assertThat(events).hasSize(2).endsWith(VALID_EVENT);
    assertThat(events.getFirst()).startsWith("line 1: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", VALID, "[" + VALID, "[" + VALID + ",]", "[] []", "[{\"id\"]"})
  void aMalformedArrayIsRefusedAsAWhole(String text) {
    assertThatThrownBy(() -> readEvents(EventFormat.JSON, text))
        .isInstanceOf(MalformedInputException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":\"a\",\"level\":NaN}",
        "{\"level\":-Infinity,\"note\":\"\\\"}]\",\"previous\":" + VALID + "}",
        "{'id':'a','level':01,}",
        "undefined"
      })
  void aSyntaxErrorInAMessageInvalidatesOnlyItsElement(String element) throws IOException {
    List<String> events =
        readMessage(EventFormat.JSON, "[" + VALID + ",\n" + element + "," + VALID + "]");
    assertThat(events).hasSize(3).startsWith(VALID_EVENT).endsWith(VALID_EVENT);
    assertThat(events.get(1)).startsWith("line 2: invalid JSON");
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "JSON_LINES"})
  void everyObjectOfACorruptMessageIsReadOrRejected(EventFormat format) throws IOException {
    String alphabet = "\"\"\",,{}[]:\\ e-.0\n\0";
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      StringBuilder corrupt = new StringBuilder(VALID);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        corrupt.setCharAt(
            1 + random.nextInt(corrupt.length() - 1),
            alphabet.charAt(random.nextInt(alphabet.length())));
      }
      String text = "[" + String.join(",", VALID, corrupt, VALID, VALID, corrupt, VALID) + "]";
      assertThat(readMessage(format, text))
          .as("%s", text)
          .hasSizeGreaterThanOrEqualTo(6)
          .startsWith(VALID_EVENT);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "JSON_LINES"})
  void aMessageDoesNotDependOnEarlierOnes(EventFormat format) throws IOException {
    String longText = "[" + (VALID + ",\n").repeat(500) + "{\"other\":{},\"id\":\"b\"}]";
    MessageParser parser = new MessageParser(format, new EventLayout(SCHEMA));
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 2_000; count++) {
      int start = count % 50 == 0 ? 0 : longText.length() - 1 - random.nextInt(200);
      String text = longText.substring(start, random.nextInt(start, longText.length() + 1));
      byte[] message = text.getBytes(UTF_8);
      EventReader expected =
          new MessageParser(format, new EventLayout(SCHEMA))
              .openMessage(message, EventReader.NO_KEY);
      EventReader actual = parser.openMessage(message, EventReader.NO_KEY);
      if (random.nextInt(4) == 0) {
        assertThat(actual.readEvent()).as(text).isEqualTo(expected.readEvent());
      } else {
        assertThat(listEvents(actual)).as(text).isEqualTo(listEvents(expected));
      }
      assertThat(actual.getIgnoredNames()).as(text).isEqualTo(expected.getIgnoredNames());
    }
  }

  @Test
  void aTruncatedMessageOrLineIsReported() throws IOException {
    assertThat(readMessage(EventFormat.JSON, "[" + VALID + ",").getLast()).contains("no ']'");
    assertThat(readMessage(EventFormat.JSON_LINES, "{\"id\":\"a\n" + VALID + "\r\n"))
        .hasSize(2)
        .endsWith(VALID_EVENT);
  }

  @ParameterizedTest
  @EnumSource(EventFormat.class)
  void aMessageMayEndWithAZeroByte(EventFormat format) throws IOException {
    String text = format == EventFormat.CSV ? "id,timestamp_ms,level\na,7,1" : VALID;
    assertThat(readMessage(format, "\ufeff" + text + "\0")).containsExactly(VALID_EVENT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CSV", "JSON_LINES"})
  void aCorruptLineNeverAffectsItsNeighbours(EventFormat format) throws IOException {
    String header = format == EventFormat.CSV ? "id,timestamp_ms,level\n" : "";
    String valid = format == EventFormat.CSV ? "\"a\",7,1" : VALID;
    String alphabet = "\"\"\",,{}[]:\\ e-.0\t\0";
    Random random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      StringBuilder corrupt = new StringBuilder(valid);
      for (int edit = random.nextInt(3); edit >= 0; edit--) {
        corrupt.setCharAt(
            random.nextInt(corrupt.length()), alphabet.charAt(random.nextInt(alphabet.length())));
      }
      List<String> events =
          readEvents(format, header + String.join("\n", corrupt, valid, corrupt, valid));
      assertThat(events)
          .as("%s", corrupt)
          .hasSize(4)
          .endsWith(VALID_EVENT)
          .element(1)
          .isEqualTo(VALID_EVENT);
    }
  }
}
