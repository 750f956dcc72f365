package io.tieline.cli.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.cli.Main;
import io.tieline.cli.http.TestCluster;
import io.tieline.cli.http.TestCluster.CommandResult;
import io.tieline.devtools.local.LocalCluster;
import io.tieline.devtools.local.LocalClusterOptions;
import io.tieline.grid.GridApplication;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.issue.KnownIssue;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs commands on files as other programs write them, and on an output that fails. */
class IngestFilesTest {
  private static final String READING = "{\"meter_id\":\"M1\",\"timestamp_ms\":1,\"power_w\":5}";
  private static final String ENVELOPE = "{\"note\":\"\\\"{\",\"rows\":[" + READING + "]}";
  private static final String ENVELOPE_MAPPING = "records: /rows";
  private static final String HEADER = "meter_id,timestamp_ms,power_w";
  private static LocalCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws Exception {
    cluster =
        LocalCluster.start(
            clusterDirectory.resolve("cluster"),
            LocalClusterOptions.create(GridApplication.NAME, List.of("a"))
                .withNodesPerSite(1)
                .withEmulatedInSite(false),
            GridGraph.build(
                new Topology(
                    List.of(new Transformer("T1", "S1", "R1", "a", 0, List.of("M1", "M2"))))));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String formatUrlOption() throws IOException {
    return "--url=" + cluster.getNodes().getFirst().httpUrl();
  }

  private CommandResult ingestText(String text, String mapping) throws IOException {
    return ingestFile(Files.writeString(directory.resolve("readings"), text), mapping);
  }

  private CommandResult ingestFile(Path file, String mapping) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("ingest", file.toString(), formatUrlOption(), "--json"));
    if (!mapping.isEmpty()) {
      arguments.add("--mapping=" + Files.writeString(directory.resolve("mapping.yaml"), mapping));
    }
    return TestCluster.runCommand(arguments.toArray(String[]::new));
  }

  private static void assertCounts(CommandResult result, int storedCount, int rejectedCount) {
    assertThat(result.exitCode()).as(result.errors()).isEqualTo(Math.min(1, rejectedCount));
    JsonNode counts = result.parseLastLine();
    assertThat(counts.get("saved_count").asInt() + counts.get("duplicate_count").asInt())
        .as(result.errors())
        .isEqualTo(storedCount);
    assertThat(counts.get("rejected_count").asInt()).isEqualTo(rejectedCount);
  }

  @Test
  void anInvalidLineOfEnvelopesAffectsNoOther() throws IOException {
    for (String invalid : List.of(ENVELOPE.replace("5", "NaN"), "{\"rows\":[", "{\"ro")) {
      for (int index = 0; index < 3; index++) {
        List<String> lines = new ArrayList<>(List.of(ENVELOPE, ENVELOPE, ENVELOPE));
        lines.add(index, invalid);
        assertCounts(ingestText(String.join("\r\n", lines), ENVELOPE_MAPPING), 3, 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\ufeff\n{\n  \"rows\": [#]\n}\n{\n  \"rows\": [#]\n}",
        "{\"rows\":[\n#,\n#\n]}",
        "{\"rows\":[\n#\n,#]}",
        "{\"rows\":[#\n,#]}",
        "{\"rows\":[#]}{\"rows\":[#]}",
        "[\n{\"rows\":[#,#]}]"
      })
  void readsEnvelopesThatAreNotOnePerLine(String template) throws IOException {
    assertCounts(ingestText(template.replace("#", READING), ENVELOPE_MAPPING), 2, 0);
  }

  @Test
  void namesTheCauseOfARefusal() throws IOException {
    assertThat(ingestText("\n", ENVELOPE_MAPPING).errors()).contains("the input is empty");
    assertThat(ingestText(READING.replace(",", ",\n  "), "").errors()).contains("JSON Lines");
    Path file = directory.resolve("readings.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(ENVELOPE.getBytes(StandardCharsets.UTF_8));
    }
    assertThat(ingestFile(file, "").errors()).contains("gzip");
    assertThat(ingestFile(file, ENVELOPE_MAPPING).errors()).contains("gzip");
  }

  @Test
  void readsATableWhoseTitleStartsWithABracket() throws IOException {
    assertCounts(ingestText("[Export]\n" + HEADER + "\nM1,1,5\n", ""), 1, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{}"})
  void withholdsALastValueThatMayBeTruncated(String mapping) throws IOException {
    for (String title : List.of("", "Export\n")) {
      CommandResult result = ingestText(title + HEADER + "\nM1,1,5\nM1,2,15", mapping);
      assertCounts(result, 1, 1);
      assertThat(result.errors()).contains("the last line has no line break");
    }
    assertCounts(ingestText(HEADER + "\nM1,1,5\r", mapping), 1, 0);
    assertCounts(ingestText(HEADER + "\nM1,1,\"5\"", mapping), 1, 0);
    assertCounts(ingestText(HEADER + ",note\nM1,1,5,che", mapping), 1, 0);
  }

  @Test
  void namesAPointerThatMatchedNoKey() throws IOException {
    assertThat(ingestText(READING, "fields: {voltage_mv: {pointer: /volts}}").errors())
        .contains("no record has a key that the mapping gives for voltage_mv");
  }

  private int countRejectionsWithKey(String key) throws IOException {
    CommandResult result =
        ingestText(
            READING.replace("}", ",\"" + key + "\":230}"),
            "fields: {voltage_mv: {pointer: /volts, unit: V}}");
    return result.parseLastLine().get("rejected_count").asInt();
  }

  @Test
  void aMisspelledPointerOfAnOptionalFieldSavesNoReading() throws IOException {
    assertThat(countRejectionsWithKey("Volts")).isOne();
  }

  @Test
  void aPointerOfAnOptionalFieldThatResemblesNoKeySavesNoReading() throws IOException {
    int rejectedCount = countRejectionsWithKey("u");
    KnownIssue.expectFailure(
        "rejected readings", () -> assertThat(rejectedCount).as("rejected readings").isOne());
  }

  @ParameterizedTest
  @ValueSource(strings = {"readings meter/M2", "events --follow --from 1h"})
  @Timeout(30)
  void aFailedWriteToStandardOutputEndsTheCommandWithAnError(String arguments) throws IOException {
    long nowMs = System.currentTimeMillis();
    assertCounts(ingestText(HEADER + ",voltage_mv\nM2,%d,0,0\n".formatted(nowMs), ""), 1, 0);
    OutputStream closedOutput = OutputStream.nullOutputStream();
    closedOutput.close();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(closedOutput, true, StandardCharsets.UTF_8))
            .setErr(new PrintWriter(errors))
            .execute((arguments + " " + formatUrlOption()).split(" ", -1));
    assertThat(exitCode).isOne();
    assertThat(errors.toString()).contains("cannot write to standard output");
  }
}
