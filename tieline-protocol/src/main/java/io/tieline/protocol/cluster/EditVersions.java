package io.tieline.protocol.cluster;

import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;

/**
 * The topology changes that a partition's state includes. Comparing them with what other sites have
 * recorded reveals a partition that a rollback or a takeover has set back.
 *
 * @param editVersion the last change that edited the partition
 * @param transferVersion the last change that moved actors between it and another site
 * @param abandonedVersion a committed change that could not finish, until the next edit; otherwise
 *     0
 * @param handleCount above every handle that the partition has given to a source. Clients keep
 *     handles, so one that was lost must not name another source
 * @param originVersions for each partition from which actors have come here through another site,
 *     the {@code transferVersion} from which it no longer has them
 */
public record EditVersions(
    long editVersion,
    long transferVersion,
    long abandonedVersion,
    int handleCount,
    PartitionVersions originVersions) {
  public static final EditVersions INITIAL = new EditVersions(0, 0, 0, 0, PartitionVersions.EMPTY);

  /**
   * Returns the highest {@code editVersion}, {@code transferVersion} and {@code handleCount} that
   * any site has published.
   */
  public static EditVersions findPublished(ClusterMap map, int partitionId) {
    long editVersion = 0;
    long transferVersion = 0;
    long handleCount = 0;
    for (SiteMap site : map.getSites()) {
      handleCount = Math.max(handleCount, site.summary().handleCounts().getVersion(partitionId));
      editVersion = Math.max(editVersion, site.summary().editVersions().getVersion(partitionId));
      transferVersion =
          Math.max(transferVersion, site.summary().transferVersions().getVersion(partitionId));
    }
    return new EditVersions(
        editVersion, transferVersion, 0, (int) handleCount, PartitionVersions.EMPTY);
  }

  public EditVersions withTransferVersion(long version) {
    return new EditVersions(editVersion, version, abandonedVersion, handleCount, originVersions);
  }

  public EditVersions withAbandonedVersion(long version) {
    return new EditVersions(editVersion, transferVersion, version, handleCount, originVersions);
  }

  public EditVersions withHandleCount(int count) {
    return new EditVersions(editVersion, transferVersion, abandonedVersion, count, originVersions);
  }

  public WireWriter write(WireWriter output) {
    return originVersions.write(
        output
            .writeVarLong(editVersion)
            .writeVarLong(transferVersion)
            .writeVarLong(abandonedVersion)
            .writeVarLong(handleCount));
  }

  public static EditVersions read(WireReader input) {
    return new EditVersions(
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarInt(),
        PartitionVersions.read(input));
  }
}
