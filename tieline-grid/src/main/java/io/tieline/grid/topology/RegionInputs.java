package io.tieline.grid.topology;

import java.util.Locale;
import java.util.Map;

/** What a region links: the application setting {@code region_inputs}. */
public enum RegionInputs {
  /** The default: a region links each of its transformers. */
  TRANSFORMERS,
  /**
   * A region links its substations, which needs 44 times fewer links across sites. It is off
   * because a substation that spans sites adds a hop, and {@code stale_input_count} then counts
   * substations. Turn it on where bandwidth between sites is scarce. See journal/region-inputs.md.
   */
  SUBSTATIONS;

  public static final String SETTING = "region_inputs";

  public static RegionInputs fromSettings(Map<String, String> settings) {
    String value = settings.getOrDefault(SETTING, "transformers");
    for (RegionInputs inputs : values()) {
      if (inputs.name().toLowerCase(Locale.ROOT).equals(value)) {
        return inputs;
      }
    }
    throw new IllegalArgumentException(
        SETTING + " must be transformers or substations, got '" + value + "'");
  }
}
