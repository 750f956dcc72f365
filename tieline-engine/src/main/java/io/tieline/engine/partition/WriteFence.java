package io.tieline.engine.partition;

import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.state.ChangeState;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.EditVersions;
import io.tieline.runtime.EventLoop;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses events while a partition may own sources that have moved to another site, since its
 * reconciliation discards those copies. The refusal is limited in time, so that a site which is cut
 * off before it is reconciled still saves its own sources.
 */
final class WriteFence {
  private static final long TIMEOUT_NS = 5_000_000_000L;

  private final EventLoop loop;
  private final int partitionId;
  private final ChangeState change;
  private final Supplier<@Nullable ClusterMap> maps;
  private @Nullable ClusterMap checkedMap;
  private EditVersions published = EditVersions.INITIAL;

  /** Whether the site has finished the published edit, so that every partition had activated it. */
  private boolean siteFinished;

  /** Stays set while the reconciling edit is published and not yet applied. */
  private boolean obsolete;

  private long fencedVersion;
  private long deadlineNs;

  WriteFence(
      EventLoop loop, int partitionId, ChangeState change, Supplier<@Nullable ClusterMap> maps) {
    this.loop = loop;
    this.partitionId = partitionId;
    this.change = change;
    this.maps = maps;
  }

  /** Returns whether the partition lacks a committed topology change. */
  boolean isBehind() {
    return change.getStatus().isBehind(change.getVersions(), getPublishedVersions());
  }

  /**
   * Returns whether another partition may already acknowledge events for a source that this one
   * lists.
   */
  boolean hasObsoleteTopology() {
    ChangeStatus status = change.getStatus();
    EditVersions versions = change.getVersions();
    obsolete =
        status.hasLostTransfer(versions, getPublishedVersions())
            || (versions.editVersion() < published.editVersion()
                && (obsolete
                    || change.isReconciling()
                    || siteFinished
                    || !status.isInProgress()
                    || status.version() != published.editVersion()));
    return obsolete;
  }

  boolean refusesEvents() {
    // A source that a lost edit moved within the site may have left the site since.
    if (!isBehind()
        || (change.getVersions().editVersion() >= published.editVersion()
            && change.getVersions().transferVersion() >= published.transferVersion())) {
      return false;
    }
    if (fencedVersion != published.editVersion()) {
      fencedVersion = published.editVersion();
      deadlineNs = loop.getNowNs() + TIMEOUT_NS;
    }
    return loop.getNowNs() < deadlineNs;
  }

  private EditVersions getPublishedVersions() {
    ClusterMap map = maps.get();
    if (map != null && map != checkedMap) {
      checkedMap = map;
      published = EditVersions.findPublished(map, partitionId);
      siteFinished = map.getHomeSite(partitionId).getStableVersion() >= published.editVersion();
    }
    return published;
  }
}
