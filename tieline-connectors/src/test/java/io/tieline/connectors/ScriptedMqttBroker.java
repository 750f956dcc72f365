package io.tieline.connectors;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An MQTT 5 broker with one session, whose backlog is the readings 1 to {@code messageCount} of
 * meter M1. Like mosquitto, it uses its own small window unless the client announces one. It
 * refuses the session for deferred events.
 */
final class ScriptedMqttBroker implements AutoCloseable {
  static final int NOT_ANNOUNCED = 0;

  private static final int OWN_WINDOW_SIZE = 20;
  private static final int MAX_PACKET_ID = 65_535;
  private static final int CONNECT = 0x10;
  private static final int CONNACK = 0x20;
  private static final int PUBLISH_QOS_1 = 0x32;
  private static final int DUPLICATE_FLAG = 0x08;
  private static final int RETAIN_FLAG = 0x01;
  private static final int PUBACK = 0x40;
  private static final int SUBSCRIBE = 0x82;
  private static final int SUBACK = 0x90;
  private static final int PINGREQ = 0xC0;
  private static final int PINGRESP = 0xD0;
  private static final int DISCONNECT = 0xE0;
  private static final int SESSION_EXPIRY_PROPERTY = 0x11;
  private static final int RECEIVE_MAXIMUM_PROPERTY = 0x21;

  /** The offset of CONNECT's property length. */
  private static final int PROPERTIES_OFFSET = 10;

  /** The receive maximum of each connection so far, or {@link #NOT_ANNOUNCED}. */
  final List<Integer> announcedWindowSizes = new CopyOnWriteArrayList<>();

  final AtomicInteger acknowledgedCount = new AtomicInteger();
  final AtomicInteger subscriptionCount = new AtomicInteger();

  final AtomicInteger misorderedCount = new AtomicInteger();

  /** The time that the payload of the first message takes to arrive, on every connection. */
  volatile Duration firstTransferTime = Duration.ZERO;

  /** Whether the first connection ends in the payload of its first message. */
  volatile boolean truncatesFirstMessage;

  /** False stands for a SUBACK behind a backlog that the source cannot finish. */
  volatile boolean answersSubscription = true;

  volatile String firstMeterId = "M1";

  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
  private final int messageCount;
  private final int excessCount;
  private volatile @Nullable Socket socket;
  private int windowSize;
  private int sentCount;
  private int highestSentCount;

  /** {@code excessCount} is the number of messages by which it exceeds an announced window. */
  ScriptedMqttBroker(int messageCount, int excessCount) throws IOException {
    this.messageCount = messageCount;
    this.excessCount = excessCount;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  URI getUri() {
    return URI.create("mqtt://127.0.0.1:" + server.getLocalPort());
  }

  void closeConnection() throws IOException {
    Socket current = socket;
    if (current != null) {
      current.close();
    }
  }

  /** Refuses a connection beside the one that is being served, and returns its CONNECT packet. */
  String readSecondConnect(Duration timeout) throws IOException {
    server.setSoTimeout((int) timeout.toMillis());
    try (Socket second = server.accept()) {
      DataInputStream input = new DataInputStream(second.getInputStream());
      input.readUnsignedByte();
      return new String(input.readNBytes(input.readUnsignedByte()), StandardCharsets.ISO_8859_1);
    }
  }

  private void acceptConnections() {
    while (!server.isClosed()) {
      try (Socket accepted = server.accept()) {
        socket = accepted;
        serveConnection(
            new DataInputStream(new BufferedInputStream(accepted.getInputStream())),
            new DataOutputStream(new BufferedOutputStream(accepted.getOutputStream())));
      } catch (IOException exception) {
        // Either side has closed the connection.
      }
    }
  }

  private void serveConnection(DataInputStream input, DataOutputStream output) throws IOException {
    for (int type; (type = input.readUnsignedByte()) != DISCONNECT; output.flush()) {
      // Every packet of these tests is under 128 bytes, so its length takes one byte.
      byte[] body = input.readNBytes(input.readUnsignedByte());
      switch (type & ~(DUPLICATE_FLAG | RETAIN_FLAG)) {
        case CONNECT -> {
          if (new String(body, StandardCharsets.ISO_8859_1).endsWith("-deferred")) {
            return;
          }
          int announcedSize = findReceiveMaximum(ByteBuffer.wrap(body));
          announcedWindowSizes.add(announcedSize);
          windowSize =
              announcedSize == NOT_ANNOUNCED ? OWN_WINDOW_SIZE : announcedSize + excessCount;
          sentCount = acknowledgedCount.get();
          output.write(new byte[] {CONNACK, 3, 1, 0, 0});
          if (highestSentCount == 0) {
            // The backlog follows the first subscription.
            continue;
          }
        }
        case SUBSCRIBE -> {
          subscriptionCount.incrementAndGet();
          if (answersSubscription) {
            output.write(new byte[] {(byte) SUBACK, 5, body[0], body[1], 0, 1, 1});
          }
        }
        case PUBLISH_QOS_1 -> {
          int idOffset = Short.BYTES + body[1];
          output.write(new byte[] {PUBACK, 2, body[idOffset], body[idOffset + 1]});
        }
        case PINGREQ -> output.write(new byte[] {(byte) PINGRESP, 0});
        case PUBACK -> {
          int expectedId = acknowledgedCount.get() % MAX_PACKET_ID + 1;
          misorderedCount.addAndGet(ByteBuffer.wrap(body).getChar() == expectedId ? 0 : 1);
          acknowledgedCount.incrementAndGet();
        }
        default -> throw new IllegalStateException("unexpected packet type " + type);
      }
      while (sentCount < Math.min(messageCount, acknowledgedCount.get() + windowSize)) {
        writeMessage(output, sentCount++);
      }
    }
  }

  private static int findReceiveMaximum(ByteBuffer body) {
    int endOffset = PROPERTIES_OFFSET + 1 + body.get(PROPERTIES_OFFSET);
    body.position(PROPERTIES_OFFSET + 1);
    while (body.position() < endOffset) {
      int property = body.get();
      if (property == RECEIVE_MAXIMUM_PROPERTY) {
        return body.getChar();
      }
      if (property != SESSION_EXPIRY_PROPERTY) {
        throw new IllegalStateException("unexpected CONNECT property " + property);
      }
      body.getInt();
    }
    return NOT_ANNOUNCED;
  }

  private void writeMessage(DataOutputStream output, int index) throws IOException {
    String topic = "meters/1";
    byte[] payload =
        ("{\"meter_id\":\""
                + (index == 0 ? firstMeterId : "M1")
                + "\",\"power_w\":1,\"timestamp_ms\":"
                + (index + 1)
                + "}")
            .getBytes(StandardCharsets.UTF_8);
    output.writeByte(PUBLISH_QOS_1 | (index < highestSentCount ? DUPLICATE_FLAG : 0));
    output.writeByte(2 * Short.BYTES + 1 + topic.length() + payload.length);
    output.writeUTF(topic);
    output.writeShort(index % MAX_PACKET_ID + 1);
    output.writeByte(0);
    if (truncatesFirstMessage) {
      truncatesFirstMessage = false;
      output.write(payload, 0, payload.length / 2);
      output.flush();
      throw new IOException("truncatesFirstMessage is set");
    }
    if (index == 0) {
      for (byte next : payload) {
        output.write(next);
        output.flush();
        LockSupport.parkNanos(firstTransferTime.toNanos() / payload.length);
      }
    } else {
      output.write(payload);
    }
    highestSentCount = Math.max(highestSentCount, index + 1);
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeConnection();
  }
}
