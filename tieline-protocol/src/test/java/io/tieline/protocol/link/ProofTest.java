package io.tieline.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A new owner has no proof until its inherited feeds confirm, so readers retain an earlier one. */
class ProofTest {
  private static final Proof EARLIER = new Proof(200, 100, true, 0, StaleReason.OWNER_UNREACHABLE);
  private static final Proof INHERITED_FEED =
      new Proof(Proof.NO_TIME, Proof.NO_TIME, true, 1_000, StaleReason.FEED_BEHIND);
  private static final Proof NEW_FEED =
      new Proof(900, Proof.NO_TIME, true, 0, StaleReason.FEED_BEHIND);

  @Test
  void inheritedFeedKeepsTheRetainedFeedTime() {
    assertThat(INHERITED_FEED.retainTimes(EARLIER).feedTimeNs()).isEqualTo(100);
  }

  @Test
  void newFeedBesideAnInheritedOneDropsTheRetainedFeedTime() {
    Proof current = INHERITED_FEED.combineWith(NEW_FEED);

    assertThat(current.retainTimes(EARLIER).timeNs()).isEqualTo(200);
    assertThat(current.retainTimes(EARLIER).hasFeedTime()).isFalse();
    assertThat(current.hasOlderTime(INHERITED_FEED)).isTrue();
  }

  @Test
  void relayWithOnlyAnEstimatePassesTheNewFeedOn() {
    Proof atRelay = new Proof(300, Proof.NO_TIME, true, 1_000, StaleReason.OWNER_UNREACHABLE);
    Proof relayed = INHERITED_FEED.combineWith(NEW_FEED).retainTimes(atRelay);

    assertThat(relayed.retainTimes(EARLIER).hasFeedTime()).isFalse();
  }

  @Test
  void ownFeedTimeIsKeptWhenTheEarlierProofIsNewer() {
    Proof current = new Proof(199, 50, true, 0, StaleReason.OWNER_UNREACHABLE);

    assertThat(current.retainTimes(EARLIER))
        .isEqualTo(new Proof(200, 50, true, 0, StaleReason.OWNER_UNREACHABLE));
  }
}
