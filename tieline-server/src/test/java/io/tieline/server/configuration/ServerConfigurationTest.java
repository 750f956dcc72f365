package io.tieline.server.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.runtime.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigurationTest {
  private static final String REQUIRED = "name: 010\nsite: 1.10\ndata_directory: data\n";

  @TempDir Path directory;

  private ServerConfiguration readConfiguration(String text, boolean insecure) throws IOException {
    return ServerConfiguration.read(
        Files.writeString(directory.resolve("node.yaml"), text), insecure);
  }

  @Test
  void defaultsToLoopbackAndKeepsNamesAsText() throws IOException {
    ServerConfiguration configuration =
        readConfiguration("\ufeff" + REQUIRED.replace("\n", "\r\n"), false);
    assertThat(configuration.self().host())
        .isEqualTo(MachineName.readName("127.0.0.1"))
        .isNotEmpty();
    assertThat(configuration.self().withHost(""))
        .isEqualTo(
            new NodeInfo("010", "1.10", new Endpoint("127.0.0.1", 7400), "http://127.0.0.1:7480"));
    assertThat(configuration.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(configuration.application().getName()).isEqualTo("empty");
  }

  @Test
  void aWildcardAddressNeedsInsecureAndAnAdvertisedAddress() throws IOException {
    String text = REQUIRED + "listen_address: 0.0.0.0:1\nhttp_address: 0.0.0.0:2\n";
    assertThatThrownBy(() -> readConfiguration(text, false))
        .hasMessageContaining("node.yaml:4: listen_address")
        .hasMessageContaining("--insecure");
    assertThatThrownBy(() -> readConfiguration(text, true))
        .hasMessageContaining("advertised_address");
    assertThat(readConfiguration(text + "advertised_address: node-a:1", true).self().httpUrl())
        .isEqualTo("http://node-a:2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "htp_address: x|node.yaml:4: htp_address: unknown key",
        "site: b|node.yaml:4: site: the key appears twice",
        "http_address: 8080|node.yaml:4: http_address: address must have the form host:port",
        "http_address: http://localhost:80|node.yaml:4: http_address: expected host:port",
        "http_address: 127.0.0.1:7400|is also the listen_address",
        "application: [a]|application: expected a single value",
        "application: other|node.yaml:4: application: unknown application",
        "max_history_bytes: 1GiB|max_history_bytes: expected a number of bytes",
        "dial_addresses: {a: b:1}|dial_addresses.a: address must",
        "application: [|node.yaml: invalid YAML"
      })
  void namesTheFileKeyAndCause(String line, String expectedMessage) {
    assertThatThrownBy(() -> readConfiguration(REQUIRED + line, false))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesAMissingKey() {
    assertThatThrownBy(() -> readConfiguration("name: a\nsite:\n", false))
        .hasMessageEndingWith("node.yaml:2: site: a value is required");
  }

  /** An unknown interface makes the resolution fail without a DNS query. */
  @Test
  void anUnresolvedListenNameIsNoConfigurationError() {
    assertThatThrownBy(
            () -> readConfiguration(REQUIRED + "listen_address: '[fe80::1%absent0]:1'", true))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("does not resolve");
  }
}
