package io.tieline.cli.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TopologyOutputTest {
  @Test
  void aFailedWriteKeepsTheFormerFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("topology.csv"), "former");
    assertThatThrownBy(() ->
            TopologyCommand.writeOutput(
                file,
                true,
                output -> {
                  output.write("partial");
                  throw new IOException("No space left on device");
                }))
        .hasMessageContaining("No space");
    assertThat(file).hasContent("former");
    assertThat(directory.toFile().list()).containsExactly("topology.csv");
  }

  @Test
  void aReplacementKeepsTheSymbolicLinkAndTheMode(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("topology.csv"), "former");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    Path link = Files.createSymbolicLink(directory.resolve("link.csv"), file);
    TopologyCommand.writeOutput(link, true, output -> output.write("new"));
    assertThat(link).isSymbolicLink();
    assertThat(file).hasContent("new");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-r-----"));
  }
}
