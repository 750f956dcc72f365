package io.tieline.grid.actors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.api.ActorSchema;
import io.tieline.api.Event;
import io.tieline.api.MutableRow;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fields that a meter's readings may omit. */
final class CarriedValueTest {
  private static final long NULL = ActorSchema.NULL;
  private static final long START_MS = 1_800_000_000_000L;

  private record Reading(long sequence, long timestampMs, long voltageMv, long energyWh)
      implements Event {
    @Override
    public long getGeneration() {
      return 0;
    }

    @Override
    public long getSequence() {
      return sequence;
    }

    @Override
    public long getTimestampMs() {
      return timestampMs;
    }

    @Override
    public long get(int field) {
      return List.of(0L, voltageMv, energyWh).get(field);
    }
  }

  /** Returns the voltage, the energy and their ages after {@code readings} arrive in that order. */
  private static List<Long> applyReadings(Reading... readings) {
    MeterType type = new MeterType(new PlausibilityLimits(0));
    long[] fields = new long[MeterType.SCHEMA.fields().size()];
    MutableRow row =
        new MutableRow() {
          @Override
          public long get(int field) {
            return fields[field];
          }

          @Override
          public void set(int field, long value) {
            fields[field] = value;
          }
        };
    type.initializeRow(row);
    for (Reading reading : readings) {
      if (reading.sequence() < row.get(MeterType.SEQUENCE)) {
        type.applyLateEvent(reading, row);
      } else {
        type.applyEvent(reading, row);
      }
    }
    return Stream.of(
            MeterType.VOLTAGE_MV,
            MeterType.ENERGY_WH,
            MeterType.VOLTAGE_AGE_MS,
            MeterType.ENERGY_AGE_MS)
        .map(row::get)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {230_000, 0})
  void theNewestValuesShowInAnyOrderOfArrival(long voltageMv) {
    Reading first = new Reading(1, START_MS, 190_000, 100);
    Reading second = new Reading(2, START_MS + 100, voltageMv, 200);
    Reading third = new Reading(3, START_MS + 250, NULL, NULL);
    assertThat(
            List.of(
                applyReadings(first, second, third),
                applyReadings(first, third, second),
                applyReadings(third, first, second),
                applyReadings(third, second, first),
                applyReadings(second, third, first)))
        .containsOnly(List.of(voltageMv == 0 ? NULL : voltageMv, 200L, 150L, 150L));
  }

  /** A stopped clock, and one that is set back. */
  @ParameterizedTest
  @CsvSource({"1800000000000, 0", "1800000000000, -1000"})
  void theAgeIsUnknownIfTheClockDoesNotShowIt(long startMs, long stepMs) {
    assertThat(
            applyReadings(
                new Reading(1, startMs, 190_000, 100),
                new Reading(2, startMs + stepMs, NULL, NULL)))
        .containsExactly(190_000L, 100L, NULL, NULL);
  }

  @Test
  void theAgeIsNegatedIfTheClockMayCountSeconds() {
    assertThat(
            applyReadings(
                new Reading(1, 1_800_000_000, 190_000, 100),
                new Reading(2, 1_800_000_002, NULL, NULL)))
        .containsExactly(190_000L, 100L, -2L, -2L);
  }
}
