package io.tieline.cli.topology;

import io.tieline.grid.topology.GridShape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a synthetic grid. */
public final class GridShapeOptions {
  @Option(
      names = "--meters",
      paramLabel = "N",
      defaultValue = "2000000",
      description = "Meters (default: ${DEFAULT-VALUE}).")
  private int meterCount;

  @Option(
      names = "--transformers",
      paramLabel = "N",
      description = "Transformers (default: one per 50 meters).")
  private @Nullable Integer transformerCount;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Regions (default: 6; fewer in a small grid).")
  private @Nullable Integer regionCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      defaultValue = "4",
      description = "Sites (default: ${DEFAULT-VALUE}).")
  private int siteCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Random seed (default: ${DEFAULT-VALUE}).")
  private long seed;

  public GridShape createShape() {
    GridShape shape =
        transformerCount == null
            ? GridShape.create(meterCount, siteCount, seed)
            : GridShape.create(meterCount, transformerCount, siteCount, seed);
    return regionCount == null ? shape : shape.withRegionCount(regionCount);
  }
}
