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
import com.hivemq.client.mqtt.mqtt5.message.connect.connack.Mqtt5ConnAck;
import com.hivemq.client.mqtt.mqtt5.message.disconnect.Mqtt5DisconnectReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import com.hivemq.client.mqtt.mqtt5.message.publish.puback.Mqtt5PubAckReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5Subscription;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.suback.Mqtt5SubAckReasonCode;
import io.tieline.runtime.ControlCharacters;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the messages of MQTT 5 topics. It holds a persistent session with QoS 1 and acknowledges a
 * message only when each of its events has a result, so the broker sends the others again. {@link
 * MqttMarks} makes it a feed.
 */
public final class MqttSource implements Source {
  /**
   * What to read.
   *
   * @param broker {@code mqtt://host[:port]}, or {@code mqtts://host[:port]} for TLS
   * @param clientId names the session at the broker; only one process may use it at a time
   * @param username empty for none
   */
  public record Options(
      URI broker,
      List<String> topicFilters,
      String clientId,
      String username,
      String password,
      MqttTls tls) {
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
      for (String filter : topicFilters) {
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
  private static final Set<Mqtt5DisconnectReasonCode> INVALID_MESSAGE_REASONS =
      EnumSet.of(
          Mqtt5DisconnectReasonCode.MALFORMED_PACKET,
          Mqtt5DisconnectReasonCode.TOPIC_NAME_INVALID,
          Mqtt5DisconnectReasonCode.PAYLOAD_FORMAT_INVALID,
          Mqtt5DisconnectReasonCode.PACKET_TOO_LARGE);
  private static final long MAX_INBOX_BYTES = 64 << 20;

  /** Parsed events take several times the memory of their text. */
  private static final int HEAP_TO_INBOX_RATIO = 32;

  private final Options options;
  private final MessageSink sink;
  private final MqttMarks marks;
  private final MqttInbox inbox =
      new MqttInbox(
          (int) Math.min(MAX_INBOX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_TO_INBOX_RATIO));

  /** Set by the library's thread to end the source. */
  private volatile @Nullable IOException failure;

  private volatile String loggedDisconnectCause = "";
  private volatile boolean connectedDrained;
  private volatile boolean started;
  private volatile boolean subscribed;
  private volatile boolean stopped;

  public MqttSource(Options options, MessageSink sink) {
    this.options = options;
    this.sink = sink;
    marks = new MqttMarks(sink, options.clientId());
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
        checkFailure();
        if (sink.resendRefusedEvents()) {
          Mqtt5Publish message = inbox.pollMessage(RECEIVE_TIMEOUT_MS);
          if (message != null) {
            handleMessage(message);
          }
          publishMark(client);
        } else {
          Thread.sleep(RECEIVE_TIMEOUT_MS);
        }
      }
    } finally {
      stopped = true;
      inbox.close();
      sink.flushEvents();
      client.toAsync().disconnect().exceptionally(cause -> null).join();
    }
  }

