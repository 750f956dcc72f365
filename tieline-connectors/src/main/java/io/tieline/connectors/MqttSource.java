package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.tieline.protocol.ingest.SourceReport.Warning;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Copies the messages of MQTT 5 topics. It holds a persistent session with QoS 1 and acknowledges a
 * message only when each of its events has a result or {@link MqttDeferrer} has stored it, so the
 * broker sends the others again. {@link MqttMarks} makes it a feed.
 */
public final class MqttSource implements Source {
  /**
   * What to read.
   *
   * @param broker {@code mqtt://host[:port]}, or {@code mqtts://host[:port]} for TLS
   * @param clientId names the session at the broker; only one process may use it at a time
   * @param username empty for none
   * @param brokerQueueLimit the number of messages from which the broker drops those of a session
   */
  public record Options(
      URI broker,
      List<String> topicFilters,
      String clientId,
      String username,
      String password,
      MqttTls tls,
      int brokerQueueLimit) {
    /** Assumes {@link #DEFAULT_QUEUE_LIMIT}. */
    public Options(
        URI broker,
        List<String> topicFilters,
        String clientId,
        String username,
        String password,
        MqttTls tls) {
      this(broker, topicFilters, clientId, username, password, tls, DEFAULT_QUEUE_LIMIT);
    }

    public Options {
      if (brokerQueueLimit < MIN_QUEUE_LIMIT) {
        throw new IllegalArgumentException(
            "the broker's queue limit must be at least "
                + MIN_QUEUE_LIMIT
                + ", got "
                + brokerQueueLimit);
      }
      if (!List.of("mqtt", "mqtts").contains(String.valueOf(broker.getScheme()))
          || broker.getHost() == null
          || broker.getUserInfo() != null) {
        throw new IllegalArgumentException(
            "the broker must have the form mqtt://host:port or mqtts://host:port");
      }
      if (!tls.equals(MqttTls.DEFAULT) && !broker.getScheme().equals("mqtts")) {
        throw new IllegalArgumentException(
            "certificates for the broker need an mqtts URL, got " + broker);
      }
      if (clientId.isEmpty() || clientId.contains("+") || clientId.contains("#")) {
        throw new IllegalArgumentException(
            "the client id '" + clientId + "' must not be empty, or contain + or #");
      }
      for (String filter : topicFilters) {
        if (!TOPIC_FILTER.matcher(filter).matches()) {
          throw new IllegalArgumentException(
              "the topic filter '"
                  + filter
                  + "' is invalid: + must be a whole level, and # the last");
        }
        if (filter.startsWith("$share/") || filter.startsWith("$queue/")) {
          throw new IllegalArgumentException(
              "the topic filter '"
                  + filter
                  + "' is shared, so readings could wait at another member while their views look fresh; give each source its own topics");
        }
      }
    }

    /** Returns a name for the session. A loopback address is another broker on each machine. */
    public String createFeedName() throws IOException {
      String host = broker.getHost().toLowerCase(Locale.ROOT);
      if (InetAddress.getByName(host).isLoopbackAddress()) {
        host += " of " + SourceNames.getLocalHostName();
      }
      return SourceNames.createFeedName("mqtt/" + clientId, host + ":" + getPort());
    }

    /** Returns how many batches the queue of an {@link MqttDeferralSession} certainly holds. */
    int getMaxBatchCount() {
      return Math.min(brokerQueueLimit, RECEIVE_MAXIMUM) / 4 * 3;
    }

    boolean isSecure() {
      return broker.getScheme().equals("mqtts");
    }

    int getPort() {
      return broker.getPort() >= 0 ? broker.getPort() : isSecure() ? 8883 : 1883;
    }

    @Override
    public String toString() {
      return clientId + " at " + broker;
    }
  }

  /** The default of mosquitto and HiveMQ. */
  public static final int DEFAULT_QUEUE_LIMIT = 1_000;

  /** The source's own marks count toward the limit. */
  private static final int MIN_QUEUE_LIMIT = 100;

  /**
   * One below the protocol's default. Without an announced window, mosquitto keeps 20 messages in
   * flight, so the source would read 20 per round trip to the owners.
   */
  static final int RECEIVE_MAXIMUM = 65_534;

