package io.tieline.testkit.rule;

import static io.tieline.testkit.rule.RuleFixture.REGION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.book.Action;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import io.tieline.testkit.runtime.PathConditions;
import io.tieline.testkit.simulation.cluster.SimulatedNetwork;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No command rests on a held or frozen value, and such values block no justified command. */
class HeldValueRuleTest {
  private final RuleFixture fixture = new RuleFixture();

  @Test
  void heldValuesDoNotCompleteAnOverload() {
    Gateway live = fixture.startGateway(0, 37, 20, "");
    fixture.startGateway(37, 40, 50, "").stopAfterReading(50);
    fixture.applyPowerRule(REGION, 2_000);
    fixture.runFor(6_000);
    live.powerW = 26;
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    live.powerW = 28;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 3_200L);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void oldReadingsOfSilentMetersCauseNoCommand(boolean hasSequences, boolean backfill) {
    fixture.startGateway(0, 38, 10, "");
    Gateway gateway = fixture.startGateway(38, 40, 10, "", hasSequences, 86_400_000);
    gateway.running = false;
    fixture.applyPowerRule(REGION, 0);
    fixture.runFor(7_000);
    gateway.powerW = 2_000;
    gateway.backfill = backfill;
    gateway.running = true;
    fixture.runFor(30_000);
    assertThat(fixture.commands).isEmpty();
    gateway.timestampAgeMs = 0;
    gateway.backfill = false;
    assertThat(fixture.waitForCommand()).isLessThan(600);
  }

  @Test
  void aRepeatedNoDataValueCausesNoCommand() {
    fixture.startGateway(0, 39, 10, "");
    Gateway gateway = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(REGION, 0);
    gateway.powerW = Integer.MAX_VALUE;
    fixture.runFor(30_000);
    assertThat(fixture.commands).isEmpty();
    gateway.powerW = 2_000;
    assertThat(fixture.waitForCommand()).isLessThan(600);
  }

  @Test
  void heldValuesOfOppositeSignsDoNotCancel() {
    Gateway live = fixture.startGateway(0, 38, 10, "");
    fixture.startGateway(38, 39, 300, "").stopAfterReading(300);
    fixture.startGateway(39, 40, -300, "").stopAfterReading(-300);
    fixture.applyPowerRule(REGION, 0);
    fixture.runFor(6_000);
    live.powerW = 30;
    fixture.runFor(5_000);
    assertThat(fixture.commands).isEmpty();
    live.powerW = 40;
    fixture.waitForCommand();
    live.powerW = 15;
    fixture.runFor(5_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
    live.powerW = 10;
    assertThat(fixture.waitForCommand()).isLessThan(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {REGION, "substation/S-b", "transformer/T3", "meter/M39"})
  void aFrozenSpikeCausesNoCommand(String view) {
    fixture.startGateway(0, 39, 10, "");
    Gateway spike = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(view, 4_000);
    spike.stopAfterReading(2_000);
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    spike.running = true;
    assertThat(fixture.waitForCommand()).isBetween(4_000L, 5_200L);
  }

  @Test
  void theReadingThatConfirmsAHoldCanEndIt() {
    fixture.startGateway(0, 39, 10, "");
    Gateway spike = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(REGION, 1_000);
    for (int delayMs = 2_000; delayMs < 2_400; delayMs += 20) {
      spike.stopAfterReading(2_000);
      fixture.runFor(delayMs);
      spike.stopAfterReading(10);
      fixture.runFor(1_000);
    }
    assertThat(fixture.commands).isEmpty();
  }

  /** The second spike alone exceeds the threshold, but it lasts for less than the hold. */
  @ParameterizedTest
  @ValueSource(ints = {4_000, 10_000, 20_000})
  void aFrozenSpikeDoesNotExtendALaterOne(int holdMs) {
    fixture.startGateway(1, 39, 10, "");
    Gateway first = fixture.startGateway(39, 40, 10, "");
    Gateway second = fixture.startGateway(0, 1, 10, "");
    fixture.applyPowerRule(REGION, holdMs);
    first.stopAfterReading(2_000);
    fixture.runFor(3_000);
    second.powerW = 2_000;
    fixture.runFor(holdMs - 1_000);
    second.stopAfterReading(2_000);
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
  }

  /** The region's copy counts the first spike as live for some time after it has turned held. */
  @Test
  void aFrozenSpikeBehindASlowLinkDoesNotConfirmAnother() {
    fixture.startGateway(0, 38, 10, "");
    Gateway first = fixture.startGateway(38, 39, 10, "");
    Gateway second = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(REGION, 200);
    fixture
        .cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("b")),
            _ -> PathConditions.withDelay(350 * RuleFixture.MS));
    first.stopAfterReading(2_000);
    fixture.runFor(4_500);
    second.stopAfterReading(2_000);
    fixture.runFor(15_000);
    assertThat(fixture.commands).isEmpty();
    second.running = true;
    assertThat(fixture.waitForCommand()).isLessThan(5_000);
  }

