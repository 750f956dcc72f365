package io.tieline.grid.topology;

import java.util.List;
import java.util.Map;

/**
 * A transformer, its parents and its meters.
 *
 * @param ratingVa the rating in volt-amperes; 0 for none
 * @param critical whether wildcard rules omit it
 * @param reportIntervalsS by meter id, for the meters that have one
 */
public record Transformer(
    String id,
    String substationId,
    String regionId,
    String site,
    long ratingVa,
    List<String> meterIds,
    boolean critical,
    Map<String, Integer> reportIntervalsS) {
  /** Creates a transformer whose meters have no report intervals. */
  public Transformer(
      String id,
      String substationId,
      String regionId,
      String site,
      long ratingVa,
      List<String> meterIds,
      boolean critical) {
    this(id, substationId, regionId, site, ratingVa, meterIds, critical, Map.of());
  }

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
    return new Transformer(
        id, substationId, regionId, site, ratingVa, newIds, critical, reportIntervalsS);
  }
}
