package io.tieline.grid.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tieline.api.Graph;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyReaderTest {
  private static final String HEADER =
      "meter_id,transformer_id,substation_id,region_id,site,rating_kva\n";

  @TempDir Path directory;

  private Topology readText(String text) throws IOException {
    return TopologyReader.read(
        Files.writeString(directory.resolve("grid.csv"), text), List.of("a", "b", "x@y"));
  }

  @Test
  void reportIntervalsSurviveAnExportAndFollowAMovedMeter() throws IOException {
    String header = "meter_id,transformer_id,substation_id,region_id,site,Report interval (s)\n";
    Topology topology = readText(header + "m1,T1,S1,R1,a,900\nm2,T1,S1,R1,a,\nm3,T2,S1,R1,a,60\n");
    Graph graph = GridGraph.build(topology);
    StringWriter output = new StringWriter();
    TopologyWriter.write(GridGraph.extractTopology(graph), output);
    assertThat(readText(output.toString())).isEqualTo(topology);

    assertThat(applyChanges(graph, "m1,T2,\n", true))
        .containsExactly(Map.of(), Map.of("m1", 900, "m3", 60));
    assertThat(applyChanges(graph, "m2,T1,15\nm3,T2,0\n", false))
        .containsExactly(Map.of("m1", 900, "m2", 15), Map.of());
    for (String text : List.of("-1", "86401", "15 min")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> readText(header + "m1,T1,S1,R1,a," + text + "\n"))
          .withMessageContaining("line 2: report_interval_s");
    }
  }

  private List<Map<String, Integer>> applyChanges(Graph graph, String rows, boolean keepsViews)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("changes.csv"), "meter_id,transformer_id,report_interval_s\n" + rows);
    MeterChanges changes = MeterChanges.read(file, List.of("a"), Map.of());
    assertThat(changes.keepsViews(graph)).isEqualTo(keepsViews);
    return GridGraph.extractTopology(changes.applyTo(graph)).transformers().stream()
        .map(Transformer::reportIntervalsS)
        .toList();
  }

  @Test
  void readsAndWritesCriticalTransformers() throws IOException {
    String header = "meter_id,transformer_id,substation_id,region_id,site,critical\n";
    Topology topology = readText(header + "m1,T1,S1,R1,a,\nm2,T1,S1,R1,a,Yes\nm3,T2,S1,R1,a,0\n");
    assertThat(topology.transformers()).map(Transformer::critical).containsExactly(true, false);
    StringWriter output = new StringWriter();
    TopologyWriter.write(GridGraph.extractTopology(GridGraph.build(topology)), output);
    assertThat(readText(output.toString())).isEqualTo(topology);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(header + "m1,T1,S1,R1,a,hospital\n"))
        .withMessageContaining("line 2: critical");
  }

  @Test
  void readsSpreadsheetExportLikeCleanFile() throws IOException {
    Topology clean = readText(HEADER + "m1,T1,S1,R1,a,37.5\nM1,T2,S1,R1,b,\nm/3,T1,S1,R1,a,37.5\n");
    assertThat(clean.transformers())
        .containsExactly(
            new Transformer("T1", "S1", "R1", "a", 37_500, List.of("m1", "m/3")),
            new Transformer("T2", "S1", "R1", "b", 0, List.of("M1")));
    assertThat(
            readText(
                "\ufeffSITE;Note;Rating_kVA;Region_ID;Substation_ID;Transformer_ID;Meter_ID\r\n"
                    + "a;\"x;y\";;R1;S1;T1;m1\r\n;;;;;;\r\nb;;;R1;S1;T2;M1\r\n\r\na;;37,50;R1;S1;T1;m/3\r\n"))
        .isEqualTo(clean);
  }

  @ParameterizedTest
  @CsvSource({"T1,T\u200b1", "T1,\u04221", "T 1,T\u00a01", "T-1,T\u20131", "\u00e9,e\u0301"})
  void refusesIdsThatOnlyLookAlike(String firstId, String secondId) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> readText(HEADER + "m1,%s,S1,R1,a,\nm2,%s,S1,R1,a,".formatted(firstId, secondId)))
        .withMessageContaining("transformer_id has the ids")
        .withMessageContaining("<U+");
  }

  @Test
  void refusesLongNumericIdsOnlyIfAllAreRounded() throws IOException {
    String rounded = HEADER + "m1,871687120052440000,S1,R1,a,\nm2,871687120052441000,S1,R1,a,\n";
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(rounded))
        .withMessageContaining("only zeros after digit 15");
    assertThat(readText(rounded + "m3,871687120052441017,S1,R1,a,").transformers()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          m1,T2,S1,R1,a,100   | meter 'm1' is repeated; it is also on line 2
          m2,T1,S2,R1,a,100   | transformer 'T1' has two substations: 'S2' here and 'S1' on line 2
          m2,T1,S1,R1,b,100   | transformer 'T1' has two sites: 'b' here and 'a' on line 2
          m2,T2,S1,R2,a,100   | substation 'S1' has two regions: 'R2' here and 'R1' on line 2
          m2,T1,S1,R1,a,160   | transformer 'T1' has two ratings: '160' here and '100' on line 2
          m2,T2,S1,R1,c,100   | unknown site 'c'
          m2,T2,S1,R1,x@y,100 | site 'x@y' contains '@'
          m2,,S1,R1,a,100     | transformer_id is empty
          m2,*,S1,R1,a,100    | transformer_id is '*', which in rules stands for all views
          m2,T2,S1,R1,a,-1    | rating_kva '-1' is outside the range
          m2,T2,S1,R1,a,1.000 | rating_kva '1.000' is ambiguous
          m2,1.23456E+13,S1,R1,a, | transformer_id '1.23456E+13' is a rounded number
          m2,T2,2-Jan,R1,a,   | substation_id '2-Jan' is a date
          m2,#N/A,S1,R1,a,    | transformer_id '#N/A' is an error value
          m2,T2,S1            | the row has 3 cells
          """)
  void namesLineAndCause(String row, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(HEADER + "m1,T1,S1,R1,a,100\n\n" + row))
        .withMessageContaining("line 4: " + expectedMessage);
  }

  @Test
  void limitsIdsInBytes() throws IOException {
    assertThat(readText(HEADER + "é".repeat(64) + ",T1,S1,R1,a,").countMeters()).isEqualTo(1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(HEADER + "é".repeat(65) + ",T1,S1,R1,a,"))
        .withMessageContaining("longer than 128 bytes");
  }

  @Test
  void rejectsFileWithoutMeters() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readText(HEADER))
        .withMessageContaining("no meters");
  }

  @Test
  void readsWrittenTopology() throws IOException {
    Topology topology =
        new Topology(
            List.of(
                new Transformer("T,1", "S\"1", "R;1", "a", 1_234, List.of("#m1", "m 2")),
                new Transformer("T2", "S2", "R2", "b", 100_000, List.of("m3"))));
    Path file = directory.resolve("written.csv");
    TopologyWriter.write(topology, Files.newBufferedWriter(file));
    assertThat(TopologyReader.read(file, List.of())).isEqualTo(topology);
  }
}
