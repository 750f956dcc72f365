package io.tieline.connectors;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The MQTT 5 packets of a subscriber. It skips a message's properties without validating them,
 * because a broker forwards a publisher's invalid ones, first on every new connection.
 */
final class MqttCodec {
  static final int PUBACK = 0x40;
  static final int PUBREC = 0x50;
  static final int PUBREL = 0x60;
  static final int PUBCOMP = 0x70;
  static final int SUBACK = 0x90;
  static final int PINGREQ = 0xC0;
  static final int DISCONNECT = 0xE0;

  static final int NOT_AUTHORIZED = 0x87;
  static final int SESSION_TAKEN_OVER = 0x8E;

  static final int SESSION_EXPIRY_PROPERTY = 0x11;
  static final int RECEIVE_MAXIMUM_PROPERTY = 0x21;
  static final int RETAIN_AVAILABLE_PROPERTY = 0x25;

  private static final int CONNECT = 0x10;
  private static final int CONNACK = 0x20;
  private static final int PUBLISH = 0x30;
  private static final int SUBSCRIBE = 0x82;
  private static final int QOS_1_FLAG = 0x02;
  private static final int CREDENTIAL_FLAGS = 0xC0;
  private static final int RETAINED_IF_NEW_OPTION = 0x10;

  sealed interface Packet {}

  /** {@code properties} has those with a numeric value. */
  record ConnAck(boolean sessionPresent, int reasonCode, Map<Integer, Long> properties)
      implements Packet {}

  /** A packet other than CONNACK and PUBLISH. */
  record Reply(int type, int packetId, List<Integer> reasonCodes) implements Packet {}

  /** A PUBLISH, whose payload is the next {@code payloadBytes} of the input. */
  record PublishHeader(String topic, int qos, int packetId, boolean retained, int payloadBytes)
      implements Packet {}

  private MqttCodec() {}

  static Packet readPacket(DataInputStream input) throws IOException {
    int firstByte = input.readUnsignedByte();
    int type = firstByte & 0xF0;
    int length = readVarInt(input);
    if (type == PUBLISH) {
      return readPublishHeader(input, firstByte, length);
    }
    DataInputStream body = new DataInputStream(new ByteArrayInputStream(readBytes(input, length)));
    if (type == CONNACK) {
      return new ConnAck((body.readByte() & 1) != 0, body.readUnsignedByte(), readProperties(body));
    }
    int packetId = type == DISCONNECT || length == 0 ? 0 : body.readUnsignedShort();
    if (type == SUBACK) {
      body.skipNBytes(readVarInt(body));
    }
    List<Integer> reasonCodes = new ArrayList<>();
    while (body.available() > 0 && (type == SUBACK || reasonCodes.isEmpty())) {
      reasonCodes.add(body.readUnsignedByte());
    }
    return new Reply(type, packetId, reasonCodes);
  }

  private static PublishHeader readPublishHeader(DataInputStream input, int firstByte, int length)
      throws IOException {
    int qos = (firstByte >> 1) & 3;
    byte[] topic = readBytes(input, input.readUnsignedShort());
    int packetId = qos == 0 ? 0 : input.readUnsignedShort();
    int propertyBytes = readVarInt(input);
    int payloadBytes =
        length
            - (qos == 0 ? 1 : 2) * Short.BYTES
            - topic.length
            - encodeVarInt(propertyBytes).length
            - propertyBytes;
    if (payloadBytes < 0) {
      throw new ProtocolException("the header of a PUBLISH exceeds its length " + length);
    }
    input.skipNBytes(propertyBytes);
    return new PublishHeader(
        new String(topic, StandardCharsets.UTF_8),
        qos,
        packetId,
        (firstByte & 1) != 0,
        payloadBytes);
  }

  /** Reads the properties of a CONNACK; see section 3.2.2.3 of the specification. */
  private static Map<Integer, Long> readProperties(DataInputStream body) throws IOException {
    Map<Integer, Long> properties = new HashMap<>();
    if (body.available() == 0 || readVarInt(body) == 0) {
      return properties;
    }
    while (body.available() > 0) {
      int id = body.readUnsignedByte();
      switch (id) {
        case 0x24, RETAIN_AVAILABLE_PROPERTY, 0x28, 0x29, 0x2A ->
            properties.put(id, (long) body.readUnsignedByte());
        case 0x13, RECEIVE_MAXIMUM_PROPERTY, 0x22 ->
            properties.put(id, (long) body.readUnsignedShort());
        case SESSION_EXPIRY_PROPERTY, 0x27 ->
            properties.put(id, Integer.toUnsignedLong(body.readInt()));
        case 0x12, 0x15, 0x16, 0x1A, 0x1C, 0x1F -> body.skipNBytes(body.readUnsignedShort());
        case 0x26 -> {
          body.skipNBytes(body.readUnsignedShort());
          body.skipNBytes(body.readUnsignedShort());
        }
        default -> throw new ProtocolException("the CONNACK has the unknown property " + id);
      }
    }
    return properties;
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }

