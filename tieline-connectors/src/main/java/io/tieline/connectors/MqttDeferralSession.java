package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.tieline.runtime.ControlCharacters;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.MqttClientOptions;
import io.vertx.mqtt.messages.MqttConnAckMessage;
import io.vertx.mqtt.messages.MqttPublishMessage;
import io.vertx.mqtt.messages.MqttSubAckMessage;
import io.vertx.mqtt.messages.codes.MqttPubAckReasonCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A further persistent session, whose unacknowledged messages store the events that wait for an
 * unreachable owner, or for their source's addition. It publishes them to a topic of its own. None
 * of its failures stops the source.
 */
final class MqttDeferralSession {
  /** One connection. Any thread may use it. */
  record Connection(
      DeferredBatches batches,
      Consumer<byte[]> publisher,
      int maxBatchBytes,
      int maxUnconfirmedCount) {
    void publishBatch(byte[] payload) {
      batches.expectBatch(payload);
      publisher.accept(payload);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttDeferralSession.class);
  private static final long RECONNECT_DELAY_MS = 1_000;
  private static final long MAX_PACKET_BYTES = 65_536;
  private static final long MIN_PACKET_BYTES = 256;
  private static final int PACKET_HEADER_BYTES = 32;
  private static final int MAX_UNCONFIRMED_COUNT = 16;
  private static final int MAX_RECEIVED_BYTES = 2 << 20;

  /** The time in which the main session learns that a connection has displaced it. */
  private static final long TAKEOVER_DELAY_NS = 2_000_000_000L;

  /** A broker that has never answered this session after this time has refused it. */
  private static final long CONNECT_TIMEOUT_NS = 10_000_000_000L;

  private final MqttSource.Options options;
  private final String clientId;
  private final String markTopic;
  private final String topic;
  private final String failureEffect;
  private final int maxUnknownDepthGrowth;
  private final Vertx vertx = MqttClients.createVertx();
  private final Context context = vertx.getOrCreateContext();

  /** The requests without a reply. Connecting and subscribing count as one. */
  private volatile AtomicInteger pendingRequestCount = new AtomicInteger();

  private volatile @Nullable Connection connection;
  private volatile long connectNs = System.nanoTime() - TAKEOVER_DELAY_NS;
  private volatile boolean subscribed;
  private volatile boolean receivedInheritedBatch;
  private volatile boolean sharesMainSession;
  private volatile boolean closed;
  private volatile String loggedFailure = "";
  private boolean started;

  // Used by the context only.
  private long maxPacketBytes = MAX_PACKET_BYTES;
  private int largestBatchBytes;
  private final Map<Integer, Long> batchIdsByPacketId = new HashMap<>();

  /**
   * {@code name} ends the client id and the topic. {@code failureEffect} starts each warning.
   * {@code maxUnknownDepthGrowth} is that of {@link DeferredBatches}.
   */
  MqttDeferralSession(
      MqttSource.Options options,
      String markTopic,
      String name,
      String failureEffect,
      int maxUnknownDepthGrowth) {
    this.maxUnknownDepthGrowth = maxUnknownDepthGrowth;
    this.failureEffect = failureEffect;
    this.options = options;
    this.markTopic = markTopic;
    clientId = options.clientId() + "-" + name;
    topic = markTopic + "/" + name;
  }

  /** Only the first call has an effect. */
  void start() throws IOException {
    if (!started) {
      started = true;
      connectNs = System.nanoTime();
      pendingRequestCount = new AtomicInteger(1);
      MqttClientOptions clientOptions = MqttClients.createOptions(vertx, options, clientId);
      context.runOnContext(ignored -> openConnection(clientOptions));
    }
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  /** Returns whether the broker has given this client id a session of its own. */
  boolean hasOwnSession() {
    return subscribed && !sharesMainSession;
  }

  /** Returns whether the broker has yet to accept or refuse this session or a publication. */
  boolean isWaitingForBroker() {
    return pendingRequestCount.get() > 0
        && (subscribed || System.nanoTime() - connectNs < CONNECT_TIMEOUT_NS);
  }

  /** Returns whether the session may hold batches of an earlier connection. */
  boolean mayHaveInheritedBatches() {
    return !subscribed || receivedInheritedBatch;
  }

  /** A broker that derives the client id from the user gives both connections one session. */
  boolean mayHaveDisplacedMainSession() {
    return sharesMainSession || System.nanoTime() - connectNs < TAKEOVER_DELAY_NS;
  }

  private void openConnection(MqttClientOptions clientOptions) {
    if (closed || sharesMainSession) {
      return;
    }
    connectNs = System.nanoTime();
    largestBatchBytes = 0;
    batchIdsByPacketId.clear();
    AtomicInteger requestCount = new AtomicInteger(1);
    pendingRequestCount = requestCount;
    MqttClient client = MqttClient.create(vertx, clientOptions);
    DeferredBatches batches =
        new DeferredBatches(MAX_RECEIVED_BYTES, options.getMaxBatchCount(), maxUnknownDepthGrowth);
    long pingTimerId =
        vertx.setPeriodic(
            MqttClients.PING_INTERVAL_MS,
            timerId -> MqttClients.runIfConnected(context, client, client::ping));
    Runnable closeTask =
        () -> {
          if (vertx.cancelTimer(pingTimerId) && !closed) {
            connection = null;
            pendingRequestCount = new AtomicInteger();
            batches.close();
            vertx.setTimer(RECONNECT_DELAY_MS, timerId -> openConnection(clientOptions));
          }
        };
    context.exceptionHandler(cause -> handleException(client, cause));
    client
        .publishHandler(message -> receiveMessage(client, batches, message))
        .pingResponseHandler(ignored -> {
          if (batches.isSkipping() && !batches.isAcknowledgementPending()) {
            MqttClients.runIfConnected(context, client, client::disconnect);
          }
        })
        .subscribeCompletionHandler(reply -> {
          checkSubscription(reply);
          requestCount.decrementAndGet();
        })
        .publishAckMessageHandler(reply -> {
          requestCount.decrementAndGet();
          Long batchId = batchIdsByPacketId.remove(reply.messageId());
          if (reply.code() != MqttPubAckReasonCode.SUCCESS) {
            reportFailure("the broker answers a publication with " + reply.code());
          } else if (batchId != null) {
            batches.recordAcceptance(batchId);
          }
        })
        .exceptionHandler(cause -> LOGGER.debug("the connection '{}' has failed", clientId, cause))
        .closeHandler(ignored -> closeTask.run())
        .connect(options.getPort(), options.broker().getHost())
        .onComplete(
            reply -> onConnected(client, batches, requestCount, reply),
            cause -> {
              reportFailure(String.valueOf(cause.getMessage()));
              closeTask.run();
            });
  }

  private void onConnected(
      MqttClient client,
      DeferredBatches batches,
      AtomicInteger requestCount,
      MqttConnAckMessage reply) {
    // This message arrives here only if the session is the main one.
    client.publish(markTopic, Buffer.buffer(), MqttQoS.AT_MOST_ONCE, false, false);
    client.subscribe(topic, MqttQoS.AT_LEAST_ONCE.value());
    long packetBytes =
        Math.min(
            maxPacketBytes,
            Objects.requireNonNullElse(reply.maximumPacketSize(), MAX_PACKET_BYTES));
    // A batch can arrive before its PUBACK has restored the send quota.
    int quota = Objects.requireNonNullElse(reply.receiveMaximum(), MqttSource.RECEIVE_MAXIMUM) / 2;
    connection =
        new Connection(
            batches,
            payload -> {
              requestCount.incrementAndGet();
              MqttClients.runIfConnected(context, client, () -> publishBatch(client, payload));
            },
            (int) packetBytes - PACKET_HEADER_BYTES - topic.getBytes(StandardCharsets.UTF_8).length,
            Math.clamp(quota, 1, MAX_UNCONFIRMED_COUNT));
    if (closed) {
      batches.close();
    }
  }

  /**
   * mosquitto does not announce its {@code message_size_limit}. It refuses a larger batch with a
   * reason code that MQTT does not allow in a PUBACK, so the client throws. The next connection
   * publishes batches of half the size.
   */
  private void handleException(MqttClient client, Throwable cause) {
    if (!(cause instanceof IllegalArgumentException
        && String.valueOf(cause.getMessage()).contains("PUBACK"))) {
      LOGGER.error("a handler of the connection '{}' has failed", clientId, cause);
    } else if (largestBatchBytes > 0) {
      maxPacketBytes = Math.max(MIN_PACKET_BYTES, largestBatchBytes / 2);
      reportFailure(
          "the broker refuses batches of up to "
              + largestBatchBytes
              + " bytes; smaller ones follow");
      MqttClients.runIfConnected(context, client, client::disconnect);
    }
  }

  private void publishBatch(MqttClient client, byte[] payload) {
    largestBatchBytes = Math.max(largestBatchBytes, payload.length);
    client
        .publish(topic, Buffer.buffer(payload), MqttQoS.AT_LEAST_ONCE, false, false)
        .onSuccess(
            packetId -> batchIdsByPacketId.put(packetId, DeferredBatchCodec.readBatchId(payload)))
        .onFailure(cause -> {
          reportFailure(String.valueOf(cause.getMessage()));
          MqttClients.runIfConnected(context, client, client::disconnect);
        });
  }

  private void checkSubscription(MqttSubAckMessage reply) {
    subscribed = true;
    if (!reply.grantedQoSLevels().equals(List.of(1))) {
      reportFailure("the broker answers the subscription with " + reply.grantedQoSLevels());
    }
  }

  private void receiveMessage(
      MqttClient client, DeferredBatches batches, MqttPublishMessage message) {
    if (!message.topicName().equals(topic) && !sharesMainSession) {
      sharesMainSession = true;
      reportFailure("the broker gives this client id the session of another");
      client.disconnect();
    }
    // The broker does not keep a message that it delivers with QoS 0.
    if (sharesMainSession || message.qosLevel() == MqttQoS.AT_MOST_ONCE) {
      return;
    }
    byte[] payload = message.payload().getBytes();
    if (!batches.isExpected(DeferredBatchCodec.readBatchId(payload))) {
      receivedInheritedBatch = true;
    }
    batches.addBatch(
        payload,
        () -> {
          Runnable acknowledgement = MqttClients.createAcknowledgement(client, message);
          return () -> MqttClients.runIfConnected(context, client, acknowledgement);
        });
  }

  /** Logs a cause unless it repeats the last one. */
  void reportFailure(String cause) {
    if (!closed && !cause.equals(loggedFailure)) {
      loggedFailure = cause;
      LOGGER.warn(
          "{} while the client id '{}' cannot use the topic {}: {}",
          failureEffect,
          clientId,
          topic,
          ControlCharacters.replaceAll(cause));
    }
  }

  void close() {
    closed = true;
    Connection last = connection;
    if (last != null) {
      last.batches().close();
    }
    context.runOnContext(ignored -> vertx.close());
  }
}
