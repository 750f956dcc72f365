package io.tieline.core.partition.state;

/**
 * The kinds of log entries. An entry starts with its kind's ordinal, so a changed format gets a new
 * constant. See docs/formats/partition.md.
 */
public enum EntryType {
  /** A part of a definition, which waits for its activation. */
  TOPOLOGY_CHUNK,
  /** Applies all parts of a definition at once. */
  TOPOLOGY_ACTIVATION,
  /** The time, and the feeds that were lost or restored. */
  TICK,
  /** The time, a feed name and a batch of events. */
  EVENTS,
  /** The time, and changes of remote inputs. */
  INPUTS,
  /** Replaces the partition's rules. */
  RULES,
  /** A rule's decision. */
  RULE_DECISION,
  /** The end of a command's delivery. */
  RULE_DELIVERY,
  /** One of the commands of a topology change. */
  CHANGE_STEP,
  /** Applies the sealed edit of a topology change. No earlier owner's entry may follow it. */
  CHANGE_ACTIVATION;

  static final EntryType[] VALUES = values();
}
