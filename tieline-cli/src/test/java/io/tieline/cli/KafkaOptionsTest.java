package io.tieline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class KafkaOptionsTest {
  @Test
  void keepsTheFirstSettingAfterAByteOrderMark(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("kafka.properties"), "\uFEFFsecurity.protocol=SSL\r\n");
    KafkaOptions options =
        CommandLine.populateCommand(
            new KafkaOptions(), "--bootstrap-servers=127.0.0.1:9092", "--kafka-config=" + file);
    assertThat(options.readProperties()).isEqualTo(Map.of("security.protocol", "SSL"));
  }
}
