package io.tieline.transport;

import static io.tieline.transport.Handshake.MAX_WIRE_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.runtime.ServedSite;
import io.tieline.runtime.Service;
import io.tieline.runtime.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HandshakeTest {
  private static final Handshake HANDSHAKE =
      new Handshake("", Service.LINK, 7, "node", "site", 2, List.of(new ServedSite(1, 2, 3)), "");

  @Test
  void acceptsALaterReleaseWhoseRangeOverlaps() {
    assertThat(decodeWithRange(MAX_WIRE_VERSION, MAX_WIRE_VERSION + 1)).isEqualTo(HANDSHAKE);
  }

  @Test
  void refusesRangesThatDoNotOverlap() {
    assertThatThrownBy(() -> decodeWithRange(1, 1)).hasMessageContaining("wire versions 1 to 1");
    assertThatThrownBy(() -> decodeWithRange(MAX_WIRE_VERSION + 1, MAX_WIRE_VERSION + 2))
        .hasMessageContaining("upgrade the older end");
  }

  private static Handshake decodeWithRange(int minVersion, int maxVersion) {
    byte[] frame = HANDSHAKE.encode().writeString("an appended field").toByteArray();
    frame[Integer.BYTES] = (byte) maxVersion;
    frame[Integer.BYTES + 1] = (byte) minVersion;
    return Handshake.decode(new WireReader(frame));
  }
}
