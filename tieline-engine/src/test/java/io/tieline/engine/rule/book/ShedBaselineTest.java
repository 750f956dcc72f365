package io.tieline.engine.rule.book;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShedBaselineTest {
  private static long hashMeter(int meter) {
    byte[] id = ("M" + meter).getBytes(UTF_8);
    return ShedBaseline.hashId(id, id.length);
  }

  /** Merges the replies of four partitions, and returns the result as a snapshot stores it. */
  private static ShedBaseline createBaseline(long[] powersW) {
    List<ShedBaseline.Builder> partitions =
        Stream.generate(ShedBaseline.Builder::new).limit(4).toList();
    for (int meter = 0; meter < powersW.length; meter++) {
      partitions.get(meter % 4).addSource(hashMeter(meter), powersW[meter]);
    }
    ShedBaseline.Builder merged = new ShedBaseline.Builder();
    partitions.forEach(partition -> merged.addBaseline(partition.build()));
    WireWriter output = new WireWriter();
    merged.build().write(output);
    assertThat(output.getLength()).isLessThan(48_000);
    return ShedBaseline.read(new WireReader(output.toByteArray()));
  }

  @Test
  void aSampleKeepsTheExactTotalWeight() {
    long[] powersW = new Random(1).longs(10_000, -8_000, 12_000).toArray();
    assertThat(createBaseline(powersW).getTotalWeight()).isEqualTo(Arrays.stream(powersW).sum());
  }

  @ParameterizedTest
  @CsvSource({
    "4096, 0.05, 0",
    "4096, 1, 0",
    "200000, 0.0001, 0.005",
    "200000, 0.05, 0.035",
    "200000, 0.5, 0.09"
  })
  void theMissingWeightIsACloseUpperBound(int meterCount, double offShare, double maxExcessShare) {
    Random random = new Random(1);
    long[] powersW =
        LongStream.generate(() -> 1 + (long) Math.exp(random.nextGaussian(6.5, 1.5)))
            .limit(meterCount)
            .toArray();
    ShedBaseline baseline = createBaseline(powersW);
    long maxExcessW = (long) (maxExcessShare * Arrays.stream(powersW).sum());
    for (int round = 0; round < 20; round++) {
      ShedLoad load = new ShedLoad();
      long expectedW = 0;
      for (int meter = 0; meter < meterCount; meter++) {
        if (random.nextDouble() < offShare) {
          load.addSource(
              baseline, new ShedLoad.Source(hashMeter(meter), 0, true, false, true), true);
          expectedW += powersW[meter];
        }
      }
      assertThat(load.computeMissingWeight(baseline, true, false, load.offCount))
          .isBetween(expectedW, expectedW + maxExcessW);
    }
  }

  /**
   * A third of the meters export, and a tenth have 0 W. The shed takes 3 kW from each that it has.
   */
  @ParameterizedTest
  @CsvSource({"4096, 0.05, 0", "200000, 0, 0.06", "200000, 0.0001, 0.06", "200000, 0.05, 0.07"})
  void theMissingWeightIncludesFallsBelowZero(
      int meterCount, double shedShare, double maxExcessShare) {
    Random random = new Random(1);
    long[] powersW = new long[meterCount];
    Arrays.setAll(
        powersW,
        meter ->
            meter % 10 == 0
                ? 0
                : (meter % 3 == 0 ? -1 : 1) * (long) Math.exp(random.nextGaussian(6.5, 1.5)));
    ShedBaseline baseline = createBaseline(powersW);
    long maxExcessW = (long) (maxExcessShare * Arrays.stream(powersW).map(Math::abs).sum());
    for (int round = 0; round < 20; round++) {
      ShedLoad load = new ShedLoad();
      long expectedW = 0;
      for (int meter = 0; meter < meterCount; meter++) {
        long fallW = random.nextDouble() < shedShare ? 3_000 : 0;
        load.addSource(
            baseline,
            new ShedLoad.Source(hashMeter(meter), powersW[meter] - fallW, false, true, false),
            true);
        expectedW += fallW;
      }
      assertThat(load.computeMissingWeight(baseline, true, true, meterCount))
          .isBetween(expectedW, expectedW + maxExcessW);
    }
  }

  /** Format 4 had M1 with 1,000 W and a reduction of 300 W, and omitted M2, which exported. */
  @ParameterizedTest
  @CsvSource({"900, 0, 300", "200, 0, 800", "-9000, -500, 10500"})
  void theReductionsOfFormat4AreLowerBounds(long firstPowerW, long secondPowerW, long expectedW) {
    WireWriter output = new WireWriter();
    for (long weight : new long[] {1_000, 300}) {
      output.writeBoolean(true).writeVarLong(1).writeLong(hashMeter(1));
      output.writeVarLong(weight).writeVarLong(0);
    }
    ShedBaseline baseline =
        ShedBaseline.readOptional(new WireReader(output.writeBoolean(false).toByteArray()));
    ShedLoad load = new ShedLoad();
    load.addSource(
        baseline, new ShedLoad.Source(hashMeter(1), firstPowerW, false, true, false), true);
    load.addSource(
        baseline, new ShedLoad.Source(hashMeter(2), secondPowerW, false, true, false), true);
    assertThat(load.computeMissingWeight(baseline, true, true, 2)).isEqualTo(expectedW);
  }

  @Test
  void mergingABaselineWithItselfChangesNothing() {
    ShedBaseline baseline = createBaseline(LongStream.rangeClosed(1, 4_000).toArray());
    assertThat(baseline.mergeWith(baseline)).usingRecursiveComparison().isEqualTo(baseline);
  }

  @Test
  void theStoredHashIsStable() {
    assertThat(hashMeter(1)).isEqualTo(0xBB28D97440D9039EL);
  }

  @Test
  void theEncodingOfAMergedBaselineKeepsTheEarlierShedsReductions() {
    ShedBaseline measured =
        createBaseline(new long[] {2_000}).withSettlements(createBaseline(new long[] {500}));
    ShedBaseline merged = measured.mergeWith(createBaseline(new long[] {1_500}));
    WireWriter output = new WireWriter();
    merged.write(output);

    ShedBaseline decoded = ShedBaseline.read(new WireReader(output.toByteArray()));

    assertThat(decoded.isMeasured()).isFalse();
    assertThat(decoded.computeReduction(0, 2_000, false)).isEqualTo(500);
  }
}
