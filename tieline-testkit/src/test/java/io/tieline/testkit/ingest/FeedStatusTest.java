package io.tieline.testkit.ingest;

import static io.tieline.protocol.link.ViewStatus.DEGRADED;
import static io.tieline.protocol.link.ViewStatus.FRESH;
import static io.tieline.protocol.link.ViewStatus.STALE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedAdministration.Report;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.explain.FeedSummary.State;
import io.tieline.protocol.ingest.FeedToken;
import io.tieline.protocol.ingest.IngestStream;
import io.tieline.protocol.link.DegradedReason;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status that lagging and lost feeds give views, on the whole simulated system. */
class FeedStatusTest {
  private static final String REGION = "region/R";

  private final FeedFixture fixture = new FeedFixture();

  /** Three feeds in site b with 5% of the region each: M12, M13 and M14. */
  private final List<IngestStream> smallFeeds =
      List.of(
          fixture.startFeed("small-0", 12, 13),
          fixture.startFeed("small-1", 13, 14),
          fixture.startFeed("small-2", 14, 15));

  private final IngestStream largeFeedOfSiteA = fixture.startFeed("large-a", 0, 12);

  @BeforeEach
  void startRemainingFeed() {
    fixture.startFeed("large-b", 15, FeedFixture.METER_COUNT);
    fixture.runForMs(1_500);
    assertRegionStatus(FRESH);
  }

  private void assertRegionStatus(ViewStatus... expected) {
    for (String site : List.of("a", "b")) {
      Freshness freshness = fixture.readFreshness(site, REGION);
      assertThat(freshness.status()).as("%s in site %s", freshness, site).isIn(List.of(expected));
    }
  }

  private void assertFirstFeedIsLost() {
    assertRegionStatus(DEGRADED);
    Freshness region = fixture.readFreshness("b", REGION);
    assertThat(region.degradedReason()).isEqualTo(DegradedReason.FEED_BEHIND);
    assertThat(region.feedAgeMs()).isGreaterThan(1_000);

    Freshness transformer = fixture.readFreshness("a", "transformer/T12");
    assertThat(transformer.reason()).isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(transformer.ageMs()).isGreaterThan(1_000).isEqualTo(transformer.feedAgeMs());
  }

  @Test
  void smallLostFeedDegradesTheRegionAcrossFailoversUntilItReturns() {
    smallFeeds.getFirst().close();
    fixture.assertThroughout(1_000, () -> assertRegionStatus(FRESH, DEGRADED));
    fixture.assertThroughout(500, () -> assertRegionStatus(DEGRADED));
    fixture.assertThroughout(10_000, this::assertFirstFeedIsLost);
    fixture.getOwner("transformer/T12").losePower();
    fixture.assertThroughout(3_000, this::assertFirstFeedIsLost);
    fixture.transferOwnership("a", REGION);
    fixture.assertThroughout(3_000, this::assertFirstFeedIsLost);

    assertThat(fixture.readFreshness("b", REGION).feedAgeMs()).isBetween(17_500L, 18_500L);
    Freshness newReader = fixture.readFreshness("b", "meter/M12");
    assertThat(newReader.reason()).isEqualTo(StaleReason.FEED_BEHIND);
    assertThat(newReader.feedAgeMs())
        .isEqualTo(newReader.estimatedAgeMs())
        .isBetween(17_000L, 19_000L);

    fixture.startFeed("small-0", 12, 13);
    fixture.runForMs(1_000);
    assertRegionStatus(FRESH);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  @Tag("slow")
  void unnamedFeedIsRetiredIfItClosesBeforeItsFirstBatchCommits(int closeDelayMs) {
    smallFeeds.getFirst().close();
    IngestStream stream = fixture.startFeed(FeedToken.UNNAMED_FEED, 12, 13);
    fixture.runForMs(closeDelayMs);
    stream.close();
    // If the batch was not applied, this instance adopts M12.
    fixture.startFeed("small-0", 12, 12);
    fixture.runForMs(7_000);
    assertThat(fixture.readFreshness("b", "transformer/T12").reason()).isNull();
  }

  @Test
  void regionIsDegradedAtTenPercentAndStaleAbove() {
    smallFeeds.subList(0, 2).forEach(IngestStream::close);
    fixture.assertThroughout(8_000, () -> assertRegionStatus(FRESH, DEGRADED));
    smallFeeds.getLast().setWatermark(() -> Long.MIN_VALUE);
    fixture.runForMs(1_500);
    fixture.assertThroughout(8_000, () -> assertRegionStatus(STALE));
  }

  /** The owner fails around the time at which it would log the feeds as lost. */
  @ParameterizedTest
  @ValueSource(ints = {500, 800, 900, 1_000, 1_100})
  void smallFeedsAboveTenPercentAreStaleWithinTwoSecondsDespiteAFailover(int failureDelayMs) {
    smallFeeds.forEach(IngestStream::close);
    fixture.runForMs(failureDelayMs);
    fixture.getOwner("transformer/T12").losePower();
    fixture.runForMs(2_000 - failureDelayMs);
    fixture.assertThroughout(6_000, () -> assertRegionStatus(STALE));
  }

  @Test
  void successiveOwnersDoNotRestartTheTimeout() {
    smallFeeds.forEach(IngestStream::close);
    for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs += 400) {
      if (elapsedMs >= 2_000) {
        assertRegionStatus(STALE);
      }
      fixture.transferOwnership("b", "transformer/T12");
      fixture.runForMs(400);
    }
  }

