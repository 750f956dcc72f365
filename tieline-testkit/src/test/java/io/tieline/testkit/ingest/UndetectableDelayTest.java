package io.tieline.testkit.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.Clocks;
import io.tieline.runtime.ContinuousClock;
import io.tieline.testkit.issue.KnownIssue;
import org.junit.jupiter.api.Test;

/** Faults that give a node the same messages and clock readings as a healthy history. */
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
  void aLostGatewayWithoutAFeedIsFlaggedWithinTwoSeconds() {
    FeedFixture fixture = new FeedFixture();
    fixture.getSubscription("a", "transformer/T0");
    fixture.postReading("", 0, false, null);
    fixture.runForMs(2_000);
    ViewStatus status = fixture.readFreshness("a", "transformer/T0").status();
    fixture.runForMs(4_500);
    assertThat(fixture.readFreshness("a", "transformer/T0").status())
        .isEqualTo(ViewStatus.DEGRADED);
    KnownIssue.expectFailure(
        "the status after 2 s",
        () -> assertThat(status).as("the status after 2 s").isNotEqualTo(ViewStatus.FRESH));
  }

  @Test
  void anAgeIncludesASuspensionThatStopsEveryClock() {
    GuestClocks clocks = new GuestClocks();
    ContinuousClock clock = new ContinuousClock(clocks);
    long proofNs = clock.readNs();
    clocks.trueTimeMs += 60_010;
    clocks.suspendedMs += 60_000;
    long ageMs = Freshness.computeAgeMs(proofNs, clock.readNs());
    KnownIssue.expectFailure(
        "the age of the proof",
        () -> assertThat(ageMs).as("the age of the proof").isGreaterThanOrEqualTo(60_010));
  }
}
