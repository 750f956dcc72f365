package io.tieline.testkit.ingest;

import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.issue.KnownIssue;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways that use one feed name, on the whole simulated system. */
class SharedFeedNameTest {
  private static final String FEED = "shared";

  private final FeedFixture fixture = new FeedFixture();

  private void assertStatus(int transformer, ViewStatus expected) {
    assertThat(fixture.readFreshness("a", "transformer/T" + transformer).status())
        .as("the status of T%d", transformer)
        .isEqualTo(expected);
  }

  @Test
  void aSecondWriterNeverVouchesForOneThatIsBehind() {
    IngestStream first = fixture.startFeed(FEED, 0, 1);
    fixture.runForMs(1_500);
    first.setWatermark(() -> Long.MIN_VALUE);
    fixture.runForMs(2_000);

    fixture.startFeed(FEED, 12, 13);
    // Under its new name the first writer's feed is unconfirmed, and so degraded, for a second.
    fixture.assertThroughout(
        6_000,
        () ->
            assertThat(fixture.readFreshness("a", "transformer/T0").status()).isNotEqualTo(FRESH));
    assertStatus(0, STALE);
    assertStatus(12, FRESH);
  }

  @Test
  void concurrentWritersAreLostSeparatelyAcrossAFailover() {
    IngestStream first = fixture.startFeed(FEED, 0, 1);
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(5_000);
    assertStatus(0, FRESH);

    first.close();
    fixture.getOwner("transformer/T0").losePower();
    fixture.runForMs(3_000);
    fixture.assertThroughout(8_000, () -> assertStatus(0, STALE));
    assertStatus(1, FRESH);
  }

  @Test
  void aSuccessorTakesOverAllSourcesAfterAShortOverlap() {
    IngestStream first = fixture.startFeed(FEED, 0, 2);
    fixture.runForMs(1_500);
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(2_000);
    first.close();
    fixture.runForMs(1_000);
    fixture.assertThroughout(3_000, () -> assertStatus(0, FRESH));
  }

  @Test
  void aWriterKeepsItsNameAfterAnotherHasRunBriefly() {
    IngestStream first = fixture.startFeed(FEED, 0, 2);
    fixture.runForMs(1_500);
    first.close();
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(1_000);
    IngestStream other = fixture.startFeed(FEED, 0, 1);
    fixture.runForMs(500);
    other.close();
    fixture.runForMs(1_000);
    fixture.assertThroughout(4_000, () -> assertStatus(0, FRESH));
  }

  @Test
  void anHttpGatewayDoesNotVouchForAnotherOfTheSameName() {
    FeedToken firstToken = null;
    FeedToken secondToken = null;
    for (int round = 0; round < 60; round++) {
      if (round < 40) {
        firstToken = fixture.postReading(FEED, 0, false, firstToken);
      }
      secondToken = fixture.postReading(FEED, 1, false, secondToken);
      fixture.runForMs(150);
    }
    assertStatus(1, FRESH);
    assertStatus(0, STALE);

    fixture.transferOwnership("a", "transformer/T0");
    for (int round = 0; round < 20; round++) {
      secondToken = fixture.postReading(FEED, 1, false, secondToken);
      fixture.runForMs(150);
    }
    assertStatus(1, FRESH);
    assertStatus(0, STALE);
  }

