package io.tieline.transport;

import io.tieline.runtime.ServedSite;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;

/**
 * The first frame in each direction. The acceptor answers with its own, and closes if {@code
 * refusal} is not empty.
 *
 * @param clusterId 0 while the sender does not know its cluster
 * @param token a client's token; otherwise empty
 */
record Handshake(
    String refusal,
    Service service,
    long clusterId,
    String nodeName,
    String site,
    long siteEpoch,
    List<ServedSite> servedSites,
    String token) {
  static final int MAX_BYTES = 4096;
  // The range of wire versions that this release reads. Release 0.1.0 has version 1.
  static final int MIN_WIRE_VERSION = 5;
  static final int MAX_WIRE_VERSION = 5;

  private static final int MAGIC = 0x4C454954;

  WireWriter encode() {
    return new WireWriter()
        .writeInt(MAGIC)
        .writeVarLong(MAX_WIRE_VERSION)
        .writeVarLong(MIN_WIRE_VERSION)
        .writeString(refusal)
        .writeVarLong(service.ordinal())
        .writeLong(clusterId)
        .writeString(nodeName)
        .writeString(site)
        .writeVarLong(siteEpoch)
        .writeList(servedSites, (writer, served) -> served.write(writer))
        .writeString(token);
  }

  static Handshake decode(WireReader frame) {
    if (frame.readInt() != MAGIC) {
      throw new MalformedDataException("the peer does not speak the Tieline binary protocol");
    }
    long maxVersion = frame.readVarLong();
    long minVersion = maxVersion == 1 ? 1 : frame.readVarLong();
    if (maxVersion < MIN_WIRE_VERSION || minVersion > MAX_WIRE_VERSION) {
      throw new MalformedDataException(
          "the peer has wire versions %d to %d; this release supports %d to %d, so upgrade the older end"
              .formatted(minVersion, maxVersion, MIN_WIRE_VERSION, MAX_WIRE_VERSION));
    }
    return new Handshake(
        frame.readString(),
        frame.readEnum(Service.values()),
        frame.readLong(),
        frame.readString(),
        frame.readString(),
        frame.readVarLong(),
        frame.readList(ServedSite::read),
        frame.readString());
  }
}
