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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A small random grid with the history of each meter and view. */
public final class GridModel {
  private final Map<String, MeterHistory> meters = new LinkedHashMap<>();
  private final Map<ActorAddress, ViewHistory> views = new LinkedHashMap<>();
  private final Map<ActorAddress, ViewDefinition> appliedViews = new LinkedHashMap<>();
  private final Map<ActorAddress, String> ownerSites = new LinkedHashMap<>();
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

  public List<Transformer> listTransformers() {
    return List.copyOf(transformers);
  }

  public Graph buildGraph(List<Transformer> list) {
    return GridGraph.build(new Topology(list), settings);
  }

  /**
   * Moves some meters and transformers of {@code sites} within their regions, and leaves no parent
   * empty.
   */
  public void moveRandomActors(
      RandomGenerator random, List<String> sites, boolean movesTransformers) {
    for (int remaining = random.nextInt(1, 8); remaining > 0; remaining--) {
      int originIndex = random.nextInt(transformers.size());
      int targetIndex = random.nextInt(transformers.size());
      Transformer origin = transformers.get(originIndex);
      Transformer target = transformers.get(targetIndex);
      if (originIndex == targetIndex
          || !sites.containsAll(List.of(origin.site(), target.site()))
          || !origin.regionId().equals(target.regionId())) {
        continue;
      }
      List<String> originIds = new ArrayList<>(origin.meterIds());
      List<String> targetIds = new ArrayList<>(target.meterIds());
      String substationId = origin.substationId();
      if (originIds.size() > 1) {
        targetIds.add(originIds.remove(random.nextInt(originIds.size())));
      } else if (movesTransformers
          && transformers.stream()
                  .filter(other -> other.substationId().equals(origin.substationId()))
                  .count()
              > 1) {
        substationId = target.substationId();
      }
      transformers.set(originIndex, changeTransformer(origin, substationId, originIds));
      transformers.set(targetIndex, changeTransformer(target, target.substationId(), targetIds));
    }
    graph = buildGraph(transformers);
  }

  /**
   * Records that the sites go from {@code former} to the present graph at different times, each in
   * changes above its own version in {@code siteVersions}. Until {@link ViewHistory#recordMeters},
   * a row may show each site before or after, in any combination that has every meter exactly once.
   */
  public void recordPartialTopologies(
      ToLongFunction<String> siteVersions, List<Transformer> former) {
    recordTopology(site -> siteVersions.applyAsLong(site) + 1, false);
    List<String> sites = former.stream().map(Transformer::site).distinct().toList();
    for (int mask = 0; mask < 1 << sites.size(); mask++) {
      List<Transformer> mixed = new ArrayList<>();
      for (int index = 0; index < former.size(); index++) {
        boolean changed = (mask >> sites.indexOf(former.get(index).site()) & 1) != 0;
        mixed.add((changed ? transformers : former).get(index));
      }
      List<String> ids = mixed.stream().flatMap(member -> member.meterIds().stream()).toList();
      if (ids.size() == meters.size() && Set.copyOf(ids).size() == meters.size()) {
        Map<ActorAddress, List<MeterHistory>> metersByView = new HashMap<>();
        for (ViewDefinition view : buildGraph(mixed).views()) {
          metersByView.put(view.address(), collectMeters(view, metersByView::get));
          getView(view.address()).addAlternative(metersByView.get(view.address()));
        }
      }
    }
    // Any transformer may get a new version to mark its parent across the cut.
    appliedViews.values().stream()
        .filter(view -> !view.inputs().isEmpty())
        .forEach(view -> getView(view.address()).beginChange());
  }

  /**
   * Records that {@code sites} have the present graph at {@code nowNs}, whatever the others have.
   */
  public void endChange(long nowNs, List<String> sites) {
    views.values().stream()
        .filter(view -> sites.containsAll(view.getSites()))
        .forEach(view -> view.endChange(nowNs));
    meters.values().stream()
        .filter(meter ->
            sites.containsAll(getView(new ActorAddress(GridTypes.METER, meter.getId())).getSites()))
        .forEach(meter -> meter.endMove(nowNs));
  }

  /** Records that the present graph is being applied as {@code topologyVersion}. */
  public void recordTopology(long topologyVersion) {
    recordTopology(site -> topologyVersion, false);
  }

