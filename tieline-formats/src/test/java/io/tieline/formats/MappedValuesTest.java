package io.tieline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.EventField;
import io.tieline.api.EventSchema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mapping yields the value that the record means, or an error that names the cause. */
class MappedValuesTest {
  private static final EventSchema SCHEMA =
      new EventSchema(
          "readings",
          "id",
          List.of(
              new EventField("power_w", true, -1_000_000, 1_000_000),
              new EventField("energy_wh", false, 0, 1L << 50, 1L << 50),
              new EventField("voltage_mv", false, 0, 500_000, 1_000)));

  @TempDir Path directory;

  private List<String> readFile(String mapping, EventFormat format, String text)
      throws IOException {
    Path file = Files.writeString(directory.resolve("mapping.yaml"), mapping);
    return EventReaderTest.listEvents(
        format.openReader(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            EventMapping.loadLayout(SCHEMA, file, EventMapping.Input.FILE)));
  }

  private String readPower(String options, String cell) throws IOException {
    return readFile(
            "decimal_separator: ','\nfields:\n  power_w:\n    " + options,
            EventFormat.CSV,
            "id;timestamp_ms;energy_wh;power_w\na;1;2;" + cell)
        .getFirst()
        .replaceAll("a\\[-, -, 1, (.*), 2]", "$1");
  }

  private String readTimestamp(String options, String cell) throws IOException {
    return readFile(
            "decimal_separator: '.'\nfields: {timestamp_ms: {" + options + "}}",
            EventFormat.CSV,
            "id;power_w;timestamp_ms\na;1;" + cell)
        .getFirst()
        .replaceAll("a\\[-, -, (\\d+), 1, -]", "$1");
  }

