package io.tieline.grid.topology;

import static io.tieline.csv.CsvException.quoteText;
import static io.tieline.grid.topology.TopologyReader.RATING;
import static io.tieline.grid.topology.TopologyReader.REGION;
import static io.tieline.grid.topology.TopologyReader.SITE;
import static io.tieline.grid.topology.TopologyReader.SUBSTATION;

import io.tieline.api.ActorAddress;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.api.ViewDefinition;
import io.tieline.csv.CsvTable;
import io.tieline.csv.Ids;
import io.tieline.grid.actors.GridTypes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A file of changed meters, with the columns of a topology file. An empty {@code transformer_id}
 * removes the meter. Any other empty cell keeps the present value.
 */
public final class MeterChanges implements TopologyChanges {
  private static final List<String> COLUMNS =
      Stream.concat(
              TopologyReader.REQUIRED_COLUMNS.stream(),
              Stream.of(
                  TopologyReader.RATING_COLUMN,
                  TopologyReader.CRITICAL_COLUMN,
                  TopologyReader.INTERVAL_COLUMN))
          .toList();

  /** A column of the transformer {@code id}. */
  private record Property(String id, int columnIndex) {}

  private final Path file;
  private final List<String> sites;
  private final Map<String, String> settings;
  private final Map<String, Link> links = new LinkedHashMap<>();
  private final Map<Property, String> values = new HashMap<>();

  /** By meter id; 0 removes an interval. */
  private final Map<String, Integer> statedIntervalsS = new HashMap<>();

  private MeterChanges(Path file, List<String> sites, Map<String, String> settings) {
    this.file = file;
    this.sites = sites;
    this.settings = settings;
  }

  /** Throws {@link IllegalArgumentException} for the first invalid row, and names its line. */
  public static MeterChanges read(Path file, List<String> sites, Map<String, String> settings)
      throws IOException {
    MeterChanges changes = new MeterChanges(file, sites, settings);
    try (InputStream input = Files.newInputStream(file)) {
      CsvTable table =
          new CsvTable(
              input, COLUMNS.subList(0, SUBSTATION), COLUMNS.subList(SUBSTATION, COLUMNS.size()));
      while (table.readRow()) {
        try {
          changes.addRow(table, sites);
        } catch (IllegalArgumentException exception) {
          throw new IllegalArgumentException(
              "line " + table.getLineNumber() + ": " + exception.getMessage(), exception);
        }
      }
      Ids.checkColumn(COLUMNS.get(TopologyReader.METER), changes.links.keySet());
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
    }
    return changes;
  }

  private void addRow(CsvTable table, List<String> sites) {
    String meterId = TopologyReader.readId(table, TopologyReader.METER);
    ActorAddress transformer =
        table.isEmpty(TopologyReader.TRANSFORMER)
            ? null
            : new ActorAddress(
                GridTypes.TRANSFORMER, TopologyReader.readId(table, TopologyReader.TRANSFORMER));
    if (links.put(meterId, new Link(new ActorAddress(GridTypes.METER, meterId), transformer))
        != null) {
      throw new IllegalArgumentException("meter " + quoteText(meterId) + " is repeated");
    }
    for (int columnIndex = SUBSTATION; columnIndex < COLUMNS.size(); columnIndex++) {
      if (table.isEmpty(columnIndex)) {
        continue;
      }
      if (transformer == null) {
        throw new IllegalArgumentException(
            "transformer_id is empty but "
                + COLUMNS.get(columnIndex)
                + " is not; a row that removes a meter has only its meter_id");
      }
      if (columnIndex == TopologyReader.INTERVAL) {
        statedIntervalsS.put(meterId, TopologyReader.readIntervalS(table));
        continue;
      }
      String value =
          switch (columnIndex) {
            case RATING -> Long.toString(TopologyReader.readRatingVa(table));
            case TopologyReader.CRITICAL -> Boolean.toString(TopologyReader.readCritical(table));
            default -> TopologyReader.readId(table, columnIndex);
          };
      if (columnIndex == SITE) {
        TopologyReader.checkSite(sites, value);
      }
      Property property = new Property(transformer.id(), columnIndex);
      if (columnIndex == TopologyReader.CRITICAL) {
        values.merge(property, value, (old, stated) -> Boolean.parseBoolean(old) ? old : stated);
        continue;
      }
      String previous = values.put(property, value);
      if (previous != null && !previous.equals(value)) {
        Ids.checkAppearance(COLUMNS.get(columnIndex), Set.of(previous, value));
        throw new IllegalArgumentException(
            "transformer "
                + quoteText(transformer.id())
                + " has another "
                + COLUMNS.get(columnIndex)
                + " on an earlier line");
      }
    }
  }

