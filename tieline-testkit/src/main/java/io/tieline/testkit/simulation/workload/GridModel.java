package io.tieline.testkit.simulation.workload;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.testkit.simulation.oracle.MeterHistory;
import io.tieline.testkit.simulation.oracle.ViewHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** A small random grid with the history of each meter and view. */
public final class GridModel {
  private final Map<String, MeterHistory> meters = new LinkedHashMap<>();
  private final Map<ActorAddress, ViewHistory> views = new LinkedHashMap<>();
  private final List<Transformer> transformers = new ArrayList<>();
  private final Map<String, String> settings;
  private Graph graph;

  /** Every site gets meters, and most regions and some substations span sites. */
  public GridModel(
      RandomGenerator random, List<String> sites, int regionCount, Map<String, String> settings) {
    this.settings = settings;
    for (int region = 1; region <= regionCount; region++) {
      int digitIndex = 0;
      while (digitIndex < MeterHistory.DIGIT_COUNT) {
        String site =
            sites.get(
                transformers.size() < sites.size()
                    ? transformers.size()
                    : random.nextInt(sites.size()));
        List<String> meterIds = new ArrayList<>();
        for (int count = random.nextInt(1, 3);
            count > 0 && digitIndex < MeterHistory.DIGIT_COUNT;
            count--) {
          meterIds.add(addMeter(random, site, digitIndex++));
        }
        transformers.add(
            new Transformer(
                "T" + (transformers.size() + 1),
                "S" + region + "-" + random.nextInt(2),
                "R" + region,
                site,
                random.nextLong(100_000),
                meterIds));
      }
    }
    graph = GridGraph.build(new Topology(transformers), settings);
    graph.views().forEach(this::addView);
  }

  public Graph getGraph() {
    return graph;
  }

  public List<MeterHistory> listMeters() {
    return List.copyOf(meters.values());
  }

  /** Moves some meters and transformers within their regions, and leaves no parent empty. */
  public void moveRandomActors(RandomGenerator random) {
    for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
      int originIndex = random.nextInt(transformers.size());
      int targetIndex = random.nextInt(transformers.size());
      Transformer origin = transformers.get(originIndex);
      Transformer target = transformers.get(targetIndex);
      if (originIndex == targetIndex || !origin.regionId().equals(target.regionId())) {
        continue;
      }
      List<String> originIds = new ArrayList<>(origin.meterIds());
      List<String> targetIds = new ArrayList<>(target.meterIds());
      String substationId = origin.substationId();
      if (originIds.size() > 1) {
        targetIds.add(originIds.remove(random.nextInt(originIds.size())));
      } else if (transformers.stream()
              .filter(other -> other.substationId().equals(origin.substationId()))
              .count()
          > 1) {
        substationId = target.substationId();
      }
      transformers.set(originIndex, changeTransformer(origin, substationId, originIds));
      transformers.set(targetIndex, changeTransformer(target, target.substationId(), targetIds));
    }
    graph = GridGraph.build(new Topology(transformers), settings);
  }

  /** Records that the present graph is applied as {@code topologyVersion}. */
  public void recordTopology(long topologyVersion) {
    graph
        .views()
        .forEach(
            view -> getView(view.address()).recordMeters(topologyVersion, collectMeters(view)));
  }

  public ViewHistory getView(ActorAddress address) {
    return Objects.requireNonNull(views.get(address));
  }

  /** Returns the histories of all actors, meters included. */
  public List<ViewHistory> listViews() {
    return List.copyOf(views.values());
  }

  private String addMeter(RandomGenerator random, String site, int digitIndex) {
    String id = "M" + (meters.size() + 1);
    long firstSequence = random.nextBoolean() ? 0 : random.nextLong(1L << 40);
    MeterHistory meter =
        new MeterHistory(
            id, site, digitIndex, firstSequence, random.nextInt(2, MeterHistory.RADIX));
    meters.put(id, meter);
    ActorAddress address = new ActorAddress(GridTypes.METER, id);
    views.put(address, new ViewHistory(address, List.of(meter), List.of(site)));
    return id;
  }

  private void addView(ViewDefinition definition) {
    TreeSet<String> sites = new TreeSet<>(List.of(definition.site()));
    definition.inputs().forEach(input -> sites.addAll(getView(input).getSites()));
    views.put(
        definition.address(),
        new ViewHistory(definition.address(), collectMeters(definition), List.copyOf(sites)));
  }

  private List<MeterHistory> collectMeters(ViewDefinition definition) {
    List<MeterHistory> viewMeters = new ArrayList<>();
    definition.sourceIds().forEach(id -> viewMeters.add(Objects.requireNonNull(meters.get(id))));
    definition.inputs().forEach(input -> viewMeters.addAll(getView(input).getMeters()));
    return viewMeters;
  }

  private static Transformer changeTransformer(
      Transformer transformer, String substationId, List<String> meterIds) {
    return new Transformer(
        transformer.id(),
        substationId,
        transformer.regionId(),
        transformer.site(),
        transformer.ratingVa(),
        meterIds);
  }
}
