package io.tieline.connectors;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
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
   * One below the protocol's default. Without an announced window, mosquitto keeps 20 messages in
   * flight, so the source would read 20 per round trip to the owners.
   */
  static final int RECEIVE_MAXIMUM = 65_534;

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttSource.class);
  private static final Pattern TOPIC_FILTER =
      Pattern.compile("(?=.)(?:(?:[^+#/]*|\\+)/)*(?:[^+#/]*|[+#])");
  private static final long RECEIVE_TIMEOUT_MS = 20;
  private static final long MARK_ACKNOWLEDGEMENT_DELAY_MS = 1_000;
  private static final long MAX_INBOX_BYTES = 64 << 20;

  /** Marks have the packet ids below this one. */
  private static final int PROBE_PACKET_ID = 65_534;

  private static final int SUBSCRIBE_PACKET_ID = 65_535;

  /** Parsed events take several times the memory of their text. */
  private static final int HEAP_TO_INBOX_RATIO = 32;

  private static final int HEAP_TO_PAYLOAD_RATIO = 8;

  private final Options options;
  private final MessageSink sink;
  private final MqttMarks marks;
  private final List<String> filters;
  private final MqttInbox inbox =
      new MqttInbox(
          (int) Math.min(MAX_INBOX_BYTES, Runtime.getRuntime().maxMemory() / HEAP_TO_INBOX_RATIO),
          Runtime.getRuntime().maxMemory() / HEAP_TO_PAYLOAD_RATIO);

  /** The connection of the inbox's entries that are being handled. */
  private @Nullable MqttConnection connection;

  private boolean subscribed;

  /** How many more marks the broker accepts before it acknowledges one. */
  private long sendQuota;

  private int nextPacketId = 1;
  private volatile boolean stopped;

  public MqttSource(Options options, MessageSink sink) {
    this.options = options;
    this.sink = sink;
    marks = new MqttMarks(sink, options.clientId());
    filters = Stream.concat(options.topicFilters().stream(), Stream.of(marks.getTopic())).toList();
  }

  @Override
  public void run() throws IOException, InterruptedException {
    MqttSession session = new MqttSession(options, inbox, this::subscribeTopics);
    session.start();
    try {
      while (!stopped || connection == null) {
        session.checkFailure();
        if (sink.resendRefusedEvents()) {
          switch (inbox.pollEntry(RECEIVE_TIMEOUT_MS)) {
            case MqttInbox.Connected connected -> handleConnection(connected);
            case MqttInbox.Replied replied -> handleReply(replied.reply());
            case MqttInbox.Message message -> handleMessage(message);
            case null -> {}
          }
          if (subscribed && sendQuota > 0) {
            publishMark(marks.createMark(nextPacketId));
          }
        } else {
          Thread.sleep(RECEIVE_TIMEOUT_MS);
        }
      }
    } finally {
      sink.flushEvents();
      session.close();
    }
  }

  @Override
  public void stop() {
    stopped = true;
  }

  private void handleConnection(MqttInbox.Connected connected) throws IOException {
    Map<Integer, Long> properties = connected.reply().properties();
    connection = connected.connection();
    subscribed = false;
    sendQuota = properties.getOrDefault(MqttCodec.RECEIVE_MAXIMUM_PROPERTY, (long) RECEIVE_MAXIMUM);
    marks.onConnected(
        connected.reply().sessionPresent(),
        properties.getOrDefault(MqttCodec.RETAIN_AVAILABLE_PROPERTY, 1L) != 0);
    long expirySeconds = properties.getOrDefault(MqttCodec.SESSION_EXPIRY_PROPERTY, Long.MAX_VALUE);
    if (expirySeconds < MqttSession.SESSION_EXPIRY_SECONDS) {
      LOGGER.warn(
          "{} keeps the session for only {} s, so a longer outage of this source loses messages",
          options.broker(),
          expirySeconds);
    }
    // The probe takes one of the quota.
    sendQuota -= connected.reply().sessionPresent() ? 1 : 0;
  }

  /**
   * Runs on the session's thread, so that it also happens while this source is paused. A session
   * that is present may lack the subscriptions.
   */
  private void subscribeTopics(MqttInbox.Connected connected, boolean first) throws IOException {
    if (connected.reply().sessionPresent()) {
      connected.connection().sendPacket(marks.createProbe(PROBE_PACKET_ID));
    }
    connected
        .connection()
        .sendPacket(
            MqttCodec.encodeSubscribe(
                SUBSCRIBE_PACKET_ID, filters, filter -> first || filter.equals(marks.getTopic())));
  }

  private void handleReply(MqttCodec.Reply reply) throws IOException {
    if (reply.type() == MqttCodec.SUBACK) {
      if (!reply.reasonCodes().equals(Collections.nCopies(filters.size(), 1))) {
        throw new IOException(
            "cannot subscribe to %s at %s with QoS 1: %s"
                .formatted(
                    filters,
                    options.broker(),
                    reply.reasonCodes().stream().map(MqttCodec::describeReason).toList()));
      }
      subscribed = true;
    } else if (reply.reasonCodes().contains(MqttCodec.NOT_AUTHORIZED)) {
      throw new IOException(
          options.broker()
              + " does not let this source publish to "
              + marks.getTopic()
              + ", which it needs to measure its lag");
    } else {
      sendQuota++;
    }
  }

  private void handleMessage(MqttInbox.Message message) throws IOException, InterruptedException {
    // Pending events keep the delivery and the origin, so neither may refer to the payload.
    Delivery delivery = new Delivery(message.completionTask());
    String topic = message.header().topic();
    Supplier<String> origin = () -> "topic " + topic;
    if (MqttMarks.isMarkTopic(topic)) {
      marks.receiveMark(message);
      if (marks.pollAcknowledgementDelay()) {
        delivery.addReference();
        CompletableFuture.delayedExecutor(MARK_ACKNOWLEDGEMENT_DELAY_MS, TimeUnit.MILLISECONDS)
            .execute(delivery::removeReference);
      }
    } else if (message.discardedEventCount() > 0) {
      sink.statistics.rejectMessage(
          message.discardedEventCount(),
          origin,
          "the message has %d bytes, and needs a heap of %d times that"
              .formatted(message.header().payloadBytes(), HEAP_TO_PAYLOAD_RATIO));
    } else {
      sink.writeMessage(
          message.payload(), marks.recordMessage(message.header().retained()), delivery, origin);
    }
    delivery.removeReference();
  }

  private void publishMark(byte @Nullable [] packet) {
    if (packet != null) {
      Objects.requireNonNull(connection).sendPacket(packet);
      sendQuota--;
      nextPacketId = nextPacketId % (PROBE_PACKET_ID - 1) + 1;
    }
  }
}