  private static final Pattern TOPIC_FILTER =
      Pattern.compile("(?=.)(?:(?:[^+#/]*|\\+)/)*(?:[^+#/]*|[+#])");
  private static final long RECEIVE_TIMEOUT_MS = 20;
  private static final long MARK_ACKNOWLEDGEMENT_DELAY_MS = 1_000;
  private static final long MAX_INBOX_BYTES = 64 << 20;

  /** Parsed events take several times the memory of their text. */
  private static final int HEAP_TO_INBOX_RATIO = 32;

  private static final int HEAP_TO_PAYLOAD_RATIO = 8;

  /** Limits the deferred batches whose events lack a result, so that the writer does not block. */
  private static final int MAX_REPLAYED_BYTES = 512 << 10;

  private final Options options;
  private final MessageSink sink;
  private final MqttMarks marks;
  private final IdleFilterDetector idleFilters;
  private final AtomicInteger replayedBytes = new AtomicInteger();
  private final UnknownBatches unknownBatches;
  private final int inboxBytes =
      (int) Math.min(MAX_INBOX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_TO_INBOX_RATIO);
  private final MqttInbox inbox =
      new MqttInbox(inboxBytes, Runtime.getRuntime().maxMemory() / HEAP_TO_PAYLOAD_RATIO);

  /** The connection of the inbox's entries that are being handled. */
  private @Nullable MqttConnection connection;

  /** A batch that the sink could not write yet. */
  private DeferredBatches.@Nullable Batch waitingBatch;

  private boolean subscribed;
  private volatile boolean stopped;

  public MqttSource(Options options, MessageSink sink) {
    this.options = options;
    this.sink = sink;
    marks = new MqttMarks(sink, options.clientId(), options.brokerQueueLimit());
    unknownBatches =
        new UnknownBatches(
            sink.batchCodec,
            sink::replayBatch,
            cause ->
                sink.statistics.recordWarning(
                    Warning.DISCARDED_UNKNOWN,
                    1,
                    () -> "events of unknown sources are lost: " + cause),
            options.getMaxBatchCount(),
            inboxBytes,
            System.nanoTime());
    idleFilters =
        new IdleFilterDetector(
            options.topicFilters(),
            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(sink.getSettings().silentAfterMs()));
  }