  private static int readVarInt(DataInputStream input) throws IOException {
    int value = 0;
    for (int shift = 0; shift < 28; shift += 7) {
      int next = input.readUnsignedByte();
      value |= (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new ProtocolException("a variable byte integer has more than four bytes");
  }

  /** Returns a CONNECT that resumes the session. */
  static byte[] encodeConnect(
      MqttSource.Options options,
      int keepAliveSeconds,
      int sessionExpirySeconds,
      int receiveMaximum)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    boolean hasCredentials = !options.username().isEmpty();
    writeString(body, "MQTT");
    body.writeByte(5);
    body.writeByte(hasCredentials ? CREDENTIAL_FLAGS : 0);
    body.writeShort(keepAliveSeconds);
    body.writeByte(2 + Integer.BYTES + Short.BYTES);
    body.writeByte(SESSION_EXPIRY_PROPERTY);
    body.writeInt(sessionExpirySeconds);
    body.writeByte(RECEIVE_MAXIMUM_PROPERTY);
    body.writeShort(receiveMaximum);
    writeString(body, options.clientId());
    if (hasCredentials) {
      writeString(body, options.username());
      writeString(body, options.password());
    }
    return encodePacket(CONNECT, bytes.toByteArray());
  }

  /**
   * Returns a SUBSCRIBE with QoS 1. A subscription that exists gets its retained messages again
   * only if it passes {@code resendsRetained}.
   */
  static byte[] encodeSubscribe(
      int packetId, List<String> filters, Predicate<String> resendsRetained) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    body.writeShort(packetId);
    body.writeByte(0);
    for (String filter : filters) {
      writeString(body, filter);
      body.writeByte(1 | (resendsRetained.test(filter) ? 0 : RETAINED_IF_NEW_OPTION));
    }
    return encodePacket(SUBSCRIBE, bytes.toByteArray());
  }

  static byte[] encodePublish(int packetId, String topic, boolean retained, byte[] payload)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream body = new DataOutputStream(bytes);
    writeString(body, topic);
    body.writeShort(packetId);
    body.writeByte(0);
    body.write(payload);
    return encodePacket(PUBLISH | QOS_1_FLAG | (retained ? 1 : 0), bytes.toByteArray());
  }

  static byte[] encodeAcknowledgement(int type, int packetId) {
    return new byte[] {(byte) type, Short.BYTES, (byte) (packetId >> 8), (byte) packetId};
  }

  static byte[] encodeEmptyPacket(int type) {
    return new byte[] {(byte) type, 0};
  }

  private static byte[] encodePacket(int firstByte, byte[] body) {
    byte[] length = encodeVarInt(body.length);
    return ByteBuffer.allocate(1 + length.length + body.length)
        .put((byte) firstByte)
        .put(length)
        .put(body)
        .array();
  }

  private static byte[] encodeVarInt(int value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(Integer.BYTES);
    int remaining = value;
    for (; remaining >= 0x80; remaining >>= 7) {
      bytes.write(remaining | 0x80);
    }
    bytes.write(remaining);
    return bytes.toByteArray();
  }

  private static void writeString(DataOutputStream output, String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (bytes.length > 0xFFFF) {
      throw new ProtocolException("an MQTT string has at most 65535 bytes, got " + bytes.length);
    }
    output.writeShort(bytes.length);
    output.write(bytes);
  }

  static String describeReason(int reasonCode) {
    return switch (reasonCode) {
      case 0x84 -> "UNSUPPORTED_PROTOCOL_VERSION";
      case 0x85 -> "CLIENT_IDENTIFIER_NOT_VALID";
      case 0x86 -> "BAD_USER_NAME_OR_PASSWORD";
      case NOT_AUTHORIZED -> "NOT_AUTHORIZED";
      case 0x88 -> "SERVER_UNAVAILABLE";
      case 0x89 -> "SERVER_BUSY";
      case 0x8B -> "SERVER_SHUTTING_DOWN";
      case 0x8D -> "KEEP_ALIVE_TIMEOUT";
      case 0x8F -> "TOPIC_FILTER_INVALID";
      case 0x97 -> "QUOTA_EXCEEDED";
      default -> "reason code 0x%02X".formatted(reasonCode);
    };
  }
}
