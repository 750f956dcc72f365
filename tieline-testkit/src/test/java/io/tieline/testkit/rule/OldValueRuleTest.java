package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.standby.operation.SiteTakeover;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old values of sources that are live must cause no command, and current ones must. */
final class OldValueRuleTest {
  private static final long DAY_MS = 86_400_000;

  private final RuleFixture fixture = new RuleFixture();

  private RuleFixture.Gateway startWithoutVoltage(int meter) {
    RuleFixture.Gateway gateway = fixture.startGateway(meter, meter + 1, 10, "");
    gateway.voltageMv = ActorSchema.NULL;
    return gateway;
  }

  private void sendSag(RuleFixture.Gateway gateway) {
    gateway.voltageMv = 190_000;
    gateway.stopAfterReading(10);
    gateway.voltageMv = ActorSchema.NULL;
    fixture.runFor(200);
    gateway.running = true;
  }

  private void applyVoltageRule(long holdMs) {
    fixture.applyRule(RuleFixture.REGION, "min_voltage_mv", 207_000, 215_000, holdMs);
  }

  private List<String> listReasons() {
    return fixture
        .cluster
        .waitForResult(fixture.createAdministration().listRules())
        .rules()
        .stream()
        .map(status -> status.reason().name())
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "region/R1, min_voltage_mv, 0",
    "region/R1, min_voltage_mv, 3000",
    "meter/M39, voltage_mv, 0",
    "meter/M39, voltage_mv, 3000"
  })
  void aBackfilledVoltageDoesNotTurnLive(String view, String field, long holdMs) {
    fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway gateway = startWithoutVoltage(39);
    fixture.applyRule(view, field, 207_000, 215_000, holdMs);
    gateway.running = false;
    fixture.runFor(20_000);
    gateway.backfill = true;
    gateway.timestampAgeMs = 15_000;
    sendSag(gateway);
    gateway.backfill = false;
    gateway.timestampAgeMs = 0;
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    gateway.voltageMv = 190_000;
    assertThat(fixture.waitForCommand()).isBetween(holdMs, holdMs + 1_500);
  }

  @ParameterizedTest
  @CsvSource({"region/R1, min_voltage_mv", "meter/M39, voltage_mv"})
  void onlyReadingsWithAVoltageConfirmASag(String view, String field) {
    fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway gateway = startWithoutVoltage(39);
    fixture.applyRule(view, field, 207_000, 215_000, 2_000);
    sendSag(gateway);
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    gateway.voltageMv = 190_000;
    gateway.voltageStride = 20;
    assertThat(fixture.waitForCommand()).isBetween(4_000L, 9_000L);
  }

  @Test
  void anExpiredVoltageIsNoPartOfAHold() {
    fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway first = startWithoutVoltage(39);
    RuleFixture.Gateway second = startWithoutVoltage(0);
    applyVoltageRule(8_000);
    sendSag(first);
    fixture.runFor(6_500);
    second.voltageMv = 190_000;
    assertThat(fixture.waitForCommand()).isBetween(8_000L, 10_500L);
  }

  /** The first sag counts for 6 s, so the hold of 8 s starts 4.2 s before the second one. */
  @Test
  void aVoltageIsPartOfAHoldUntilItExpires() {
    fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway first = startWithoutVoltage(39);
    RuleFixture.Gateway second = startWithoutVoltage(0);
    applyVoltageRule(8_000);
    sendSag(first);
    fixture.runFor(4_000);
    second.voltageMv = 190_000;
    assertThat(fixture.waitForCommand()).isBetween(3_600L, 6_100L);
  }

  @Test
  void anExpiredVoltageThatWasNotNeededDoesNotRestartAHold() {
    fixture.startGateway(1, 39, 10, "");
    RuleFixture.Gateway first = startWithoutVoltage(39);
    RuleFixture.Gateway second = startWithoutVoltage(0);
    applyVoltageRule(15_000);
    second.voltageMv = 190_000;
    fixture.runFor(3_000);
    sendSag(first);
    assertThat(fixture.waitForCommand()).isBetween(11_500L, 13_500L);
  }

  @Test
  void anOldEnergyDoesNotPassAHold() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "");
    gateway.energyWh = 1;
    fixture.runFor(1_000);
    gateway.energyWh = ActorSchema.NULL;
    fixture.applyRule(RuleFixture.REGION, "energy_wh", 100, 200, 3_000);
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("DEPENDS_ON_OLD");
    gateway.energyWh = 1;
    assertThat(fixture.waitForCommand()).isBetween(2_800L, 4_500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldReadingsAtTheirOriginalPaceDoNotPassAHold(boolean followsOutage) {
    RuleFixture.Gateway gateway =
        fixture.startGateway(0, 40, 10, "", true, followsOutage ? 0 : DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    if (followsOutage) {
      gateway.running = false;
      fixture.runFor(30_000);
      gateway.timestampAgeMs = 30_000;
      gateway.running = true;
    }
    gateway.powerW = 200;
    fixture.runFor(20_000);
    fixture.findOwner(RuleFixture.REGION).kill();
    fixture.sites[2] = "b";
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");
    gateway.timestampAgeMs = 0;
    assertThat(fixture.waitForCommand()).isBetween(2_800L, 4_500L);
  }

  @Test
  void aDeclaredClockLagBlocksNoCommand() {
    fixture.maxClockLagMs += DAY_MS;
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "feed", true, DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    fixture.runFor(15_000);
    assertThat(fixture.getStatus().unprovenSourceCount()).isZero();
    gateway.powerW = 200;
    assertThat(fixture.waitForCommand()).isBetween(3_000L, 4_500L);
  }

  /**
   * Clocks that are behind, ahead, reset by decades, or stepped once or twice. Each can hide a
   * delay, as in {@link #aConstantDelayCausesNoCommand}.
   */
  @ParameterizedTest
  @CsvSource({
    "feed, 24, 24",
    "'', -24, -24",
    "'', 216000, 216000",
    "'', 0, 24",
    "'', 1, 24",
    "'', -1, 24",
    "feed, 1, 24",
    "feed, -1, 24"
  })
  @Tag("slow")
  void aWrongClockBlocksARuleUntilItAcceptsUnprovenReadings(
      String feed, long firstAgeHours, long laterAgeHours) {
    RuleFixture.Gateway gateway =
        fixture.startGateway(0, 40, 10, feed, true, firstAgeHours * DAY_MS / 24);
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    fixture.runFor(RuleFixture.PROBATION_MS);
    gateway.timestampAgeMs = laterAgeHours * DAY_MS / 24;
    // A step during the first probation of a fast clock starts another one.
    fixture.runFor(15_000 + (firstAgeHours < 0 ? RuleFixture.PROBATION_MS : 0));
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(40);
    assertThat(fixture.listStatusProblems())
        .singleElement()
        .asString()
        .contains("armed rule rule on region/R1", "measured_ms", "accept_unproven");
    gateway.powerW = 200;
    fixture.runFor(8_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");

    fixture.acceptUnproven = true;
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    assertThat(fixture.waitForCommand()).isBetween(2_800L, 4_500L);
    assertThat(fixture.getStatus().unprovenSourceCount()).isEqualTo(40);
    assertThat(fixture.listStatusProblems()).isEmpty();
  }

  @Test
  void aMeterThatMayBeDelayedBlocksNoCommandThatTheOthersJustify() {
    RuleFixture.Gateway others = fixture.startGateway(0, 39, 10, "");
    fixture.startGateway(39, 40, 500, "", true, DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    others.powerW = 26;
    assertThat(fixture.waitForCommand()).isBetween(3_000L, 4_500L);
  }

  /** The overload ends, and the meters that go dark had too little load to prevent a restore. */
  private RuleFixture.Gateway shedAndSendLastGasps(long holdMs) {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 30, 10, "feed");
    RuleFixture.Gateway others = fixture.startGateway(30, 40, 200, "");
    fixture.applyPowerRule(RuleFixture.REGION, holdMs);
    fixture.waitForCommand();
    others.powerW = 10;
    gateway.voltageMv = 0;
    gateway.stopAfterReading(0);
    gateway.heartbeatsOnly = true;
    gateway.running = true;
    gateway.voltageMv = 230_000;
    return gateway;
  }

  @ParameterizedTest
  @CsvSource({
    "200, true, 0",
    "2147483647, false, 0",
    "99000000000, false, 0",
    "200, false, -86400000"
  })
  void aRejectedReadingEndsAKnownZero(long powerW, boolean resetsCounter, long timestampAgeMs) {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(3_000);
    fixture.runFor(1_000);
    gateway.sequence = resetsCounter ? 0 : gateway.sequence;
    gateway.hasSequences = timestampAgeMs == 0;
    gateway.timestampAgeMs = timestampAgeMs;
    gateway.powerW = powerW;
    gateway.heartbeatsOnly = false;
    fixture.runFor(1_000);
    gateway.heartbeatsOnly = true;
    fixture.runFor(10_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @Test
  void aLastGaspFromOldDisksConfirmsNothingBeforeItsMeterCouldReport() {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(1_000);
    fixture.runFor(400);
    List<Map<String, byte[]>> images = fixture.captureImages("a");
    gateway.powerW = 200;
    gateway.heartbeatsOnly = false;
    fixture.runFor(20_000);
    gateway.heartbeatsOnly = true;
    fixture.rollBackSite("a", images);
    fixture.runFor(5_000);
    gateway.heartbeatsOnly = false;
    fixture.runFor(5_000);
    assertThat(fixture.listActions()).containsOnly(Action.SHED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aFrozenSpikeIsNoPartOfAHoldAfterTheSilenceTimeoutIsLowered(String site) {
    setSilenceTimeout(site, 60_000);
    RuleFixture.Gateway others = fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway spike = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 30_000);
    spike.stopAfterReading(5_000);
    fixture.runFor(10_000);
    others.powerW = 30;
    fixture.runFor(17_000);
    setSilenceTimeout(site, 6_000);
    assertThat(fixture.waitForCommand()).isBetween(13_000L, 35_000L);
  }

  private void setSilenceTimeout(String site, long timeoutMs) {
    ClusterMap map = fixture.cluster.getNewestMap(site);
    fixture.cluster.waitForResult(
        fixture
            .cluster
            .createAdminClient(site)
            .changeSettings(
                map,
                Objects.requireNonNull(map.findSite(site)),
                Map.of("silent_after_ms", Long.toString(timeoutMs))));
  }

  @Test
  void metersThatReportASagInTurnPassAHold() {
    List<RuleFixture.Gateway> gateways =
        IntStream.range(0, 40).mapToObj(this::startWithoutVoltage).toList();
    applyVoltageRule(10_000);
    for (RuleFixture.Gateway gateway : gateways.subList(0, 9)) {
      sendSag(gateway);
      fixture.runFor(1_800);
    }
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @Test
  void aRejectedReadingFromBeforeALastGaspLeavesItAKnownZero() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 30, 10, "feed", false, 0);
    RuleFixture.Gateway others = fixture.startGateway(30, 40, 10, "");
    fixture.applyPowerRule(RuleFixture.REGION, 1_000);
    gateway.stopAfterReading(10);
    fixture.runFor(200);
    gateway.voltageMv = 0;
    gateway.stopAfterReading(0);
    fixture.runFor(200);
    gateway.timestampAgeMs = 400;
    gateway.stopAfterReading(Integer.MAX_VALUE);
    gateway.heartbeatsOnly = true;
    gateway.running = true;
    fixture.runFor(8_000);
    others.powerW = 200;
    assertThat(fixture.waitForCommand()).isLessThan(2_500);
  }

  @Test
  void aMeterThatMayBeDelayedDiscountsOnlyTheOverloadOfItsOwnTransformer() {
    fixture.ratingVa = 1_000;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    RuleFixture.Gateway others = fixture.startGateway(0, 30, 10, "");
    fixture.startGateway(30, 40, 200, "", true, DAY_MS);
    fixture.applyRule(RuleFixture.REGION, "overloaded_transformer_count", 0, -1, 1_000);
    fixture.runFor(8_000);
    assertThat(fixture.commands).isEmpty();
    others.powerW = 200;
    assertThat(fixture.waitForCommand()).isBetween(1_000L, 2_500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"region/R1", "transformer/T3", "meter/M39"})
  void oldReadingsAtTheirOriginalPaceCauseNoCommandWithoutAHold(String view) {
    fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(39, 40, 10, "", true, DAY_MS);
    fixture.applyPowerRule(view, 0);
    delayed.powerW = 2_000;
    fixture.runFor(5_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");

    delayed.timestampAgeMs = 0;
    assertThat(fixture.waitForCommand()).isLessThan(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DAY_MS})
  void oneCurrentReadingCausesACommandWithoutAHold(long otherAgeMs) {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 39, 10, "");
    fixture.startGateway(39, 40, 500, "", true, otherAgeMs);
    fixture.applyPowerRule(RuleFixture.REGION, 0);
    gateway.stopAfterReading(26);
    assertThat(fixture.waitForCommand()).isLessThan(600);
  }

  @Test
  void anOldEnergyCausesNoCommandWithoutAHold() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "");
    gateway.energyWh = 1;
    fixture.runFor(1_000);
    gateway.energyWh = ActorSchema.NULL;
    fixture.runFor(7_000);
    fixture.applyRule(RuleFixture.REGION, "energy_wh", 100, 200, 0);
    fixture.runFor(2_000);
    assertThat(fixture.commands).isEmpty();

    gateway.energyWh = 1;
    assertThat(fixture.waitForCommand()).isLessThan(1_000);
  }

  /** The gateway returns 10 s after the site, and has demoted its backlog to backfill. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLastGaspConfirmsNothingForASilenceTimeoutAfterItsFeedReturns(boolean rollsBack) {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(1_000);
    fixture.runFor(400);
    gateway.running = false;
    if (rollsBack) {
      fixture.rollBackSite("a", fixture.captureImages("a"));
    }
    fixture.runFor(10_000);
    gateway.running = true;
    fixture.runFor(5_000);
    assertThat(fixture.listActions()).containsOnly(Action.SHED);

    // The images lack no entry, so the rule keeps the record of its shed.
    fixture.runFor(2_500);
    assertThat(fixture.listActions()).endsWith(Action.RESTORE);
    assertThat(fixture.getStatus().command().awaitingRestore()).isFalse();
  }

  /** The cluster receives the same requests from timely meters whose clocks are behind. */
  @ParameterizedTest
  @CsvSource({"feed, 3600000, true", "'', 50000, true", "'', 7000, false", "feed, 7000, false"})
  void aConstantDelayCausesNoCommand(String feed, long delayMs, boolean hasSequences) {
    fixture.startGateway(0, 40, 200, feed, hasSequences, delayMs);
    fixture.applyPowerRule(RuleFixture.REGION, 1_000);
    fixture.runFor(4_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");

    fixture.maxClockLagMs = delayMs + 1_000;
    fixture.applyPowerRule(RuleFixture.REGION, 1_000);
    assertThat(fixture.waitForCommand()).isLessThan(2_500);
  }

  /** The backlog grows by 2% of the elapsed time, so the meters stay live. */
  @Test
  void aSlowlyGrowingDelayCausesNoCommand() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 10, "", true, 5_000);
    fixture.applyPowerRule(RuleFixture.REGION, 1_000);
    for (; gateway.timestampAgeMs < 8_000; gateway.timestampAgeMs += 4) {
      fixture.runFor(200);
    }
    gateway.powerW = 200;
    fixture.runFor(4_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");
  }

  @Test
  void aLastGaspWithAConstantDelayCausesNoCommand() {
    RuleFixture.Gateway gateway = fixture.startGateway(0, 40, 200, "feed", true, DAY_MS);
    fixture.applyRule(RuleFixture.REGION, "power_w", 800, 1_000, 1_000);
    gateway.voltageMv = 0;
    sendOneRequest(gateway, 0, false);
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");
  }

  @Test
  void aMeterThatMayBeDelayedHidesAtMostOneOverload() {
    fixture.ratingVa = 1_000;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    fixture.startGateway(0, 39, 10, "");
    fixture.startGateway(39, 40, 10, "", true, DAY_MS);
    fixture.applyRule(RuleFixture.REGION, "overloaded_transformer_count", 1, 3, 1_000);
    fixture.runFor(4_000);
    assertThat(fixture.commands).isEmpty();

    fixture.applyRule(RuleFixture.REGION, "overloaded_transformer_count", 2, 3, 1_000);
    fixture.runFor(4_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  /** The meters reboot with clocks that are 90 s slow, and report every 5 s. */
  @ParameterizedTest
  @CsvSource({"200, false, false", "2147483647, true, false", "200, true, true"})
  void aReadingThatMayFollowALastGaspDefersACommand(
      long powerW, boolean hasSequences, boolean backfill) {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(2_000);
    fixture.runFor(1_000);
    gateway.hasSequences = hasSequences;
    gateway.timestampAgeMs = 90_000;
    for (int request = 0; request < 3; request++) {
      sendOneRequest(gateway, powerW, backfill);
      fixture.runFor(500);
      if (request == 1) {
        fixture.findOwner("transformer/T0").kill();
      }
      fixture.runFor(4_500);
    }
    assertThat(fixture.listActions()).containsOnly(Action.SHED);
  }

  private void sendOneRequest(RuleFixture.Gateway gateway, long powerW, boolean backfill) {
    gateway.heartbeatsOnly = false;
    gateway.backfill = backfill;
    gateway.stopAfterReading(powerW);
    gateway.backfill = false;
    gateway.heartbeatsOnly = true;
    gateway.running = true;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void aBackfilledLastGaspCausesACommandAfterTheSilenceTimeout(long holdMs) {
    fixture.acceptUnproven = true;
    RuleFixture.Gateway gateway = fixture.startGateway(0, 39, 10, "feed");
    RuleFixture.Gateway overload = fixture.startGateway(39, 40, 2_000, "");
    fixture.applyPowerRule(RuleFixture.REGION, holdMs);
    fixture.runFor(3_100);
    gateway.voltageMv = 0;
    sendOneRequest(gateway, 0, true);
    overload.powerW = 10;
    assertThat(fixture.waitForCommand()).isBetween(6_000L, 7_500L);
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWaitAfterALostFeedContinuesAtANewOwner(boolean movesMeters) {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(1_000);
    fixture.runFor(400);
    gateway.running = false;
    fixture.runFor(10_000);
    gateway.running = true;
    fixture.runFor(1_000);
    if (movesMeters) {
      Arrays.fill(fixture.sites, "b");
      var _ = fixture.startTopologyChange();
    } else {
      fixture.transferOwnership("a", "transformer/T0");
    }
    assertThat(fixture.waitForCommand()).isBetween(5_000L, 10_000L);
  }

  /** The supply returns after the last standby copy, and the meters report every 5 s. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void aLastGaspFromAStandbyCopyConfirmsNothingBeforeItsMeterCouldReport(long feedDelayMs) {
    RuleFixture fixture = new RuleFixture(new GridApplication(), List.of("a", "b", "c"));
    fixture.startGateway(0, 30, 0, "");
    RuleFixture.Gateway gateway = fixture.startGateway(30, 40, 0, "feed");
    gateway.voltageMv = 0;
    fixture.runFor(1_000);
    gateway.heartbeatsOnly = true;
    fixture.runFor(20_000);
    gateway.voltageMv = 230_000;
    sendOneRequest(gateway, 200, false);
    fixture.maxHeldPercent = 10;
    fixture.applyRule(RuleFixture.REGION, "power_w", 800, 1_000, 1_000);
    fixture.cluster.listNodes("b").forEach(SimulatedNode::kill);
    gateway.running = feedDelayMs == 0;
    fixture.runFor(15_000);
    fixture.cluster.waitForResult(
        new SiteTakeover(
                fixture.cluster.createAdminClient("a"),
                fixture.cluster.getNewestMap("a"),
                "b",
                null)
            .takeOverSite());
    fixture.runFor(feedDelayMs);
    gateway.running = true;
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.waitForCommand()).isBetween(5_500L, 12_000L);
  }

  @Test
  void backfillWithAHigherSequenceAndAnEarlierTimestampEndsAKnownZero() {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(2_000);
    fixture.runFor(1_000);
    gateway.timestampAgeMs = 90_000;
    sendOneRequest(gateway, 200, true);
    fixture.runFor(15_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @Test
  void anUnverifiedLastGaspDiscountsOnlyTheOverloadOfItsOwnTransformer() {
    fixture.ratingVa = 1_000;
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    RuleFixture.Gateway others = fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway dark = fixture.startGateway(39, 40, 10, "feed");
    fixture.applyRule(RuleFixture.REGION, "overloaded_transformer_count", 1, 0, 1_000);
    dark.voltageMv = 0;
    sendOneRequest(dark, 0, true);
    others.powerW = 200;
    assertThat(fixture.waitForCommand()).isBetween(1_000L, 2_500L);
  }

  @Test
  void aRuleThatWaitsForALastGaspHasAReason() {
    RuleFixture.Gateway gateway = shedAndSendLastGasps(1_000);
    fixture.runFor(400);
    gateway.running = false;
    fixture.runFor(10_000);
    gateway.running = true;
    fixture.runFor(4_000);
    assertThat(listReasons()).containsExactly("DEPENDS_ON_OLD");
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 900_000})
  @Tag("slow")
  void onlyTimelyCoarseClocksPassAHold(long tickMs) {
    fixture.clockTickMs = tickMs;
    fixture.maxClockLagMs += tickMs;
    RuleFixture.Gateway timely = fixture.startGateway(0, 30, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(30, 40, 10, "", true, DAY_MS);
    timely.periodMs = 2_000;
    delayed.periodMs = 2_000;
    fixture.applyPowerRule(RuleFixture.REGION, 3_000);
    fixture.runFor(tickMs + 10_000);
    delayed.powerW = 200;
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    timely.powerW = 200;
    assertThat(fixture.waitForCommand()).isBetween(3_000L, 7_500L);
  }

  /** Clocks that count from their boot, 2 hours ago, and readings that arrive an hour late. */
  @Test
  void aDelayThatTheClockHidesCausesNoCommand() {
    long bootMs = fixture.findOwner(RuleFixture.REGION).getLoop().getWallClockMs() - 7_200_000;
    fixture.startGateway(0, 40, 200, "", true, bootMs + 3_600_000);
    fixture.applyPowerRule(RuleFixture.REGION, 1_000);
    fixture.runFor(4_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");
  }

  /** Without the spike and the delayed meter, the load is 380 W. */
  @Test
  void aFrozenSpikeAndAnEarlierDelayedValueDoNotPassAHoldTogether() {
    fixture.startGateway(2, 39, 10, "");
    RuleFixture.Gateway firstSpike = fixture.startGateway(0, 1, 10, "");
    RuleFixture.Gateway secondSpike = fixture.startGateway(1, 2, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(39, 40, 10, "", true, DAY_MS);
    fixture.applyPowerRule(RuleFixture.REGION, 2_000);
    firstSpike.stopAfterReading(5_000);
    delayed.powerW = 2_000;
    fixture.runFor(5_000);
    secondSpike.stopAfterReading(5_000);
    delayed.powerW = 10;
    fixture.runFor(10_000);
    assertThat(fixture.commands).isEmpty();
  }

  /** In the last case, the timestamps step back by 300 ms when the delay starts. */
  @ParameterizedTest
  @CsvSource({"4000, 5500, 9500", "0, 30000, 30500"})
  void aDelayAfterAnotherOrAfterASmallStepBackCausesNoCommand(
      long initialAgeMs, long gapMs, long laterAgeMs) {
    fixture.startGateway(0, 39, 10, "");
    RuleFixture.Gateway delayed = fixture.startGateway(39, 40, 10, "", true, initialAgeMs);
    fixture.applyPowerRule(RuleFixture.REGION, 2_000);
    delayed.running = false;
    fixture.runFor(gapMs);
    delayed.timestampAgeMs = laterAgeMs;
    delayed.running = true;
    fixture.runFor(RuleFixture.PROBATION_MS + 12_000);
    delayed.powerW = 2_000;
    fixture.runFor(6_000);
    assertThat(fixture.commands).isEmpty();
    assertThat(listReasons()).containsExactly("CLOCK_LAG");
  }
}
