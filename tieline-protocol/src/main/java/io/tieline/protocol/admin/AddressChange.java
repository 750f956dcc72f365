package io.tieline.protocol.admin;

import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * A member's new address, which an operator is about to commit in place of {@code mappedEndpoint}.
 */
public record AddressChange(String nodeName, Endpoint mappedEndpoint, Endpoint newEndpoint) {
  private static final int PORT_BOUND = 1 << 16;

  public static AddressChange read(WireReader input) {
    return new AddressChange(input.readString(), readEndpoint(input), readEndpoint(input));
  }

  public void write(WireWriter output) {
    output.writeString(nodeName);
    output.writeString(mappedEndpoint.host()).writeVarLong(mappedEndpoint.port());
    output.writeString(newEndpoint.host()).writeVarLong(newEndpoint.port());
  }

  private static Endpoint readEndpoint(WireReader input) {
    return new Endpoint(input.readString(), input.readIndex(PORT_BOUND));
  }
}
