package io.tieline.grid;

import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.api.TopologyChanges;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.MeterChanges;
import io.tieline.grid.topology.RegionInputs;
import io.tieline.grid.topology.TopologyReader;
import io.tieline.grid.topology.TopologyWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The meter application. */
public final class GridApplication implements Application {
  public static final String NAME = "grid";

  private static final List<String> SETTINGS =
      List.of(GridTypes.DEGRADED_PERCENT, GridTypes.MAX_RATING_FACTOR, RegionInputs.SETTING);

  @Override
  public String getName() {
    return NAME;
  }

  /** Each release applies the entries of earlier disk formats as those did. */
  @Override
  public boolean appliesEventsLike(String formerVersion) {
    return true;
  }

  @Override
  public List<ActorType> createTypes(Map<String, String> settings) {
    for (String name : settings.keySet()) {
      if (!SETTINGS.contains(name)) {
        throw new IllegalArgumentException(
            "unknown setting '" + name + "'; the grid has " + SETTINGS);
      }
    }
    RegionInputs.fromSettings(settings);
    return GridTypes.create(settings);
  }

  @Override
  public Graph readTopology(Path file, List<String> sites, Map<String, String> settings)
      throws IOException {
    return GridGraph.build(TopologyReader.read(file, sites), sites, settings);
  }

  @Override
  public TopologyChanges readTopologyChanges(
      Path file, List<String> sites, Map<String, String> settings) throws IOException {
    return MeterChanges.read(file, sites, settings);
  }

  @Override
  public Graph rebuildGraph(Graph graph, List<String> sites, Map<String, String> settings) {
    return GridGraph.rebuild(graph, sites, settings);
  }

  @Override
  public void writeTopology(Graph graph, Writer output) throws IOException {
    TopologyWriter.write(GridGraph.extractTopology(graph), output);
  }
}
