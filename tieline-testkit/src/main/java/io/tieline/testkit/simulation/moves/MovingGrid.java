package io.tieline.testkit.simulation.moves;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tieline.api.Graph;
import io.tieline.engine.topology.TopologyEditor;
import io.tieline.engine.topology.planning.TopologyPlan;
import io.tieline.engine.topology.planning.TopologyPlanner;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Topology;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Two transformers per site. Transformer {@code Tn} is in site {@code n / 2} and keeps its meter
 * {@code Fn}. The meters {@code Mn} start under {@code T0}, and move.
 */
public final class MovingGrid {
  private static final String EXTRACT_METHOD = "history.extract";

  /** Has the length of {@link #EXTRACT_METHOD}, so that the frame stays valid. */
  private static final String UNKNOWN_METHOD = "history.unknown";

  private final SimulatedCluster cluster;
  private final List<String> sites;
  private final Map<String, Integer> transformersByMeter = new TreeMap<>();
  private final Map<String, Long> clockOffsetsMs = new HashMap<>();
  private long allowedStepCount = Long.MAX_VALUE;

  /** Call this before the cluster is initialized with {@link #buildGraph}. */
  public MovingGrid(SimulatedCluster cluster, int movingMeterCount) {
    this.cluster = cluster;
    sites = cluster.listSites();
    for (int meter = 0; meter < movingMeterCount; meter++) {
      transformersByMeter.put("M" + meter, 0);
    }
    cluster.addNodeStartListener(
        node -> node.getLoop().stepWallClock(clockOffsetsMs.getOrDefault(node.getSite(), 0L)));
    cluster.getWorld().setFrameFilter((from, to, service, frame) -> filterFrame(frame));
  }

  /** Implements {@link #limitImportSteps}. A filter that replaces this one must call it. */
  public byte[] filterFrame(byte[] frame) {
    if (allowedStepCount == Long.MAX_VALUE) {
      return frame;
    }
    String text = new String(frame, ISO_8859_1);
    if (!text.contains(EXTRACT_METHOD)) {
      return frame;
    }
    return allowedStepCount-- > 0
        ? frame
        : text.replace(EXTRACT_METHOD, UNKNOWN_METHOD).getBytes(ISO_8859_1);
  }

  /** Makes every request for a step of an import fail after the next {@code stepCount}. */
  public void limitImportSteps(int stepCount) {
    allowedStepCount = stepCount;
  }

  public void resumeImports() {
    allowedStepCount = Long.MAX_VALUE;
  }

  /** Steps the wall clocks of the present and later processes of {@code site}. */
  public void stepSiteClock(String site, long stepMs) {
    clockOffsetsMs.merge(site, stepMs, Long::sum);
    cluster.listNodes(site).stream()
        .filter(SimulatedNode::isRunning)
        .forEach(node -> node.getLoop().stepWallClock(stepMs));
  }

  public int getTransformerCount() {
    return 2 * sites.size();
  }

  public int getTransformer(String meterId) {
    return transformersByMeter.getOrDefault(meterId, -1);
  }

  public List<String> listMovingMeterIds() {
    return List.copyOf(transformersByMeter.keySet());
  }

  public List<String> listFixedMeterIds() {
    return IntStream.range(0, getTransformerCount()).mapToObj(number -> "F" + number).toList();
  }

  public Graph buildGraph() {
    List<Transformer> transformers = new ArrayList<>();
    for (int number = 0; number < getTransformerCount(); number++) {
      List<String> meterIds = new ArrayList<>(List.of("F" + number));
      for (String id : transformersByMeter.keySet()) {
        if (getTransformer(id) == number) {
          meterIds.add(id);
        }
      }
      transformers.add(
          new Transformer("T" + number, "S" + number, "R0", sites.get(number / 2), 0, meterIds));
    }
    return GridGraph.build(new Topology(transformers), sites, Map.of());
  }

  public void moveMeters(List<String> meterIds, int transformer) {
    cluster.waitForResult(startMove(meterIds, transformer));
  }

  /** The operator is in the first site. */
  public CompletableFuture<TopologyPlan> startMove(List<String> meterIds, int transformer) {
    meterIds.forEach(id -> transformersByMeter.put(id, transformer));
    Graph graph = buildGraph();
    String site = sites.getFirst();
    return new TopologyEditor(cluster.createAdminClient(site), cluster.getNewestMap(site), site)
        .applyChange(_ -> true, current -> TopologyPlanner.planChange(current, graph));
  }

  public void setRetentionMs(long retentionMs) {
    changeSettings(Map.of("retention_ms", Long.toString(retentionMs)));
  }

  public void changeSettings(Map<String, String> settings) {
    ClusterMap map = cluster.getNewestMap(sites.getFirst());
    cluster.waitForResult(
        cluster
            .createAdminClient(sites.getFirst())
            .changeSettings(map, map.getSites().getFirst(), settings));
  }
}