  @Override
  public List<Link> listLinks() {
    return List.copyOf(links.values());
  }

  @Override
  public @Nullable Grouping getGrouping() {
    return values.isEmpty() && statedIntervalsS.isEmpty()
        ? null
        : new Grouping(
            GridTypes.SUBSTATION,
            values.entrySet().stream()
                .filter(entry -> entry.getKey().columnIndex() == SUBSTATION)
                .map(Map.Entry::getValue)
                .distinct()
                .sorted()
                .toList());
  }

  @Override
  public boolean keepsViews(Graph graph) {
    List<Transformer> transformers = GridGraph.extractTopology(graph).transformers();
    Set<String> meterIds = collectIds(transformers, Transformer::meterIds);
    // A new id must be compared with every present one, which only applyTo gets.
    return statedIntervalsS.isEmpty()
        && links.values().stream()
            .allMatch(link -> link.view() == null || meterIds.contains(link.source().id()))
        && transformers.stream()
            .allMatch(old ->
                old.equals(
                    updateTransformer(
                        old, getValue(old, REGION, old.regionId()), old.reportIntervalsS())));
  }

  @Override
  public Graph applyTo(Graph current) {
    Map<String, Transformer> transformers = new LinkedHashMap<>();
    Set<String> dividedSubstationIds = new TreeSet<>();
    Map<String, String> regionIds = new HashMap<>();
    Map<String, Integer> intervalsS = new HashMap<>();
    for (Transformer old : GridGraph.extractTopology(current).transformers()) {
      intervalsS.putAll(old.reportIntervalsS());
      List<String> meterIds = new ArrayList<>(old.meterIds());
      meterIds.removeIf(links::containsKey);
      transformers.put(old.id(), old.withMeterIds(meterIds));
      if (!regionIds
          .computeIfAbsent(old.substationId(), _ -> old.regionId())
          .equals(old.regionId())) {
        dividedSubstationIds.add(old.substationId());
      }
    }
    for (Link link : links.values()) {
      ActorAddress view = link.view();
      if (view != null) {
        transformers
            .computeIfAbsent(view.id(), id -> new Transformer(id, "", "", "", 0, new ArrayList<>()))
            .meterIds()
            .add(link.source().id());
      }
    }
    intervalsS.putAll(statedIntervalsS);
    intervalsS.values().removeIf(intervalS -> intervalS == 0);
    transformers.values().removeIf(transformer -> transformer.meterIds().isEmpty());
    Map<String, String> statedRegionIds = collectStatedRegions(transformers.values());
    regionIds.putAll(statedRegionIds);
    dividedSubstationIds.removeAll(statedRegionIds.keySet());
    if (!dividedSubstationIds.isEmpty()) {
      throw new IllegalArgumentException(
          "substation "
              + quoteText(dividedSubstationIds.iterator().next())
              + " is in two regions, because a topology file was applied in only some sites; apply the whole file first");
    }
    List<Transformer> updated =
        transformers.values().stream()
            .map(old ->
                updateTransformer(
                    old,
                    regionIds.getOrDefault(getValue(old, SUBSTATION, old.substationId()), ""),
                    intervalsS))
            .toList();
    for (Transformer transformer : updated) {
      if (transformer.substationId().isEmpty()
          || transformer.regionId().isEmpty()
          || transformer.site().isEmpty()) {
        throw new IllegalArgumentException(
            file
                + ": transformer "
                + quoteText(transformer.id())
                + " or its substation is new, so it needs substation_id, region_id and site");
      }
    }
    checkIds(updated);
    return keepUnnamedTransformers(
        current, GridGraph.build(new Topology(updated), sites, settings));
  }

