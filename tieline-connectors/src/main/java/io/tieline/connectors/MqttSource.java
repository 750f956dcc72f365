package io.tieline.connectors;

import com.hivemq.client.mqtt.MqttGlobalPublishFilter;
import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedContext;
import com.hivemq.client.mqtt.lifecycle.MqttClientDisconnectedContext;
import com.hivemq.client.mqtt.lifecycle.MqttDisconnectSource;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5DisconnectException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5PubAckException;
import com.hivemq.client.mqtt.mqtt5.lifecycle.Mqtt5ClientConnectedContext;
import com.hivemq.client.mqtt.mqtt5.lifecycle.Mqtt5ClientDisconnectedContext;
import com.hivemq.client.mqtt.mqtt5.lifecycle.Mqtt5ClientReconnector;
import com.hivemq.client.mqtt.mqtt5.message.connect.Mqtt5ConnectRestrictions;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAckReasonCode;
import io.tieline.client.EventWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Copies the messages of MQTT 5 topics. It holds a persistent session with QoS 1 and acknowledges a
 * message only when each of its events has a result, so the broker sends the others again.
 *
 * <p>MQTT has no lag to ask for. To be a feed, the source publishes marks to a topic of its own,
 * and advances the feed to each mark that comes back through the session's queue.
 */
public final class MqttSource implements Source {
  /**
   * What to read.
   *
   * @param broker {@code mqtt://host[:port]}, or {@code mqtts://host[:port]} for TLS
   * @param clientId names the session at the broker; only one process may use it at a time
   * @param username empty for none
   * @param publishesMarks whether the sink has a feed
   */
  public record Options(
      URI broker,
      List<String> topicFilters,
      String clientId,
      String username,
      String password,
      MqttTls tls,
      boolean publishesMarks) {
    public Options {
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
    }

    @Override
    public String toString() {
      return clientId + " at " + broker;
    }
  }

  /**
   * One below the protocol's default, which the library would omit. Without it, mosquitto keeps 20
   * messages in flight, so the source would read 20 per round trip to the owners.
   */
  static final int RECEIVE_MAXIMUM = Mqtt5ConnectRestrictions.DEFAULT_RECEIVE_MAXIMUM - 1;

