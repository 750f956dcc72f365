package io.tieline.testkit.bench.storm;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.load.Shard;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridShape;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.TopologyGenerator;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.bench.storm.StormOptions.Part;
import io.tieline.testkit.bench.storm.StormOptions.Variant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The roles of a grid's transformers, gateways and marker meters in a storm. It depends only on its
 * arguments, so all shards agree on it. Transformers and meters are indexed in the topology's
 * order.
 */
final class StormPlan {
  static final int METERS_PER_CLIENT = 1_000;
  private static final int MAX_MARKERS_PER_REGION = 100;

  /** What happens to all meters of a transformer. */
  enum Role {
    STEADY,
    DARK,
    DECLARED_BACKLOG,
    UNDECLARED_BACKLOG;

    boolean hasBacklog() {
      return this == DECLARED_BACKLOG || this == UNDECLARED_BACKLOG;
    }
  }

  /**
   * A gateway, with the transformers from {@code firstTransformer} to before {@code
   * endTransformer}.
   */
  record GatewayPlan(
      int index,
      String site,
      int firstTransformer,
      int endTransformer,
      boolean usesHttp,
      boolean isLost) {
    String getFeedName() {
      return "storm-" + index;
    }
  }

  final GridShape shape;
  final StormOptions options;
  final StormSchedule schedule;
  final Topology topology;
  final List<GatewayPlan> gateways = new ArrayList<>();

  /** The marker meters of each region, in the order in which they report within a cycle. */
  final Map<String, List<Integer>> markersByRegion = new LinkedHashMap<>();

  private final Role[] roles;
  private final int[] firstMeters;
  private final int[] transformersByMeter;

  StormPlan(GridShape shape, StormOptions options, StormSchedule schedule) {
    this.shape = shape;
    this.options = options;
    this.schedule = schedule;
    topology = TopologyGenerator.generate(shape);
    int count = topology.transformers().size();
    roles = new Role[count];
    firstMeters = new int[count + 1];
    transformersByMeter = new int[shape.meterCount()];
    int groupStart = 0;
    for (int index = 0; index < count; index++) {
      Transformer transformer = getTransformer(index);
      firstMeters[index + 1] = firstMeters[index] + transformer.meterIds().size();
      Arrays.fill(transformersByMeter, firstMeters[index], firstMeters[index + 1], index);
      if (index + 1 == count
          || !getTransformer(index + 1).site().equals(transformer.site())
          || !getTransformer(index + 1).regionId().equals(transformer.regionId())) {
        addGateways(groupStart, index + 1);
        groupStart = index + 1;
      }
    }
    Random random = new Random(shape.seed());
    assignRoles(random);
    selectMarkers(random);
  }

  /** Divides the transformers of one region in one site among their share of the gateways. */
  private void addGateways(int start, int end) {
    long totalCount = shape.meterCount() / METERS_PER_CLIENT;
    long share = totalCount * end / roles.length - totalCount * start / roles.length;
    long count = Math.min(end - start, Math.max(2, share));
    for (int part = 0; part < count; part++) {
      int index = gateways.size();
      gateways.add(
          new GatewayPlan(
              index,
              getTransformer(start).site(),
              start + (int) ((long) (end - start) * part / count),
              start + (int) ((end - start) * (part + 1L) / count),
              options.includes(Part.HTTP) && index % 4 == 3,
              options.variant() == Variant.LOST_GATEWAYS && index % 5 == 4));
    }
  }

