package io.tieline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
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

  /** This module has the distribution's libraries. The login precedes any connection. */
  @Test
  void theClassPathHasTheLibrariesForOauthbearer() {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers", "127.0.0.1:9092",
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", "OAUTHBEARER",
            "sasl.jaas.config",
                OAuthBearerLoginModule.class.getName()
                    + " required unsecuredLoginStringClaim_sub=\"tieline\";");
    assertThatCode(() ->
            new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())
                .close())
        .doesNotThrowAnyException();
    assertThatCode(() -> Class.forName("org.jose4j.jwt.JwtClaims")).doesNotThrowAnyException();
  }
}
