package io.tieline.engine.partition;

import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.change.Verification;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.SiteMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition that may have lost entries serves; see {@link Verification}. Every
 * output of a partition depends on {@link #refusesEvents} or {@link #withholdsState}.
 */
final class WriteFence {
  private final int partitionId;
  private final ChangeState change;
  private final Supplier<@Nullable ClusterMap> maps;
  private @Nullable ClusterMap checkedMap;
  private EditVersions published = EditVersions.INITIAL;

  /** The phase of the published edit that the partition has committed, as the map shows. */
  private Phase reachedPhase = Phase.FROZEN;

  WriteFence(int partitionId, ChangeState change, Supplier<@Nullable ClusterMap> maps) {
    this.partitionId = partitionId;
    this.change = change;
    this.maps = maps;
  }

  /** Returns whether the partition must give no row, proof, look-up result or rule decision. */
  boolean withholdsState() {
    return change.getVerification().blocksServing() || hasLostEdit();
  }

  boolean refusesEvents() {
    return change.getVerification() != Verification.SKIPPED && withholdsState();
  }

  /** Returns whether the owner must log {@link Verification#BEHIND}, for owners with older maps. */
  boolean hasUnloggedLoss() {
    return change.getVerification() == Verification.VERIFIED && hasLostEdit();
  }

  private boolean hasLostEdit() {
    ClusterMap map = maps.get();
    if (map != null && map != checkedMap) {
      checkedMap = map;
      published = EditVersions.findPublished(map, partitionId);
      reachedPhase = findReachedPhase(map);
    }
    return change.getStatus().hasLostEdit(change.getVersions(), published, reachedPhase);
  }

  private Phase findReachedPhase(ClusterMap map) {
    Predicate<SiteMap> hasPublished =
        site -> site.summary().editVersions().getVersion(partitionId) == published.editVersion();
    if (map.getSites().stream().anyMatch(hasPublished.and(SiteMap::topologyStable))) {
      return Phase.ACTIVATED;
    }
    return hasPublished.test(map.getHomeSite(partitionId)) ? Phase.SEALED : Phase.FROZEN;
  }
}
