package io.tieline.testkit.bench;

import io.tieline.devtools.load.ClusterAccess;
import io.tieline.devtools.load.GatewayOptions;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.load.SequenceMode;
import io.tieline.devtools.load.Shard;
import io.tieline.grid.topology.GridShape;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a benchmark runs, and where.
 *
 * @param gatewaysPerSite 0 for the scenario's default
 * @param subscriberCount the subscribers of all shards and sites together; 0 for the scenario's
 *     default
 * @param progress receives a line at each step
 */
public record BenchOptions(
    GridShape shape,
    double readingsPerSecond,
    Duration duration,
    Duration warmUp,
    int gatewaysPerSite,
    GatewayOptions gatewayOptions,
    int subscriberCount,
    SequenceMode sequenceMode,
    Target target,
    Consumer<String> progress) {
  /** The cluster to measure. */
  public sealed interface Target {}

  /**
   * A new local cluster.
   *
   * @param directory kept afterwards; null for a temporary one
   * @param emulatedInSite whether traffic inside a site also passes the emulator
   * @param keepsLogs whether a temporary directory keeps the logs of a correct run too
   */
  public record Local(
      int nodesPerSite,
      @Nullable Path directory,
      Map<String, String> settings,
      boolean tls,
      List<String> jvmOptions,
      boolean emulatedInSite,
      boolean keepsLogs)
      implements Target {
    public Local withJvmOptions(List<String> options) {
      return new Local(nodesPerSite, directory, settings, tls, options, emulatedInSite, keepsLogs);
    }

    public Local withInSiteEmulation() {
      return new Local(nodesPerSite, directory, settings, tls, jvmOptions, true, keepsLogs);
    }
  }

  /**
   * A running cluster that has the generated grid.
   *
   * @param coordinator the host:port on which shard 0 serves the common clock; empty for one shard
   */
  public record Remote(ClusterAccess access, Shard shard, String coordinator) implements Target {}

  public BenchOptions {
    long maxSeconds = Duration.ofNanos(MarkerPlan.MAX_DURATION_NS).toSeconds() - 300;
    if (!duration.isPositive()
        || warmUp.isNegative()
        || duration.plus(warmUp).toSeconds() > maxSeconds) {
      throw new IllegalArgumentException(
          "the duration must be positive and, with the warm-up, at most "
              + maxSeconds
              + " s; got "
              + duration.toSeconds()
              + " s and "
              + warmUp.toSeconds()
              + " s");
    }
    if (gatewaysPerSite < 0 || subscriberCount < 0) {
      throw new IllegalArgumentException(
          "the numbers of gateways and subscribers must not be negative, got "
              + gatewaysPerSite
              + " and "
              + subscriberCount);
    }
  }

  public Shard getShard() {
    return target instanceof Remote remote ? remote.shard() : Shard.WHOLE_GRID;
  }

  /** Returns the local target, or fails for {@code scenario}, which needs one. */
  public Local requireLocal(String scenario) {
    if (target instanceof Local local) {
      return local;
    }
    throw new IllegalArgumentException(
        scenario + " controls the cluster's processes, so it cannot take --url");
  }

  public BenchOptions withGrid(GridShape newShape, double rate) {
    return new BenchOptions(
        newShape,
        rate,
        duration,
        warmUp,
        gatewaysPerSite,
        gatewayOptions,
        subscriberCount,
        sequenceMode,
        target,
        progress);
  }

  public BenchOptions withClients(int gateways, int subscribers) {
    return new BenchOptions(
        shape,
        readingsPerSecond,
        duration,
        warmUp,
        gateways,
        gatewayOptions,
        subscribers,
        sequenceMode,
        target,
        progress);
  }

  public BenchOptions withTarget(Target newTarget) {
    return new BenchOptions(
        shape,
        readingsPerSecond,
        duration,
        warmUp,
        gatewaysPerSite,
        gatewayOptions,
        subscriberCount,
        sequenceMode,
        newTarget,
        progress);
  }
}
