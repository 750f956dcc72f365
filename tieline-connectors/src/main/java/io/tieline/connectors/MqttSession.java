package io.tieline.connectors;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption.RetainedHandlingPolicy;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.tieline.runtime.ControlCharacters;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.MqttClientOptions;
import io.vertx.mqtt.MqttConnectionException;
import io.vertx.mqtt.MqttException;
import io.vertx.mqtt.messages.MqttConnAckMessage;
import io.vertx.mqtt.messages.MqttDisconnectMessage;
import io.vertx.mqtt.messages.MqttPubAckMessage;
import io.vertx.mqtt.messages.MqttSubAckMessage;
import io.vertx.mqtt.messages.codes.MqttDisconnectReasonCode;
import io.vertx.mqtt.messages.codes.MqttPubAckReasonCode;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a persistent session into an inbox with the Vert.x MQTT client, and reconnects until
 * closed. It has an event loop of its own, which a full inbox blocks.
 */
final class MqttSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(MqttSession.class);
  private static final long RECONNECT_DELAY_MS = 250;
  private static final long CLOSE_TIMEOUT_MS = 1_000;

  private final MqttSource.Options options;
  private final MqttInbox inbox;
  private final MqttMarks marks;
  private final List<String> filters;
  private final BooleanSupplier ownTakeoverCheck;
  private final Vertx vertx = MqttClients.createVertx();
  private final Context context = vertx.getOrCreateContext();
  private volatile @Nullable IOException failure;
  private volatile boolean connected;
  private volatile boolean closed;

  // Used by the event loop only.
  private @Nullable MqttClientOptions clientOptions;
  private @Nullable MqttConnection connection;
  private @Nullable Throwable disconnectCause;
  private boolean started;
  private String loggedDisconnectCause = "";

  /**
   * {@code ownTakeoverCheck} returns whether this process may itself have taken the session over.
   */
  MqttSession(
      MqttSource.Options options,
      MqttInbox inbox,
      MqttMarks marks,
      BooleanSupplier ownTakeoverCheck) {
    this.ownTakeoverCheck = ownTakeoverCheck;
    this.options = options;
    this.inbox = inbox;
    this.marks = marks;
    filters = Stream.concat(options.topicFilters().stream(), Stream.of(marks.getTopic())).toList();
  }

  void start() throws IOException {
    clientOptions = MqttClients.createOptions(vertx, options, options.clientId());
    context.exceptionHandler(this::failReading);
    context.runOnContext(ignored -> {
      openConnection();
      vertx.setPeriodic(
          MqttClients.PING_INTERVAL_MS,
          timerId -> {
            if (connection != null) {
              connection.pingIfConnected();
            }
          });
    });
  }

  /** Throws if the first connection has failed, or the session cannot continue. */
  void checkFailure() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  boolean isConnected() {
    return connected;
  }

  private void openConnection() {
    if (closed || failure != null) {
      return;
    }
    MqttClient client = MqttClient.create(vertx, Objects.requireNonNull(clientOptions));
    MqttConnection opened = new MqttConnection(context, client, inbox, marks.getTopic());
    connection = opened;
    disconnectCause = null;
    client
        .subscribeCompletionHandler(this::checkSubscription)
        .publishAckMessageHandler(this::checkPublication)
        .disconnectMessageHandler(this::handleDisconnectMessage)
        .exceptionHandler(this::handleException)
        .closeHandler(
            ignored -> onDisconnected(new IOException("the broker has closed the connection")))
        .connect(options.getPort(), options.broker().getHost())
        .onComplete(reply -> onConnected(client, opened, reply), this::onDisconnected);
  }

  /**
   * Subscribes on every connection, because a session that is present may lack its subscriptions.
   */
  private void onConnected(MqttClient client, MqttConnection opened, MqttConnAckMessage reply) {
    Long expirySeconds = reply.sessionExpiryInterval();
    if (expirySeconds != null
        && expirySeconds >= 0
        && expirySeconds < MqttClients.SESSION_EXPIRY_SECONDS) {
      LOGGER.warn(
          "{} keeps the session for only {} s, so a longer outage of this source loses messages",
          options.broker(),
          expirySeconds);
    }
    if (reply.isSessionPresent()) {
      opened.sendMark(marks.createProbe());
    }
    client
        .subscribe(
            filters.stream().map(this::createSubscription).toList(), MqttProperties.NO_PROPERTIES)
        .onFailure(cause -> {
          if (cause instanceof MqttException) {
            failSubscription(cause);
          }
        });
    started = true;
    connected = true;
    loggedDisconnectCause = "";
    inbox.addEntry(
        new MqttInbox.Connected(
            opened, reply.isSessionPresent(), !Boolean.FALSE.equals(reply.retainAvailable())));
  }

  /**
   * An existing subscription has already delivered the retained readings, whose meters may have
   * been removed and added again since.
   */
  private MqttTopicSubscription createSubscription(String filter) {
    RetainedHandlingPolicy policy =
        filter.equals(marks.getTopic())
            ? RetainedHandlingPolicy.SEND_AT_SUBSCRIBE
            : RetainedHandlingPolicy.SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS;
    return new MqttTopicSubscription(
        filter, new MqttSubscriptionOption(MqttQoS.AT_LEAST_ONCE, false, false, policy));
  }

  private void checkSubscription(MqttSubAckMessage reply) {
    if (reply.grantedQoSLevels().equals(Collections.nCopies(filters.size(), 1))) {
      inbox.addEntry(new MqttInbox.Subscribed());
    } else {
      recordFailure(
          new IOException(
              "cannot subscribe to %s at %s with QoS 1: %s"
                  .formatted(
                      filters,
                      options.broker(),
                      reply.grantedQoSLevels().stream().map(MqttQoS::valueOf).toList())));
    }
  }

  private void checkPublication(MqttPubAckMessage reply) {
    if (reply.code() == MqttPubAckReasonCode.NOT_AUTHORIZED) {
      recordFailure(
          new IOException(
              options.broker()
                  + " does not let this source publish to "
                  + marks.getTopic()
                  + ", which it needs to measure its lag"));
    }
  }

  private void handleDisconnectMessage(MqttDisconnectMessage message) {
    disconnectCause = new IOException("the broker has disconnected with " + message.code());
    if (message.code() == MqttDisconnectReasonCode.SESSION_TAKEN_OVER
        && !ownTakeoverCheck.getAsBoolean()) {
      recordFailure(createDisplacementFailure(options.clientId()));
    }
  }

  /** A packet that cannot be decoded or stored would come first on every new connection. */
  private void handleException(Throwable cause) {
    if ((cause instanceof DecoderException ? cause.getCause() : cause)
        instanceof IOException transportFailure) {
      disconnectCause = transportFailure;
    } else {
      failReading(cause);
    }
  }

  private void failReading(Throwable cause) {
    recordFailure(SourceFailures.createFailure("read MQTT 5 from " + options.broker(), cause));
  }

  private void failSubscription(Throwable cause) {
    recordFailure(SourceFailures.createFailure("subscribe at " + options.broker(), cause));
  }

  private void recordFailure(IOException cause) {
    if (failure == null) {
      failure = cause;
      inbox.close();
    }
  }

  static IOException createDisplacementFailure(String clientId) {
    return new IOException(
        "another process has taken over the MQTT client id '"
            + clientId
            + "' and its queued messages; give each source its own --client-id");
  }

  /** Logs each different cause of an outage once. */
  private void onDisconnected(Throwable reported) {
    connected = false;
    Throwable cause =
        reported instanceof MqttConnectionException refusal
            ? new IOException(describeRefusal(refusal.code()))
            : disconnectCause == null ? reported : disconnectCause;
    String text = ControlCharacters.replaceAll(String.valueOf(cause.getMessage()));
    if (!started) {
      failSubscription(cause);
    } else if (!closed && failure == null) {
      if (!text.equals(loggedDisconnectCause)) {
        loggedDisconnectCause = text;
        LOGGER.warn("reconnecting to {}: {}", options.broker(), text);
      }
      vertx.setTimer(RECONNECT_DELAY_MS, timerId -> openConnection());
    }
  }

  private String describeRefusal(MqttConnectReturnCode code) {
    if (code == MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION) {
      return "the broker does not speak MQTT 5";
    }
    return (started
            ? "the broker refuses the connection with "
            : "the broker refused the client id, user name or password: ")
        + code.name().replace("CONNECTION_REFUSED_", "");
  }

  void close() throws InterruptedException {
    closed = true;
    inbox.close();
    CountDownLatch disconnected = new CountDownLatch(1);
    context.runOnContext(ignored -> {
      if (connection == null) {
        disconnected.countDown();
      } else {
        connection.disconnect().onComplete(result -> disconnected.countDown());
      }
    });
    try {
      if (!disconnected.await(CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        LOGGER.debug("{} has not confirmed the last acknowledgements", options.broker());
      }
    } finally {
      vertx.close();
    }
  }
}
