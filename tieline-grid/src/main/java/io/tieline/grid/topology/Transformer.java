package io.tieline.grid.topology;

import java.util.List;

/**
 * A transformer, its parents and its meters.
 *
 * @param ratingVa the rating in volt-amperes; 0 for none
 */
public record Transformer(
    String id,
    String substationId,
    String regionId,
    String site,
    long ratingVa,
    List<String> meterIds) {
  public Transformer withMeterIds(List<String> newIds) {
    return new Transformer(id, substationId, regionId, site, ratingVa, newIds);
  }
}
