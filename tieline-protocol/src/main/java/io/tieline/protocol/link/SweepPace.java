package io.tieline.protocol.link;

import static io.tieline.protocol.link.StreamKind.BACKGROUND_INTERVAL_NS;

import io.tieline.api.LinkPriority;
import io.tieline.protocol.cluster.ClusterMap;
import org.jspecify.annotations.Nullable;

/** How often {@link OwnerUpstream} copies one class of rows. See journal/partial-aggregates.md. */
enum SweepPace {
  /** Partials and rows of high priority follow each commit. */
  IMMEDIATE,
  /** So do other rows, until they are many and the event loop is busy. */
  BULK,
  /** Pinned views that nobody reads are copied just before the publishers send them. */
  BACKGROUND;

  private static final long BULK_DELAY_PER_ROW_NS = 100_000;
  private static final long MAX_BULK_DELAY_NS = 200_000_000;
  private static final long BACKGROUND_LEAD_NS = 15_000_000;

  static SweepPace selectPace(Copy copy, @Nullable ClusterMap map) {
    if (copy.background) {
      return BACKGROUND;
    }
    int typeIndex = map == null ? -1 : map.getSettings().findTypeIndex(copy.address.type());
    return map == null
            || typeIndex < 0
            || map.getSettings().schemas().get(typeIndex).priority() == LinkPriority.HIGH
        ? IMMEDIATE
        : BULK;
  }

  /** Returns the earliest time of the sweep after one that has copied {@code rowCount} rows. */
  long computeNextSweepNs(long nowNs, int rowCount, double pressure) {
    return switch (this) {
      case IMMEDIATE -> nowNs;
      case BULK ->
          nowNs + (long) (pressure * Math.min(MAX_BULK_DELAY_NS, rowCount * BULK_DELAY_PER_ROW_NS));
      case BACKGROUND ->
          ((nowNs + BACKGROUND_LEAD_NS) / BACKGROUND_INTERVAL_NS + 1) * BACKGROUND_INTERVAL_NS
              - BACKGROUND_LEAD_NS;
    };
  }
}
