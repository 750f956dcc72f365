package io.tieline.engine.partition;

import io.tieline.engine.partition.change.ChangeCommands;
import io.tieline.engine.partition.change.EpochState;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteEpoch;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.Discontinuity;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.wire.WireReader;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a leader's {@link EpochState} equal to its site's map, and decides whether it may serve.
 *
 * <p>A partition does not serve before it has adopted the epoch of its seed, after a later epoch
 * has started elsewhere, or while a planned move is pending. The suspension is logged, so that no
 * later leader adds to the state that has been copied.
 */
final class EpochGate {
  private final EventLoop loop;
  private final Replica replica;
  private final PartitionState state;
  private final PartitionHost host;
  private final Predicate<byte[]> proposer;

  /** The state that this leader has proposed last. */
  private @Nullable EpochState proposed;

  /** The latest map that was found to list this partition. */
  private @Nullable ClusterMap listingMap;

  private boolean defining;
  private boolean open = true;

  /** {@code proposer} logs an administrative command, and returns whether it did. */
  EpochGate(
      EventLoop loop,
      Replica replica,
      PartitionState state,
      PartitionHost host,
      Predicate<byte[]> proposer) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.host = host;
    this.proposer = proposer;
  }

  /** Returns the last result of {@link #prepareServing}. */
  boolean isOpen() {
    return open;
  }

  /** Returns whether the log ends with the suspension for the move that began the site's epoch. */
  boolean isHandedOver(@Nullable WireReader unappliedCommand) {
    ClusterMap map = host.getMap();
    EpochState last =
        unappliedCommand == null
            ? state.getChange().getEpoch()
            : ChangeCommands.decodeEpoch(unappliedCommand);
    return map != null
        && last != null
        && last.pendingSeedId() != 0
        && last.pendingSeedId() == map.getHomeSite(replica.getGroupId()).epoch().seedId();
  }

  void onLeadershipLost() {
    proposed = null;
    defining = false;
  }

  /**
   * Call this on a leader's progress. Returns whether it may serve, and otherwise logs what is due.
   */
  boolean prepareServing() {
    ClusterMap map = host.getMap();
    open =
        map == null
            || (host.servingCheck.getAsBoolean()
                && followMap(map, map.getHomeSite(replica.getGroupId())));
    return open;
  }

  private boolean followMap(ClusterMap map, SiteMap site) {
    SiteEpoch epoch = site.epoch();
    EpochState logged = state.getChange().getEpoch();
    if (epoch.number() != replica.getEpoch()
        || !isInMap(map, site)
        || (proposed != null && !proposed.equals(logged))) {
      return false;
    }
    if (state.getGraph() == null) {
      defineIfSeededEmpty(map, site);
      return true;
    }
    boolean adopting = logged.number() < epoch.number();
    if (!adopting
        && (logged.pendingSeedId() == epoch.getPendingSeedId()
            || site.version() <= logged.mapVersion())) {
      return logged.pendingSeedId() == 0;
    }
    EpochState next = new EpochState(epoch.number(), epoch.getPendingSeedId(), site.version());
    Discontinuity loss =
        adopting && logged.pendingSeedId() != epoch.seedId()
            ? Discontinuity.create(loop.getRandom(), replica)
            : null;
    // A partition without actors has none that can be obsolete, and a split creates one during a
    // cut.
    boolean needsVerification = loss != null && state.getGraph().getViews().getOrder().length > 0;
    long formerClusterId = state.getGraph().getSettings().clusterId();
    boolean restored =
        loss != null && !site.isHosted() && formerClusterId != map.getSettings().clusterId();
    boolean suspendsRules = loss != null && epoch.takenOverFromBackup();
    if ((!restored || proposer.test(RuleBook.encodeClusterAssignment(formerClusterId)))
        && (!suspendsRules
            || proposer.test(RuleEntries.encodeSuspension(map.getSettings().clusterId())))
        && (!needsVerification || proposer.test(Verification.RESTORED.encodeEntry()))
        && proposer.test(ChangeCommands.encodeEpoch(next, loss))) {
      proposed = next;
    }
    return false;
  }

  /** A catalog that was set back may lack this partition, or have given its id to other nodes. */
  private boolean isInMap(ClusterMap map, SiteMap site) {
    if (map != listingMap
        && Stream.concat(site.partitions().stream(), site.reservedPartitions().stream())
            .anyMatch(group ->
                group.id() == replica.getGroupId()
                    && !Collections.disjoint(group.replicas(), replica.getVoters()))) {
      listingMap = map;
    }
    return map == listingMap;
  }

  /**
   * A partition that was created after its site was copied starts without actors, and is then
   * reconciled.
   */
  private void defineIfSeededEmpty(ClusterMap map, SiteMap site) {
    if (!defining && site.epoch().number() > 0 && map.findPartition(replica.getGroupId()) != null) {
      defining =
          TopologyCommands.encodeDefinition(
                  map.getSettings(), site.topologyVersion(), List.of(), input -> 0)
              .stream()
              .allMatch(proposer);
    }
  }
}
