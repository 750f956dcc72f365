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
      assertThat(load.computeMissingWeight(baseline, true, load.offCount))
          .isBetween(expectedW, expectedW + maxExcessW);
    }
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
}
