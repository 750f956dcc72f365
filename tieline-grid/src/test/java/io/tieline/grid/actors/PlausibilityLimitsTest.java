package io.tieline.grid.actors;

import static io.tieline.api.ActorSchema.NULL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlausibilityLimitsTest {
  private final PlausibilityLimits limits = new PlausibilityLimits(50);

  @ParameterizedTest
  @CsvSource({
    // 500 W in 32 bits, in units from 1 W down to 1 mW, and as a sign and a magnitude.
    "4294966796, 0",
    "429496230, 0",
    "42949173, 0",
    "4294467, 0",
    "2147484148, 0",
    // 20 MW in 32 bits, 500 W in 24 bits, and 5 kW in 16 bits of 1 kW and of 100 W.
    "4274967296, 0",
    "16776716, 0",
    "65531000, 0",
    "6548600, 0",
    // A rating does not exclude these.
    "4294467, 630000",
    "42949173, 1000000"
  })
  void anExportThatLostItsSignIsRejected(long powerW, long ratingVa) {
    for (long previousW : new long[] {NULL, 200, -200}) {
      assertThat(limits.acceptsPower(powerW, previousW, ratingVa)).isFalse();
    }
    assertThat(limits.acceptsPower(powerW, powerW * 9 / 10, ratingVa)).isTrue();
    assertThat(limits.acceptsPower(powerW, 200, powerW)).isTrue();
    assertThat(new PlausibilityLimits(0).acceptsPower(powerW, 200, ratingVa)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "65036",
    "4000000",
    "4250000",
    "4300000",
    "16000000",
    "65000000",
    "450000000",
    "5000000000",
    "-4294966796"
  })
  void anotherLargePowerIsAcceptedWithoutARating(long powerW) {
    assertThat(limits.acceptsPower(powerW, 200, 0)).isTrue();
  }
}