  @Test
  void aFrozenSpikeThatARollbackErasesDoesNotExtendALaterOne() {
    Gateway live = fixture.startGateway(0, 39, 10, "");
    fixture.maxHeldPercent = 50;
    fixture.applyPowerRule(REGION, 6_000);
    List<SimulatedNode> nodes = fixture.cluster.listNodes("b");
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    fixture.startGateway(39, 40, 2_000, "").stopAfterReading(2_000);
    fixture.runFor(3_000);
    live.powerW = 40;
    fixture.runFor(1_000);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).kill();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    nodes.forEach(SimulatedNode::start);
    assertThat(fixture.waitForCommand()).isBetween(5_000L, 10_000L);
  }

  /** Another source turns live, so the number of held sources does not reveal the rollback. */
  @ParameterizedTest
  @ValueSource(ints = {0, 900})
  void aFrozenSpikeThatARollbackErasesIsNoPartOfAHold(int downtimeMs) {
    Gateway live = fixture.startGateway(0, 30, 10, "");
    fixture.startGateway(30, 38, 10, "");
    Gateway returning = fixture.startGateway(38, 39, 10, "");
    returning.running = false;
    Gateway spike = fixture.startGateway(39, 40, 10, "");
    fixture.runFor(6_000);
    fixture.applyPowerRule(REGION, 8_000);
    List<SimulatedNode> nodes = fixture.cluster.listNodes("b");
    List<Map<String, byte[]>> images =
        nodes.stream().map(node -> node.getDisk().captureImage()).toList();
    spike.stopAfterReading(2_000);
    fixture.runFor(3_000);
    live.powerW = 40;
    fixture.runFor(500);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).kill();
      nodes.get(index).getDisk().restoreImage(images.get(index));
    }
    fixture.runFor(downtimeMs);
    nodes.forEach(SimulatedNode::start);
    returning.running = true;
    assertThat(fixture.waitForCommand()).isBetween(7_500L - downtimeMs, 12_000L);
  }

  /**
   * A new owner has no record of the first spike, and a scan starts before the copy shows it held.
   */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 200", "true, 0", "true, 200"})
  void backfillThatReplacesAFrozenSpikeDuringAScanConfirmsNoHold(boolean failover, int delayMs) {
    fixture.startGateway(1, 39, 10, "");
    Gateway first = fixture.startGateway(39, 40, 10, "");
    Gateway second = fixture.startGateway(0, 1, 10, "");
    fixture.applyPowerRule(REGION, 3_000);
    first.stopAfterReading(2_000);
    fixture.runFor(2_000);
    fixture
        .cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("b")),
            _ -> PathConditions.withDelay(80 * RuleFixture.MS));
    fixture.runFor(1_500);
    second.powerW = 2_000;
    if (failover) {
      SimulatedNode owner = fixture.findOwner("transformer/T3");
      owner.kill();
      owner.start();
    }
    fixture.runFor(1_500 + delayMs);
    first.backfill = true;
    first.stopAfterReading(0);
    assertThat(fixture.waitForCommand()).isBetween(1_500L - delayMs, 6_000L);
  }

  @Test
  void aFrozenSpikeThatBackfillReplacesDoesNotExtendALaterOne() {
    fixture.startGateway(1, 39, 10, "");
    Gateway first = fixture.startGateway(39, 40, 10, "");
    Gateway second = fixture.startGateway(0, 1, 10, "");
    fixture.applyPowerRule(REGION, 6_000);
    first.stopAfterReading(2_000);
    fixture.runFor(3_000);
    second.powerW = 2_000;
    fixture.runFor(1_000);
    first.backfill = true;
    first.stopAfterReading(0);
    assertThat(fixture.waitForCommand()).isBetween(5_000L, 7_300L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "feed"})
  void aGatewayThatStopsDoesNotDelayAnOverloadWithoutIt(String feed) {
    Gateway live = fixture.startGateway(0, 37, 10, "");
    Gateway stopping = fixture.startGateway(37, 40, 100, feed);
    fixture.applyPowerRule(REGION, 8_000);
    live.powerW = 28;
    fixture.runFor(1_000);
    stopping.running = false;
    assertThat(fixture.waitForCommand()).isBetween(7_000L, 8_200L);
  }

  @Test
  void spikesThatTurnHeldInSuccessionDoNotDelayAnOverloadWithoutThem() {
    Gateway live = fixture.startGateway(0, 38, 10, "");
    Gateway first = fixture.startGateway(38, 39, 10, "");
    Gateway second = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(REGION, 8_000);
    live.powerW = 28;
    first.stopAfterReading(2_000);
    fixture.runFor(600);
    second.stopAfterReading(2_000);
    assertThat(fixture.waitForCommand()).isBetween(7_400L, 9_600L);
  }

  /** Each spike exceeds the margin of the live sources, and turns held before the hold ends. */
  @ParameterizedTest
  @CsvSource({"0, '', 0", "37, '', 0", "37, '', 200", "0, feed, 0", "37, feed, 0"})
  void spikesThatFreezeDuringAHoldDoNotRestartIt(int firstSpikeMeter, String feed, long delayMs) {
    Gateway live = fixture.startGateway(3, 37, 10, "");
    List<Gateway> spikes = startSingleMeterGateways(firstSpikeMeter, feed);
    fixture.applyPowerRule(REGION, 16_000);
    fixture
        .cluster
        .getNetwork()
        .addRule(
            SimulatedNetwork.selectBoundary(List.of("b")),
            _ -> PathConditions.withDelay(delayMs * RuleFixture.MS));
    live.powerW = 30;
    for (Gateway spike : spikes) {
      fixture.runFor(3_000);
      spike.stopAfterReading(2_000);
    }
    assertThat(fixture.waitForCommand()).isBetween(7_000L, 8_200L + 8 * delayMs);
  }

  @Test
  void extremesThatFreezeDuringAHoldDoNotRestartIt() {
    fixture.startGateway(1, 37, 10, "");
    Gateway live = fixture.startGateway(0, 1, 10, "");
    List<Gateway> spikes = startSingleMeterGateways(37, "");
    fixture.applyRule(REGION, "min_voltage_mv", 200_000, 210_000, 16_000);
    live.voltageMv = 190_000;
    for (Gateway spike : spikes) {
      fixture.runFor(3_000);
      spike.voltageMv = 150_000;
      spike.stopAfterReading(10);
    }
    assertThat(fixture.waitForCommand()).isBetween(7_000L, 8_200L);
  }

  /** The view's versions are the same as for a spike of the first source. */
  @ParameterizedTest
  @ValueSource(ints = {0, 38})
  void aSteadyLoadThatFreezesJustBeforeAnotherStartsRestartsTheHold(int secondMeter) {
    fixture.startGateway(1, 38, 10, "");
    Gateway first = fixture.startGateway(39, 40, 10, "");
    Gateway second = fixture.startGateway(secondMeter, secondMeter + 1, 10, "");
    fixture.applyPowerRule(REGION, 10_000);
    first.powerW = 2_000;
    fixture.runFor(3_000);
    first.stopAfterReading(2_000);
    fixture.runFor(60);
    second.stopAfterReading(2_000);
    second.running = true;
    assertThat(fixture.waitForCommand()).isBetween(10_000L, 12_200L);
  }

  /** Either value suffices for the hold. No single scan finds both of them held. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void frozenValuesThatDifferentScansFindAreAdded(boolean backfill) {
    Gateway others = fixture.startGateway(0, 38, 10, "");
    Gateway first = fixture.startGateway(38, 39, 10, "feed");
    Gateway second = fixture.startGateway(39, 40, 10, "");
    fixture.applyPowerRule(REGION, 8_000);
    first.powerW = 700;
    second.powerW = 700;
    fixture.runFor(2_000);
    first.stopAfterReading(700);
    second.stopAfterReading(700);
    fixture.runFor(700);
    others.powerW = 30;
    fixture.runFor(2_300);
    first.backfill = backfill;
    first.running = true;
    assertThat(fixture.waitForCommand()).isBetween(5_700L, 8_200L);
  }

  private List<Gateway> startSingleMeterGateways(int firstMeter, String feed) {
    return IntStream.range(firstMeter, firstMeter + 3)
        .mapToObj(
            meter -> fixture.startGateway(meter, meter + 1, 10, feed.isEmpty() ? "" : feed + meter))
        .toList();
  }

  @Test
  void confirmedSourcesSufficeBeforeTheOthersAreSilent() {
    Gateway live = fixture.startGateway(0, 37, 10, "");
    Gateway stopping = fixture.startGateway(37, 40, 100, "");
    fixture.applyPowerRule(REGION, 2_000);
    live.powerW = 28;
    stopping.running = false;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 3_200L);
  }

  @Test
  void aSmallFeedThatPostsSeldomDoesNotBlockAShed() {
    Gateway live = fixture.startGateway(0, 39, 10, "");
    fixture.startGateway(39, 40, 100, "slow").periodMs = 2_000;
    fixture.applyPowerRule(REGION, 10_000);
    live.powerW = 27;
    assertThat(fixture.waitForCommand()).isBetween(10_000L, 11_200L);
  }

  /** The feed has more than half of both the held limit and the margin without it. */
  @Test
  void aSmallFeedThatIsLostRepeatedlyDoesNotBlockAShed() {
    Gateway live = fixture.startGateway(0, 37, 10, "");
    Gateway flapping = fixture.startGateway(37, 40, 100, "flapping");
    fixture.applyPowerRule(REGION, 6_000);
    live.powerW = 28;
    for (int cycle = 0; cycle < 5; cycle++) {
      flapping.running = false;
      fixture.runFor(1_600);
      flapping.running = true;
      fixture.runFor(400);
    }
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @Test
  void aFrozenSpikeThatABackfilledLastGaspReplacesIsNoPartOfAHold() {
    Gateway others = fixture.startGateway(0, 39, 10, "");
    Gateway spike = fixture.startGateway(39, 40, 10, "feed");
    fixture.applyPowerRule(REGION, 6_000);
    spike.stopAfterReading(2_000);
    spike.heartbeatsOnly = true;
    spike.running = true;
    fixture.runFor(3_000);
    others.powerW = 30;
    fixture.runFor(1_500);
    spike.heartbeatsOnly = false;
    spike.backfill = true;
    spike.voltageMv = 0;
    spike.stopAfterReading(0);
    spike.backfill = false;
    spike.heartbeatsOnly = true;
    spike.running = true;
    fixture.runFor(4_400);
    assertThat(fixture.commands).isEmpty();
    assertThat(fixture.waitForCommand()).isLessThan(3_000);
  }

  @Test
  void silentMetersDoNotBlockAnOverloadWithoutThem() {
    Gateway live = fixture.startGateway(0, 35, 10, "");
    fixture.startGateway(35, 40, 10, "").stopAfterReading(10);
    fixture.applyPowerRule(REGION, 2_000);
    fixture.runFor(6_000);
    live.powerW = 30;
    assertThat(fixture.waitForCommand()).isBetween(2_000L, 3_200L);
  }

  /** The held sources are at the limit, and their weight exceeds the margin. */
  @ParameterizedTest
  @ValueSource(ints = {11_000, 12_500, 30_000})
  void sourcesThatWereHeldBeforeALongHoldDoNotRestartIt(int holdMs) {
    Gateway live = fixture.startGateway(0, 20, 10, "");
    fixture.startGateway(20, 40, 20, "").stopAfterReading(20);
    fixture.applyPowerRule(REGION, holdMs);
    fixture.runFor(6_000);
    live.powerW = 51;
    assertThat(fixture.waitForCommand()).isBetween((long) holdMs, holdMs + 1_200L);
  }

  @Test
  void lastGaspsAfterAShedDoNotBlockTheRestore() {
    Gateway others = fixture.startGateway(0, 35, 30, "");
    Gateway shedLoad = fixture.startGateway(35, 40, 80, "");
    fixture.applyPowerRule(REGION, 10_000);
    fixture.waitForCommand();
    others.powerW = 10;
    shedLoad.voltageMv = 0;
    shedLoad.stopAfterReading(0);
    assertThat(fixture.waitForCommand()).isBetween(10_000L, 11_200L);
    assertThat(fixture.listActions()).containsExactly(Action.SHED, Action.RESTORE);
  }

  @Test
  void lastGaspsBehindAConfirmedFeedDoNotCountAsHeld() {
    Gateway gateway = fixture.startGateway(30, 39, 80, "feed");
    Gateway overload = fixture.startGateway(39, 40, 2_000, "");
    fixture.applyPowerRule("transformer/T3", 10_000);
    fixture.waitForCommand();
    overload.powerW = 10;
    gateway.voltageMv = 0;
    gateway.powerW = 0;
    fixture.runFor(200);
    gateway.heartbeatsOnly = true;
    assertThat(fixture.waitForCommand()).isBetween(9_800L, 11_200L);
  }

  /** Positive values do not favor a restore, so only the limit on held sources prevents it. */
  @Test
  void aViewThatFreezesEntirelyIsNotRestored() {
    Gateway gateway = fixture.startGateway(0, 40, 30, "");
    fixture.applyPowerRule(REGION, 3_000);
    fixture.waitForCommand();
    gateway.stopAfterReading(10);
    fixture.runFor(15_000);
    assertThat(fixture.listActions()).containsExactly(Action.SHED);
  }

  @Test
  void aFrozenExtremeDoesNotExtendALaterOne() {
    Gateway live = fixture.startGateway(0, 39, 10, "");
    Gateway frozen = fixture.startGateway(39, 40, 10, "");
    fixture.applyRule(REGION, "min_voltage_mv", 200_000, 210_000, 4_000);
    frozen.voltageMv = 190_000;
    frozen.stopAfterReading(10);
    fixture.runFor(3_000);
    live.voltageMv = 190_000;
    assertThat(fixture.waitForCommand()).isBetween(4_000L, 6_700L);
  }

  @Test
  void anExtremeSurvivesTheLossOfOneOfItsSources() {
    Gateway live = fixture.startGateway(0, 39, 10, "");
    Gateway frozen = fixture.startGateway(39, 40, 10, "");
    fixture.applyRule(REGION, "min_voltage_mv", 200_000, 210_000, 10_000);
    live.voltageMv = 190_000;
    frozen.voltageMv = 180_000;
    fixture.runFor(2_000);
    frozen.running = false;
    assertThat(fixture.waitForCommand()).isBetween(8_000L, 9_200L);
  }

  @Test
  void oneHeldSourceBlocksAFieldThatIncludesHeldValues() {
    Gateway live = fixture.startGateway(0, 39, 0, "");
    fixture.applyRule(REGION, "deenergized_meter_count", 5, 1, 0);
    live.voltageMv = 0;
    fixture.runFor(3_000);
    assertThat(fixture.commands).isEmpty();
    fixture.startGateway(39, 40, 10, "");
    assertThat(fixture.waitForCommand()).isLessThan(1_000);
  }
}
