package io.tieline.server.rule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.api.ActorAddress;
import io.tieline.engine.rule.book.Restoration;
import io.tieline.engine.rule.book.Rule;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RuleFileTest {
  private static final String VALID =
      "rules:\n  - name: a\n    view: region/R1\n    shed_above: 100\n    restore_below: 80\n    hold_ms: 0\n";

  @TempDir Path directory;

  @Test
  void defaultsToShadowMode() throws IOException {
    assertThat(readRules("\uFEFF" + VALID.replace("\n", "\r\n")))
        .containsExactly(
            new Rule(
                "a",
                new ActorAddress("region", "R1"),
                "power_w",
                100,
                80,
                0,
                false,
                "",
                5_000,
                50,
                6_000,
                "",
                false,
                900_000,
                30_000,
                Restoration.createDefault(0),
                "",
                null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "100|100 kW|:4: rules[0].shed_above: expected an integer",
        "name: a|name: ..|:2: rules[0].name: must not be",
        "80|100|:5: rules[0].restore_below: must be less than shed_above",
        "hold_ms: 0|hold: 10|:6: rules[0].hold: unknown key",
        "hold_ms: 0|mode: armed|hold_ms: a value is required",
        "hold_ms: 0|shed_below: 5|:6: rules[0].shed_below: a rule has shed_above or shed_below",
        "hold_ms: 0|mode: on|expected shadow or armed"
      })
  void namesTheCause(String original, String replacement, String message) {
    assertThatThrownBy(() -> readRules(VALID.replace(original, replacement)))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "https|max_clock_lag_ms: 60|rules[0].max_clock_lag_ms: expected at least 6000 ms",
        "https|below: region/R1|rules[0].below: requires a view such as transformer/*",
        "https|restore: never|rules[0].restore: expected automatic or manual",
        "https|min_shed_ms: -1|rules[0].min_shed_ms: expected 0 to",
        "https|webhook_secret_file: key|key is not a readable file",
        "https|webhook_secret_file: rules.yaml|rules.yaml must have one line of 16 to 256",
        "https|max_held_percent: 101|rules[0].max_held_percent: expected an integer from 0 to 100",
        "http|webhook_ca_file: ca.pem|rules[0].webhook_ca_file: requires a webhook with an https URL",
        "https|webhook_ca_file: ca.pem|ca.pem is not a readable file",
        "https|webhook_ca_file: rules.yaml|rules.yaml is not a PEM certificate"
      })
  void validatesOptionalKeys(String scheme, String line, String message) {
    assertThatThrownBy(
            () -> readRules(VALID + "    webhook: " + scheme + "://host/\n    " + line + "\n"))
        .hasMessageContaining(message);
  }

  @Test
  void readsASecretFileWithAByteOrderMark() throws IOException {
    String text = VALID + "    webhook: https://host/\n    webhook_secret_file: key\n";
    Files.writeString(directory.resolve("key"), "0123456789abcdef");
    var expected = readRules(text);
    Files.writeString(directory.resolve("key"), "\uFEFF0123456789abcdef\r\n");
    assertThat(readRules(text)).isEqualTo(expected);
  }

  @Test
  void omitsAnInvalidWebhookUrlFromTheMessage() {
    assertThatThrownBy(() -> readRules(VALID + "    webhook: http://host/secret key\n"))
        .hasMessageContaining(":7: rules[0].webhook: expected an http")
        .hasMessageNotContaining("secret");
  }

  @Test
  void namesAnEncodingOtherThanUtf8() throws IOException {
    Path file = Files.writeString(directory.resolve("rules.yaml"), VALID, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> RuleFile.read(file)).hasMessage(file + ": the file is not UTF-8 text");
  }

  private List<Rule> readRules(String text) throws IOException {
    return RuleFile.read(Files.writeString(directory.resolve("rules.yaml"), text));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'http://host/secret",
        "http://host/secret: x",
        "http://host:99999/secret",
        "http://host:0/secret"
      })
  void refusesAWebhookLineWithoutRepeatingIt(String text) {
    assertThatThrownBy(() -> readRules(VALID + "    webhook: " + text + "\n"))
        .message()
        .containsAnyOf("line 7", ":7:")
        .doesNotContain("secret");
  }
}
