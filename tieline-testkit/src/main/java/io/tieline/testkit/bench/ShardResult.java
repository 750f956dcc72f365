package io.tieline.testkit.bench;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.ExpectedViews;
import io.tieline.devtools.load.LoadCheck;
import io.tieline.devtools.load.Shard;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.devtools.process.JsonFiles;
import io.tieline.grid.topology.GridShape;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The part of a shard's result that {@link #mergeFiles} combines with the other shards' parts.
 *
 * @param lagsUs compressed HdrHistograms
 * @param partialViews the shard's share of each substation and region, by address
 */
public record ShardResult(
    int formatVersion,
    Shard shard,
    GridShape shape,
    double clockErrorMs,
    double seconds,
    double readingsPerSecond,
    Map<String, byte[]> lagsUs,
    byte[] ackLatenciesUs,
    long readCount,
    long staleReadCount,
    double maxUnflaggedLagMs,
    ServerUsage servers,
    double generatorCores,
    int checkedViewCount,
    List<String> errors,
    Map<String, Map<String, Long>> partialViews) {
  static final String KEY = "shard_result";

  public static final int FORMAT_VERSION = 1;

  static ShardResult create(
      BenchOptions options,
      ShardClock.Start start,
      Measurement measurement,
      LoadCheck.Outcome outcome) {
    Map<String, byte[]> lagsUs = new TreeMap<>();
    measurement.lagsUs().forEach((name, lags) -> lagsUs.put(name, encodeHistogram(lags)));
    Map<String, Map<String, Long>> partialViews = new TreeMap<>();
    outcome
        .partialViews()
        .forEach((address, fields) -> partialViews.put(address.toString(), fields));
    return new ShardResult(
        FORMAT_VERSION,
        options.getShard(),
        options.shape(),
        start.maxErrorNs() / 1e6,
        measurement.seconds(),
        measurement.readingsPerSecond(),
        lagsUs,
        encodeHistogram(measurement.ackLatenciesUs()),
        measurement.readCount(),
        measurement.staleReadCount(),
        measurement.maxUnflaggedLagMs(),
        measurement.servers(),
        measurement.generatorCores(),
        outcome.checkedViewCount(),
        outcome.mismatches(),
        partialViews);
  }

  /**
   * Merges the JSON outputs of all shards of a run, and checks their summed substations and regions
   * against the cluster in every site.
   */
  public static Report mergeFiles(List<Path> files, ClusterAccess cluster)
      throws IOException, InterruptedException {
    List<ShardResult> results = new ArrayList<>();
    for (Path file : files) {
      results.add(readFile(file, KEY, ShardResult.class));
    }
    ShardResult first = results.getFirst();
    checkShards(
        results.stream().map(ShardResult::shard).toList(),
        results.stream().map(ShardResult::shape).toList());
    Report report =
        new Report(
            results.stream()
                .map(ShardResult::toMeasurement)
                .reduce(Measurement::merge)
                .orElseThrow());
    Map<ActorAddress, Map<String, Long>> expected = new HashMap<>();
    for (ShardResult result : results) {
      report.addErrors(result.errors());
      result
          .partialViews()
          .forEach((address, fields) ->
              ExpectedViews.addPart(expected, ActorAddress.parse(address), fields));
    }
    try (ViewChecker checker =
        ViewChecker.open(cluster, first.shape().listSites(), expected.keySet())) {
      checker.allowLostFeeds();
      report.addErrors(checker.findMismatches(expected, name -> true, Harness.CHECK_TIMEOUT));
    }
    // A marker's sender and its subscriber can each be off, in opposite directions.
    double maxErrorMs =
        2 * results.stream().mapToDouble(ShardResult::clockErrorMs).max().orElseThrow();
    return report
        .putNumber(
            "checked_view_count",
            expected.size() + results.stream().mapToInt(ShardResult::checkedViewCount).sum())
        .putNumber("shard_count", results.size())
        .putNumber(
            "max_generator_cpu_cores",
            results.stream().mapToDouble(ShardResult::generatorCores).max().orElseThrow())
        .putNumber("lag_error_bound_ms", maxErrorMs);
  }

  /** Requires each shard of a run once, and that all have equal {@code parameters}. */
  public static void checkShards(List<Shard> shards, List<?> parameters) {
    int shardCount = shards.getFirst().count();
    if (shards.size() != shardCount
        || !IntStream.range(0, shardCount)
            .allMatch(index -> shards.contains(new Shard(index, shardCount)))
        || parameters.stream().distinct().count() > 1) {
      throw new IllegalArgumentException(
          "expected each of " + shardCount + " shards of one grid once, got " + shards);
    }
  }

  /** Reads the member {@code key} of a shard's JSON output. */
  public static <T> T readFile(Path file, String key, Class<T> type) throws IOException {
    List<String> lines = Files.readAllLines(file);
    String expectation = file + " must end with the --json result of a run with --shard";
    try {
      JsonNode result =
          JsonFiles.MAPPER.readTree(lines.isEmpty() ? "{}" : lines.getLast()).path(key);
      if (result.path("format_version").asInt(0) != FORMAT_VERSION) {
        throw new IOException(expectation + ", in format version " + FORMAT_VERSION);
      }
      return JsonFiles.MAPPER.treeToValue(result, type);
    } catch (JacksonException exception) {
      throw new IOException(expectation + ": " + exception.getOriginalMessage(), exception);
    }
  }

  private Measurement toMeasurement() {
    Map<String, Histogram> lags = new TreeMap<>();
    lagsUs.forEach((name, bytes) -> lags.put(name, decodeHistogram(bytes)));
    return new Measurement(
        seconds,
        readingsPerSecond,
        lags,
        decodeHistogram(ackLatenciesUs),
        readCount,
        staleReadCount,
        maxUnflaggedLagMs,
        servers,
        Double.NaN,
        generatorCores);
  }

  public static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  public static Histogram decodeHistogram(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("a shard's histogram is corrupt", exception);
    }
  }
}