  /** M2 and M12 report only once. In site b, neither gateway writes under its new name. */
  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aRenamedHttpGatewayThatRestartsDoesNotVouchForTheOther(int darkMeter) {
    FeedToken[] tokens = {fixture.postReading(FEED, darkMeter, false, null), null};
    for (int round = 0; round < 80; round++) {
      tokens[round % 2] = fixture.postReading(FEED, round % 2, false, tokens[round % 2]);
      fixture.runForMs(100);
    }
    assertThat(tokens).allMatch(FeedToken::renamed);
    fixture.transferOwnership(darkMeter < 12 ? "a" : "b", "transformer/T" + darkMeter);
    fixture.runForMs(2_000);

    FeedToken token = null;
    for (int round = 0; round < 20; round++) {
      token = fixture.postReading(FEED, 1, false, token);
      fixture.runForMs(150);
    }
    assertStatus(1, FRESH);
    assertStatus(darkMeter, STALE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aRenamedStreamThatRestartsDoesNotVouchForTheOther(int darkMeter) {
    fixture.postReading(FEED, darkMeter, false, null);
    List<IngestStream> streams =
        List.of(fixture.startFeed(FEED, 0, 1), fixture.startFeed(FEED, 1, 2));
    fixture.runForMs(6_000);
    streams.forEach(IngestStream::close);
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(3_000);
    assertStatus(1, FRESH);
    assertStatus(darkMeter, STALE);

    fixture.startFeed("other", darkMeter, darkMeter + 1);
    fixture.runForMs(2_000);
    assertStatus(darkMeter, FRESH);
  }

  /** M2 reports only once, to the restarted gateway. */
  @Test
  void aRestartedGatewayKeepsItsOwnMetersAcrossAPause() {
    fixture.startFeed(FEED, 0, 1);
    IngestStream second = fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(10_000);
    second.close();
    FeedToken token = fixture.postReading(FEED, 2, false, null);
    for (int round = 0; round < 20; round++) {
      token = fixture.postReading(FEED, 1, false, token);
      fixture.runForMs(round == 5 ? 2_000 : 150);
    }
    assertThat(fixture.readFreshness("a", "transformer/T2").status()).isNotEqualTo(STALE);
  }

  /** M2 and M12 report only once, to the restarted gateway, which pauses during the failover. */
  @ParameterizedTest
  @ValueSource(ints = {2, 12})
  void aRestartedGatewayKeepsItsOwnMetersAcrossAFailover(int darkMeter) {
    fixture.startFeed(FEED, darkMeter + 1, darkMeter + 2);
    fixture.runForMs(1_000);
    IngestStream second = fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(10_000);
    second.close();
    fixture.postReading(FEED, darkMeter, false, null);
    fixture.getOwner("transformer/T" + darkMeter).losePower();
    fixture.runForMs(3_000);

    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(2_000);
    assertThat(fixture.readFreshness("a", "transformer/T" + darkMeter).status())
        .isNotEqualTo(STALE);
  }

  /** The owner changes after the rename, before it has moved M2 to the lost feed. */
  @Test
  void aGatewayThatWasRenamedJustBeforeAFailoverDoesNotVouchForTheOther() {
    FeedToken[] tokens = {fixture.postReading(FEED, 2, false, null), null};
    for (int round = 0;
        round < 80 && !Arrays.stream(tokens).allMatch(token -> token != null && token.renamed());
        round++) {
      tokens[round % 2] = fixture.postReading(FEED, round % 2, false, tokens[round % 2]);
      fixture.runForMs(100);
    }
    assertThat(tokens).allMatch(FeedToken::renamed);
    fixture.transferOwnership("a", "transformer/T2");
    for (int round = 0; round < 30; round++) {
      tokens[round % 2] = fixture.postReading(FEED, round % 2, false, tokens[round % 2]);
      fixture.runForMs(100);
    }

    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(3_000);
    KnownIssue.expectFailure("the status of T2", () -> assertStatus(2, STALE));
  }

  @Test
  void aStreamInAnotherSiteDoesNotVouchForAnHttpGateway() {
    FeedToken token = fixture.postReading(FEED, 0, false, null);
    fixture.startFeed(FEED, 12, 13);
    for (int round = 0; round < 40; round++) {
      token = FeedToken.parse(String.valueOf(fixture.postReading(FEED, 0, false, token)));
      fixture.runForMs(150);
    }
    assertStatus(0, FRESH);
    fixture.runForMs(2_000);
    assertStatus(0, STALE);
    assertStatus(12, FRESH);
  }

  /** M1 reports only once, so it would stay behind the lost name. */
  @Test
  void anHttpGatewayWithTwoChainsOfTokensKeepsItsName() {
    FeedToken[] tokens = {fixture.postReading(FEED, 1, false, null), null};
    for (int round = 0; round < 80; round++) {
      tokens[round % 2] = fixture.postReading(FEED, 0, false, tokens[round % 2]);
      fixture.runForMs(100);
    }
    assertThat(fixture.readFreshness("a", "transformer/T1").status()).isNotEqualTo(STALE);
  }

  /** Each request has other meters than those in flight, and M3 reports only once. */
  @Test
  void aPipeliningHttpGatewayKeepsItsName() {
    FeedToken[] tokens = {fixture.postReading(FEED, 3, false, null), null, null};
    for (int round = 0; round < 60; round++) {
      tokens[round % 3] = fixture.postReading(FEED, round % 3, false, tokens[round % 3]);
      fixture.runForMs(200);
    }
    assertThat(tokens).noneMatch(FeedToken::renamed);
    assertThat(fixture.readFreshness("a", "transformer/T3").status()).isNotEqualTo(STALE);
  }

  @Test
  void httpGatewaysWithOldTokensAreRenamedIfTheyStartSeparately() {
    FeedToken[] tokens = new FeedToken[2];
    for (int round = 0; round < 20; round++) {
      for (int meter = 0; meter < (round < 5 ? 1 : 2); meter++) {
        tokens[meter] = fixture.postReading(FEED, meter, false, tokens[meter]);
      }
      fixture.runForMs(600);
    }
    assertThat(tokens).allMatch(FeedToken::renamed);
  }

  @Test
  void httpGatewaysWithTwoChainsEachGetOneNameEach() {
    FeedToken[] tokens = new FeedToken[4];
    for (int round = 0; round < 200; round++) {
      int meter = round % 2;
      if (meter == 1 || round < 140) {
        tokens[round % 4] = fixture.postReading(FEED, meter, false, tokens[round % 4]);
      }
      fixture.runForMs(50);
    }
    assertStatus(0, STALE);
    assertStatus(1, FRESH);
    assertThat(tokens[0].writerId()).isEqualTo(tokens[2].writerId());
    assertThat(tokens[1].writerId()).isEqualTo(tokens[3].writerId());
  }

  /** One pipelining gateway and three separate ones send the same requests. */
  @ParameterizedTest
  @CsvSource({"1, 100", "3, 200"})
  void onlyHttpGatewaysThatShareANameAreRenamed(int gatewayCount, long intervalMs) {
    FeedToken[] tokens = new FeedToken[3];
    for (int round = 0; round < 60; round++) {
      tokens[round % 3] = fixture.postReading(FEED, round % 3, false, tokens[round % 3]);
      fixture.runForMs(intervalMs);
    }
    KnownIssue.expectFailure(
        "renamed", () -> assertThat(tokens[0].renamed()).as("renamed").isEqualTo(gatewayCount > 1));
  }

  /** A restarted gateway whose meter M0 has lost its supply sends the same requests. */
  @Test
  void aProcessThatStartsAfterAnotherHasStoppedDoesNotVouchForIt() {
    IngestStream first = fixture.startFeed(FEED, 0, 1);
    fixture.runForMs(1_500);
    first.close();
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(3_000);
    KnownIssue.expectFailure("the status of T0", () -> assertStatus(0, STALE));
  }
}
