package io.tieline.testkit.verification.history;

import io.tieline.devtools.emulator.NetworkState.Block;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.List;
import java.util.Objects;

/**
 * A fault that may have had an effect from {@code startMs} to {@code endMs}, and was certainly in
 * force from {@code activeMs} to {@code undoMs}.
 *
 * @param blocks the dropped directions between sites or nodes
 * @param stoppedNodes the nodes that were dead or paused
 * @param slowNodes the nodes whose packets were delayed, lost or capped
 * @param gateways the gateways that were stopped or behind
 * @param slowNetwork whether paths between sites had extra loss or delay, or a bandwidth cap
 * @param topologyChange whether actors moved, so that copies may be {@code topology_changing}
 */
public record Fault(
    String kind,
    long startMs,
    long activeMs,
    long undoMs,
    long endMs,
    List<Block> blocks,
    List<String> stoppedNodes,
    List<String> slowNodes,
    List<String> gateways,
    Boolean slowNetwork,
    Boolean topologyChange) {
  /** The kind of the period with 1% loss between sites, whose stale fraction is reported. */
  public static final String LIGHT_LOSS = "light_loss";

  /** The kind of a scenario's gateway outage, which is not counted among the cluster's faults. */
  public static final String SCENARIO = "scenario";

  /** The kind in which all disks of a site return as copies from {@code startMs}. */
  public static final String SITE_ROLLBACK = "site_rollback";

  /** The kind in which a site is destroyed and continues from its standby's copy. */
  public static final String SITE_TAKEOVER = "site_takeover";

  /** The age of a standby's copy while connected, plus the longest cut of a run. */
  public static final int MAX_STANDBY_LAG_MS = 60_000;

  /** The kind whose stopped nodes are those of one rack. */
  public static final String KILL_RACK = "kill_rack";

  /** From this number of nodes on, a site has five voters and survives the loss of two. */
  public static final int FIVE_VOTER_NODE_COUNT = 5;

  public Fault {
    slowNetwork = Objects.requireNonNullElse(slowNetwork, false);
    topologyChange = Objects.requireNonNullElse(topologyChange, false);
    blocks = Objects.requireNonNullElse(blocks, List.of());
    stoppedNodes = Objects.requireNonNullElse(stoppedNodes, List.of());
    slowNodes = Objects.requireNonNullElse(slowNodes, List.of());
    gateways = Objects.requireNonNullElse(gateways, List.of());
    if (startMs > activeMs || activeMs > undoMs || undoMs > endMs) {
      throw new IllegalArgumentException(
          "a fault needs start_ms <= active_ms <= undo_ms <= end_ms, got "
              + List.of(startMs, activeMs, undoMs, endMs));
    }
  }

  public Fault shiftTimes(long offsetMs) {
    return new Fault(
        kind,
        startMs + offsetMs,
        activeMs + offsetMs,
        undoMs + offsetMs,
        endMs + offsetMs,
        blocks,
        stoppedNodes,
        slowNodes,
        gateways,
        slowNetwork,
        topologyChange);
  }

  public boolean overlaps(long fromMs, long toMs) {
    return startMs <= toMs && fromMs <= endMs;
  }

  public boolean stopsFeed(Meter meter) {
    return meter.gateway().isFeed() && gateways.contains(meter.gatewayName());
  }

  public String formatSummary() {
    List<String> directions =
        blocks.stream().map(block -> block.from() + ":" + block.to()).toList();
    return "%s %s%s%s%s from %d to %d ms"
        .formatted(kind, directions, stoppedNodes, slowNodes, gateways, activeMs, undoMs)
        .replace("[]", "");
  }
}
