package io.tieline.engine.partition.change;

import io.tieline.protocol.cluster.EditVersions;
import io.tieline.protocol.cluster.SiteVersions;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.function.LongPredicate;

/**
 * A partition's part in the latest topology change that locked it.
 *
 * @param version the topology version that the change creates; increases with each lock
 * @param changeId tells apart concurrent changes that chose the same version
 * @param coordinatorId the partition whose log decides whether the change is committed
 * @param requiredVersions of each site, the version of the last change that may have altered which
 *     actors it has; an older copy of its summary cannot show that an actor is absent
 */
public record ChangeStatus(
    long version, long changeId, int coordinatorId, SiteVersions requiredVersions, Phase phase) {
  /** The status of a partition that no change has locked. */
  public static final ChangeStatus INITIAL =
      new ChangeStatus(0, 0, 0, SiteVersions.EMPTY, Phase.FINISHED);

  /** The phases, in order. Ordinals are logged. */
  public enum Phase {
    /** The edit is being staged, or the change does not edit this partition. */
    LOCKED,
    /** The edit is staged and valid. Up to here, another change may take the lock. */
    PREPARED,
    /** Only at the coordinator: the change will be completed. */
    COMMITTED,
    /** The sources that leave the site refuse events, and their state can be exported. */
    FROZEN,
    /**
     * The site's transfers with other sites are done. The sources that move in it are frozen; a
     * site without any omits this phase.
     */
    DELEGATED,
    /** Every import of and from this partition is committed. */
    SEALED,
    /** The edit is applied. Imported sources still refuse events. */
    ACTIVATED,
    /**
     * The whole site has activated, so the sources that moved within it accept events. A site
     * without any omits this phase.
     */
    SITE_RELEASED,
    /** Every site has activated, so the sources from other sites accept events too. */
    RELEASED,
    FINISHED;

    public boolean isBefore(Phase other) {
      return compareTo(other) < 0;
    }
  }

  /** Returns whether the partition knows that the change is committed and not yet finished. */
  public boolean isInProgress() {
    return !phase.isBefore(Phase.COMMITTED) && phase != Phase.FINISHED;
  }

  public boolean isSameChange(ChangeStatus other) {
    return version == other.version && changeId == other.changeId;
  }

  /**
   * Returns whether the partition is at or past the phase of {@code change}, which is committed.
   */
  public boolean hasReached(ChangeStatus change) {
    return version > change.version || (isSameChange(change) && !phase.isBefore(change.phase));
  }

  /** Returns whether a partition with this status and {@code versions} must be reconciled. */
  public boolean isBehind(EditVersions versions, EditVersions published) {
    return versions.abandonedVersion() > 0 || hasLostEdit(versions, published, Phase.FROZEN);
  }

  /**
   * Returns whether such a partition has lost entries of a published change.
   *
   * @param reachedPhase the phase of that change which the partition is known to have committed. No
   *     site publishes a change before {@link Phase#FROZEN}
   */
  public boolean hasLostEdit(EditVersions versions, EditVersions published, Phase reachedPhase) {
    long pendingVersion = isInProgress() && !phase.isBefore(reachedPhase) ? version : 0;
    LongPredicate isUnknown =
        publishedVersion ->
            publishedVersion > versions.abandonedVersion() && publishedVersion != pendingVersion;
    return (versions.editVersion() < published.editVersion()
            && isUnknown.test(published.editVersion()))
        || (versions.transferVersion() < published.transferVersion()
            && isUnknown.test(published.transferVersion()));
  }

  public ChangeStatus withPhase(Phase newPhase) {
    return new ChangeStatus(version, changeId, coordinatorId, requiredVersions, newPhase);
  }

  public WireWriter write(WireWriter output) {
    return requiredVersions
        .write(output.writeVarLong(version).writeLong(changeId).writeVarLong(coordinatorId))
        .writeVarLong(phase.ordinal());
  }

  public static ChangeStatus read(WireReader input) {
    return new ChangeStatus(
        input.readVarLong(),
        input.readLong(),
        input.readVarInt(),
        SiteVersions.read(input),
        input.readEnum(Phase.values()));
  }
}