  static final long RECONNECT_DELAY_MS = 250;

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttSource.class);
  private static final long SESSION_EXPIRY_SECONDS = TimeUnit.DAYS.toSeconds(7);
  private static final int KEEP_ALIVE_SECONDS = 3;
  private static final long RECEIVE_TIMEOUT_MS = 20;
  private static final long MARK_INTERVAL_NS = 100_000_000L;
  private static final long LOST_MARK_INTERVAL_NS = 500_000_000L;

  private final Options options;
  private final MessageSink sink;
  private final String markTopic;
  private final MqttInbox inbox = new MqttInbox();

  /** Tells this process's marks from those that an earlier one left in the session. */
  private final long processId = ThreadLocalRandom.current().nextLong();

  private long publishedMark;
  private long receivedMark;
  private volatile boolean connectedDrained;
  private volatile boolean markRefused;
  private volatile boolean started;
  private volatile boolean stopped;

  public MqttSource(Options options, MessageSink sink) {
    this.options = options;
    this.sink = sink;
    markTopic = "tieline/marks/" + options.clientId();
  }

  @Override
  public void run() throws IOException, InterruptedException {
    Mqtt5BlockingClient client = createClient();
    // The session's queued messages arrive right after the connect, so the receiver comes first. It
    // is never cancelled, because the library would then acknowledge what it has not delivered.
    client.toAsync().publishes(MqttGlobalPublishFilter.ALL, inbox::addMessage, Runnable::run, true);
    try {
      openSession(client);
      while (!stopped) {
        if (sink.resendRefusedEvents()) {
          Mqtt5Publish message = inbox.pollMessage(RECEIVE_TIMEOUT_MS);
          if (message != null) {
            handleMessage(message);
          }
          publishMark(client);
        }
      }
      sink.flushEvents();
    } finally {
      stopped = true;
      client.toAsync().disconnect().exceptionally(failure -> null).join();
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  private Mqtt5BlockingClient createClient() throws IOException {
    boolean secure = options.broker().getScheme().equals("mqtts");
    int port = options.broker().getPort();
    Mqtt5ClientBuilder builder =
        Mqtt5Client.builder()
            .identifier(options.clientId())
            .serverHost(options.broker().getHost())
            .serverPort(port >= 0 ? port : secure ? 8883 : 1883)
            .addConnectedListener(this::checkSession)
            .addConnectedListener(context -> connectedDrained = inbox.isDrained())
            .addDisconnectedListener(this::reconnectClient);
    if (secure) {
      builder = builder.sslConfig(options.tls().loadConfiguration());
    }
    if (!options.username().isEmpty()) {
      builder =
          builder
              .simpleAuth()
              .username(options.username())
              .password(options.password().getBytes(StandardCharsets.UTF_8))
              .applySimpleAuth();
    }
    return builder.buildBlocking();
  }

  /** The library subscribes again by itself, which would hide that the queue is gone. */
  private void checkSession(MqttClientConnectedContext context) {
    if (!((Mqtt5ClientConnectedContext) context).getConnAck().isSessionPresent()) {
      LOGGER
          .atLevel(started ? Level.WARN : Level.INFO)
          .log(
              "{} has no session '{}', so messages from before this connection are not delivered",
              options.broker(),
              options.clientId());
    }
  }

  private void reconnectClient(MqttClientDisconnectedContext context) {
    if (started && !stopped && context.getSource() != MqttDisconnectSource.USER) {
      if (context.getReconnector().getAttempts() == 0) {
        LOGGER.warn("reconnecting to {}: {}", options.broker(), context.getCause().getMessage());
      }
      context.getReconnector().reconnect(true).delay(RECONNECT_DELAY_MS, TimeUnit.MILLISECONDS);
      if (context.getCause() instanceof Mqtt5DisconnectException exception
          && exception.getMqttMessage().getReasonCode()
              == Mqtt5DisconnectReasonCode.RECEIVE_MAXIMUM_EXCEEDED) {
        handleExceededWindow(((Mqtt5ClientDisconnectedContext) context).getReconnector());
      }
    }
  }

  /**
   * The library counts an earlier connection's messages against the window, and disconnects when
   * the broker sends them again. Reconnecting at once would repeat that without end. If there were
   * none, the broker has exceeded the window, as mosquitto 2.0.11 does at its first
   * acknowledgement; its own smaller window then lets more messages through before the next
   * disconnect.
   */
  private void handleExceededWindow(Mqtt5ClientReconnector reconnector) {
    if (connectedDrained) {
      reconnector.connect(
          reconnector
              .getConnect()
              .extend()
              .restrictions(Mqtt5ConnectRestrictions.builder().build())
              .build());
    }
    reconnector.reconnectWhen(inbox.createDrainFuture(), (result, failure) -> {});
  }

  private void openSession(Mqtt5BlockingClient client) throws IOException {
    try {
      client
          .connectWith()
          .cleanStart(false)
          .sessionExpiryInterval(SESSION_EXPIRY_SECONDS)
          .keepAlive(KEEP_ALIVE_SECONDS)
          .restrictions(Mqtt5ConnectRestrictions.builder().receiveMaximum(RECEIVE_MAXIMUM).build())
          .send();
      started = true;
      for (String filter : options.topicFilters()) {
        subscribeTopic(client, filter);
      }
      if (options.publishesMarks()) {
        subscribeTopic(client, markTopic);
      }
    } catch (Mqtt5ConnAckException exception) {
      throw new IOException(
          options.broker()
              + " refused the client id, user name or password: "
              + exception.getMqttMessage().getReasonCode(),
          exception);
    } catch (RuntimeException exception) {
      throw SourceFailures.createFailure("subscribe at " + options.broker(), exception);
    }
  }

  private static void subscribeTopic(Mqtt5BlockingClient client, String filter) {
    List<Mqtt5SubAckReasonCode> codes =
        client
            .subscribeWith()
            .topicFilter(filter)
            .qos(MqttQos.AT_LEAST_ONCE)
            .send()
            .getReasonCodes();
    if (codes.contains(Mqtt5SubAckReasonCode.GRANTED_QOS_0)) {
      throw new IllegalStateException(
          "the broker grants only QoS 0 for " + filter + ", which can lose messages");
    }
  }

  private void handleMessage(Mqtt5Publish message) throws IOException, InterruptedException {
    Delivery delivery = new Delivery(() -> inbox.acknowledgeMessage(message));
    String topic = message.getTopic().toString();
    if (!topic.startsWith("tieline/marks/")) {
      sink.writeMessage(message.getPayloadAsBytes(), delivery, () -> "topic " + topic);
    } else {
      ByteBuffer payload = ByteBuffer.wrap(message.getPayloadAsBytes());
      if (payload.remaining() == 2 * Long.BYTES && payload.getLong() == processId) {
        receivedMark = Math.min(publishedMark, payload.getLong());
        sink.advanceFeed(receivedMark);
      }
    }
    delivery.removeReference();
  }

  private void publishMark(Mqtt5BlockingClient client) {
    long mark = EventWriter.createFeedMark();
    long intervalNs = receivedMark == publishedMark ? MARK_INTERVAL_NS : LOST_MARK_INTERVAL_NS;
    if (options.publishesMarks()
        && mark - publishedMark >= intervalNs
        && client.getState().isConnected()) {
      publishedMark = mark;
      byte[] payload = ByteBuffer.allocate(2 * Long.BYTES).putLong(processId).putLong(mark).array();
      client
          .toAsync()
          .publishWith()
          .topic(markTopic)
          .qos(MqttQos.AT_LEAST_ONCE)
          .payload(payload)
          .send()
          .whenComplete(this::checkMark);
    }
  }

  private void checkMark(@Nullable Mqtt5PublishResult result, @Nullable Throwable failure) {
    Throwable cause = result == null ? failure : result.getError().orElse(null);
    if (cause instanceof Mqtt5PubAckException refusal && !markRefused) {
      markRefused = true;
      LOGGER.warn(
          "the broker refuses messages to {} ({}), so the feed's views stay stale",
          markTopic,
          refusal.getMqttMessage().getReasonCode());
    }
  }
}