  @Override
  public void run() throws IOException, InterruptedException {
    MqttDeferralSession deferralSession =
        new MqttDeferralSession(
            options, marks.getTopic(), "deferred", "an unreachable site can pause this source", 0);
    // A round must publish before it acknowledges, so this session needs some of the queue's
    // reserve.
    MqttDeferralSession unknownSession =
        new MqttDeferralSession(
            options,
            marks.getTopic(),
            "unknown",
            "the events of unknown sources are lost",
            options.getMaxBatchCount() / 6);
    MqttDeferrer deferrer =
        new MqttDeferrer(sink.batchCodec, deferralSession::reportFailure, System.nanoTime());
    MqttSession session =
        new MqttSession(options, inbox, marks, deferralSession::mayHaveDisplacedMainSession);
    try {
      session.start();
      while (!stopped || connection == null) {
        session.checkFailure();
        marks.setInheritedEventsPossible(deferralSession.mayHaveInheritedBatches());
        MqttDeferralSession.Connection deferralConnection = deferralSession.getConnection();
        deferrer.deferStalledMessages(
            deferralConnection,
            Math.max(inbox.getUsage(), marks.getQueueUsage()),
            System.nanoTime());
        if (deferralConnection != null) {
          replayBatches(deferrer, deferralConnection.batches());
          reportDroppedBatches(deferralConnection.batches().pollDroppedCount());
        }
        if (deferralSession.hasOwnSession()) {
          unknownSession.start();
        }
        unknownBatches.processBatches(
            unknownSession.getConnection(),
            () ->
                !session.isConnected()
                    || (deferralSession.hasOwnSession() ? unknownSession : deferralSession)
                        .isWaitingForBroker(),
            sink.getTopologyRevision(),
            System.nanoTime());
        if (sink.resendRefusedEvents()) {
          switch (inbox.pollEntry(RECEIVE_TIMEOUT_MS)) {
            case MqttInbox.Connected connected -> handleConnection(connected);
            case MqttInbox.Subscribed ignored -> {
              subscribed = true;
              deferralSession.start();
            }
            case MqttInbox.Message message -> {
              // A message proves the subscription too, and a backlog precedes the SUBACK.
              deferralSession.start();
              deferrer.addMessage(writeMessage(message), System.nanoTime());
            }
            case null -> {}
          }
          if (subscribed) {
            publishDueMark();
            idleFilters.pollIdleFilters(System.nanoTime()).forEach(this::reportIdleFilter);
          }
        } else {
          Thread.sleep(RECEIVE_TIMEOUT_MS);
        }
      }
    } finally {
      sink.flushEvents();
      deferrer.finishTransfer();
      deferralSession.close();
      unknownSession.close();
      session.close();
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  private void handleConnection(MqttInbox.Connected connected) {
    connection = connected.connection();
    subscribed = false;
    unknownBatches.resetTimeout(System.nanoTime());
    marks.onConnected(connected.sessionPresent(), connected.retainAvailable());
  }

  private void reportDroppedBatches(int batchCount) {
    if (batchCount > 0) {
      sink.reportPossibleLoss(
          Warning.QUEUE_LIMIT,
          () ->
              "the broker has dropped %d deferred batches below --broker-queue-limit %d; pass its real limit"
                  .formatted(batchCount, options.brokerQueueLimit()));
    }
  }

  private void replayBatches(MqttDeferrer deferrer, DeferredBatches batches)
      throws InterruptedException {
    for (int freeBytes = MAX_REPLAYED_BYTES - replayedBytes.get(); freeBytes > 0; ) {
      DeferredBatches.Batch batch =
          waitingBatch == null ? deferrer.pollReplayBatch(batches) : waitingBatch;
      if (batch == null) {
        return;
      }
      int byteCount = batch.payload().length;
      boolean written =
          sink.replayBatch(
              batch.payload(),
              Delivery.forReplay(
                  () -> {
                    batch.acknowledgement().run();
                    replayedBytes.addAndGet(-byteCount);
                  },
                  unknownBatches.createListener(sink.getTopologyRevision())));
      waitingBatch = written ? null : batch;
      if (!written) {
        return;
      }
      freeBytes -= byteCount;
      replayedBytes.addAndGet(byteCount);
    }
  }

  private DeferrableMessage writeMessage(MqttInbox.Message message)
      throws IOException, InterruptedException {
    // Pending events keep the delivery and the origin, so neither may refer to the payload.
    DeferrableMessage deferrable = new DeferrableMessage(message.completionTask());
    Delivery delivery = Delivery.forDeferrableMessage(deferrable);
    if (MqttMarks.isMarkTopic(message.topic())) {
      marks.receiveMark(message);
      if (marks.pollAcknowledgementDelay()) {
        delivery.addReference();
        CompletableFuture.delayedExecutor(MARK_ACKNOWLEDGEMENT_DELAY_MS, TimeUnit.MILLISECONDS)
            .execute(delivery::removeReference);
      }
    } else {
      delivery.unknownListener = unknownBatches.createListener(sink.getTopologyRevision());
      writeEvents(message, delivery);
    }
    delivery.removeReference();
    return deferrable;
  }

  private void writeEvents(MqttInbox.Message message, Delivery delivery)
      throws IOException, InterruptedException {
    String topic = message.topic();
    Supplier<String> origin = () -> "topic " + topic;
    idleFilters.recordTopic(topic);
    if (message.qos() == MqttQoS.AT_MOST_ONCE) {
      sink.statistics.recordWarning(
          Warning.QOS_0,
          1,
          () ->
              origin.get()
                  + ": the message has QoS 0, so the broker may drop such messages without notice, and stores none while this source is disconnected; publish with QoS 1");
    }
    MessageAge age = marks.recordMessage(message.retained());
    if (message.discardedEventCount() > 0) {
      sink.statistics.rejectMessage(
          message.discardedEventCount(),
          origin,
          "the message has %d bytes, and needs a heap of %d times that"
              .formatted(message.receivedBytes(), HEAP_TO_PAYLOAD_RATIO));
    } else {
      sink.writeMessage(
          message.payload(), topic.getBytes(StandardCharsets.UTF_8), age, delivery, origin);
    }
  }

  private void reportIdleFilter(String filter) {
    sink.statistics.recordWarning(
        Warning.IDLE_FILTER,
        1,
        () ->
            "no message has arrived for the topic filter '%s'; if devices publish to it, check that the broker's access rules let this client read it"
                .formatted(filter));
  }

  private void publishDueMark() {
    MqttMarks.Mark mark = marks.createMark(Objects.requireNonNull(connection));
    if (mark != null) {
      connection.publishMark(mark);
    }
  }
}
