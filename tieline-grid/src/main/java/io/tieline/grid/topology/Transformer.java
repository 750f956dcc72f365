package io.tieline.grid.topology;

import java.util.List;

/**
 * A transformer, its parents and its meters.
 *
 * @param ratingVa the rating in volt-amperes; 0 for none
 * @param critical whether wildcard rules omit it
 */
public record Transformer(
    String id,
    String substationId,
    String regionId,
    String site,
    long ratingVa,
    List<String> meterIds,
    boolean critical) {
  /** Creates a transformer that is not critical. */
  public Transformer(
      String id,
      String substationId,
      String regionId,
      String site,
      long ratingVa,
      List<String> meterIds) {
    this(id, substationId, regionId, site, ratingVa, meterIds, false);
  }

  public Transformer withMeterIds(List<String> newIds) {
    return new Transformer(id, substationId, regionId, site, ratingVa, newIds, critical);
  }
}
