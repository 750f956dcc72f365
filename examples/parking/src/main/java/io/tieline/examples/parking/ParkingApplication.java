package io.tieline.examples.parking;

import io.tieline.api.ActorAddress;
import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.api.ViewDefinition;
import io.tieline.csv.CsvTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gates, garages and cities. The topology file has one row per garage. */
public final class ParkingApplication implements Application {
  private static final List<String> COLUMNS =
      List.of("garage_id", "city_id", "site", "space_count", "gate_ids");

  @Override
  public String getName() {
    return "parking";
  }

  @Override
  public List<ActorType> createTypes(Map<String, String> settings) {
    if (!settings.isEmpty()) {
      throw new IllegalArgumentException("parking has no settings, got " + settings.keySet());
    }
    return List.of(new GateType(), new GarageType(), new CityType());
  }

  @Override
  public Graph readTopology(Path file, List<String> sites, Map<String, String> settings)
      throws IOException {
    Map<String, List<ViewDefinition>> garagesByCity = new LinkedHashMap<>();
    try (InputStream input = Files.newInputStream(file)) {
      CsvTable table = new CsvTable(input, COLUMNS, List.of());
      while (table.readRow()) {
        try {
          garagesByCity
              .computeIfAbsent(table.getId(1), cityId -> new ArrayList<>())
              .add(readGarage(table, sites));
        } catch (IllegalArgumentException exception) {
          throw new IllegalArgumentException(
              "line " + table.getLineNumber() + ": " + exception.getMessage(), exception);
        }
      }
    }
    List<ViewDefinition> views = new ArrayList<>();
    garagesByCity.forEach((cityId, garages) -> {
      views.addAll(garages);
      views.add(
          new ViewDefinition(
              new ActorAddress(CityType.NAME, cityId),
              garages.getFirst().site(),
              List.of(cityId),
              List.of(),
              "",
              List.of(),
              garages.stream().map(ViewDefinition::address).toList(),
              Map.of()));
    });
    return new Graph(views);
  }

  private static ViewDefinition readGarage(CsvTable table, List<String> sites) {
    String site = table.getText(2);
    if (!sites.isEmpty() && !sites.contains(site)) {
      throw new IllegalArgumentException("unknown site '" + site + "'; the sites are " + sites);
    }
    return new ViewDefinition(
        new ActorAddress(GarageType.NAME, table.getId(0)),
        site,
        List.of(table.getText(1)),
        List.of(table.getInteger(3)),
        GateType.NAME,
        List.of(table.getText(4).split(" +")),
        List.of(),
        Map.of());
  }
}
