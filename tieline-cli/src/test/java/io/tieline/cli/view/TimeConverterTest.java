package io.tieline.cli.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeConverterTest {
  private static final ZoneId ZONE = ZoneId.of("Europe/Berlin");

  @ParameterizedTest
  @CsvSource({
    "0,1970-01-01T00:00:00Z",
    "1799550000000,2027-01-10T03:00:00Z",
    "2027-01-10,2027-01-09T23:00:00Z",
    "2027-01-10 04:02,2027-01-10T03:02:00Z",
    "2027-07-10T04:02:05,2027-07-10T02:02:05Z",
    "2027-01-10T00:00+0100,2027-01-09T23:00:00Z",
    "2027-01-09T24:00,2027-01-09T23:00:00Z",
    "2027-01-10 04:02Z,2027-01-10T04:02:00Z",
    "2026-10-25T02:30+01:00,2026-10-25T01:30:00Z"
  })
  void parsesLocalAndAbsoluteTimes(String text, Instant expected) {
    assertThat(TimeConverter.parseTime(text, ZONE)).isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({
    "2027,is in 1970",
    "20270110,is in 1970",
    "1799550000,is in 1970",
    "2026-10-25 02:30,occurs 2 times in Europe/Berlin",
    "2026-03-29 02:30,occurs 0 times in Europe/Berlin",
    "10.01.2027,expected Unix milliseconds"
  })
  void refusesAnAmbiguousTime(String text, String message) {
    assertThatThrownBy(() -> TimeConverter.parseTime(text, ZONE)).hasMessageContaining(message);
  }
}
