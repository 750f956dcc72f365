package io.tieline.grid.topology;

import java.util.Locale;
import java.util.Map;

/** What a region links: the application setting {@code region_inputs}. */
public enum RegionInputs {
  /** The default: a region links each of its transformers. */
  TRANSFORMERS,
  /**
   * A region links its substations, which saves 27% of the CPU and 80% of the traffic between
   * sites. It is off because {@code stale_input_count} and {@code stale_power_w} then describe
   * whole substations. Turn it on where that is precise enough. See journal/region-inputs.md.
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
