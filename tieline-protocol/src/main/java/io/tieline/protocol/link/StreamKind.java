package io.tieline.protocol.link;

import io.tieline.api.LinkPriority;

/** The links of a channel that are swept together. Ordinals are sent on the wire. */
public enum StreamKind {
  HIGH(LinkPriority.HIGH),
  NORMAL(LinkPriority.NORMAL),
  LOW(LinkPriority.LOW),

  /** Pinned views that nobody reads at present. */
  BACKGROUND(LinkPriority.HIGH);

  static final long BACKGROUND_INTERVAL_NS = 200_000_000L;

  final LinkPriority priority;

  StreamKind(LinkPriority priority) {
    this.priority = priority;
  }

  static StreamKind forPriority(LinkPriority priority) {
    return switch (priority) {
      case HIGH -> HIGH;
      case NORMAL -> NORMAL;
      case LOW -> LOW;
    };
  }
}
