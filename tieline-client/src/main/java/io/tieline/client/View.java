package io.tieline.client;

import io.tieline.api.ActorSchema;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.transport.NettyLoop;

/**
 * One version of an actor. The value is fixed; the status is computed from this machine's clocks at
 * every call, so a copy that is kept or cut off turns stale by itself. Thread-safe.
 */
public record View(ViewSnapshot snapshot) {
  public long getVersion() {
    return snapshot.getVersion();
  }

  /** Returns the field {@code name}, or {@link ActorSchema#NULL} if it has no value. */
  public long getField(String name) {
    return snapshot.getField(name);
  }

  /** Returns the status, reason and age at this moment. */
  public Freshness getFreshness() {
    return snapshot.getFreshness(NettyLoop.readClockNs(), System.currentTimeMillis());
  }

  public ViewStatus getStatus() {
    return getFreshness().status();
  }
}
