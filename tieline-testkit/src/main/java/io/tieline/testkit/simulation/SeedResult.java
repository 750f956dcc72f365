package io.tieline.testkit.simulation;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed under one workload.
 *
 * @param failure the violation or the product's exception; null if the seed passed
 * @param timeMs the simulated time at which the run ended
 * @param recoveryMs the time from the last repair until all copies were complete again
 * @param frameDigest a hash of the times and lengths of all frames; equal in each replay
 */
public record SeedResult(
    WorkloadKind workload,
    long seed,
    @Nullable Throwable failure,
    int faultCount,
    long operationCount,
    long timeMs,
    long recoveryMs,
    long frameDigest) {
  public String getReplayCommand() {
    return "bin/tieline verify simulation --workload "
        + workload
        + " --first-seed "
        + seed
        + " --seeds 1 --verbose";
  }
}