  /** The same for a change that only relinks meters, and leaves every view in its site. */
  public void recordLinks(long topologyVersion) {
    recordTopology(site -> topologyVersion, true);
  }

  private void recordTopology(ToLongFunction<String> firstVersionsBySite, boolean keepsOwners) {
    Set<MeterHistory> movedMeters = new LinkedHashSet<>();
    for (ViewDefinition definition : graph.views()) {
      ViewHistory view = getView(definition.address());
      List<MeterHistory> viewMeters = collectMeters(definition);
      Stream.concat(viewMeters.stream(), view.getMeters().stream())
          .filter(meter -> viewMeters.contains(meter) != view.getMeters().contains(meter))
          .forEach(meter -> {
            movedMeters.add(meter);
            view.beginChange();
          });
      String ownerSite = Objects.requireNonNull(ownerSites.get(definition.address()));
      view.replaceMetersFrom(firstVersionsBySite.applyAsLong(ownerSite), viewMeters);
      ViewDefinition previous = Objects.requireNonNull(appliedViews.get(definition.address()));
      if (!Set.copyOf(previous.inputs()).equals(Set.copyOf(definition.inputs()))) {
        view.beginChange();
      }
      recordDefinition(definition, keepsOwners ? ownerSite : selectOwnerSite(definition));
    }
    beginMove(movedMeters);
  }

  /** Records that {@code address} is moving to another partition of its site. */
  public void beginViewMove(ActorAddress address) {
    ViewDefinition definition = Objects.requireNonNull(appliedViews.get(address));
    getView(address).beginChange();
    beginMove(definition.sourceIds().stream().map(meters::get).toList());
  }

  /** Records that any actor of {@code site} may be moving to another partition. */
  public void beginSplit(String site) {
    appliedViews.keySet().stream()
        .filter(address -> site.equals(ownerSites.get(address)))
        .forEach(this::beginViewMove);
  }

  /** Marks the meters, and every view above them or above a changing view. */
  private void beginMove(Collection<MeterHistory> movedMeters) {
    movedMeters.forEach(MeterHistory::beginMove);
    for (ViewHistory view : views.values()) {
      ViewDefinition definition = appliedViews.get(view.getAddress());
      if (!Collections.disjoint(view.getMeters(), movedMeters)
          || (definition != null
              && definition.inputs().stream().anyMatch(input -> getView(input).isChanging()))) {
        view.beginChange();
      }
    }
  }

  /** An aggregate keeps its site for as long as one of its inputs is there. */
  private String selectOwnerSite(ViewDefinition definition) {
    String site = Objects.requireNonNull(ownerSites.get(definition.address()));
    return definition.inputs().stream().map(ownerSites::get).anyMatch(site::equals)
        ? site
        : definition.site();
  }

  private void recordDefinition(ViewDefinition definition, String site) {
    ViewHistory view = getView(definition.address());
    appliedViews.put(definition.address(), definition);
    String previousSite = ownerSites.put(definition.address(), site);
    if (previousSite != null && !previousSite.equals(site)) {
      view.beginChange();
    }
    TreeSet<String> sites = new TreeSet<>(List.of(site));
    definition.inputs().forEach(input -> sites.addAll(getView(input).getSites()));
    view.setSites(sites);
    for (String id : definition.sourceIds()) {
      Objects.requireNonNull(meters.get(id)).addSite(site);
      getView(new ActorAddress(GridTypes.METER, id)).setSites(List.of(site));
    }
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
    views.put(address, new ViewHistory(address, List.of(meter)));
    return id;
  }

  private void addView(ViewDefinition definition) {
    views.put(
        definition.address(), new ViewHistory(definition.address(), collectMeters(definition)));
    recordDefinition(definition, definition.site());
  }

  private List<MeterHistory> collectMeters(ViewDefinition definition) {
    return collectMeters(definition, input -> getView(input).getMeters());
  }

  private List<MeterHistory> collectMeters(
      ViewDefinition definition, Function<ActorAddress, List<MeterHistory>> inputMeters) {
    List<MeterHistory> viewMeters = new ArrayList<>();
    definition.sourceIds().forEach(id -> viewMeters.add(Objects.requireNonNull(meters.get(id))));
    definition.inputs().forEach(input -> viewMeters.addAll(inputMeters.apply(input)));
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
