package io.tieline.testkit.bench.storm;

import io.tieline.devtools.load.Shard;
import io.tieline.grid.topology.GridShape;
import io.tieline.testkit.bench.ServerUsage;
import io.tieline.testkit.bench.storm.Timeline.Series;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one shard has measured. {@link StormReport} combines those of a run.
 *
 * @param readingCounts by transformer. Shard 0 adds those that the cluster had before the run
 * @param control null except in shard 0
 */
record StormResult(
    int formatVersion,
    Shard shard,
    GridShape shape,
    StormOptions options,
    long windowMs,
    double clockErrorMs,
    double generatorCores,
    Map<Series, List<Long>> timeline,
    Map<String, Map<Integer, byte[]>> lags,
    Map<Integer, Map<String, Long>> staleReads,
    List<Long> readingCounts,
    List<String> errors,
    @Nullable Control control) {
  static final String KEY = "storm_shard_result";

  /** What shard 0 has done to the cluster, and has read from it. */
  record Control(
      long windowStartUnixMs,
      List<String> nodeNames,
      ServerUsage servers,
      List<Integer> killSeconds,
      List<Long> changeDurationsMs,
      int checkedOutageCount,
      int shedCount,
      List<Long> commandDelaysMs) {}
}
