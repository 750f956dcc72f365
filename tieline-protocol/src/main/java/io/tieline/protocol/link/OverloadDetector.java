package io.tieline.protocol.link;

/**
 * Detects from late ticks that a process is short of CPU. Its delays then say nothing about the
 * network, and moving links would only add load.
 */
final class OverloadDetector {
  private static final long MAX_LATENESS_NS = 75_000_000L;
  private static final long RECOVERY_NS = 2_000_000_000L;

  private long overloadEndNs;

  void recordTick(long nowNs, long latenessNs) {
    if (latenessNs > MAX_LATENESS_NS) {
      overloadEndNs = nowNs + RECOVERY_NS;
    }
  }

  boolean isOverloaded(long nowNs) {
    return nowNs < overloadEndNs;
  }
}
