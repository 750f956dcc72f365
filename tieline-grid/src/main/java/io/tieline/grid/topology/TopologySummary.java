package io.tieline.grid.topology;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The counts that describe a grid.
 *
 * @param crossSiteLinkCount the links whose input is owned in another site than their view
 * @param maxLinkCount the most inputs of one view
 */
public record TopologySummary(
    long meterCount,
    int transformerCount,
    long substationCount,
    int regionCount,
    long unratedTransformerCount,
    long crossSiteLinkCount,
    int maxLinkCount,
    Map<String, Long> meterCountBySite) {
  public static TopologySummary create(Topology topology) {
    List<Transformer> transformers = topology.transformers();
    List<ViewDefinition> views = GridGraph.build(topology).views();
    Map<ActorAddress, String> sites =
        views.stream().collect(toMap(ViewDefinition::address, ViewDefinition::site));
    return new TopologySummary(
        topology.countMeters(),
        transformers.size(),
        transformers.stream().map(Transformer::substationId).distinct().count(),
        topology.listRegionIds().size(),
        transformers.stream().filter(transformer -> transformer.ratingVa() == 0).count(),
        views.stream()
            .mapToLong(view ->
                view.inputs().stream()
                    .filter(input -> !view.site().equals(sites.get(input)))
                    .count())
            .sum(),
        views.stream().mapToInt(view -> view.inputs().size()).max().orElse(0),
        transformers.stream()
            .collect(
                groupingBy(
                    Transformer::site,
                    TreeMap::new,
                    summingLong(member -> member.meterIds().size()))));
  }
}
