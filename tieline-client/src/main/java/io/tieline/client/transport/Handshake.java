package io.tieline.client.transport;

import io.tieline.protocol.runtime.Service;
import io.tieline.protocol.wire.MalformedDataException;
import io.tieline.protocol.wire.WireReader;
import io.tieline.protocol.wire.WireWriter;

/**
 * The first frame in each direction. The acceptor answers with its own, and closes if {@code
 * refusal} is not empty.
 *
 * @param clusterId 0 while the sender does not know its cluster
 * @param token a client's token; otherwise empty
 */
record Handshake(
    String refusal, Service service, long clusterId, String nodeName, String site, String token) {
  static final int MAX_BYTES = 4096;
  static final int WIRE_VERSION = 1;
  private static final int MAGIC = 0x4C454954;

  WireWriter encode() {
    return new WireWriter()
        .writeInt(MAGIC)
        .writeVarLong(WIRE_VERSION)
        .writeString(refusal)
        .writeVarLong(service.ordinal())
        .writeLong(clusterId)
        .writeString(nodeName)
        .writeString(site)
        .writeString(token);
  }

  static Handshake decode(WireReader frame) {
    if (frame.readInt() != MAGIC) {
      throw new MalformedDataException("the peer does not speak the Tieline binary protocol");
    }
    long version = frame.readVarLong();
    if (version != WIRE_VERSION) {
      throw new MalformedDataException(
          "the peer has wire version " + version + "; this release supports " + WIRE_VERSION);
    }
    return new Handshake(
        frame.readString(),
        frame.readEnum(Service.values()),
        frame.readLong(),
        frame.readString(),
        frame.readString(),
        frame.readString());
  }
}
