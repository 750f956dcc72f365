package io.tieline.connectors;

import io.tieline.client.EventWriter;
import io.tieline.protocol.ingest.SourceReport.Warning;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a session's lag, which MQTT does not report. The source publishes marks to a topic of
 * its own, and each returns through the session's queue, behind every earlier message.
 *
 * <p>A message is current if it follows a recent mark. Any other was part of a backlog.
 *
 * <p>The feed confirms a mark only if the broker cannot have dropped a message before it. After a
 * lost session, a reconnection without {@link MqttContinuity} or a {@link QueueDepthBound} at the
 * broker's limit, it therefore starts a new instance. After a backlog it stays behind for the
 * silence timeout.
 */
final class MqttMarks {
  record Mark(Buffer payload, boolean retained) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttMarks.class);
  private static final String TOPIC_PREFIX = "tieline/marks/";
  private static final long MARK_INTERVAL_NS = 100_000_000L;
  private static final long LOST_MARK_INTERVAL_NS = 500_000_000L;

  /** Processes that compete for a session reconnect more often than this. */
  private static final long CONTESTED_INTERVAL_NS = 2_000_000_000L;

  /** The value of the probe, which precedes a connection's subscription. */
  private static final long PROBE_MARK = Long.MIN_VALUE;

  private static final int RANDOM_BIT_COUNT = 20;

  /** A fast source publishes this many marks per queue limit, which keeps its bound tight. */
  private static final int MARKS_PER_QUEUE_LIMIT = 16;

  private final MessageSink sink;
  private final String clientId;
  private final DisplacementDetector displacementDetector = new DisplacementDetector();
  private final QueueDepthBound queueDepth = new QueueDepthBound();
  private final MqttContinuity continuity = new MqttContinuity();
  private final int queueLimit;
  private final long staleAfterNs;
  private final long silentAfterNs;

  /** Tells this process's marks from those of others. Of two running ones, the lower id exits. */
  private final long processId =
      System.currentTimeMillis() << RANDOM_BIT_COUNT
          | ThreadLocalRandom.current().nextInt(1 << RANDOM_BIT_COUNT);

  private int connectionCount;
  private long connectedMark;
  private boolean retainAvailable;
  private boolean newSession;
  private boolean probePending;
  private boolean contested;
  private boolean receivedOwnMark;
  private boolean inheritedEventsPossible = true;
  private long knownZeroCount;
  private long publishedMark = EventWriter.createFeedMark();
  private final long startMark = publishedMark;
  private long receivedMark = publishedMark;

  /** An earlier process may have written current events until this one started. */
  private long lastCurrentMark = publishedMark;

  private long messageCountSinceMark;

  MqttMarks(MessageSink sink, String clientId, int queueLimit) {
    this.queueLimit = queueLimit;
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

  void onConnected(boolean sessionPresent, boolean retainAvailable) {
    long nowMark = EventWriter.createFeedMark();
    this.retainAvailable = retainAvailable;
    contested = connectionCount > 0 && nowMark - connectedMark < CONTESTED_INTERVAL_NS;
    newSession = ++connectionCount == 1 && !sessionPresent;
    connectedMark = nowMark;
    probePending = sessionPresent;
    queueDepth.startConnection();
    if (connectionCount > 1) {
      continuity.startInterruption(receivedMark);
    }
    if (!sessionPresent) {
      onMessagesLost("has no session");
    }
  }

  /** Events that an earlier process has deferred hold the feed back as a backlog does. */
  void setInheritedEventsPossible(boolean possible) {
    inheritedEventsPossible = possible;
  }

  private void onMessagesLost(String cause) {
    sink.statistics.recordWarning(
        Warning.LOST_SESSION,
        1,
        () ->
            "the broker %s '%s', so messages from before this connection are not delivered"
                .formatted(cause, clientId));
    if (!newSession) {
      sink.restartFeed();
    }
  }

  /** Returns the share of the broker's queue that may be in use. */
  double getQueueUsage() {
    return (double) queueDepth.getDepth() / queueLimit;
  }

  private void countMessage() {
    messageCountSinceMark++;
    if (queueDepth.recordMessage() >= queueLimit) {
      reportFullQueue();
    }
  }

  private void reportFullQueue() {
    sink.reportPossibleLoss(
        Warning.QUEUE_LIMIT,
        () ->
            "the broker's queue for '%s' may have reached its limit of %d messages and dropped some, so the feed stays behind; raise the broker's limit, and declare it with --broker-queue-limit"
                .formatted(clientId, queueLimit));
  }

  /** Records a message that is not a mark. A retained one is {@code outOfOrder}. */
  MessageAge recordMessage(boolean outOfOrder) {
    countMessage();
    if (outOfOrder) {
      return MessageAge.UNKNOWN;
    }
    long nowMark = EventWriter.createFeedMark();
    boolean current =
        (newSession || receivedMark >= connectedMark)
            && nowMark - Math.max(receivedMark, connectedMark) <= staleAfterNs;
    if (current) {
      lastCurrentMark = nowMark;
    } else {
      sink.delayFeed(lastCurrentMark);
    }
    return current ? MessageAge.CURRENT : MessageAge.BACKLOG;
  }

  /**
   * Advances the feed to a mark of this process.
   *
   * @throws IOException if the mark shows that a later process uses the session. Some brokers close
   *     the displaced connection without a reason, so each connection's first mark is retained
   */
  void receiveMark(MqttInbox.Message message) throws IOException {
    countMessage();
    ByteBuffer payload = ByteBuffer.wrap(message.payload());
    if (payload.remaining() != 2 * Long.BYTES || !message.topic().equals(getTopic())) {
      return;
    }
    boolean retained = message.retained();
    long senderId = payload.getLong();
    if (senderId == processId && !retained) {
      receiveOwnMark(payload.getLong());
    } else if (senderId == processId) {
      if (continuity.recordRetainedMark(payload.getLong())) {
        onMessagesLost("has returned to an older state of the session");
      }
    } else if (senderId > processId
        && (retained ? connectionCount > 1 : receivedOwnMark)
        && displacementDetector.recordMark(senderId, payload.getLong(), connectionCount)) {
      throw MqttSession.createDisplacementFailure(clientId);
    }
  }

  private void receiveOwnMark(long mark) {
    receivedOwnMark = true;
    if (mark == PROBE_MARK) {
      probePending = false;
      return;
    }
    receivedMark = Math.min(publishedMark, mark);
    if (probePending && receivedMark >= connectedMark) {
      probePending = false;
      onMessagesLost("has lost the subscriptions or overflowed the queue of the session");
    }
    continuity.recordReturn(mark);
    if (continuity.isInterrupted()
        && receivedMark >= connectedMark
        && !continuity.finishInterruption(EventWriter.createFeedMark())) {
      LOGGER.info(
          "messages for '{}' may have expired or been lost before this connection, so the feed starts a new instance",
          clientId);
      sink.restartFeed();
    }
    if (knownZeroCount != sink.getDelayedKnownZeroCount()) {
      // The broker may have dropped the readings after it, so the meter gets time to report.
      knownZeroCount = sink.getDelayedKnownZeroCount();
      lastCurrentMark = EventWriter.createFeedMark();
      sink.delayFeed(lastCurrentMark);
    }
    if (queueDepth.recordReturn(mark)) {
      reportFullQueue();
    }
    if (!continuity.isInterrupted()
        && (!inheritedEventsPossible || receivedMark >= startMark + silentAfterNs)) {
      sink.advanceFeed(receivedMark);
    }
  }

  /**
   * Returns whether to leave the mark just received unacknowledged for a moment. Without retained
   * messages, a competing process sees this one's marks only if the broker sends them again.
   */
  boolean pollAcknowledgementDelay() {
    boolean delayed = contested && !retainAvailable && receivedMark >= connectedMark;
    contested &= !delayed;
    return delayed;
  }

  /**
   * Returns a mark that comes back only if the session has kept its subscriptions. A connection
   * that failed before its CONNACK leaves a session without any. Any thread may call this.
   */
  Mark createProbe() {
    return encodeMark(false, PROBE_MARK);
  }

  /** Returns the next mark, or null if none is due. {@code connection} must then publish it. */
  @Nullable Mark createMark(MqttConnection connection) {
    long mark = EventWriter.createFeedMark();
    boolean first = publishedMark < connectedMark;
    boolean busy = messageCountSinceMark > 1 + queueLimit / MARKS_PER_QUEUE_LIMIT;
    long intervalNs =
        receivedMark != publishedMark ? LOST_MARK_INTERVAL_NS : busy ? 0 : MARK_INTERVAL_NS;
    if (!first && mark - publishedMark < intervalNs) {
      return null;
    }
    publishedMark = mark;
    messageCountSinceMark = 0;
    queueDepth.recordPublication(mark, connection.getAcknowledgedCount());
    return encodeMark(retainAvailable && continuity.recordPublication(mark, first), mark);
  }

  private Mark encodeMark(boolean retained, long mark) {
    return new Mark(Buffer.buffer().appendLong(processId).appendLong(mark), retained);
  }
}
