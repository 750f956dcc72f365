package io.tieline.testkit.ingest;

import static io.tieline.protocol.link.ViewStatus.DEGRADED;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static io.tieline.testkit.ingest.ScriptedCluster.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.testkit.issue.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways that restart or share a feed name, on the whole simulated system. */
class FeedInstanceTest {
  private static final String FEED = "gateway";

  private final FeedFixture fixture = new FeedFixture();

  private ViewStatus readStatus(int transformer) {
    return fixture.readFreshness("a", "transformer/T" + transformer).status();
  }

  private long readField(int transformer, String field) {
    return requireNonNull(fixture.getSubscription("a", "transformer/T" + transformer).getSnapshot())
        .getField(field);
  }

  private void assertStatus(int transformer, ViewStatus expected) {
    assertThat(readStatus(transformer))
        .as(() ->
            "T"
                + transformer
                + " with "
                + fixture.readFreshness("a", "transformer/T" + transformer)
                + " and "
                + fixture.listFeeds())
        .isEqualTo(expected);
  }

  private void assertAdopted(int transformer) {
    assertStatus(transformer, DEGRADED);
    assertThat(readField(transformer, "unreachable_meter_count")).isZero();
    assertThat(readField(transformer, "dark_meter_count")).isOne();
  }

  /** M12 is in a partition to which the successor writes nothing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void aSuccessorAdoptsAMeterOnlyOnceItIsSilent(int meter) {
    IngestStream first = fixture.startFeed(FEED, meter, meter + 1);
    fixture.runForMs(1_500);
    first.close();
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(2_000);
    fixture.assertThroughout(3_500, () -> assertStatus(meter, STALE));
    FeedSummary summary = fixture.listFeeds().getFirst();
    assertThat(summary.name()).isEqualTo(FEED);
    assertThat(summary.instanceStates().values())
        .containsExactlyInAnyOrder(FeedSummary.State.LIVE, FeedSummary.State.LOST);

    fixture.runForMs(1_500);
    assertAdopted(meter);
    assertStatus(1, FRESH);
    assertThat(fixture.listFeeds().getFirst().instanceStates().values())
        .containsExactly(FeedSummary.State.LIVE);
  }

  /** The first process may have had a reading from after the supply returned. */
  @ParameterizedTest
  @ValueSource(ints = {0, 12})
  void anAdoptedLastGaspIsAnOutageButNoKnownZero(int meter) {
    FeedToken token = fixture.postEvents(FEED, fixture.createLastGasp(meter), false, null);
    fixture.postReading(FEED, 1, false, token);
    fixture.cluster.waitUntil("a known zero", 500 * MS, () -> readStatus(meter) == FRESH);

    new PipelinedGateway(fixture, FEED, 1, 2, 0);
    fixture.runForMs(1_100);
    fixture.assertThroughout(8_000, () -> assertThat(readStatus(meter)).isNotEqualTo(FRESH));
    assertAdopted(meter);

    fixture.startFeed(FEED, meter, meter + 1);
    fixture.runForMs(1_000);
    assertStatus(meter, FRESH);
  }

  @Test
  void anAdoptedMeterIsUnreachableOnceItsAdopterStops() {
    fixture.postReading(FEED, 0, false, null);
    IngestStream successor = fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(7_000);
    assertAdopted(0);
    successor.close();
    fixture.runForMs(2_000);
    assertStatus(0, STALE);
  }

  @Test
  void anAdoptedMeterDoesNotDependOnAnInstanceInAnotherSite() {
    fixture.startFeed(FEED, 12, 13);
    fixture.postReading(FEED, 0, false, null);
    fixture.runForMs(2_000);
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(5_000);
    assertAdopted(0);

    fixture.cluster.getNetwork().isolate("b");
    fixture.runForMs(2_500);

    assertStatus(1, FRESH);
    KnownIssue.expectFailure("but was: STALE", () -> assertStatus(0, DEGRADED));
  }

  @Test
  void aSurvivorAdoptsFromAPartitionThatGotTheFeedAfterItsStart() {
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(2_000);
    fixture.postReading(FEED, 12, false, null);
    fixture.runForMs(9_000);

    assertStatus(1, FRESH);
    KnownIssue.expectFailure("but was: STALE", () -> assertAdopted(12));
  }

  @Test
  void anInstanceThatIsBehindKeepsItsMeters() {
    IngestStream first = fixture.startFeed(FEED, 0, 0);
    first.offer(fixture.createEvents(0, 1), 0);
    fixture.runForMs(1_500);
    first.setWatermark(() -> Long.MIN_VALUE);
    fixture.runForMs(2_000);
    fixture.startFeed(FEED, 12, 13);
    fixture.assertThroughout(10_000, () -> assertStatus(0, STALE));
    assertStatus(12, FRESH);
  }

  @Test
  void anotherNameAdoptsNothing() {
    fixture.postReading(FEED, 0, false, null);
    fixture.startFeed(FEED + "-2", 1, 2);
    fixture.runForMs(10_000);
    assertStatus(0, STALE);
  }

