package io.tieline.engine.partition.entry;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The kinds of log entries. An entry starts with its kind's ordinal, so a changed format gets a new
 * constant. See docs/formats/partition.md.
 */
public enum EntryType {
  /** A part of a definition, which waits for its activation. */
  TOPOLOGY_CHUNK,
  /** Applies all parts of a definition at once. */
  TOPOLOGY_ACTIVATION,
  /** {@link #TICK} with the header of release 0.1.0. */
  TICK_V1,
  /** {@link #EVENTS} as release 0.1.0 wrote and applied it: every newest event is current. */
  EVENTS_V1,
  /** {@link #INPUTS} as release 0.1.0 wrote it, with rows that lack the engine's counts. */
  INPUTS_V1,
  /** Replaces the partition's rules, in the format of release 0.1.0. */
  RULES_V1,
  /** {@link #RULE_DECISION_V3} as release 0.1.0 wrote it, with the log index as its sequence. */
  RULE_DECISION_V1,
  /** {@link #RULE_DELIVERY_V3} as release 0.1.0 wrote it, without the rule's name. */
  RULE_DELIVERY_V1,
  /** One of the commands of a topology change. */
  CHANGE_STEP,
  /** Applies the sealed edit of a topology change. No earlier owner's entry may follow it. */
  CHANGE_ACTIVATION,
  /** The body of {@link #EVENTS_V3}, applied as in format version 2, which compares no values. */
  EVENTS_V2,
  /** The time, and changes of remote inputs. */
  INPUTS,
  /** A node holds a version of another history: records a loss, starts a history, or both. */
  HELD_VERSION,
  /** An operator has acknowledged the recorded loss. */
  LOSS_ACKNOWLEDGEMENT,
  /** Adds, replaces and removes rules, in formats 2 and 3. It discards unrestored sheds. */
  RULE_EDIT_V3,
  /** A rule's decision, in formats 2 and 3. */
  RULE_DECISION_V3,
  /** The end of a command's delivery, in formats 2 and 3. */
  RULE_DELIVERY_V3,
  /** {@link #RULE_HOLDS} in formats 2 and 3, without the rules' views. */
  RULE_HOLDS_V3,
  /** A part of the leader's state, which waits for an {@link #APPLICATION_ACTIVATION}. */
  CHECKPOINT_CHUNK,
  /** Changes the application's version or the settings; see {@code VersionedState}. */
  APPLICATION_ACTIVATION,

  /** The time, and the feeds that were lost, restored or retired. */
  TICK,
  /** {@link #EVENTS} of format version 3, whose only verdicts are the implausible events. */
  EVENTS_V3,
  /** Changes whether the partition is known to have every committed topology change. */
  VERIFICATION,
  /** Records the loss of a topology change that no site has archived. */
  LOSS_REPORT,
  /** A discontinuity. Starts a history above {@code VersionHistory.getDeferredVersion}. */
  DEFERRED_JUMP,
  /** Changes the segments of the stored readings: a seal, a merge, an import or an expiry. */
  HISTORY_EDIT,
  /** An operator's edit of the rules, or decision. */
  RULE_COMMAND,
  /** A rule's decision, the end of a delivery, or the start or end of its wait for a restore. */
  RULE_EVENT,
  /** The progress of the rules' holds. */
  RULE_HOLDS,
  /** Ends one step of the import of moved sources' readings. */
  IMPORT_PROGRESS,
  /** The time, a feed, whether the events are backfill, their verdicts, and a batch of events. */
  EVENTS,
  /** Transitions of conditions, or samples; see {@code Recording}. */
  RECORDING;

  @SuppressWarnings("MutablePublicArray")
  public static final EntryType[] VALUES = values();

  /** Reads the type with which an entry starts. */
  public static EntryType read(WireReader entry) {
    return entry.readEnum(VALUES);
  }

  /**
   * Returns whether the entry is an owner's, and starts with the header of {@link #writeHeader}.
   */
  public boolean hasOwnerTime() {
    return this == EVENTS
        || this == EVENTS_V3
        || this == EVENTS_V2
        || this == INPUTS
        || this == TICK
        || hasVersion1Header();
  }

  private boolean hasVersion1Header() {
    return this == EVENTS_V1 || this == INPUTS_V1 || this == TICK_V1;
  }

  public WireWriter writeHeader(WireWriter output, long timeMs, long wallClockMs) {
    return output.writeByte(ordinal()).writeVarLong(timeMs).writeVarLong(wallClockMs);
  }

  /** Moves {@code entry}, whose type has been read, to the owner time in its header. */
  public WireReader skipToOwnerTime(WireReader entry) {
    if (hasVersion1Header()) {
      // Two indexes and the views' derived fields, which applying the entry computes again.
      entry.readVarLong();
      entry.readVarLong();
      entry.skipBytes(entry.readVarInt());
    }
    return entry;
  }
}
