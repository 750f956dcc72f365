package io.tieline.grid.actors;

import io.tieline.api.ActorType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/** The grid's actor types and their names. */
public final class GridTypes {
  public static final String METER = "meter";

  /** Its parameters are [rating in volt-amperes, or 0 for none]. */
  public static final String TRANSFORMER = "transformer";

  public static final String SUBSTATION = "substation";
  public static final String REGION_LOCAL = "region_local";
  public static final String REGION = "region";
  public static final String REGION_GLOBAL = "region_global";

  /** The setting for the share of held meters above which a view is degraded. */
  public static final String DEGRADED_PERCENT = "degraded_percent";

  /** The setting for the multiple of its transformer's rating above which a power is rejected. */
  public static final String MAX_RATING_FACTOR = "max_rating_factor";

  /** Twice the short-circuit power of a transformer with an impedance of 4%. */
  private static final String DEFAULT_MAX_RATING_FACTOR = "50";

  private static final String DEFAULT_DEGRADED_PERCENT = "10";

  private GridTypes() {}

  /**
   * Returns the types in the order of their type indexes.
   *
   * @throws IllegalArgumentException if a setting is invalid
   */
  public static List<ActorType> create(Map<String, String> settings) {
    double degradedPercent =
        parsePercent(settings.getOrDefault(DEGRADED_PERCENT, DEFAULT_DEGRADED_PERCENT));
    return List.of(
        new MeterType(
            new PlausibilityLimits(
                parseFactor(settings.getOrDefault(MAX_RATING_FACTOR, DEFAULT_MAX_RATING_FACTOR)))),
        new TransformerType(degradedPercent),
        new AreaType(SUBSTATION, degradedPercent),
        new AreaType(REGION_LOCAL, degradedPercent),
        new AreaType(REGION, degradedPercent),
        new AreaType(REGION_GLOBAL, degradedPercent));
  }

  private static long parseFactor(String text) {
    if (!text.matches("0|[1-9][0-9]{1,8}")) {
      throw new IllegalArgumentException(
          MAX_RATING_FACTOR + " must be 0 or an integer from 10 to 999999999, got '" + text + "'");
    }
    return Long.parseLong(text);
  }

  private static double parsePercent(String text) {
    String message = DEGRADED_PERCENT + " must be a number from 0 to 100, got '" + text + "'";
    double percent;
    try {
      percent = new BigDecimal(text).doubleValue();
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(message, exception);
    }
    if (percent < 0 || percent > 100) {
      throw new IllegalArgumentException(message);
    }
    return percent;
  }
}
