package io.tieline.grid.topology;

import static io.tieline.grid.actors.GridTypes.METER;
import static io.tieline.grid.actors.GridTypes.REGION;
import static io.tieline.grid.actors.GridTypes.REGION_GLOBAL;
import static io.tieline.grid.actors.GridTypes.REGION_LOCAL;
import static io.tieline.grid.actors.GridTypes.SUBSTATION;
import static io.tieline.grid.actors.GridTypes.TRANSFORMER;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toList;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.ReportIntervals;
import io.tieline.api.ViewDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Builds the actor graph of a grid.
 *
 * <p>A transformer links its meters, and a substation and a region link their transformers. A
 * {@code region_local} view links only what its site owns entirely: the substations that lie wholly
 * in the site, and the site's transformers of every other substation. Each site has a {@code
 * region_global} view of each region, which links the inputs of all its {@code region_local} views.
 * Linking those views would add a commit to the lag.
 */
public final class GridGraph {

  static final String SITE_SEPARATOR = "@";

  private final List<ViewDefinition> views = new ArrayList<>();
  private final RegionInputs regionInputs;
  private final List<String> sites;

  private GridGraph(RegionInputs regionInputs, List<String> sites) {
    this.sites = sites;
    this.regionInputs = regionInputs;
  }

  /** Builds the graph with the default settings. */
  public static Graph build(Topology topology) {
    return build(topology, Map.of());
  }

  public static Graph build(Topology topology, Map<String, String> settings) {
    return build(topology, List.of(), settings);
  }

  /** {@code sites} are the cluster's sites; if it is empty, those of {@code topology}. */
  public static Graph build(Topology topology, List<String> sites, Map<String, String> settings) {
    GridGraph graph =
        new GridGraph(
            RegionInputs.fromSettings(settings), sites.isEmpty() ? topology.listSites() : sites);
    groupTransformers(topology.transformers(), Transformer::regionId).forEach(graph::addRegion);
    return new Graph(graph.views);
  }

