package io.tieline.connectors;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.tieline.client.EventWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Measures a session's lag, which MQTT does not report. The source publishes marks to a topic of
 * its own, and each returns through the session's queue, behind every earlier message.
 *
 * <p>A message is current if it follows a recent mark. Any other was part of a backlog, from which
 * the broker may have dropped newer messages without notice. After a backlog the feed therefore
 * stays behind until every earlier current value has been replaced or is silent.
 */
final class MqttMarks {
  private static final String TOPIC_PREFIX = "tieline/marks/";
  private static final long MARK_INTERVAL_NS = 100_000_000L;
  private static final long LOST_MARK_INTERVAL_NS = 500_000_000L;
  private static final int RANDOM_BIT_COUNT = 20;

  private final MessageSink sink;
  private final String clientId;
  private final long staleAfterNs;
  private final long silentAfterNs;

  /** Tells this process's marks from those of others. A later process has a higher id. */
  private final long processId =
      System.currentTimeMillis() << RANDOM_BIT_COUNT
          | ThreadLocalRandom.current().nextInt(1 << RANDOM_BIT_COUNT);

  private final AtomicInteger connectionCount = new AtomicInteger();
  private volatile long connectedMark;
  private volatile boolean retainAvailable;
  private volatile boolean newSession;
  private long publishedMark = EventWriter.createFeedMark();
  private long receivedMark = publishedMark;

  /** An earlier process may have written current events until this one started. */
  private long lastCurrentMark = publishedMark;

  private long minFeedMark = publishedMark;

  MqttMarks(MessageSink sink, String clientId) {
    this.sink = sink;
    this.clientId = clientId;
    staleAfterNs = TimeUnit.MILLISECONDS.toNanos(sink.getSettings().staleAfterMs());
    silentAfterNs = TimeUnit.MILLISECONDS.toNanos(sink.getSettings().silentAfterMs());
  }

  String getTopic() {
    return TOPIC_PREFIX + clientId;
  }

  static boolean isMarkTopic(String topic) {
    return topic.startsWith(TOPIC_PREFIX);
  }

  /** The only method that the library's thread calls. */
  void onConnected(boolean sessionPresent, boolean retainAvailable) {
    this.retainAvailable = retainAvailable;
    newSession = connectionCount.incrementAndGet() == 1 && !sessionPresent;
    connectedMark = EventWriter.createFeedMark();
  }

  /** Records a message that is not a mark, and returns whether it is current. */
  boolean recordMessage(Mqtt5Publish message) {
    if (message.isRetain()) {
      return false;
    }
    long nowMark = EventWriter.createFeedMark();
    boolean current =
        (newSession || receivedMark >= connectedMark)
            && nowMark - Math.max(receivedMark, connectedMark) <= staleAfterNs;
    if (current) {
      lastCurrentMark = nowMark;
    } else {
      minFeedMark = lastCurrentMark + silentAfterNs;
    }
    return current;
  }

  /**
   * Advances the feed to a mark of this process.
   *
   * @throws IOException if the mark shows that a later process uses the session. Some brokers close
   *     the displaced connection without a reason, so each connection's first mark is retained
   */
  void receiveMark(Mqtt5Publish message) throws IOException {
    ByteBuffer payload = ByteBuffer.wrap(message.getPayloadAsBytes());
    if (payload.remaining() != 2 * Long.BYTES
        || !message.getTopic().toString().equals(getTopic())) {
      return;
    }
    long senderId = payload.getLong();
    if (senderId == processId && !message.isRetain()) {
      receivedMark = Math.min(publishedMark, payload.getLong());
      if (receivedMark >= minFeedMark) {
        sink.advanceFeed(receivedMark);
      }
    } else if (senderId > processId && message.isRetain() && connectionCount.get() > 1) {
      throw createDisplacementFailure();
    }
  }

  IOException createDisplacementFailure() {
    return new IOException(
        "another process has taken over the MQTT client id '"
            + clientId
            + "' and its queued messages; give each source its own --client-id");
  }

  /** Returns the next mark to publish, or null if none is due. */
  @Nullable Mqtt5Publish createMark() {
    long mark = EventWriter.createFeedMark();
    boolean first = publishedMark < connectedMark;
    long intervalNs = receivedMark == publishedMark ? MARK_INTERVAL_NS : LOST_MARK_INTERVAL_NS;
    if (!first && mark - publishedMark < intervalNs) {
      return null;
    }
    publishedMark = mark;
    return Mqtt5Publish.builder()
        .topic(getTopic())
        .qos(MqttQos.AT_LEAST_ONCE)
        .retain(first && retainAvailable)
        .payload(ByteBuffer.allocate(2 * Long.BYTES).putLong(processId).putLong(mark).array())
        .build();
  }
}
