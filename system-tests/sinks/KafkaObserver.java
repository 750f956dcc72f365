import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Consumes both topics. It prints "event ID" for each event, and "count N" ten times a second: the
 * number of transformers whose newest record has not expired.
 */
public final class KafkaObserver {
  private static final String EXPIRY_KEY = "\"fresh_until_unix_ms\":";

  public static void main(String[] arguments) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", arguments[0], "auto.offset.reset", "earliest", "allow.auto.create.topics", false, "max.poll.records", 10_000);
    Map<String, Long> expiriesMs = new HashMap<>();
    try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("views", 0), new TopicPartition("events", 0)));
      for (long nextReportMs = 0; ; ) {
        for (var record : consumer.poll(Duration.ofMillis(20))) {
          String value = record.value();
          if (record.topic().equals("events")) {
            System.out.println("event " + value.split("\"", 5)[3]);
          } else if (record.key().startsWith("transformer/")) {
            int start = value.lastIndexOf(EXPIRY_KEY) + EXPIRY_KEY.length();
            expiriesMs.put(record.key(), Long.parseLong(value, start, value.length() - 1, 10));
          }
        }
        long nowMs = System.currentTimeMillis();
        if (nowMs >= nextReportMs) {
          nextReportMs = nowMs + 100;
          System.out.println("count " + expiriesMs.values().stream().filter(expiryMs -> expiryMs > nowMs).count());
        }
      }
    }
  }
}
