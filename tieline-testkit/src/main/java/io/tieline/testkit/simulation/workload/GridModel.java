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
  private final Graph graph;

  /** Every site gets meters, and most regions and some substations span sites. */
  public GridModel(
      RandomGenerator random, List<String> sites, int regionCount, Map<String, String> settings) {
    List<Transformer> transformers = new ArrayList<>();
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
    List<MeterHistory> viewMeters = new ArrayList<>();
    TreeSet<String> sites = new TreeSet<>(List.of(definition.site()));
    definition.sourceIds().forEach(id -> viewMeters.add(Objects.requireNonNull(meters.get(id))));
    for (ActorAddress address : definition.inputs()) {
      ViewHistory input = getView(address);
      viewMeters.addAll(input.getMeters());
      sites.addAll(input.getSites());
    }
    views.put(
        definition.address(),
        new ViewHistory(definition.address(), viewMeters, List.copyOf(sites)));
  }
}