  @Test
  void refusesAnExponentThatReplacesDigitsOfACell() throws IOException {
    assertThat(readTimestamp("", "1.73643E+12")).contains("has lost digits");
    assertThat(readTimestamp("unit: s", "1.7364276E+09")).contains("has lost digits");
    assertThat(readPower("unit: W", "1,2E+05")).contains("has lost digits");
    assertThat(readTimestamp("unit: ns", "1.736427600250E+18")).isEqualTo("1736427600250");
    assertThat(readPower("unit: MW", "1e-05")).isEqualTo("10");
    assertThat(readPower("no_data: [9.9e37]", "9,9E+37")).isEqualTo("-");
    assertThat(
            readFile("{}", EventFormat.JSON, "{\"id\":\"a\",\"timestamp_ms\":1e3,\"power_w\":1}"))
        .containsExactly("a[-, -, 1000, 1, -]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no_data: [0xFFFF]        | 65535     | -
          no_data: [-0x8000]       | -32768,0  | -
          no_data: ["99999,9"]     | 99999,900 | -
          no_data: [99999.9]       | 99999,900 | -
          no_data: [-9999, 65535]  | 65535     | -
          no_data: -9999           | -9999     | -
          no_data: [1.#QNAN]       | 1.#QNAN   | -
          no_data: [0xFFFF]        | 65534     | 65534
          values: {1: 0}           | 1,0       | 0
          values: {1.0: 0}         | 1         | 0
          values: {0x10: 0}        | 16        | 0
          values: {1: 0, "01": 7}  | 01        | 7
          values: {1: 0}           | 10        | -
          """)
  void matchesACodeByItsValue(String options, String cell, String expected) throws IOException {
    assertThat(readPower(options, cell)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          no_data: [&code 1, *code] | line 4: YAML aliases are not supported
          no_data: -9999, 65535     | line 4: no_data must be a list in brackets
          no_data: N/A 65535        | line 4: no_data must be a list in brackets
          no_data: [-9999 65535]    | no_data '-9999 65535' is not one number
          no_data: [65_535]         | no_data '65_535' is not one number
          no_data: [99999,9]        | line 4: 99999,9 in no_data is one number or two
          """)
  void refusesACodeThatWouldNeverMatch(String options, String message) {
    assertThatThrownBy(() -> readPower(options, "1")).hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(strings = {"202501091300", "20250109", "1736427600", "20250109130000", "45666.5"})
  void refusesANumericTimeOfUnknownUnit(String cell) throws IOException {
    assertThat(readTimestamp("", cell)).contains("add its unit");
  }

  @Test
  void acceptsAClockThatCountsFromABootIfItsUnitIsKnown() throws IOException {
    assertThat(readTimestamp("", "1736427600000")).isEqualTo("1736427600000");
    assertThat(readTimestamp("unit: ms", "5000")).isEqualTo("5000");
    assertThat(readFile("{}", EventFormat.CSV, "id,timestamp_ms,power_w\na,5000,1"))
        .containsExactly("a[-, -, 5000, 1, -]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2025-01-09T24:00:00+01:00     | 2025-01-09T23:00:00Z
          2025-12-31 24:00              | 2025-12-31T23:00:00Z
          2025-03-30T24:00:00.000       | 2025-03-30T22:00:00Z
          20250109T240000Z              | 2025-01-10T00:00:00Z
          2025-01-09T13:00:00,500+01:00 | 2025-01-09T12:00:00.500Z
          """)
  void readsTheEndOfADayAndADecimalComma(String cell, Instant expected) throws IOException {
    assertThat(readTimestamp("zone: Europe/Berlin", cell))
        .isEqualTo(Long.toString(expected.toEpochMilli()));
  }

  @ParameterizedTest
  @CsvSource({
    "2025-01-09T24:00:01Z,ISO 8601",
    "2025-01-09T24:15Z,ISO 8601",
    "2025-01-09T24:00:00.5Z,ISO 8601",
    "2025-01-09,no time of day",
    "2016-12-31T23:59:60Z,leap second"
  })
  void namesWhyATimeIsNoInstant(String cell, String message) throws IOException {
    assertThat(readTimestamp("zone: UTC", cell)).contains(message);
  }

  @ParameterizedTest
  @CsvSource({"Generation,generation", "SEQUENCE,sequence"})
  void readsACounterFromAnotherSpellingOnlyIfItIsMapped(String column, String field)
      throws IOException {
    String table = "id,timestamp_ms,power_w,%s\na,1,5,3200\n".formatted(column);
    assertThatThrownBy(() -> readFile("{}", EventFormat.CSV, table))
        .hasMessageContainingAll(column, field + ": []");
    assertThat(readFile("{}", EventFormat.CSV, "id,timestamp_ms,power_w\nb,1,5\n" + table).get(1))
        .contains(field + ": []");
    assertThat(readFile("fields: {%s: []}".formatted(field), EventFormat.CSV, table))
        .containsExactly("a[-, -, 1, 5, -]");
    assertThat(readFile("fields: {%s: {}}".formatted(field), EventFormat.CSV, table).getFirst())
        .contains("3200");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Generation", "generation"})
  void aMappedMeasurementIsNotAlsoACounter(String column) throws IOException {
    assertThat(
            readFile(
                "fields: {power_w: {column: %s, scale: -1}}".formatted(column),
                EventFormat.CSV,
                "id,timestamp_ms,%s\na,1,3200\n".formatted(column)))
        .containsExactly("a[-, -, 1, -3200, -]");
  }

  @Test
  void distinguishesColumnsByPrefixAndByDotsBetweenDigits() throws IOException {
    assertThatThrownBy(() ->
            readFile(
                "fields: {power_w: {column: P (mW), unit: mW}}",
                EventFormat.CSV,
                "id,timestamp_ms,P (MW)\na,1,2\n"))
        .hasMessageContaining("lacks P (mW)");
    assertThat(
            readFile(
                "fields: {power_w: {column: 1.7.0}}",
                EventFormat.CSV,
                "id,timestamp_ms,17.0,1.7.0\na,1,2,3\n"))
        .containsExactly("a[-, -, 1, 3, -]");
  }

  private List<String> readRecords(String powerEntries, String... members) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String member : members) {
      text.append("{\"id\":\"a\",\"timestamp_ms\":1,\"energy_wh\":2%s}\n".formatted(member));
    }
    return readFile(
        "fields: {power_w: " + powerEntries + "}", EventFormat.JSON_LINES, text.toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{pointer: /Power}",
        "{pointer: /power/value}",
        "{pointer: /phases/1}",
        "[{pointer: /event, values: {OFF: 0}}, {pointer: /Power}]"
      })
  void rejectsRecordsWhileTheKeyOfARequiredFieldHasNeverOccurred(String entries)
      throws IOException {
    assertThat(readRecords(entries, ",\"power\":5,\"phases\":[5],\"event\":\"ON\"").getFirst())
        .contains("no record so far has a key of power_w");
  }

  @ParameterizedTest
  @CsvSource({
    "/volts, Volts, true",
    "/volts, volt, true",
    "/line_voltage, lineVoltage, true",
    "/votlage, voltage, true",
    "/voltge, voltage, true",
    "/meassured/u, measured, true",
    "/volts, rssi, false",
    "/line_voltage, line-voltage, true",
    "/A+, A-, false",
    "/+A, -A, false",
    "/A-, A, false",
    "/V, v, false",
    "/voltage_l1, voltage_l2, false",
    "/phaseAVoltage, phaseBVoltage, false",
    "/voltagea, voltageb, false",
    "/voltage_v, voltage_mv, false",
    "/voltage_a, voltage, false"
  })
  void rejectsARecordWithAKeySimilarToThatOfAnOptionalField(
      String pointer, String key, boolean rejected) throws IOException {
    String record = "{\"id\":\"a\",\"timestamp_ms\":1,\"power_w\":2%s}\n";
    String text = record.formatted(",\"" + key + "\":230") + record.formatted(",\"rssi\":1");
    String mapping = "fields: {energy_wh: {pointer: " + pointer + ", optional: %b}}";
    String event = "a[-, -, 1, 2, -]";
    List<String> events = readFile(mapping.formatted(false), EventFormat.JSON_LINES, text);
    assertThat(events.getFirst()).contains(rejected ? "but this one has '" + key : event);
    assertThat(events.getLast()).isEqualTo(event);
    assertThat(readFile(mapping.formatted(true), EventFormat.JSON_LINES, text))
        .containsExactly(event, event);
  }

  @ParameterizedTest
  @CsvSource({"power_w, rssi", "voltage_mv, Volts"})
  void acceptsABrokersMessageWithAWarningWhileAKeyHasNeverOccurred(String field, String key)
      throws IOException {
    String mapping = "fields: {%s: {pointer: /volts}}".formatted(field);
    Path mappingFile = Files.writeString(directory.resolve("mapping.yaml"), mapping);
    MessageParser parser =
        new MessageParser(
            EventFormat.JSON,
            EventMapping.loadLayout(SCHEMA, mappingFile, EventMapping.Input.MQTT));
    String record = "{\"id\":\"a\",\"timestamp_ms\":1,\"energy_wh\":2,\"%s\":230}";

    EventReader reader = parser.openMessage(record.formatted(key).getBytes(UTF_8), new byte[0]);
    assertThat(EventReaderTest.listEvents(reader)).containsExactly("a[-, -, 1, -, 2]");
    assertThat(reader.getWarning()).contains("no record so far has a key of " + field);

    reader = parser.openMessage(record.formatted("volts").getBytes(UTF_8), new byte[0]);
    assertThat(EventReaderTest.listEvents(reader)).hasSize(1);
    assertThat(reader.getWarning()).isNull();
  }

  @Test
  void acceptsARecordThatOmitsARequiredFieldOnPurpose() throws IOException {
    String withoutPower = "a[-, -, 1, -, 2]";
    String entry = "{pointer: /p}";
    assertThat(readRecords(entry, "")).containsExactly(withoutPower);
    assertThat(readRecords(entry, ",\"rssi\":1,\"p\":null")).containsExactly(withoutPower);
    assertThat(readRecords(entry, ",\"rssi\":1,\"voltage_mv\":0")).containsExactly(withoutPower);
    assertThat(readRecords(entry, ",\"p\":5", ",\"rssi\":1")).endsWith(withoutPower);
    assertThat(readRecords("{pointer: /p, optional: true}", ",\"rssi\":1"))
        .containsExactly(withoutPower);
    assertThat(readRecords("[]", ",\"rssi\":1")).containsExactly(withoutPower);
  }
}
