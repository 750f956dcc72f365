package io.tieline.engine.partition.change;

import io.tieline.engine.partition.entry.EntryType;
import io.tieline.runtime.wire.WireWriter;

/**
 * Whether a partition is known to have every committed topology change. One that may have lost
 * entries may own actors that have moved, so it serves nothing. Only a log entry ends that, never a
 * timeout. Ordinals are logged.
 */
public enum Verification {
  VERIFIED,
  /** A takeover, restore or forced recovery has set it back, and it has served nothing since. */
  RESTORED,
  /** It lacks a published change, and may have saved events before it learned that. */
  BEHIND,
  /** An operator lets it serve although it is not verified. */
  SKIPPED;

  public boolean blocksServing() {
    return this == RESTORED || this == BEHIND;
  }

  public boolean mayHaveServedObsoleteActors() {
    return this == BEHIND || this == SKIPPED;
  }

  /** Returns the state after an entry that requests {@code target}. */
  public Verification getSuccessor(Verification target) {
    return switch (target) {
      case VERIFIED -> VERIFIED;
      case RESTORED -> mayHaveServedObsoleteActors() ? BEHIND : RESTORED;
      case BEHIND -> this == VERIFIED ? BEHIND : this;
      case SKIPPED -> this == VERIFIED ? VERIFIED : SKIPPED;
    };
  }

  /** Returns the entry that requests this state. */
  public byte[] encodeEntry() {
    return new WireWriter()
        .writeByte(EntryType.VERIFICATION.ordinal())
        .writeVarLong(ordinal())
        .toByteArray();
  }
}
