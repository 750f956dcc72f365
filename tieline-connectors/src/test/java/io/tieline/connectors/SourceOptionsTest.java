package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SourceOptionsTest {
  private static String createMqttFeedName(String broker, String clientId) throws IOException {
    return new MqttSource.Options(
            URI.create(broker), List.of("#"), clientId, "", "", MqttTls.DEFAULT)
        .createFeedName();
  }

  @Test
  void theDefaultFeedNameIdentifiesTheBrokerAndTheSession() throws IOException {
    String clientId = "c".repeat(200);
    assertThat(createMqttFeedName("mqtt://127.0.0.1", clientId))
        .hasSize(128)
        .isEqualTo(createMqttFeedName("mqtt://127.0.0.1:1883", clientId))
        .isNotEqualTo(createMqttFeedName("mqtt://127.0.0.1:1884", clientId))
        .isNotEqualTo(createMqttFeedName("mqtt://127.0.0.2", clientId))
        .isNotEqualTo(createMqttFeedName("mqtt://127.0.0.1", clientId + "d"));
  }

  @Test
  void anInvalidLoginConfigurationIsRefusedWithoutItsPassword() {
    Map<String, String> properties =
        Map.of("sasl.jaas.config", "Module required username=\"u\" password=\"a\"Suffix77\";");
    assertThatThrownBy(() -> new KafkaSource.Options("", "readings", List.of(), "g", properties))
        .hasMessageContaining("sasl.jaas.config is invalid")
        .hasMessageNotContaining("Suffix77")
        .hasNoCause();
  }

  @Test
  void noPropertyLetsTheKafkaConsumerSkipRecords() {
    KafkaSource.Options options =
        new KafkaSource.Options(
            "", "readings", List.of(), "group", Map.of("auto.offset.reset", "latest"));
    assertThat(KafkaClients.createConsumerProperties(options))
        .containsEntry("auto.offset.reset", "none");
  }
}