  private void checkFailure() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  private Mqtt5BlockingClient createClient() throws IOException {
    Mqtt5ClientBuilder builder =
        Mqtt5Client.builder()
            .identifier(options.clientId())
            .serverHost(options.broker().getHost())
            .serverPort(options.getPort())
            .addConnectedListener(this::checkSession)
            .addConnectedListener(context -> connectedDrained = inbox.isDrained())
            .addDisconnectedListener(this::reconnectClient);
    if (options.isSecure()) {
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
    Mqtt5ConnAck reply = ((Mqtt5ClientConnectedContext) context).getConnAck();
    marks.onConnected(reply.isSessionPresent(), reply.getRestrictions().isRetainAvailable());
    loggedDisconnectCause = "";
    if (!reply.isSessionPresent()) {
      LOGGER.warn(
          "{} has no session '{}', so messages from before this connection are not delivered",
          options.broker(),
          options.clientId());
    }
    long expirySeconds = reply.getSessionExpiryInterval().orElse(SESSION_EXPIRY_SECONDS);
    if (expirySeconds < SESSION_EXPIRY_SECONDS) {
      LOGGER.warn(
          "{} keeps the session for only {} s, so a longer outage of this source loses messages",
          options.broker(),
          expirySeconds);
    }
  }

  private void reconnectClient(MqttClientDisconnectedContext context) {
    if (stopped || context.getSource() == MqttDisconnectSource.USER) {
      return;
    }
    Throwable cause = context.getCause();
    Mqtt5DisconnectReasonCode reason =
        cause instanceof Mqtt5DisconnectException exception
            ? exception.getMqttMessage().getReasonCode()
            : null;
    boolean exceededWindow = reason == Mqtt5DisconnectReasonCode.RECEIVE_MAXIMUM_EXCEEDED;
    if (reason == Mqtt5DisconnectReasonCode.SESSION_TAKEN_OVER) {
      failure = marks.createDisplacementFailure();
    } else if (cause instanceof Error
        || (context.getSource() == MqttDisconnectSource.CLIENT
            && INVALID_MESSAGE_REASONS.contains(reason))) {
      // The broker would send the same message first on every new connection.
      failure =
          new IOException(
              "cannot read a message in the session '%s' at %s: %s; drain that session with an MQTT 3.1.1 client, as docs/connectors.md describes"
                  .formatted(
                      options.clientId(),
                      options.broker(),
                      ControlCharacters.replaceAll(String.valueOf(cause.getMessage()))),
              cause);
    } else if (started) {
      logDisconnect(cause);
      Mqtt5ClientReconnector reconnector =
          ((Mqtt5ClientDisconnectedContext) context).getReconnector();
      CompletableFuture<Boolean> ready =
          exceededWindow
              ? handleExceededWindow(reconnector)
              : CompletableFuture.completedFuture(true);
      // A source that has stopped meanwhile must not displace its successor.
      reconnector.reconnectWhen(
          ready.thenApplyAsync(
              Function.identity(),
              CompletableFuture.delayedExecutor(RECONNECT_DELAY_MS, TimeUnit.MILLISECONDS)),
          (result, error) -> reconnector.reconnect(!stopped));
    }
  }

  /** Logs each different cause of an outage once. */
  private void logDisconnect(Throwable cause) {
    String text =
        cause instanceof Mqtt5ConnAckException refusal
            ? "the broker refuses the connection with " + refusal.getMqttMessage().getReasonCode()
            : ControlCharacters.replaceAll(String.valueOf(cause.getMessage()));
    if (!text.equals(loggedDisconnectCause)) {
      loggedDisconnectCause = text;
      LOGGER.warn("reconnecting to {}: {}", options.broker(), text);
    }
  }

  /**
   * The library counts an earlier connection's messages against the window, and disconnects when
   * the broker sends them again. Reconnecting at once would repeat that without end. If there were
   * none, the broker has exceeded the window, as mosquitto 2.0.11 does at its first
   * acknowledgement; its own smaller window then lets more messages through before the next
   * disconnect.
   */
  private CompletableFuture<Boolean> handleExceededWindow(Mqtt5ClientReconnector reconnector) {
    if (connectedDrained) {
      reconnector.connect(
          reconnector
              .getConnect()
              .extend()
              .restrictions(Mqtt5ConnectRestrictions.builder().build())
              .build());
    }
    return inbox.createDrainFuture();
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
      subscribeTopics(client);
    } catch (Mqtt5ConnAckException exception) {
      throw new IOException(
          options.broker()
              + " refused the client id, user name or password: "
              + exception.getMqttMessage().getReasonCode(),
          exception);
    } catch (RuntimeException exception) {
      checkFailure();
      throw SourceFailures.createFailure("subscribe at " + options.broker(), exception);
    }
  }

  /** Does not wait, because the reply may follow a backlog that exceeds the inbox. */
  private void subscribeTopics(Mqtt5BlockingClient client) {
    List<String> filters =
        Stream.concat(options.topicFilters().stream(), Stream.of(marks.getTopic())).toList();
    client
        .toAsync()
        .subscribeWith()
        .addSubscriptions(
            filters.stream()
                .map(filter ->
                    Mqtt5Subscription.builder()
                        .topicFilter(filter)
                        .qos(MqttQos.AT_LEAST_ONCE)
                        .build()))
        .send()
        .whenComplete((reply, error) -> {
          String operation = "subscribe to " + filters + " at " + options.broker();
          if (error == null
              && reply.getReasonCodes().stream()
                  .allMatch(Mqtt5SubAckReasonCode.GRANTED_QOS_1::equals)) {
            subscribed = true;
          } else if (failure == null) {
            failure =
                error != null
                    ? SourceFailures.createFailure(operation, error)
                    : new IOException(
                        "cannot " + operation + " with QoS 1: " + reply.getReasonCodes());
          }
        });
  }

  private void handleMessage(Mqtt5Publish message) throws IOException, InterruptedException {
    Delivery delivery = new Delivery(() -> inbox.acknowledgeMessage(message));
    String topic = message.getTopic().toString();
    if (MqttMarks.isMarkTopic(topic)) {
      marks.receiveMark(message);
    } else {
      sink.writeMessage(
          message.getPayloadAsBytes(),
          marks.recordMessage(message),
          delivery,
          () -> "topic " + topic);
    }
    delivery.removeReference();
  }

  private void publishMark(Mqtt5BlockingClient client) {
    Mqtt5Publish mark = subscribed && client.getState().isConnected() ? marks.createMark() : null;
    if (mark != null) {
      if (mark.isRetain()) {
        // A subscription fetches the retained mark before this one replaces it.
        client
            .toAsync()
            .subscribeWith()
            .topicFilter(marks.getTopic())
            .qos(MqttQos.AT_LEAST_ONCE)
            .send();
      }
      client.toAsync().publish(mark).whenComplete(this::checkMark);
    }
  }

  private void checkMark(@Nullable Mqtt5PublishResult result, @Nullable Throwable error) {
    Throwable cause = result == null ? error : result.getError().orElse(null);
    if (cause instanceof Mqtt5PubAckException refusal
        && refusal.getMqttMessage().getReasonCode() == Mqtt5PubAckReasonCode.NOT_AUTHORIZED) {
      failure =
          new IOException(
              options.broker()
                  + " does not let this source publish to "
                  + marks.getTopic()
                  + ", which it needs to measure its lag");
    }
  }
}