  /**
   * The inverse of {@link #build}. A substation or region that {@code graph} lacks has an empty id.
   */
  public static Topology extractTopology(Graph graph) {
    Map<ActorAddress, ActorAddress> substations = new HashMap<>();
    Map<ActorAddress, String> regionIds = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      if (view.address().type().equals(SUBSTATION)) {
        view.inputs().forEach(input -> substations.put(input, view.address()));
      } else if (view.address().type().equals(REGION)) {
        view.inputs().forEach(input -> regionIds.put(input, view.address().id()));
      }
    }
    return new Topology(
        graph.views().stream()
            .filter(view -> view.address().type().equals(TRANSFORMER))
            .map(view -> {
              ActorAddress substation = substations.get(view.address());
              return new Transformer(
                  view.address().id(),
                  substation == null ? "" : substation.id(),
                  regionIds.getOrDefault(view.address(), regionIds.getOrDefault(substation, "")),
                  view.site(),
                  view.parameters().isEmpty() ? 0 : view.parameters().getFirst(),
                  view.sourceIds(),
                  view.parameters().size() > 1 && view.parameters().get(1) == 1,
                  extractIntervals(view));
            })
            .toList());
  }

  private static Map<String, Integer> extractIntervals(ViewDefinition transformer) {
    ReportIntervals intervals = ReportIntervals.fromParameters(transformer.parameters());
    return intervals.isEmpty()
        ? Map.of()
        : transformer.sourceIds().stream()
            .filter(id -> intervals.findIntervalS(id) > 0)
            .collect(
                Collectors.toMap(id -> id, intervals::findIntervalS, (first, second) -> first));
  }

  /**
   * Builds {@code graph} again. A substation in two regions gets that of its first transformer, and
   * one in none gets that of a {@code region_local} view. A transformer without a substation or
   * region is omitted.
   */
  public static Graph rebuild(Graph graph, List<String> sites, Map<String, String> settings) {
    List<Transformer> transformers = extractTopology(graph).transformers();
    Map<String, String> regionIds = new HashMap<>();
    transformers.stream()
        .filter(member -> !member.substationId().isEmpty() && !member.regionId().isEmpty())
        .forEach(member -> regionIds.putIfAbsent(member.substationId(), member.regionId()));
    addLocalRegionIds(graph, transformers, regionIds);
    List<Transformer> linked = new ArrayList<>();
    for (Transformer member : transformers) {
      String regionId = regionIds.get(member.substationId());
      if (regionId != null) {
        linked.add(
            new Transformer(
                member.id(),
                member.substationId(),
                regionId,
                member.site(),
                member.ratingVa(),
                member.meterIds(),
                member.critical(),
                member.reportIntervalsS()));
      }
    }
    return build(new Topology(linked), sites, settings);
  }

  /** Gives a substation the region of a {@code region_local} view that links it or a member. */
  private static void addLocalRegionIds(
      Graph graph, List<Transformer> transformers, Map<String, String> regionIdsBySubstation) {
    Map<ActorAddress, String> regionIdsByInput = new HashMap<>();
    for (ViewDefinition view : graph.views()) {
      if (view.address().type().equals(REGION_LOCAL)) {
        String id = view.address().id();
        String regionId = id.substring(0, id.lastIndexOf(SITE_SEPARATOR));
        view.inputs().forEach(input -> regionIdsByInput.put(input, regionId));
      }
    }
    for (Transformer member : transformers) {
      if (!member.substationId().isEmpty()) {
        regionIdsBySubstation.computeIfAbsent(
            member.substationId(),
            id ->
                regionIdsByInput.getOrDefault(
                    createAddress(member), regionIdsByInput.get(new ActorAddress(SUBSTATION, id))));
      }
    }
  }

  public static ActorAddress createLocalRegionAddress(String regionId, String site) {
    return new ActorAddress(REGION_LOCAL, regionId + SITE_SEPARATOR + site);
  }

  public static ActorAddress createGlobalRegionAddress(String regionId, String site) {
    return new ActorAddress(REGION_GLOBAL, regionId + SITE_SEPARATOR + site);
  }

  private void addRegion(String regionId, List<Transformer> transformers) {
    List<ActorAddress> inputs = new ArrayList<>();
    Map<String, List<ActorAddress>> localInputsBySite = new TreeMap<>();
    groupTransformers(transformers, Transformer::substationId)
        .forEach((substationId, members) -> {
          ViewDefinition substation = addSubstation(regionId, substationId, members);
          inputs.addAll(
              regionInputs == RegionInputs.TRANSFORMERS
                  ? substation.inputs()
                  : List.of(substation.address()));
          groupTransformers(members, Transformer::site)
              .forEach((site, siteMembers) ->
                  localInputsBySite
                      .computeIfAbsent(site, key -> new ArrayList<>())
                      .addAll(
                          siteMembers.size() == members.size()
                              ? List.of(substation.address())
                              : siteMembers.stream().map(GridGraph::createAddress).toList()));
        });
    List<String> path = List.of(regionId);
    List<ActorAddress> localViews = new ArrayList<>();
    localInputsBySite.forEach((site, localInputs) -> {
      ActorAddress address = createLocalRegionAddress(regionId, site);
      addAggregate(address, site, path, localInputs, Map.of());
      localViews.add(address);
    });
    Map<String, List<String>> attributes =
        Map.of(
            ViewDefinition.LOCAL_VIEWS, localViews.stream().map(ActorAddress::toString).toList());
    addAggregate(
        new ActorAddress(REGION, regionId), findHomeSite(transformers), path, inputs, attributes);
    List<ActorAddress> globalInputs =
        localInputsBySite.values().stream().flatMap(List::stream).toList();
    for (String site : sites) {
      addAggregate(createGlobalRegionAddress(regionId, site), site, path, globalInputs, attributes);
    }
  }

  private ViewDefinition addSubstation(
      String regionId, String substationId, List<Transformer> transformers) {
    List<String> path = List.of(regionId, substationId);
    List<ActorAddress> inputs = new ArrayList<>();
    for (Transformer transformer : transformers) {
      ActorAddress address = createAddress(transformer);
      inputs.add(address);
      views.add(
          new ViewDefinition(
              address,
              transformer.site(),
              path,
              ReportIntervals.create(transformer.meterIds(), transformer.reportIntervalsS())
                  .appendTo(
                      transformer.critical()
                          ? List.of(transformer.ratingVa(), 1L)
                          : List.of(transformer.ratingVa())),
              METER,
              transformer.meterIds(),
              List.of(),
              Map.of()));
    }
    return addAggregate(
        new ActorAddress(SUBSTATION, substationId),
        findHomeSite(transformers),
        path,
        inputs,
        Map.of());
  }

  private ViewDefinition addAggregate(
      ActorAddress address,
      String site,
      List<String> path,
      List<ActorAddress> inputs,
      Map<String, List<String>> attributes) {
    views.add(
        new ViewDefinition(
            address, site, path, List.of(), "", List.of(), List.copyOf(inputs), attributes));
    return views.getLast();
  }

  private static ActorAddress createAddress(Transformer transformer) {
    return new ActorAddress(TRANSFORMER, transformer.id());
  }

  /** Returns the site with the most meters; of equal ones, the first in alphabetical order. */
  private static String findHomeSite(List<Transformer> transformers) {
    Map<String, Long> meterCounts =
        transformers.stream()
            .collect(
                groupingBy(
                    Transformer::site,
                    TreeMap::new,
                    summingLong(member -> member.meterIds().size())));
    return Collections.max(meterCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static Map<String, List<Transformer>> groupTransformers(
      List<Transformer> transformers, Function<Transformer, String> key) {
    return transformers.stream().collect(groupingBy(key, LinkedHashMap::new, toList()));
  }
}
