package io.tieline.testkit.verification.fault;

import java.util.Locale;

/** The faults of a local run. docs/verification.md describes them. */
public enum FaultKind {
  KILL,
  TERMINATE,
  PAUSE,
  KILL_TWO,
  KILL_RACK,
  KILL_SITE,
  KILL_SITE_WITH_ABSENT_NODE,
  RESTART_BESIDE_DEAD_NODE,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  OLD_DISK_WITH_LAGGING_PEER,
  ISOLATE_NODE,
  ONE_WAY_NODE,
  CUT_NODE_PAIR,
  NODE_DELAY,
  NODE_LOSS,
  NODE_BANDWIDTH_CAP,
  GATEWAY_OUTAGE,
  ROLLING_RESTART,
  DRAIN_NODE,
  REPLACE_NODE,
  SITE_ROLLBACK,
  SITE_TAKEOVER,
  SITE_MOVE,
  MOVE_METERS,
  KILL_DURING_MOVE,
  CUT_DURING_MOVE,
  MOVE_DURING_CUT,
  SPLIT_PARTITION,
  SPLIT_SITES,
  ISOLATE_SITE,
  ONE_WAY_SITE,
  CUT_SITE_PAIR,
  ONE_WAY_SITE_PAIR,
  FLAP,
  LOSS,
  BANDWIDTH_CAP,
  DELAY;

  /** Returns whether it hits only the paths between sites. */
  boolean isBetweenSites() {
    return compareTo(SPLIT_SITES) >= 0;
  }

  /** Returns whether it includes an operator's command, which needs to reach its sites. */
  boolean isOperation() {
    return compareTo(ROLLING_RESTART) >= 0 && !isBetweenSites();
  }

  String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