  private void assignRoles(Random random) {
    boolean isBlackout = options.variant() == Variant.BLACKOUT;
    double darkShare = isBlackout ? 0.9 : 0.3;
    double backlogShare = isBlackout ? 0.05 : 0.15;
    List<Integer> order = new ArrayList<>(IntStream.range(0, roles.length).boxed().toList());
    Collections.shuffle(order, random);
    Arrays.fill(roles, Role.STEADY);
    double share = 0;
    for (int transformer : order) {
      if (share < darkShare) {
        roles[transformer] = options.includes(Part.OUTAGE) ? Role.DARK : Role.STEADY;
      } else if (share < darkShare + backlogShare && options.includes(Part.BACKLOG)) {
        boolean isUndeclared =
            share < darkShare + backlogShare / 2 && options.includes(Part.UNDECLARED);
        roles[transformer] = isUndeclared ? Role.UNDECLARED_BACKLOG : Role.DECLARED_BACKLOG;
      }
      share += (double) countMeters(transformer) / shape.meterCount();
    }
  }

  /** A gateway has at most one marker meter, so that it can send when that meter is due. */
  private void selectMarkers(Random random) {
    List<GatewayPlan> candidates = new ArrayList<>(gateways);
    candidates.removeIf(GatewayPlan::isLost);
    Collections.shuffle(candidates, random);
    for (GatewayPlan gateway : candidates) {
      List<Integer> markers =
          markersByRegion.computeIfAbsent(
              getTransformer(gateway.firstTransformer()).regionId(), _ -> new ArrayList<>());
      if (markers.isEmpty()) {
        // A region's minimum voltage must be that of a marker at all times.
        roles[gateway.firstTransformer()] = Role.STEADY;
      }
      if (markers.size() < MAX_MARKERS_PER_REGION) {
        IntStream.range(gateway.firstTransformer(), gateway.endTransformer())
            .filter(transformer -> !roles[transformer].hasBacklog())
            .findFirst()
            .ifPresent(transformer -> markers.add(firstMeters[transformer]));
      }
    }
  }

  /** Returns the gateways that {@code shard} runs. */
  List<GatewayPlan> selectGateways(Shard shard) {
    int shardsPerSite = Math.max(1, shard.count() / shape.siteCount());
    int part = shard.index() / shape.siteCount();
    List<String> sites = shard.selectSites(topology);
    List<GatewayPlan> local =
        gateways.stream().filter(gateway -> sites.contains(gateway.site())).toList();
    return local.subList(
        local.size() * part / shardsPerSite, local.size() * (part + 1) / shardsPerSite);
  }

  int getTransformerCount() {
    return roles.length;
  }

  Transformer getTransformer(int transformer) {
    return topology.transformers().get(transformer);
  }

  ActorAddress getAddress(int transformer) {
    return new ActorAddress(GridTypes.TRANSFORMER, getTransformer(transformer).id());
  }

  Role getRole(int transformer) {
    return roles[transformer];
  }

  /** {@code transformer} may be the number of transformers, which gives the number of meters. */
  int getFirstMeter(int transformer) {
    return firstMeters[transformer];
  }

  IntStream streamMeters(int transformer) {
    return IntStream.range(firstMeters[transformer], firstMeters[transformer + 1]);
  }

  int countMeters(int transformer) {
    return firstMeters[transformer + 1] - firstMeters[transformer];
  }

  long countMeters(Predicate<Role> filter) {
    return IntStream.range(0, roles.length)
        .filter(index -> filter.test(roles[index]))
        .mapToLong(this::countMeters)
        .sum();
  }

  int findTransformer(int meter) {
    return transformersByMeter[meter];
  }

  String getMeterId(int meter) {
    int transformer = transformersByMeter[meter];
    return getTransformer(transformer).meterIds().get(meter - firstMeters[transformer]);
  }

  /** Returns the share of the meters of {@code regionId} that are behind lost gateways. */
  double computeLostShare(String regionId) {
    long lostCount = 0;
    long totalCount = 0;
    for (GatewayPlan gateway : gateways) {
      if (getTransformer(gateway.firstTransformer()).regionId().equals(regionId)) {
        int count = firstMeters[gateway.endTransformer()] - firstMeters[gateway.firstTransformer()];
        totalCount += count;
        lostCount += gateway.isLost() ? count : 0;
      }
    }
    return (double) lostCount / totalCount;
  }
}
