package io.tieline.grid.topology;

import java.util.List;

/** A whole grid. Each meter has one transformer, and each substation has one region. */
public record Topology(List<Transformer> transformers) {
  public Topology {
    transformers = List.copyOf(transformers);
  }

  /** Returns the sites in alphabetical order. */
  public List<String> listSites() {
    return transformers.stream().map(Transformer::site).distinct().sorted().toList();
  }

  /** Returns the regions in order of first use. */
  public List<String> listRegionIds() {
    return transformers.stream().map(Transformer::regionId).distinct().toList();
  }

  public long countMeters() {
    return transformers.stream().mapToLong(transformer -> transformer.meterIds().size()).sum();
  }
}
