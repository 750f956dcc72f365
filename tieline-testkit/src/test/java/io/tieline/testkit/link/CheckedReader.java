package io.tieline.testkit.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSource;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.Objects;

/** A subscription whose every update and read is compared with the actor's true history. */
final class CheckedReader {
  final ModelActor actor;
  final SimulatedLoop loop;
  final ViewSubscription subscription;

  private final LinkTestCluster cluster;
  private long highestVersion;

  CheckedReader(LinkTestCluster cluster, SimulatedLoop loop, ViewSource source, ModelActor actor) {
    this.cluster = cluster;
    this.loop = loop;
    this.actor = actor;
    subscription = source.subscribe(actor.address, ignored -> checkRead());
  }

  ViewSnapshot getSnapshot() {
    return Objects.requireNonNull(subscription.getSnapshot(), "no copy of " + actor.address);
  }

  Freshness getFreshness() {
    return getSnapshot().getFreshness(loop.getNowNs(), loop.getWallClockMs());
  }

  boolean hasCopy() {
    return subscription.getSnapshot() != null;
  }

  boolean isFresh() {
    return hasCopy() && getFreshness().status() == ViewStatus.FRESH;
  }

  boolean isCurrent() {
    return isFresh() && getSnapshot().getVersion() == actor.getLatestVersion();
  }

  /** Returns for how long the copy has lacked an acknowledged event. */
  long getLagNs() {
    long version = getSnapshot().getVersion();
    return version == actor.getLatestVersion()
        ? 0
        : cluster.world.getTimeNs() - actor.acknowledgedTimesNs.get((int) version);
  }

  void checkRead() {
    ViewSnapshot snapshot = subscription.getSnapshot();
    if (snapshot == null) {
      return;
    }
    long version = snapshot.getVersion();
    long ageMs = getFreshness().ageMs();
    if (version < highestVersion) {
      assertThat(version).as("version of %s", describeRead()).isEqualTo(highestVersion);
    }
    highestVersion = version;
    for (int field = 0; field < ModelActor.FIELD_COUNT; field++) {
      if (snapshot.getField(field) != actor.computeField(version, field)) {
        throw new AssertionError("field " + field + " of " + describeRead() + " is wrong");
      }
    }
    if (ageMs != Freshness.UNKNOWN && ageMs * LinkTestCluster.MS < getLagNs()) {
      throw new AssertionError(
          "age "
              + ageMs
              + " ms of "
              + describeRead()
              + " understates its lag of "
              + getLagNs()
              + " ns");
    }
  }

  private String describeRead() {
    return getSnapshot() + " on " + loop.getHost() + " at " + cluster.world.getTimeNs() + " ns";
  }
}
