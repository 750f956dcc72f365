package io.tieline.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartialAddressTest {
  @Test
  void membersSurviveUtf8() {
    PartialAddress partial =
        new PartialAddress(
            "region", "transformer", List.of("T/1", "T/10", "Té", "T😀", "T😁", "t".repeat(300)));
    ActorAddress address = partial.encode();
    String id = new String(address.id().getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);

    assertThat(PartialAddress.decode(ActorAddress.parse(address.type() + "/" + id)))
        .isEqualTo(partial);
  }

  @Test
  void truncatedIdIsNoPartial() {
    ActorAddress address = new PartialAddress("region", "transformer", List.of("T10")).encode();

    assertThat(
            PartialAddress.decode(
                new ActorAddress(
                    address.type(), address.id().substring(0, address.id().length() - 1))))
        .isNull();
  }

  @Test
  void fittingIdsStayWithinTheLimit() {
    List<String> ids = IntStream.range(10_000, 30_000).mapToObj(id -> "T" + id).toList();
    PartialAddress partial =
        new PartialAddress(
            "region",
            "transformer",
            ids.subList(0, PartialAddress.countFittingIds("transformer", ids)));

    assertThat(partial.memberIds()).hasSizeBetween(5_000, 6_000);
    assertThat(PartialAddress.decode(partial.encode())).isEqualTo(partial);
  }
}
