package io.tieline.engine.migration.v1;

import java.util.List;

/**
 * The decoded state of one source.
 *
 * @param lowestGeneration the generations below this one were dropped
 * @param maxTimestampMs the highest timestamp of a saved event in any generation
 * @param generations in ascending order; the last is the current one
 */
public record Version1Source(
    long lowestGeneration, long maxTimestampMs, List<Generation> generations) {
  /** A generation's runs in ascending order. No sequence outside them was seen. */
  public record Generation(long number, List<Run> runs) {}

  /** An inclusive range of seen sequences. If it is {@code expired}, only its ends are known. */
  public record Run(long first, long last, boolean expired) {}
}