  /**
   * Returns {@code target} with the present parameters of each transformer that the file neither
   * names nor takes a meter from. {@code current} may list only one of its meters, and parameters
   * that are built from that list would lack the report intervals of the others.
   */
  private Graph keepUnnamedTransformers(Graph current, Graph target) {
    Map<ActorAddress, List<Long>> keptParameters = new HashMap<>();
    for (ViewDefinition view : current.views()) {
      if (view.sourceIds().stream().noneMatch(links::containsKey)) {
        keptParameters.put(view.address(), view.parameters());
      }
    }
    links.values().forEach(link -> keptParameters.remove(link.view()));
    return new Graph(
        target.views().stream()
            .map(view ->
                new ViewDefinition(
                    view.address(),
                    view.site(),
                    view.placementPath(),
                    keptParameters.getOrDefault(view.address(), view.parameters()),
                    view.sourceType(),
                    view.sourceIds(),
                    view.inputs(),
                    view.attributes()))
            .toList());
  }

  private void checkIds(List<Transformer> transformers) {
    try {
      Ids.checkColumn(
          COLUMNS.get(TopologyReader.METER), collectIds(transformers, Transformer::meterIds));
      Ids.checkColumn(
          COLUMNS.get(TopologyReader.TRANSFORMER),
          collectIds(transformers, transformer -> List.of(transformer.id())));
      Ids.checkColumn(
          COLUMNS.get(SUBSTATION),
          collectIds(transformers, transformer -> List.of(transformer.substationId())));
      Ids.checkColumn(
          COLUMNS.get(REGION),
          collectIds(transformers, transformer -> List.of(transformer.regionId())));
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          file + ", together with the present topology: " + exception.getMessage(), exception);
    }
  }

  private static Set<String> collectIds(
      List<Transformer> transformers, Function<Transformer, List<String>> idLister) {
    return transformers.stream().map(idLister).flatMap(List::stream).collect(Collectors.toSet());
  }

  /** Returns the regions that the file gives to substations, by their ids. */
  private Map<String, String> collectStatedRegions(Iterable<Transformer> transformers) {
    Map<String, String> regionIds = new HashMap<>();
    for (Transformer old : transformers) {
      String substationId = getValue(old, SUBSTATION, old.substationId());
      String regionId = getValue(old, REGION, "");
      if (!regionId.isEmpty()
          && !regionIds.computeIfAbsent(substationId, _ -> regionId).equals(regionId)) {
        throw new IllegalArgumentException(
            file + ": substation " + quoteText(substationId) + " has two regions");
      }
    }
    return regionIds;
  }

  private Transformer updateTransformer(
      Transformer old, String regionId, Map<String, Integer> intervalsS) {
    return new Transformer(
        old.id(),
        getValue(old, SUBSTATION, old.substationId()),
        regionId,
        getValue(old, SITE, old.site()),
        Long.parseLong(getValue(old, RATING, Long.toString(old.ratingVa()))),
        old.meterIds(),
        Boolean.parseBoolean(
            getValue(old, TopologyReader.CRITICAL, Boolean.toString(old.critical()))),
        intervalsS);
  }

  private String getValue(Transformer transformer, int columnIndex, String presentValue) {
    return values.getOrDefault(new Property(transformer.id(), columnIndex), presentValue);
  }
}
