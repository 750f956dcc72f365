package io.tieline.testkit.link;

import io.tieline.api.ActorAddress;
import java.util.ArrayList;
import java.util.List;

/** The true history of one actor. Version n includes the first n events. */
final class ModelActor {
  static final int FIELD_COUNT = 14;

  final ActorAddress address;
  final List<Long> acknowledgedTimesNs = new ArrayList<>();

  /** The partition that has the actor, or -1. */
  int partitionId;

  int proofGroup;

  /** The newest version that an owner has published; it lags while the group is stalled. */
  long committedVersion;

  ModelActor(ActorAddress address, int partitionId) {
    this.address = address;
    this.partitionId = partitionId;
  }

  long getLatestVersion() {
    return acknowledgedTimesNs.size();
  }

  /**
   * Returns a field of a version: three change like counters and sums, and the rest are constant.
   */
  long computeField(long version, int fieldIndex) {
    long base = Math.floorMod(address.hashCode(), 1_000);
    return switch (fieldIndex) {
      case 0 -> version;
      case 1 -> 50_000 + base - (version * version * 31) % 9_000;
      case 2 -> 4_000_000_000L + base + 17 * version;
      default -> fieldIndex % 2 * (base + 230_000);
    };
  }
}
