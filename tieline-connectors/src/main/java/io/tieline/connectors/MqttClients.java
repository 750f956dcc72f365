package io.tieline.connectors;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.mqtt.MqttClient;
import io.vertx.mqtt.MqttClientOptions;
import io.vertx.mqtt.messages.MqttPublishMessage;
import io.vertx.mqtt.messages.codes.MqttPubAckReasonCode;
import java.io.IOException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the two sessions of an MQTT source have in common. */
final class MqttClients {
  static final long SESSION_EXPIRY_SECONDS = TimeUnit.DAYS.toSeconds(7);
  static final long PING_INTERVAL_MS = 1_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttClients.class);

  /** Long, because a ping's response waits behind a large message, and a full inbox stops pings. */
  private static final int KEEP_ALIVE_SECONDS = 900;

  /** Applies to each read, not to a whole packet. */
  private static final int SILENCE_TIMEOUT_SECONDS = 6;

  /** The protocol's limit. A broker would silently discard messages above an announced one. */
  private static final int MAX_PACKET_BYTES = 268_435_460;

  private MqttClients() {}

  /** Returns an instance with one event loop, which may block. */
  static Vertx createVertx() {
    return Vertx.vertx(
        new VertxOptions()
            .setEventLoopPoolSize(1)
            .setUseDaemonThread(true)
            .setMaxEventLoopExecuteTime(Long.MAX_VALUE));
  }

  /** Returns the options of the persistent session {@code clientId}. */
  static MqttClientOptions createOptions(Vertx vertx, MqttSource.Options options, String clientId)
      throws IOException {
    MqttClientOptions clientOptions = new MqttClientOptions();
    clientOptions.setVersion(MqttVersion.MQTT_5.protocolLevel());
    clientOptions.setSessionExpireInterval(SESSION_EXPIRY_SECONDS);
    clientOptions.setReceiveMaximum(MqttSource.RECEIVE_MAXIMUM);
    clientOptions
        .setClientId(clientId)
        .setCleanSession(false)
        .setAutoAck(false)
        .setAutoKeepAlive(false)
        .setAutoServerRedirect(false)
        .setKeepAliveInterval(KEEP_ALIVE_SECONDS)
        .setMaxInflightQueue(MqttSource.RECEIVE_MAXIMUM)
        .setMaxMessageSize(MAX_PACKET_BYTES)
        .setReadIdleTimeout(SILENCE_TIMEOUT_SECONDS)
        .setConnectTimeout((int) TimeUnit.SECONDS.toMillis(SILENCE_TIMEOUT_SECONDS));
    if (!options.username().isEmpty()) {
      clientOptions.setUsername(options.username()).setPassword(options.password());
    }
    if (options.isSecure()) {
      options.tls().configureClient(vertx, clientOptions);
    }
    return clientOptions;
  }

  /** For QoS 1 the task does not refer to {@code message}, whose payload it would retain. */
  static Runnable createAcknowledgement(MqttClient client, MqttPublishMessage message) {
    int packetId = message.messageId();
    return message.qosLevel() == MqttQoS.EXACTLY_ONCE
        ? message::ack
        : () ->
            client.publishAcknowledge(
                packetId, MqttPubAckReasonCode.SUCCESS, MqttProperties.NO_PROPERTIES);
  }

  /** Any thread may call this. */
  static void runIfConnected(Context context, MqttClient client, Runnable task) {
    try {
      context.runOnContext(ignored -> {
        if (client.isConnected()) {
          task.run();
        }
      });
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("the session is closed", exception);
    }
  }
}
