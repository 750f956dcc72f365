package io.tieline.protocol.link;

/** Why a copy is degraded. The lower-case name is the {@code degraded_reason} of a read. */
public enum DegradedReason {
  /** Some source is behind a lagging or lost feed. This reason takes precedence. */
  FEED_BEHIND,
  /** The actor's type considers too many of its sources silent. */
  SOURCES_SILENT
}
