package io.tieline.connectors.sink;

import io.tieline.api.ActorAddress;
import io.tieline.client.Subscription;
import io.tieline.client.TielineClient;
import io.tieline.formats.ViewJson;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.transport.NettyLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the newest copy of each view to a compacted topic.
 *
 * <p>A record is a lease: it states when its status ends, so it cannot look current after the sink
 * or a broker has stopped. Each view has at most one unacknowledged record, so a slow broker causes
 * more conflation and no queue.
 */
public final class KafkaViewSink implements Sink {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaViewSink.class);
  private static final long SCAN_INTERVAL_MS = 50;

  /** A lease is renewed this long before its end, which leaves time for the delivery. */
  private static final long RENEWAL_MARGIN_MS = 400;

  /** A pinned view that changes is written up to this many times per interval. */
  private static final int PINNED_WRITES_PER_INTERVAL = 5;

  /** A stale view that does not change is written once in this many intervals. */
  private static final int INTERVALS_PER_STALE_WRITE = 10;

  private static final Map<String, String> TOPIC_SETTINGS =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.CLEANUP_POLICY_COMPACT,
          TopicConfig.SEGMENT_MS_CONFIG,
          "60000");

  /** The last record of one view. Its times are on the monotonic clock. */
  private static final class Lease {
    long version;
    @Nullable ViewStatus status;
    long writeMs;
    long endMs;
    volatile boolean unacknowledged;
  }

  private final KafkaTarget target;
  private final String topic;
  private final long intervalMs;
  private final ViewMirror mirror;
  private final Map<ActorAddress, Lease> leases = new HashMap<>();
  private final JsonRecordEncoder encoder = new JsonRecordEncoder();
  private volatile @Nullable Exception failure;

  /** Empty {@code types} select all view types. */
  public KafkaViewSink(
      TielineClient client, KafkaTarget target, String topic, List<String> types, long intervalMs) {
    this.target = target;
    this.topic = topic;
    this.intervalMs = intervalMs;
    mirror = new ViewMirror(client, types);
  }

  @Override
  public void run() throws IOException, InterruptedException {
    target.createTopicIfMissing(topic, TOPIC_SETTINGS);
    Producer<String, byte[]> producer = target.createProducer();
    Thread keyReader =
        Thread.ofPlatform().name("tieline-sink-keys").daemon().start(this::addTopicKeys);
    LOGGER.info("writing the views of {} to the topic {}", mirror.getTypes(), topic);
    try {
      long nextRefreshMs = readClockMs();
      while (failure == null) {
        if (readClockMs() >= nextRefreshMs) {
          nextRefreshMs = readClockMs() + ViewMirror.REFRESH_INTERVAL_MS;
          for (ActorAddress removed : mirror.refreshViews().removedViews()) {
            leases.remove(removed);
            sendRecord(producer, removed, null, new Lease());
          }
        }
        mirror.getSubscriptions().forEach(subscription -> writeIfDue(producer, subscription));
        Thread.sleep(SCAN_INTERVAL_MS);
      }
      throw target.createFailure("write", topic, failure);
    } finally {
      keyReader.interrupt();
      producer.close(Duration.ZERO);
    }
  }

  /** Finds the views that were removed while no sink ran, so that they get their tombstones. */
  private void addTopicKeys() {
    Set<String> keys = new HashSet<>();
    try {
      target.readTopic(
          topic,
          record -> {
            if (record.value() == null) {
              keys.remove(record.key());
            } else if (record.key() != null) {
              keys.add(record.key());
            }
          });
      keys.stream()
          .map(key -> key.split("/", 2))
          .filter(parts -> parts.length == 2 && !parts[1].isEmpty())
          .forEach(parts -> mirror.addView(new ActorAddress(parts[0], parts[1])));
    } catch (InterruptException exception) {
      // The sink has stopped.
    } catch (KafkaException | IllegalStateException exception) {
      LOGGER.warn(
          "cannot read the topic {}, so a view that was removed earlier keeps its expired record: {}",
          topic,
          exception.getMessage());
    }
  }

  private void writeIfDue(Producer<String, byte[]> producer, Subscription subscription) {
    ViewSnapshot snapshot = subscription.getSnapshot();
    if (snapshot == null) {
      return;
    }
    Lease lease = leases.computeIfAbsent(subscription.getAddress(), address -> new Lease());
    if (lease.unacknowledged) {
      return;
    }
    // The wall clock is read first, so a pause between the two reads can only shorten the lease.
    long unixMs = System.currentTimeMillis();
    long nowNs = NettyLoop.readClockNs();
    long nowMs = TimeUnit.NANOSECONDS.toMillis(nowNs);
    Freshness freshness = snapshot.getFreshness(nowNs, unixMs);
    if (freshness.status() == lease.status && !isDue(lease, snapshot, nowMs)) {
      return;
    }
    long durationMs = snapshot.getStaleAfterMs() - getDecidingAgeMs(freshness) + intervalMs;
    long freshUntilUnixMs = freshness.status() == ViewStatus.STALE ? 0 : unixMs + durationMs;
    lease.version = snapshot.getVersion();
    lease.status = freshness.status();
    lease.writeMs = nowMs;
    lease.endMs = nowMs + durationMs;
    byte[] value =
        encoder.encodeObject(json -> {
          ViewJson.writeMembers(json, snapshot.getAddress(), snapshot, freshness, Map.of());
          json.writeNumberProperty("unix_ms", unixMs)
              .writeNumberProperty("fresh_until_unix_ms", freshUntilUnixMs);
        });
    sendRecord(producer, snapshot.getAddress(), value, lease);
  }

  private boolean isDue(Lease lease, ViewSnapshot snapshot, long nowMs) {
    long elapsedMs = nowMs - lease.writeMs;
    boolean changed = snapshot.getVersion() != lease.version;
    if (changed && snapshot.getSchema().pinned()) {
      return elapsedMs >= intervalMs / PINNED_WRITES_PER_INTERVAL;
    }
    if (lease.status == ViewStatus.STALE) {
      return elapsedMs >= (changed ? intervalMs : INTERVALS_PER_STALE_WRITE * intervalMs);
    }
    return elapsedMs >= intervalMs
        || (elapsedMs >= intervalMs / 2 && nowMs >= lease.endMs - RENEWAL_MARGIN_MS);
  }

  /** A fresh view turns degraded when its feeds' proof expires. */
  private static long getDecidingAgeMs(Freshness freshness) {
    return freshness.status() == ViewStatus.FRESH
        ? Math.max(freshness.ageMs(), freshness.feedAgeMs())
        : freshness.ageMs();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the result.
  private void sendRecord(
      Producer<String, byte[]> producer, ActorAddress view, byte @Nullable [] value, Lease lease) {
    lease.unacknowledged = true;
    producer.send(
        new ProducerRecord<>(topic, view.toString(), value),
        (metadata, exception) -> {
          if (exception != null) {
            failure = exception;
          }
          lease.unacknowledged = false;
        });
  }

  private static long readClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(NettyLoop.readClockNs());
  }
}