  @Test
  void aBrokerSourceAdoptsFromItsFormerDefaultName() {
    fixture.postReading("mqtt/meters", 12, false, null);
    fixture.postReading("mqtt/meters@0000beef", 0, false, null);
    fixture.startFeed("mqtt/meters@0123abcd", 1, 2);
    fixture.runForMs(7_500);
    assertAdopted(12);
    assertStatus(0, STALE);
  }

  @Test
  void concurrentWritersAreLostSeparatelyAcrossAFailover() {
    IngestStream first = fixture.startFeed(FEED, 0, 1);
    fixture.startFeed(FEED, 1, 2);
    fixture.runForMs(1_000);
    fixture.assertThroughout(4_000, () -> assertStatus(0, FRESH));
    first.close();
    fixture.getOwner("transformer/T0").losePower();
    fixture.runForMs(2_000);
    fixture.assertThroughout(4_000, () -> assertStatus(0, STALE));
    fixture.assertThroughout(5_000, () -> assertThat(readStatus(0)).isNotEqualTo(FRESH));
    assertAdopted(0);
    assertStatus(1, FRESH);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 260, 460})
  void httpGatewaysThatStartTogetherAreLostSeparately(long roundTripMs) {
    PipelinedGateway first = new PipelinedGateway(fixture, FEED, 0, 1, roundTripMs);
    new PipelinedGateway(fixture, FEED, 1, 2, roundTripMs);
    // For 30 s, the replies to one of them are delayed.
    fixture.runForMs(33_000);
    fixture.assertThroughout(
        2_000,
        () -> {
          assertStatus(0, FRESH);
          assertStatus(1, FRESH);
        });
    first.stopped = true;
    fixture.runForMs(2_000);
    assertStatus(0, STALE);
    assertStatus(1, FRESH);
  }

  @Test
  void aStreamInAnotherSiteDoesNotConfirmForAnHttpGateway() {
    PipelinedGateway gateway = new PipelinedGateway(fixture, FEED, 0, 1, 0);
    fixture.startFeed(FEED, 12, 13);
    fixture.runForMs(2_000);
    assertStatus(0, FRESH);
    gateway.stopped = true;
    fixture.runForMs(2_000);
    assertStatus(0, STALE);
    assertStatus(12, FRESH);
  }

  @ParameterizedTest
  @ValueSource(longs = {210, 260, 380, 460, 550})
  void aPipeliningGatewayBecomesOneInstance(long roundTripMs) {
    assertSingleInstanceAfter(8_000, new PipelinedGateway(fixture, FEED, 0, 1, roundTripMs), 0);
  }

  /** Each request waits for M12 until its deadline. */
  @Test
  void aGatewayThatStartsDuringASplitBecomesOneInstance() {
    fixture.cluster.getNetwork().isolate("b");
    assertSingleInstanceAfter(20_000, new PipelinedGateway(fixture, FEED, 11, 13, 0), 11);
  }

  private void assertSingleInstanceAfter(long durationMs, PipelinedGateway gateway, int meter) {
    fixture.runForMs(durationMs);
    assertThat(gateway.instanceIds).hasSizeGreaterThan(1);
    gateway.instanceIds.clear();
    fixture.assertThroughout(3_000, () -> assertStatus(meter, FRESH));
    assertThat(gateway.instanceIds).hasSize(1);
  }

  @Test
  void anInstanceOutlivesItsTokenAndItsOwner() {
    FeedToken token = fixture.postEvents(FEED, fixture.createLastGasp(12), false, null);
    fixture.getOwner("transformer/T12").losePower();
    fixture.runForMs(20_000);
    for (int round = 0; round < 10; round++) {
      token = fixture.postReading(FEED, 1, false, FeedToken.parse(String.valueOf(token)));
      fixture.runForMs(150);
    }
    assertThat(fixture.readFreshness("a", "transformer/T12").feedAgeMs()).isBetween(0L, 1_000L);
    assertThat(fixture.listFeeds().getFirst().instanceStates().values())
        .containsExactly(FeedSummary.State.LIVE);
  }

  @Test
  void aGatewayThatPassesNoTokensIsLost() {
    for (int round = 0; round < 20; round++) {
      fixture.postReading(FEED, 0, false, null);
      if (round < 7) {
        fixture.assertThroughout(200, () -> assertThat(readStatus(0)).isNotEqualTo(FRESH));
      } else {
        fixture.assertThroughout(200, () -> assertStatus(0, STALE));
      }
    }
  }

  @Test
  void backfillStartsNoInstance() {
    fixture.postReading(FEED, 0, true, null);
    assertThat(fixture.listFeeds()).isEmpty();
  }

  @Test
  void retiringANameRemovesAllItsInstances() {
    for (int meter = 0; meter < FeedFixture.METER_COUNT; meter++) {
      fixture.postReading(meter == 0 ? "other" : FEED, meter, false, null);
    }
    new FeedAdministration(fixture.getNode().getControlClient())
        .retireFeed(fixture.cluster.getNewestMap("a"), FEED, report -> {});
    fixture.runForMs(500);
    assertThat(fixture.listFeeds()).extracting(FeedSummary::name).containsExactly("other");
  }
}