  @Test
  void smallFeedThatStopsWithItsOwnerDoesNotMakeTheRegionStale() {
    smallFeeds.getFirst().close();
    fixture.getOwner("transformer/T12").losePower();
    fixture.assertThroughout(3_000, () -> assertRegionStatus(FRESH, DEGRADED));
    assertRegionStatus(DEGRADED);
  }

  @Test
  void newOwnerDatesTheTokenOfADeadPredecessor() {
    smallFeeds.getFirst().close();
    FeedToken token = null;
    for (int round = 0; round < 30; round++) {
      fixture.runForMs(200);
      token = fixture.postReading("http", 12, false, token);
    }
    long replyNs = fixture.cluster.getWorld().getTimeNs();
    fixture.getOwner("transformer/T12").losePower();

    fixture.postReading("http", 12, false, token);

    long elapsedMs = (fixture.cluster.getWorld().getTimeNs() - replyNs) / 1_000_000;
    assertThat(fixture.listFeeds())
        .filteredOn(feed -> feed.name().equals("http"))
        .singleElement()
        .satisfies(feed -> {
          assertThat(feed.estimated()).isFalse();
          assertThat(feed.ageMs()).isBetween(elapsedMs, elapsedMs + 150);
        });
  }

  @Test
  void smallFeedThatPostsEveryTwoSecondsNeverMakesTheRegionStale() {
    smallFeeds.getFirst().close();
    FeedToken token = null;
    for (int round = 0; round < 5; round++) {
      token = fixture.postReading("slow", 12, false, token);
      fixture.assertThroughout(2_000, () -> assertRegionStatus(FRESH, DEGRADED));
      assertRegionStatus(DEGRADED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void requestWithoutATokenDoesNotRestoreALostFeed(boolean backfill) {
    smallFeeds.getFirst().close();
    fixture.runForMs(8_000);
    assertFirstFeedIsLost();
    fixture.postReading("small-0", 12, backfill, null);
    if (backfill) {
      fixture.assertThroughout(2_000, this::assertFirstFeedIsLost);
      return;
    }
    // The new instance has no proof, so the age is an estimate.
    fixture.assertThroughout(
        2_000,
        () -> {
          assertRegionStatus(DEGRADED);
          assertThat(fixture.readFreshness("b", REGION).feedAgeMs()).isGreaterThan(8_000);
          Freshness transformer = fixture.readFreshness("a", "transformer/T12");
          assertThat(transformer.reason()).isEqualTo(StaleReason.FEED_BEHIND);
          assertThat(transformer.feedAgeMs())
              .isGreaterThan(8_000)
              .isEqualTo(transformer.estimatedAgeMs());
        });
  }

  @Test
  void currentWriteWithoutAFeedTakesTheSourceFromALostFeed() {
    smallFeeds.getFirst().close();
    fixture.runForMs(2_000);
    fixture.postReading("", 12, false, null);
    fixture.runForMs(500);
    assertRegionStatus(FRESH);
    assertThat(fixture.readFreshness("a", "transformer/T12").feedAgeMs())
        .isEqualTo(Freshness.UNKNOWN);
  }

  @Test
  void feedThatHasNeverConfirmedGetsNoProofFromItsPredecessor() {
    ViewSubscription view = fixture.getSubscription("b", "meter/M12");
    smallFeeds.getFirst().close();
    fixture.runForMs(100);
    long version = requireNonNull(view.getSnapshot()).getVersion();
    fixture.startFeed("behind", 12, 13).setWatermark(() -> Long.MIN_VALUE);
    fixture.cluster.waitUntil(
        "the reading",
        1_000_000_000L,
        () -> requireNonNull(view.getSnapshot()).getVersion() > version);
    fixture.assertThroughout(
        2_000,
        () -> assertThat(fixture.readFreshness("b", "meter/M12").status()).isNotEqualTo(FRESH));
  }

  @Test
  void regionIsNotFreshAfterAnOutageUntilEveryFeedHasCaughtUp() {
    fixture.getSubscription("b", "meter/M12");
    fixture.cluster.listNodes("b").stream()
        .limit(2)
        .forEach(node -> fixture.cluster.getNetwork().isolate(node.getName()));
    fixture.runForMs(1_000);
    // This gateway's buffer is full, and it resumes later than the others.
    smallFeeds.getFirst().close();
    fixture.runForMs(19_000);
    fixture.cluster.getNetwork().heal();
    fixture.assertThroughout(8_000, () -> assertRegionStatus(STALE, DEGRADED));
    assertRegionStatus(DEGRADED);

    fixture.startFeed("small-0", 12, 13);
    fixture.runForMs(1_000);
    assertRegionStatus(FRESH);
    assertThat(
            requireNonNull(fixture.getSubscription("b", "meter/M12").getSnapshot())
                .getField("timestamp_ms"))
        .isGreaterThan(fixture.getWallClockMs() - 1_000);
  }

  @Test
  void unnamedFeedIsLostWhileBehindAndRetiresWhenItCloses() {
    smallFeeds.getFirst().close();
    IngestStream unnamed = fixture.startFeed(FeedToken.UNNAMED_FEED, 12, 13);
    fixture.runForMs(50);
    assertThat(fixture.readFreshness("b", "meter/M12").status()).isEqualTo(FRESH);
    fixture.getSubscription("a", "transformer/T12");
    unnamed.setWatermark(() -> Long.MIN_VALUE);
    fixture.runForMs(2_000);
    assertFirstFeedIsLost();

    unnamed.setWatermark(() -> Long.MAX_VALUE);
    fixture.runForMs(1_000);
    unnamed.close();
    fixture.assertThroughout(
        3_000,
        () -> assertThat(fixture.readFreshness("a", "transformer/T12").status()).isEqualTo(FRESH));
    assertThat(listFeeds().feeds())
        .noneMatch(feed -> feed.name().startsWith(FeedToken.UNNAMED_FEED));
  }

  @Test
  void feedsAreListedAndRetiredInTheReachableSites() {
    largeFeedOfSiteA.close();
    fixture.runForMs(2_000);
    assertThat(listFeeds().feeds())
        .extracting(FeedSummary::name, FeedSummary::state, FeedSummary::sourceCount)
        .hasSize(5)
        .contains(tuple("large-a", State.LOST, 12L), tuple("small-0", State.LIVE, 1L));

    fixture.cluster.getNetwork().isolate("b");
    assertThat(listFeeds().feeds()).extracting(FeedSummary::name).containsExactly("large-a");
    Report retirement = retireFeed("large-a");
    assertThat(retirement.feeds()).extracting(FeedSummary::sourceCount).containsExactly(12L);
    assertThat(retirement.unreachableSites()).containsExactly("b");
    assertThat(fixture.readFreshness("a", "transformer/T0").degradedReason())
        .isEqualTo(DegradedReason.SOURCES_SILENT);
    assertThat(listFeeds()).isEqualTo(new Report(List.of(), List.of("b")));
  }

  private FeedAdministration createAdministration() {
    return new FeedAdministration(fixture.getNode().getControlClient());
  }

  private Report listFeeds() {
    CompletableFuture<Report> report = new CompletableFuture<>();
    createAdministration().listFeeds(fixture.cluster.getNewestMap("a"), report::complete);
    return fixture.cluster.waitForResult(report);
  }

  private Report retireFeed(String name) {
    CompletableFuture<Report> report = new CompletableFuture<>();
    createAdministration().retireFeed(fixture.cluster.getNewestMap("a"), name, report::complete);
    return fixture.cluster.waitForResult(report);
  }
}
