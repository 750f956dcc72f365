package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.Proof;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.Clocks;
import io.tieline.runtime.ContinuousClock;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Faults that give a node the same messages and clock readings as a healthy history.
 * docs/guarantees.md states both as assumptions; these tests limit what follows if they are broken.
 */
class UndetectableDelayTest {
  /** The clocks of a virtual machine, which all stand still while it is suspended. */
  private static final class GuestClocks implements Clocks {
    long trueTimeMs = 1_000;
    long suspendedMs;

    @Override
    public long readMonotonicNs() {
      return readWallClockMs() * 1_000_000;
    }

    @Override
    public long readWallClockMs() {
      return trueTimeMs - suspendedMs;
    }

    @Override
    public long readBootClockNs() {
      return readMonotonicNs();
    }
  }

  @Test
  void aGatewayWithoutAFeedGetsNoFeedAgeAndItsValuesAreHeldAfterTheSilenceTimeout() {
    FeedFixture fixture = new FeedFixture();
    fixture.getSubscription("a", "transformer/T0");
    fixture.postReading("", 0, false, null);
    fixture.assertThroughout(
        6_400,
        () ->
            assertThat(fixture.readFreshness("a", "transformer/T0").feedAgeMs())
                .isEqualTo(Freshness.UNKNOWN));
    assertThat(fixture.readFreshness("a", "transformer/T0").status())
        .isEqualTo(ViewStatus.DEGRADED);
    ViewSnapshot snapshot =
        Objects.requireNonNull(fixture.getSubscription("a", "transformer/T0").getSnapshot());
    assertThat(snapshot.getField("held_power_w")).isEqualTo(100);
  }

  @Test
  void aProofExpiresOneSecondAfterASuspensionThatStopsEveryClock() {
    GuestClocks clocks = new GuestClocks();
    ContinuousClock clock = new ContinuousClock(clocks);
    long proofNs = clock.readNs();
    clocks.trueTimeMs += 60_010;
    clocks.suspendedMs += 60_000;
    assertThat(Freshness.computeAgeMs(proofNs, clock.readNs())).isGreaterThanOrEqualTo(10);

    clocks.trueTimeMs += 1_000;
    Proof proof = new Proof(proofNs, 0, StaleReason.OWNER_UNREACHABLE);
    Freshness freshness =
        Freshness.compute(
            new long[RowLayout.FIRST_FIELD],
            proof,
            clock.readNs(),
            clocks.readWallClockMs(),
            1_000);
    assertThat(freshness.status()).isEqualTo(ViewStatus.STALE);
  }
}
