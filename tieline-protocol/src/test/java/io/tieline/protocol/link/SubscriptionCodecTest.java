package io.tieline.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tieline.protocol.link.SubscriptionCodec.Subscription;
import io.tieline.runtime.wire.MalformedDataException;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionCodecTest {
  private static byte[] encodeSubscriptions(List<Subscription> subscriptions) {
    WireWriter output = new WireWriter();
    SubscriptionCodec codec = new SubscriptionCodec();
    subscriptions.forEach(subscription -> codec.writeSubscription(output, subscription));
    return output.toByteArray();
  }

  private static List<Subscription> decodeSubscriptions(byte[] bytes) {
    WireReader input = new WireReader(bytes);
    SubscriptionCodec codec = new SubscriptionCodec();
    List<Subscription> subscriptions = new ArrayList<>();
    while (input.hasRemaining()) {
      subscriptions.add(codec.readSubscription(input, LinkFormat.readTag(input), 3));
    }
    return subscriptions;
  }

  @Test
  void unrelatedSubscriptionsSurviveTheRoundTrip() {
    List<Subscription> subscriptions =
        List.of(
            new Subscription(
                4_000_000,
                Integer.MAX_VALUE,
                2,
                true,
                "Té1",
                new HeldVersion(HeldVersion.UNKNOWN_HISTORY, 1L << 52, false),
                true),
            new Subscription(
                0,
                1,
                0,
                false,
                "Tè1",
                new HeldVersion(Long.MAX_VALUE, Copy.NO_VERSION, false),
                false),
            new Subscription(0, 2, 1, false, "Tè1", new HeldVersion(0, 0, false), false),
            new Subscription(7, 3, 1, false, "T", new HeldVersion(7, 9, false), true));
    assertThat(decodeSubscriptions(encodeSubscriptions(subscriptions))).isEqualTo(subscriptions);
  }

  @Test
  void neighborsTakeUnderNineBytesEach() {
    List<Subscription> subscriptions =
        IntStream.range(10_000, 11_000)
            .mapToObj(id ->
                new Subscription(
                    id,
                    id,
                    1,
                    false,
                    "T" + id,
                    new HeldVersion(7, 5_000_000 + id % 40, false),
                    false))
            .toList();
    assertThat(encodeSubscriptions(subscriptions).length).isLessThan(9 * subscriptions.size());
  }

  @Test
  void negativeLinkIdIsMalformed() {
    byte[] bytes =
        encodeSubscriptions(
            List.of(new Subscription(-1, 1, 0, false, "T", new HeldVersion(0, 0, false), false)));
    assertThatThrownBy(() -> decodeSubscriptions(bytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("link id -1");
  }
}
