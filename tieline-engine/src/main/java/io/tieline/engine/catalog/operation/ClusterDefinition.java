package io.tieline.engine.catalog.operation;

import io.tieline.api.ActorSchema;
import io.tieline.api.ActorType;
import io.tieline.api.Application;
import io.tieline.api.Graph;
import io.tieline.engine.catalog.placement.PlacementLimits;
import io.tieline.protocol.cluster.ClusterSettings;
import io.tieline.protocol.cluster.NodeInfo;
import java.util.List;
import java.util.Map;

/**
 * The input of {@code cluster init}.
 *
 * @param settings its cluster id and input checksum are ignored
 */
public record ClusterDefinition(
    List<NodeInfo> nodes, Graph graph, ClusterSettings settings, PlacementLimits limits) {
  /** Creates a definition with the default thresholds and partition sizes. */
  public static ClusterDefinition create(
      List<NodeInfo> nodes,
      Graph graph,
      Application application,
      Map<String, String> applicationSettings) {
    List<ActorSchema> schemas =
        application.createTypes(applicationSettings).stream().map(ActorType::getSchema).toList();
    return new ClusterDefinition(
        nodes,
        graph,
        new ClusterSettings(
            0,
            application.getName(),
            applicationSettings,
            schemas,
            ClusterSettings.DEFAULT_STALE_AFTER_MS,
            ClusterSettings.DEFAULT_SILENT_AFTER_MS),
        PlacementLimits.DEFAULT);
  }

  /** Returns this definition with other thresholds; see {@link ClusterSettings}. */
  public ClusterDefinition withThresholds(
      long staleAfterMs, long silentAfterMs, long replaceAfterMs) {
    Map<String, String> values =
        Map.of(
            "stale_after_ms",
            Long.toString(staleAfterMs),
            "silent_after_ms",
            Long.toString(silentAfterMs),
            "replace_after_ms",
            Long.toString(replaceAfterMs));
    return new ClusterDefinition(nodes, graph, settings.withValues(values), limits);
  }

  public ClusterDefinition withLimits(PlacementLimits newLimits) {
    return new ClusterDefinition(nodes, graph, settings, newLimits);
  }
}
