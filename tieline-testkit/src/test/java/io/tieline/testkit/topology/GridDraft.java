package io.tieline.testkit.topology;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A topology that a test edits. Meter {@code Mn} always reports 2^n W, so a sum names its meters.
 */
final class GridDraft {
  static final int MAX_METER_COUNT = 33;
  static final int MAX_TRANSFORMER_COUNT = 12;
  static final int SUBSTATION_COUNT = 5;
  static final int REGION_COUNT = 2;
  static final List<String> SITES = List.of("a", "b", "c");

  // By number: the parent of each actor, and the site and the rating of each transformer.
  final int[] transformers = new int[MAX_METER_COUNT];
  final int[] substations = new int[MAX_TRANSFORMER_COUNT];
  final int[] regions = {0, 0, 0, 1, 1};
  final String[] sites = new String[MAX_TRANSFORMER_COUNT];
  final long[] ratingsVa = new long[MAX_TRANSFORMER_COUNT];

  /** By meter id. */
  final Map<String, Integer> reportIntervalsS = new HashMap<>();

  /** With {@code region_global} views, each change of a region's meters edits every site. */
  boolean hasGlobalRegions = true;

  private int meterCount = 24;

  /**
   * Creates eight transformers of three meters. T0-T3 are in site a, T4-T5 in b and T6-T7 in c. R0
   * has S0 (T0, T1), S1 (T2, T4) and S2 (T6); R1 has S3 (T3, T5) and S4 (T7).
   */
  GridDraft() {
    Arrays.setAll(transformers, meter -> meter < meterCount ? meter / 3 : -1);
    Arrays.setAll(
        sites, transformer -> SITES.get(transformer < 4 ? 0 : transformer / 2 % 4 == 2 ? 1 : 2));
    System.arraycopy(new int[] {0, 0, 1, 3, 1, 3, 2, 4}, 0, substations, 0, 8);
  }

  void copyFrom(GridDraft other) {
    System.arraycopy(other.transformers, 0, transformers, 0, transformers.length);
    System.arraycopy(other.substations, 0, substations, 0, substations.length);
    System.arraycopy(other.regions, 0, regions, 0, regions.length);
    System.arraycopy(other.sites, 0, sites, 0, sites.length);
    System.arraycopy(other.ratingsVa, 0, ratingsVa, 0, ratingsVa.length);
    meterCount = other.meterCount;
  }

  /** Takes over what {@code other} says about the transformers and meters of {@code side}. */
  void copySites(GridDraft other, List<String> side) {
    for (int meter = 0; meter < MAX_METER_COUNT; meter++) {
      if (hasMeter(meter, side) || other.hasMeter(meter, side)) {
        transformers[meter] = other.transformers[meter];
      }
    }
    for (int transformer = 0; transformer < MAX_TRANSFORMER_COUNT; transformer++) {
      if (side.contains(sites[transformer])) {
        substations[transformer] = other.substations[transformer];
        sites[transformer] = other.sites[transformer];
        ratingsVa[transformer] = other.ratingsVa[transformer];
      }
    }
    meterCount = Math.max(meterCount, other.meterCount);
  }

  private boolean hasMeter(int meter, List<String> side) {
    return transformers[meter] >= 0 && side.contains(sites[transformers[meter]]);
  }

  void removeTransformer(int transformer) {
    Arrays.setAll(
        transformers, meter -> transformers[meter] == transformer ? -1 : transformers[meter]);
  }

  /** Makes one to five edits. A removed meter is never added again. */
  void editRandomly(RandomGenerator random) {
    for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
      int meter = random.nextInt(1, meterCount);
      int transformer = random.nextInt(MAX_TRANSFORMER_COUNT);
      switch (random.nextInt(12)) {
        case 0 -> transformers[meter] = -1;
        case 1 -> {
          if (meterCount < MAX_METER_COUNT) {
            transformers[meterCount++] = transformer;
          }
        }
        case 2, 3 -> sites[transformer] = SITES.get(random.nextInt(SITES.size()));
        case 4, 5 -> substations[transformer] = random.nextInt(SUBSTATION_COUNT);
        case 6 -> regions[random.nextInt(SUBSTATION_COUNT)] = random.nextInt(REGION_COUNT);
        case 7 -> ratingsVa[transformer] = random.nextLong(1 << 20);
        default -> transformers[meter] = transformers[meter] < 0 ? -1 : transformer;
      }
    }
  }

  Graph buildGraph(Map<String, String> settings) {
    List<Transformer> list = new ArrayList<>();
    for (int number = 0; number < MAX_TRANSFORMER_COUNT; number++) {
      int transformer = number;
      List<String> meterIds =
          IntStream.range(0, MAX_METER_COUNT)
              .filter(meter -> transformers[meter] == transformer)
              .mapToObj(meter -> "M" + meter)
              .toList();
      if (!meterIds.isEmpty()) {
        list.add(
            new Transformer(
                "T" + number,
                "S" + substations[number],
                "R" + regions[substations[number]],
                sites[number],
                ratingsVa[number],
                meterIds,
                false,
                meterIds.stream()
                    .filter(reportIntervalsS::containsKey)
                    .collect(Collectors.toMap(id -> id, reportIntervalsS::get))));
      }
    }
    return new Graph(
        GridGraph.build(new Topology(list), SITES, settings).views().stream()
            .filter(
                view -> hasGlobalRegions || !view.address().type().equals(GridTypes.REGION_GLOBAL))
            .toList());
  }

  /** Returns every actor that a draft can have. */
  static List<ActorAddress> listAddresses() {
    return Stream.of(
            IntStream.range(0, MAX_METER_COUNT).mapToObj(number -> "meter/M" + number),
            IntStream.range(0, MAX_TRANSFORMER_COUNT).mapToObj(number -> "transformer/T" + number),
            IntStream.range(0, SUBSTATION_COUNT).mapToObj(number -> "substation/S" + number),
            IntStream.range(0, REGION_COUNT).mapToObj(number -> "region/R" + number),
            IntStream.range(0, REGION_COUNT)
                .boxed()
                .flatMap(number -> SITES.stream().map(site -> "R" + number + "@" + site))
                .flatMap(id -> Stream.of("region_local/" + id, "region_global/" + id)))
        .flatMap(names -> names)
        .map(ActorAddress::parse)
        .toList();
  }

  /** Returns the meters that each actor covers, with bit n for {@code Mn}. */
  static Map<ActorAddress, Long> computeMasks(Graph graph) {
    Map<ActorAddress, Long> masks = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      long mask = view.inputs().stream().mapToLong(input -> masks.getOrDefault(input, 0L)).sum();
      for (String id : view.sourceIds()) {
        long bit = 1L << Integer.parseInt(id.substring(1));
        masks.put(new ActorAddress("meter", id), bit);
        mask |= bit;
      }
      masks.put(view.address(), mask);
    }
    return masks;
  }
}
