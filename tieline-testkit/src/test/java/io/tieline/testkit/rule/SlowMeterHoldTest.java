package io.tieline.testkit.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Rule;
import io.tieline.testkit.rule.RuleFixture.Gateway;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A spike and a lasting overload send the same requests until their meters' next readings. */
final class SlowMeterHoldTest {
  private static final int INTERVAL_S = 20;

  private final RuleFixture fixture = new RuleFixture();

  @ParameterizedTest
  @CsvSource({
    "false, 3000, 10, 0",
    "false, 3000, 200, 0",
    "true, 3000, 10, 1",
    "true, 3000, 200, 1",
    "true, 22000, 10, 0",
    "true, 22000, 200, 1"
  })
  void onlyAHoldAboveTheIntervalTellsThemApart(
      boolean acceptsInterval, long holdMs, long nextPowerW, int expectedShedCount) {
    fixture.maxClockLagMs = acceptsInterval ? 25_000 : Rule.DEFAULT_MAX_CLOCK_LAG_MS;
    fixture.reportIntervalsS =
        IntStream.range(0, 10)
            .boxed()
            .collect(Collectors.toMap(meter -> "M" + meter, _ -> INTERVAL_S));
    fixture.cluster.waitForResult(fixture.startTopologyChange());
    Gateway gateway = fixture.startGateway(0, 10, 10, "");
    fixture.applyPowerRule("transformer/T0", holdMs);
    gateway.stopAfterReading(200);
    fixture.runFor(INTERVAL_S * 1_000L);
    gateway.stopAfterReading(nextPowerW);
    fixture.runFor(5_000);
    assertThat(fixture.listActions()).filteredOn(Action.SHED::equals).hasSize(expectedShedCount);
  }
}
