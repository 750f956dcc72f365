package io.tieline.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The wall clock steps back while a broker that has accepted the connection does not answer. */
final class KafkaClientsTest {
  /** Below the timeouts of the Kafka clients. */
  private static final int TIMEOUT_MS = 12_000;

  private final AtomicLong clockOffsetMs = new AtomicLong();
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final ServerSocket broker = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final KafkaSource.Options options =
      new KafkaSource.Options(
          "127.0.0.1:" + broker.getLocalPort(), "readings", List.of(), "group", Map.of());

  KafkaClientsTest() throws IOException {
    broker.setSoTimeout(5 * TIMEOUT_MS);
  }

  @AfterEach
  void stopBroker() throws IOException {
    executor.shutdownNow();
    broker.close();
  }

  private long readWallClock() {
    return System.currentTimeMillis() + clockOffsetMs.get();
  }

  @Test
  void describesTheTopicWithANewClient() throws IOException {
    Future<?> call =
        executor.submit(() -> KafkaClients.describeTopic(options, this::readWallClock));
    try (Socket _ = broker.accept()) {
      clockOffsetMs.set(-3_600_000);
      broker.setSoTimeout(TIMEOUT_MS);
      try (Socket _ = broker.accept()) {
        assertThat(call).isNotDone();
      }
    }
  }

  @Test
  void stopsWaitingForTheOffsetsOfAGroup() throws IOException {
    Set<TopicPartition> partitions = Set.of(new TopicPartition("readings", 0));
    Future<?> call =
        executor.submit(() ->
            KafkaClients.readGroupOffsets(
                options, "origin", partitions, Duration.ofHours(1), this::readWallClock));
    try (Socket _ = broker.accept()) {
      clockOffsetMs.set(-3_600_000);
      assertThatThrownBy(() -> call.get(TIMEOUT_MS, TimeUnit.MILLISECONDS))
          .hasCauseInstanceOf(WakeupException.class);
    }
  }
}
