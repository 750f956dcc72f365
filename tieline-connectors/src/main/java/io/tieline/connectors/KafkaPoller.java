package io.tieline.connectors;

import io.tieline.protocol.ingest.SourceReport.Warning;
import java.time.Duration;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Polls a consumer, and moves it past corrupt batches, which would stop every partition. */
final class KafkaPoller {
  /** The client has no exception type for a corrupt batch, and names its partition only here. */
  private static final Pattern CORRUPTION_MESSAGE =
      Pattern.compile(
          "(?:Record(?: batch)? for partition|Encountered corrupt message when fetching offset \\d+ for topic-partition) (\\S+)");

  private KafkaPoller() {}

  /** Skips one offset per call, because the corrupt batch's length is unknown. */
  static ConsumerRecords<byte[], byte[]> pollRecords(
      Consumer<byte[], byte[]> consumer,
      Duration timeout,
      MessageSink sink,
      ObjLongConsumer<TopicPartition> skipListener) {
    try {
      return consumer.poll(timeout);
    } catch (KafkaException exception) {
      TopicPartition partition =
          consumer.assignment().stream()
              .filter(assigned -> reportsCorruption(exception, assigned))
              .findFirst()
              .orElseThrow(() -> exception);
      long offset = consumer.position(partition);
      skipListener.accept(partition, offset);
      sink.statistics.recordWarning(
          Warning.CORRUPT_RECORD,
          1,
          () ->
              "skipping %s offset %d, because its batch is corrupt; each later start of the source tries it again, so restart it after repairing the broker"
                  .formatted(partition, offset));
      consumer.seek(partition, offset + 1);
      return ConsumerRecords.empty();
    }
  }

  private static boolean reportsCorruption(Throwable failure, TopicPartition partition) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      Matcher matcher = CORRUPTION_MESSAGE.matcher(String.valueOf(cause.getMessage()));
      if (matcher.lookingAt() && matcher.group(1).equals(partition.toString())) {
        return true;
      }
    }
    return false;
  }
}
