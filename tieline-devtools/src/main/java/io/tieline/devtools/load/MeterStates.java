package io.tieline.devtools.load;

import io.tieline.grid.topology.Transformer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What one gateway has sent for each of its meters: the highest-sequence reading, and the number of
 * distinct readings. Meters are indexed in a shuffled order, so a pass over the arrays is
 * sequential here and random for the cluster.
 */
final class MeterStates {
  final List<Transformer> transformers;
  final int count;
  final int[] transformerIndexes;
  final long[] sequences;
  final int[] powersW;
  final int[] voltagesMv;
  final long[] energiesWh;
  final int[] readingCounts;

  /** The position of each meter in its transformer's list. */
  private final int[] positions;

  MeterStates(List<Transformer> transformers, SplittableRandom random) {
    this.transformers = transformers;
    count = transformers.stream().mapToInt(transformer -> transformer.meterIds().size()).sum();
    transformerIndexes = new int[count];
    positions = new int[count];
    sequences = new long[count];
    powersW = new int[count];
    voltagesMv = new int[count];
    energiesWh = new long[count];
    readingCounts = new int[count];
    int meter = 0;
    for (int transformerIndex = 0; transformerIndex < transformers.size(); transformerIndex++) {
      for (int position = 0;
          position < transformers.get(transformerIndex).meterIds().size();
          position++, meter++) {
        int target = random.nextInt(meter + 1);
        transformerIndexes[meter] = transformerIndexes[target];
        positions[meter] = positions[target];
        transformerIndexes[target] = transformerIndex;
        positions[target] = position;
      }
    }
  }

  String getId(int meter) {
    return transformers.get(transformerIndexes[meter]).meterIds().get(positions[meter]);
  }

  List<String> listIds() {
    List<String> ids = new ArrayList<>(count);
    for (int meter = 0; meter < count; meter++) {
      ids.add(getId(meter));
    }
    return ids;
  }
}
