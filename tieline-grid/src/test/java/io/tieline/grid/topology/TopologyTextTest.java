package io.tieline.grid.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tieline.api.Graph;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Topology files as spreadsheets and other systems write them. */
class TopologyTextTest {
  private static final String HEADER =
      "meter_id,transformer_id,substation_id,region_id,site,critical\n";

  @TempDir Path directory;

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("grid.csv"), text);
  }

  @Test
  void exportsNoFormulaAndReadsTheSameIdsBack() throws IOException {
    List<String> meterIds = List.of("+4930123", "'=1", "''-1", "'t Hof", "'", "M-1");
    Topology topology =
        new Topology(List.of(new Transformer("=T1+Q2", "-K1", "@R1", "+a", 0, meterIds)));
    StringWriter output = new StringWriter();
    TopologyWriter.write(topology, output);
    assertThat(output.toString())
        .doesNotContainPattern("(?m)(^|,)\"?[=+@-]")
        .contains("\n't Hof,", "\nM-1,");
    assertThat(TopologyReader.read(writeFile(output.toString()), List.of("+a")))
        .isEqualTo(topology);
  }

  @ParameterizedTest
  @CsvSource({"yes,no,true", "no,yes,true", "no,no,false"})
  void anyRowMakesATransformerCritical(String first, String second, boolean expected)
      throws IOException {
    Graph graph =
        GridGraph.build(
            new Topology(List.of(new Transformer("T1", "S1", "R1", "a", 0, List.of("m1")))));
    Path file = writeFile(HEADER + "m1,T1,S1,R1,a,%s\nm2,T1,S1,R1,a,%s\n".formatted(first, second));
    assertThat(TopologyReader.read(file, List.of()).transformers())
        .map(Transformer::critical)
        .containsExactly(expected);
    Graph changed = MeterChanges.read(file, List.of(), Map.of()).applyTo(graph);
    assertThat(GridGraph.extractTopology(changed).transformers())
        .map(Transformer::critical)
        .containsExactly(expected);
  }

  @Test
  void namesTheCodePointsOfIdsThatLookTheSame() throws IOException {
    Path file = writeFile(HEADER + "m1,T1,S\u00fcd,R1,\u00e4,\nm2,T1,Su\u0308d,R1,\u00e4,\n");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TopologyReader.read(file, List.of()))
        .withMessageContainingAll("line 3", "Su<U+0308>d");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MeterChanges.read(file, List.of(), Map.of()))
        .withMessageContainingAll("line 3", "Su<U+0308>d");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TopologyReader.read(file, List.of("a\u0308")))
        .withMessageContainingAll("line 2", "a<U+0308>");
  }

  @Test
  void namesCompressionAsTheCause() throws IOException {
    Path file = directory.resolve("grid.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(HEADER.getBytes(StandardCharsets.UTF_8));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TopologyReader.read(file, List.of()))
        .withMessageContaining("gzip");
  }

  @Test
  void readsAHeaderThatIsWrittenAsAComment() throws IOException {
    Path file = writeFile("# " + HEADER + "m1,T1,S1,R1,a,\n");
    assertThat(TopologyReader.read(file, List.of()).transformers()).hasSize(1);
  }
}
