package io.tieline.connectors;

import io.tieline.runtime.ControlCharacters;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a persistent session into an inbox on a thread of its own, and reconnects until closed. */
final class MqttSession {
  interface ConnectionListener {
    void onConnected(MqttInbox.Connected connected, boolean first) throws IOException;
  }

  static final int SESSION_EXPIRY_SECONDS = (int) TimeUnit.DAYS.toSeconds(7);

  private static final Logger LOGGER = LoggerFactory.getLogger(MqttSession.class);
  private static final int KEEP_ALIVE_SECONDS = 10;
  private static final long RECONNECT_DELAY_MS = 250;
  private static final long CLOSE_TIMEOUT_MS = 1_000;

  private final MqttSource.Options options;
  private final MqttInbox inbox;
  private final ConnectionListener listener;
  private final @Nullable SSLContext tls;
  private final Thread reader =
      Thread.ofPlatform().daemon().name("mqtt-reader").unstarted(this::readConnections);
  private volatile MqttConnection connection = new MqttConnection();
  private volatile @Nullable IOException failure;
  private volatile boolean closed;

  // Used by the reader only.
  private boolean started;
  private String loggedDisconnectCause = "";

  MqttSession(MqttSource.Options options, MqttInbox inbox, ConnectionListener listener)
      throws IOException {
    this.listener = listener;
    this.options = options;
    this.inbox = inbox;
    tls = options.isSecure() ? options.tls().createContext() : null;
  }

  void start() {
    reader.setUncaughtExceptionHandler((thread, cause) ->
        failure = SourceFailures.createFailure("read from " + options.broker(), cause));
    reader.start();
  }

  /** Throws if the first connection has failed, or another process has taken the session. */
  void checkFailure() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  private void readConnections() {
    try {
      while (!closed && failure == null) {
        try (MqttConnection current = connection) {
          readPackets(current);
        } catch (IOException exception) {
          onDisconnected(
              exception instanceof EOFException
                  ? new IOException("the broker has closed the connection", exception)
                  : exception);
        }
        if (!closed) {
          connection = new MqttConnection();
          Thread.sleep(RECONNECT_DELAY_MS);
        }
      }
    } catch (InterruptedException exception) {
      LOGGER.debug("the session is closed", exception);
    }
  }

  private void readPackets(MqttConnection current) throws IOException, InterruptedException {
    current.sendPacket(
        MqttCodec.encodeConnect(
            options, KEEP_ALIVE_SECONDS, SESSION_EXPIRY_SECONDS, MqttSource.RECEIVE_MAXIMUM));
    DataInputStream input = current.openSocket(options.broker().getHost(), options.getPort(), tls);
    if (!(MqttCodec.readPacket(input) instanceof MqttCodec.ConnAck connAck)
        || connAck.reasonCode() == 1) {
      throw new ProtocolException("the broker does not speak MQTT 5");
    }
    if (connAck.reasonCode() != 0) {
      throw new IOException(
          (started
                  ? "the broker refuses the connection with "
                  : "the broker refused the client id, user name or password: ")
              + MqttCodec.describeReason(connAck.reasonCode()));
    }
    MqttInbox.Connected connected = new MqttInbox.Connected(current, connAck);
    listener.onConnected(connected, !started);
    started = true;
    loggedDisconnectCause = "";
    inbox.addEntry(connected);
    while (failure == null) {
      switch (MqttCodec.readPacket(input)) {
        case MqttCodec.PublishHeader header when closed -> input.skipNBytes(header.payloadBytes());
        case MqttCodec.PublishHeader header ->
            inbox.readMessage(header, input, current.addMessage(header));
        case MqttCodec.Reply reply -> handleReply(current, reply);
        case MqttCodec.ConnAck repeated ->
            throw new ProtocolException("the broker sent a second " + repeated);
      }
    }
  }

  private void handleReply(MqttConnection current, MqttCodec.Reply reply)
      throws IOException, InterruptedException {
    switch (reply.type()) {
      case MqttCodec.PUBACK, MqttCodec.SUBACK -> inbox.addEntry(new MqttInbox.Replied(reply));
      case MqttCodec.PUBREL ->
          current.sendPacket(MqttCodec.encodeAcknowledgement(MqttCodec.PUBCOMP, reply.packetId()));
      case MqttCodec.DISCONNECT -> {
        if (!reply.reasonCodes().contains(MqttCodec.SESSION_TAKEN_OVER)) {
          throw new IOException(
              "the broker has disconnected with "
                  + reply.reasonCodes().stream().map(MqttCodec::describeReason).toList());
        }
        failure = createDisplacementFailure(options.clientId());
      }
      default -> {}
    }
  }

  static IOException createDisplacementFailure(String clientId) {
    return new IOException(
        "another process has taken over the MQTT client id '"
            + clientId
            + "' and its queued messages; give each source its own --client-id");
  }

  /** Logs each different cause of an outage once. */
  private void onDisconnected(IOException cause) {
    String text = ControlCharacters.replaceAll(String.valueOf(cause.getMessage()));
    if (!started) {
      failure = SourceFailures.createFailure("subscribe at " + options.broker(), cause);
    } else if (!closed && !text.equals(loggedDisconnectCause)) {
      loggedDisconnectCause = text;
      LOGGER.warn("reconnecting to {}: {}", options.broker(), text);
    }
  }

  /**
   * Waits for the broker to close first, because a reset could discard the last acknowledgements.
   */
  void close() throws IOException, InterruptedException {
    closed = true;
    connection.sendPacket(MqttCodec.encodeEmptyPacket(MqttCodec.DISCONNECT));
    try {
      reader.join(CLOSE_TIMEOUT_MS);
    } finally {
      reader.interrupt();
      connection.close();
    }
  }
}
