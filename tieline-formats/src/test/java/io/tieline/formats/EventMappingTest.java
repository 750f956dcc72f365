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
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventMappingTest {
  private static final EventSchema SCHEMA =
      new EventSchema(
          "readings",
          "id",
          List.of(
              new EventField("power_w", true, -1_000_000, 1_000_000),
              new EventField("voltage_mv", false, 0, 500_000)));
  private static final String ENVELOPE_MAPPING =
      """
      records: /data/rows
      fields:
        id: {envelope_pointer: /device/serial}
        timestamp_ms: {pointer: /t, unit: ms}
        power_w:
          - {pointer: /event, values: {OFF: 0}}
          - {pointer: /values/0, unit: kW}
        voltage_mv: {pointer: /values/1, unit: V, no_data: [-9999, N/A]}
      """;

  @TempDir Path directory;

  private EventLayout loadLayout(String mapping, EventMapping.Input input) throws IOException {
    return EventMapping.loadLayout(
        SCHEMA, Files.writeString(directory.resolve("mapping.yaml"), mapping), input);
  }

  private List<String> readFile(String mapping, EventFormat format, String text)
      throws IOException {
    return EventReaderTest.listEvents(
        format.openReader(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            loadLayout(mapping, EventMapping.Input.FILE)));
  }

  private List<String> readMessage(
      String mapping, EventMapping.Input input, String key, String text) throws IOException {
    return EventReaderTest.listEvents(
        new MessageParser(EventFormat.JSON, loadLayout(mapping, input))
            .openMessage(text.getBytes(UTF_8), key.getBytes(UTF_8)));
  }

  private String readTimestamp(String options, String value) throws IOException {
    return readFile(
            "fields: {timestamp_ms: {" + options + "}}",
            EventFormat.JSON,
            "{\"id\":\"a\",\"power_w\":1,\"timestamp_ms\":" + value + "}")
        .getFirst()
        .replaceAll("a\\[-, -, (\\d+), 1, -]", "$1");
  }

  @Test
  void readsAnEnvelopeWhoseIdFollowsItsRecords() throws IOException {
    String document =
        """
        {"data": {"rows": [
          {"t": "1970-01-01T00:00:01Z", "values": [1.2345, 229.8]},
          {"t": 2000, "values": ["-0.0015", -9999.0], "sequence": 7},
          {"t": 3000, "values": [1, "high"]},
          17,
          {"t": 4000, "event": "OFF", "values": [null, "N/A"]}]},
         "device": {"serial": "007"}}
        """;
    List<String> expected =
        List.of(
            "007[-, -, 1000, 1234, 229800]",
            "007[-, 7, 2000, -2, -]",
            "line 4: voltage_mv 'high' is not a number; if it means no data, list it in no_data",
            "line 5: expected a record, got '17'",
            "007[-, -, 4000, 0, -]");
    assertThat(readFile(ENVELOPE_MAPPING, EventFormat.JSON, document)).isEqualTo(expected);
    assertThat(readFile(ENVELOPE_MAPPING, EventFormat.JSON, "\ufeff[" + document + "]"))
        .isEqualTo(expected);
    assertThat(readMessage(ENVELOPE_MAPPING, EventMapping.Input.KAFKA, "", document))
        .isEqualTo(expected);
  }

  @Test
  void anInvalidEnvelopeAffectsNoOther() throws IOException {
    String valid = "{\"device\":{\"serial\":5},\"data\":{\"rows\":{\"t\":1,\"values\":[2]}}}";
    String lines =
        String.join(
            "\r\n",
            valid,
            "{\"data\":{\"rows\":[]}}",
            "{\"data\":{\"rows\":[{\"t\":1},",
            "{}",
            "",
            valid);
    assertThat(readFile(ENVELOPE_MAPPING, EventFormat.JSON_LINES, lines))
        .containsExactly(
            "5[-, -, 1, 2000, -]",
            "line 3: invalid JSON: expected a value, got the end of the line",
            "line 4: the object has no value at /data/rows",
            "5[-, -, 1, 2000, -]");
  }

  @Test
  void readsEnvelopesThatExceedTheScannersWindow() throws IOException {
    String rows =
        IntStream.range(0, 5000)
            .mapToObj(index -> "{\"t\":" + index + ",\"values\":[" + index + "e-3]}")
            .collect(Collectors.joining(","));
    String document = "{\"data\":{\"rows\":[" + rows + "]},\"device\":{\"serial\":\"m\"}}\n";
    List<String> expected =
        IntStream.range(0, 15_000)
            .mapToObj(index -> "m[-, -, %d, %d, -]".formatted(index % 5000, index % 5000))
            .toList();
    for (EventFormat format : List.of(EventFormat.JSON, EventFormat.JSON_LINES)) {
      assertThat(readFile(ENVELOPE_MAPPING, format, document.repeat(3))).isEqualTo(expected);
    }
  }

  @Test
  void takesTheIdFromAKeyOrATopicLevel() throws IOException {
    String message = "{\"timestamp_ms\":1,\"power_w\":2.5}";
    assertThat(
            readMessage(
                "fields: {id: {kafka_key: true}}", EventMapping.Input.KAFKA, "é/1", message))
        .containsExactly("é/1[-, -, 1, 2, -]");
    String mapping = "fields: {id: {topic_level: 2}}";
    assertThat(readMessage(mapping, EventMapping.Input.MQTT, "meters/M1/power", message))
        .containsExactly("M1[-, -, 1, 2, -]");
    assertThat(readMessage(mapping, EventMapping.Input.MQTT, "meters", message))
        .containsExactly("line 1: id is required");
  }

  @Test
  void convertsTimestamps() throws IOException {
    for (String text :
        List.of(
            "2027-01-09T12:00:00.250Z",
            "2027-01-09t12:00:00.250999z",
            "2027-01-09 13:00:00.25+01:00",
            "2027-01-09 13:00:00.25 +0100",
            "2027-01-09T13:00:00.25+01",
            "2027-01-09T17:30:00.25+0530",
            "20270109T070000.25-0500")) {
      assertThat(readTimestamp("zone: Asia/Tokyo", '"' + text + '"'))
          .as(text)
          .isEqualTo("1799496000250");
    }
    assertThat(readTimestamp("zone: Europe/Berlin", "\"2027-01-09T13:00\""))
        .isEqualTo("1799496000000");
    assertThat(readTimestamp("unit: s", "1799496000.2509")).isEqualTo("1799496000250");
    assertThat(readTimestamp("unit: ns", "\"1799496000250000001\"")).isEqualTo("1799496000250");
  }

  @Test
  void refusesATimeThatIsNotOneInstant() throws IOException {
    assertThat(readTimestamp("", "\"2027-01-09T13:00:00\"")).contains("has no offset");
    assertThat(readTimestamp("zone: Europe/Berlin", "\"2026-10-25T02:30:00\""))
        .contains("occurs twice");
    assertThat(readTimestamp("zone: Europe/Berlin", "\"2027-03-28T02:30:00\""))
        .contains("does not occur");
    assertThat(readTimestamp("zone: UTC", "\"2027-02-30T00:00:00\"")).contains("ISO 8601");
    assertThat(readTimestamp("zone: UTC", "46396")).contains("add its unit");
    assertThat(readTimestamp("", "1e999999999")).contains("not a number in range");
  }

  @Test
  void readsCsvColumns() throws IOException {
    String fields =
        """
        fields:
          id: {column: Zähler}
          timestamp_ms: {column: Zeit, zone: UTC}
          power_w: {column: P (kW), unit: kW, scale: -2}
        """;
    String table =
        "\ufeffZeit;ZÄHLER;P (kW)\r\n1970-01-01 00:00:01;007;1,234\r\n1970-01-01 00:00:02;007;1.500\r\n";
    assertThat(readFile("decimal_separator: ','\n" + fields, EventFormat.CSV, table))
        .containsExactly(
            "007[-, -, 1000, -2468, -]",
            "line 3: power_w '1.500' is not a number in range with the separator ,");
    assertThat(readFile("decimal_separator: '.'\n" + fields, EventFormat.CSV, table))
        .contains("line 2: power_w '1,234' is not a plain number with the decimal_separator '.'");
    assertThat(readFile(fields, EventFormat.CSV, table))
        .hasSize(2)
        .allMatch(error -> error.endsWith("is ambiguous; set the mapping's decimal_separator"));
    assertThatThrownBy(() -> readFile(fields, EventFormat.CSV, "Zeit,Zähler\n"))
        .hasMessageContaining("P (kW)");
    assertThatThrownBy(() -> readFile(ENVELOPE_MAPPING, EventFormat.CSV, table))
        .hasMessageContaining("the input is CSV");
  }

  @Test
  void namesTheErrorOfAnInvalidMapping() {
    Map.of(
            "fields: {power: {pointer: /p}}", "power is not a field",
            "fields: {power_w: {pointr: /p}}", "fields.power_w.pointr is not a key",
            "fields: {power_w: {pointer: p}}", "power_w: a JSON pointer starts with /",
            "fields: {power_w: {unit: kWh}}", "power_w: unit must be W",
            "fields: {power_w: {pointer: /p, column: p}}", "give one of",
            "fields: {power_w: /p}", "fields.power_w has a value of the wrong type",
            "fields: {id: {kafka_key: true}}", "applies only to source kafka",
            "fields: {timestamp_ms: {zone: Berlin}}", "zone must be a name",
            "fields: {id: {envelope_pointer: /a}}", "needs the key records",
            "", "expected a YAML object")
        .forEach((mapping, message) ->
            assertThatThrownBy(() -> loadLayout(mapping, EventMapping.Input.FILE))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("mapping.yaml: ")
                .hasMessageContaining(message));
  }
}
