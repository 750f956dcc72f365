package io.tieline.devtools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadingGeneratorTest {
  private static final Topology TOPOLOGY =
      TopologyGenerator.generate(GridShape.create(2_000, 2, 3));

  private int duplicateCount;
  private int lateCount;

  @ParameterizedTest
  @EnumSource(names = {"COUNTER", "TIMESTAMP"})
  void recordsExactlyWhatItSends(SequenceMode mode) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(5);
    MeterStates states = new MeterStates(TOPOLOGY.transformers(), random);
    List<TreeMap<Long, long[]>> received = new ArrayList<>();
    states.listIds().forEach(id -> received.add(new TreeMap<>()));
    List<long[]> sent = new ArrayList<>();
    ReadingGenerator generator =
        new ReadingGenerator(
            states,
            new BitSet(),
            mode,
            100,
            random,
            (meter, sequence, timestampMs, fields) -> {
              assertThat(mode == SequenceMode.COUNTER || sequence == timestampMs).isTrue();
              sent.add(new long[] {meter, sequence, timestampMs, fields[0], fields[1], fields[2]});
              long[] previous = received.get(meter).put(sequence, fields.clone());
              if (previous != null) {
                assertThat(fields).isEqualTo(previous);
                duplicateCount++;
              } else if (sequence < received.get(meter).lastKey()) {
                lateCount++;
              }
            });
    for (int count = 0; count < 100_000; count++) {
      generator.setTimestamp(1_000 + count);
      generator.sendNextReading();
    }

    for (long[] reading : sent) {
      long[] fields = Arrays.copyOfRange(reading, 3, 6);
      boolean late = ReadingGenerator.isLateReading(fields);
      assertThat(generator.restoreFields((int) reading[0], reading[1], reading[2], late))
          .isEqualTo(fields);
    }
    assertThat(states.listIds()).doesNotHaveDuplicates().hasSize(2_000);
    for (int meter = 0; meter < states.count; meter++) {
      assertThat(received.get(meter)).hasSize(states.readingCounts[meter]);
      assertThat(received.get(meter).lastEntry().getValue())
          .containsExactly(
              states.powersW[meter], states.voltagesMv[meter], states.energiesWh[meter]);
    }
    long neighborCount =
        IntStream.range(1, states.count)
            .filter(
                meter -> states.transformerIndexes[meter] == states.transformerIndexes[meter - 1])
            .count();
    double randomNeighborCount =
        TOPOLOGY.transformers().stream()
            .mapToDouble(transformer -> transformer.meterIds().size())
            .map(size -> size * (size - 1) / states.count)
            .sum();
    assertThat((double) neighborCount)
        .as("consecutive meters of one transformer")
        .isCloseTo(randomNeighborCount, withinPercentage(20));
    assertThat(duplicateCount).isBetween(800, 1_200);
    assertThat(lateCount).isBetween(400, 600);
    assertThat(Arrays.stream(states.readingCounts).max().orElseThrow()).isGreaterThan(5 * 50);
    assertThat(Arrays.stream(states.powersW).filter(powerW -> powerW < -300).count())
        .isBetween(100L, 300L);
  }

  @Test
  void givesEachTransformerToOneGatewayInItsSite() {
    List<Transformer> covered = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      Shard shard = new Shard(index, 6);
      for (List<Transformer> gateway : shard.selectGateways(TOPOLOGY, 2)) {
        assertThat(gateway)
            .allMatch(transformer -> shard.selectSites(TOPOLOGY).contains(transformer.site()));
        covered.addAll(gateway);
      }
    }
    assertThat(covered).containsExactlyInAnyOrderElementsOf(TOPOLOGY.transformers());
  }

  @Test
  void countsEventAsDueFromItsDueTime() {
    Schedule burst = new Schedule(1_000, 2_000_000_000, 200_000_000, 7);
    for (long index = 0; index < 30; index++) {
      assertThat(burst.countDueEvents(burst.getDueTimeNs(index))).isEqualTo(index + 1);
      assertThat(burst.countDueEvents(burst.getDueTimeNs(index) - 1)).isEqualTo(index);
    }
    assertThat(burst.getDueTimeNs(7)).isEqualTo(2_000_001_000);
  }
}
