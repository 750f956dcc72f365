package io.tieline.grid.actors;

import static io.tieline.api.ActorSchema.NULL;

import io.tieline.api.Row;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Tells measurements from the values that devices send when they have none: the ends of a
 * register's range, or all nines, times a gateway's decimal scale. A real value can equal such a
 * code, so a code is rejected only where it is also far from what the meter can measure. So is an
 * export whose register was read as unsigned. One that is accepted stays <em>ambiguous</em>, and
 * justifies no command.
 *
 * @param maxRatingFactor the multiple of the transformer's rating that no meter's power can reach;
 *     0 accepts every value
 */
record PlausibilityLimits(long maxRatingFactor) {
  /** The lowest unscaled code. Its fractions are ordinary loads of a house. */
  private static final long MIN_AMBIGUOUS_VALUE = 32_766;

  /** A lower power is never rejected. */
  private static final long MIN_POWER_CODE_W = 999_999;

  /**
   * A lower power that is no code is never rejected, because the rating may have the wrong unit.
   */
  private static final long MIN_IMPOSSIBLE_POWER_W = 10_000_000;

  /** Up to this multiple of the rating, a power that equals a code counts as an overload. */
  private static final long CODE_RATING_FACTOR = 10;

  /** Higher codes include ordinary voltages, such as 214,748 mV. */
  private static final long MAX_AMBIGUOUS_VOLTAGE_MV = 99_999;

  /** 0x7FFE hundredths of a volt. */
  private static final long MIN_VOLTAGE_CODE_MV = 327_660;

  /** An energy register passes through the lower codes in ordinary use. */
  private static final long MIN_ENERGY_CODE_WH = 999_999_999;

  /**
   * An unsigned export is rejected above this multiple of both the rating and the previous power.
   */
  private static final long SIGN_LOSS_FACTOR = 4;

  /** An export is recognized up to a register's range divided by this. */
  private static final long EXPORT_RANGE_DIVISOR = 128;

  private static final int[] REGISTER_BIT_COUNTS = {16, 24, 32};
  private static final long[] CODES = createCodes();

  /** Returns whether the values are low enough to need no further check. Absent ones are. */
  static boolean isOrdinary(long powerW, long voltageMv, long energyWh) {
    return Math.abs(powerW) < MIN_POWER_CODE_W
        && voltageMv < MIN_VOLTAGE_CODE_MV
        && energyWh < MIN_ENERGY_CODE_WH;
  }

  boolean acceptsPower(long powerW, long previousW, long ratingVa) {
    long magnitudeW = Math.abs(powerW);
    if (maxRatingFactor == 0 || magnitudeW < MIN_POWER_CODE_W) {
      return true;
    }
    if (powerW / SIGN_LOSS_FACTOR > Math.max(ratingVa, previousW == NULL ? 0 : Math.abs(previousW))
        && isUnsignedExport(powerW)) {
      return false;
    }
    if (ratingVa <= 0) {
      return magnitudeW <= MIN_IMPOSSIBLE_POWER_W || !isCode(magnitudeW);
    }
    long factor = Math.ceilDiv(magnitudeW, ratingVa);
    return isCode(magnitudeW)
        ? factor <= CODE_RATING_FACTOR
        : magnitudeW <= MIN_IMPOSSIBLE_POWER_W || factor <= maxRatingFactor;
  }

  /**
   * A real load stays within the range of unsigned exports for longer than at one code, so that
   * range counts only above the transformer's whole rating.
   */
  boolean isAmbiguousPower(long powerW, Row viewParameters) {
    if (maxRatingFactor == 0 || powerW == NULL || Math.abs(powerW) < MIN_AMBIGUOUS_VALUE) {
      return false;
    }
    long ratingVa = viewParameters.get(TransformerType.RATING_VA);
    return isCode(Math.abs(powerW))
        || (ratingVa > 0 && powerW > ratingVa && isUnsignedExport(powerW));
  }

  boolean isAmbiguousVoltage(long voltageMv) {
    return maxRatingFactor > 0
        && voltageMv >= MIN_AMBIGUOUS_VALUE
        && voltageMv <= MAX_AMBIGUOUS_VOLTAGE_MV
        && isCode(voltageMv);
  }

  boolean acceptsVoltage(long voltageMv, long previousMv) {
    return voltageMv < MIN_VOLTAGE_CODE_MV || !isJumpToCode(voltageMv, previousMv);
  }

  boolean acceptsEnergy(long energyWh, long previousWh) {
    return energyWh < MIN_ENERGY_CODE_WH || !isJumpToCode(energyWh, previousWh);
  }

  /** Returns whether {@code value} is a code that is not within a fifth above {@code previous}. */
  private boolean isJumpToCode(long value, long previous) {
    return maxRatingFactor > 0
        && (previous == NULL || value > previous + previous / 5)
        && isCode(value);
  }

  /**
   * Returns whether {@code powerW} is a small negative number in two's complement, or with a sign
   * bit, read as unsigned and scaled by up to 1,000 either way.
   */
  private static boolean isUnsignedExport(long powerW) {
    for (int bitCount : REGISTER_BIT_COUNTS) {
      for (long unitMw = 1; unitMw <= 1_000_000; unitMw *= 10) {
        long rangeW = Math.ceilDiv(unitMw << bitCount, 1_000);
        long maxExportW = rangeW / EXPORT_RANGE_DIVISOR;
        if ((powerW >= rangeW - maxExportW && powerW <= rangeW)
            || (powerW >= rangeW / 2 && powerW <= (rangeW + maxExportW) / 2)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isCode(long magnitude) {
    return Arrays.binarySearch(CODES, magnitude) >= 0;
  }

  private static long[] createCodes() {
    LongStream registerEnds =
        IntStream.of(REGISTER_BIT_COUNTS)
            .mapToLong(bitCount -> 1L << (bitCount - 1))
            .flatMap(half -> LongStream.of(half - 2, half - 1, half, 2 * half - 2, 2 * half - 1));
    // Four nines are left out: 9,999 V is an ordinary voltage.
    LongStream nines = LongStream.iterate(99_999, value -> 10 * value + 9).limit(7);
    // A gateway that divides may truncate or round; rounded nines are an ordinary number.
    return LongStream.concat(registerEnds, nines)
        .flatMap(code ->
            LongStream.of(1, 10, 100, 1_000)
                .flatMap(scale ->
                    LongStream.of(
                        code * scale,
                        code / scale,
                        code % 10 == 9 ? code : (code + scale / 2) / scale)))
        .sorted()
        .toArray();
  }
}
