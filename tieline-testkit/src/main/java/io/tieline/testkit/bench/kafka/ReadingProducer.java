package io.tieline.testkit.bench.kafka;

import io.tieline.grid.topology.Transformer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Produces one JSON reading per record, for each of its meters in turn, on a fixed schedule. */
final class ReadingProducer implements AutoCloseable {
  private static final long TICK_NS = 2_000_000;

  /** What a region's view must show in the end. */
  static final class Totals {
    long readingCount;
    long powerW;
  }

  private record Meter(String id, String regionId) {}

  private final String topic;
  private final List<Meter> meters = new ArrayList<>();
  private final double readingsPerSecond;
  private final boolean numbered;
  private final KafkaProducer<byte[], byte[]> producer;
  private final Thread thread;
  private volatile long sentCount;
  private volatile boolean stopped;

  ReadingProducer(
      String address,
      String topic,
      List<Transformer> transformers,
      double meterReadingsPerSecond,
      boolean numbered) {
    this.topic = topic;
    this.numbered = numbered;
    transformers.forEach(transformer ->
        transformer.meterIds().forEach(id -> meters.add(new Meter(id, transformer.regionId()))));
    Collections.shuffle(meters, new Random(1));
    readingsPerSecond = meterReadingsPerSecond * meters.size();
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", address, "linger.ms", 10, "batch.size", 256 << 10),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    thread = Thread.ofPlatform().name("producer-" + topic).daemon().start(this::sendReadings);
  }

  private static long computePowerW(int meterIndex, long cycle) {
    return Math.floorMod(meterIndex * 7_919L + cycle * 104_729L, 3_000);
  }

  /** A record that is lost shows in the final counts. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendReadings() {
    long startNs = System.nanoTime();
    long startUnixMs = System.currentTimeMillis();
    StringBuilder text = new StringBuilder();
    for (long index = 0; !stopped; LockSupport.parkNanos(TICK_NS)) {
      long dueCount = (long) ((System.nanoTime() - startNs) * readingsPerSecond / 1e9);
      for (; index < dueCount; index++) {
        int meterIndex = (int) (index % meters.size());
        long cycle = index / meters.size();
        text.setLength(0);
        text.append("{\"meter_id\":\"").append(meters.get(meterIndex).id()).append('"');
        if (numbered) {
          text.append(",\"sequence\":").append(cycle + 1);
        }
        text.append(",\"timestamp_ms\":")
            .append(startUnixMs + (long) (index * 1e3 / readingsPerSecond))
            .append(",\"power_w\":")
            .append(computePowerW(meterIndex, cycle))
            .append(",\"voltage_mv\":")
            .append(228_000 + index % 4_001)
            .append('}');
        producer.send(
            new ProducerRecord<>(
                topic,
                meterIndex % KafkaBroker.PARTITION_COUNT,
                null,
                text.toString().getBytes(StandardCharsets.UTF_8)));
      }
      sentCount = index;
    }
  }

  /** Stops producing, and adds what was sent to {@code totals}, by region id. */
  void finishSending(Map<String, Totals> totals) throws InterruptedException {
    stopped = true;
    thread.join();
    producer.flush();
    for (int index = 0; index < meters.size(); index++) {
      long readingCount = Math.ceilDiv(sentCount - index, meters.size());
      Totals region = totals.computeIfAbsent(meters.get(index).regionId(), id -> new Totals());
      region.readingCount += readingCount;
      region.powerW += readingCount == 0 ? 0 : computePowerW(index, readingCount - 1);
    }
  }

  @Override
  public void close() {
    stopped = true;
    producer.close(Duration.ZERO);
  }
}
