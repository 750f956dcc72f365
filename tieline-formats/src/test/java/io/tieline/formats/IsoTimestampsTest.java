package io.tieline.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IsoTimestampsTest {
  private static String parseTime(String text) {
    try {
      return Long.toString(IsoTimestamps.parseUnixMs("time", text, ZoneId.of("Europe/Berlin")));
    } catch (InvalidValueException exception) {
      return "invalid";
    }
  }

  @Test
  void theEndOfAnIntervalIsNoOffset() {
    assertThat(
            List.of("2025-01-09 08:00-08:15", "2025-01-09 08:00 -09:00", "2025-01-09 23:45-00:00"))
        .map(IsoTimestampsTest::parseTime)
        .containsOnly("invalid");
    assertThat(List.of("2025-01-09T08:00-05:00", "2025-01-09 04:45:00-08:15", "2025-01-09 13:00Z"))
        .map(IsoTimestampsTest::parseTime)
        .containsOnly("1736427600000");
  }

  @Test
  void anIntervalWithSecondsOrWholeHoursIsNoTime() {
    assertThat(
            List.of(
                "2025-01-09 08:00:00-08:15:00",
                "2025-01-09 23:45:00-00:00:00",
                "20250109T080000-081500",
                "2025-01-09 10:00-11"))
        .map(IsoTimestampsTest::parseTime)
        .containsOnly("invalid");
    assertThat(List.of("2025-01-09T08:00-05", "20250109T080000-0500", "2025-01-091400"))
        .map(IsoTimestampsTest::parseTime)
        .containsOnly("1736427600000");
  }

  /** Only the general parser accepts a lower-case t. */
  @Test
  void bothParsersAgreeOnValidAndInvalidTimes() {
    Random random = new Random(1);
    List<String> fractions = List.of("", ".5", ".007", ".123456", ".999999999");
    List<String> offsets = List.of("", "Z", "+00:00", "-03:30", "+14:00", "+19:00", "+01:60");
    int validCount = 0;
    for (int round = 0; round < 20_000; round++) {
      String text =
          "%04d-%02d-%02dT%02d:%02d:%02d%s%s"
              .formatted(
                  random.nextInt(1960, 2100),
                  random.nextInt(14),
                  random.nextInt(33),
                  random.nextInt(25),
                  random.nextInt(61),
                  random.nextInt(61),
                  fractions.get(random.nextInt(fractions.size())),
                  offsets.get(random.nextInt(offsets.size())));
      assertThat(parseTime(text)).as(text).isEqualTo(parseTime(text.replace('T', 't')));
      validCount += parseTime(text).equals("invalid") ? 0 : 1;
    }
    assertThat(validCount).isBetween(5_000, 15_000);
  }
}
