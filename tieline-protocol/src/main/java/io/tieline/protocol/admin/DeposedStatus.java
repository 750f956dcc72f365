package io.tieline.protocol.admin;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/** A history that a node has set aside at {@code unixMs}, after {@code reason}. */
public record DeposedStatus(String id, int partitionId, long unixMs, String reason) {
  public static DeposedStatus read(WireReader input) {
    return new DeposedStatus(
        input.readString(), input.readVarInt(), input.readLong(), input.readString());
  }

  public WireWriter write(WireWriter output) {
    return output.writeString(id).writeVarLong(partitionId).writeLong(unixMs).writeString(reason);
  }
}
