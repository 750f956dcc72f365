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
 * @param originVersions for each partition from which actors have come here through another site,
 *     the {@code transferVersion} from which it no longer has them
 */
public record EditVersions(
    long editVersion,
    long transferVersion,
    long abandonedVersion,
    PartitionVersions originVersions) {
  public static final EditVersions INITIAL = new EditVersions(0, 0, 0, PartitionVersions.EMPTY);

  /**
   * Returns the newest {@code editVersion} and {@code transferVersion} that any site has published.
   */
  public static EditVersions findPublished(ClusterMap map, int partitionId) {
    long editVersion = 0;
    long transferVersion = 0;
    for (SiteMap site : map.getSites()) {
      editVersion = Math.max(editVersion, site.summary().editVersions().getVersion(partitionId));
      transferVersion =
          Math.max(transferVersion, site.summary().transferVersions().getVersion(partitionId));
    }
    return new EditVersions(editVersion, transferVersion, 0, PartitionVersions.EMPTY);
  }

  public EditVersions withTransferVersion(long version) {
    return new EditVersions(editVersion, version, abandonedVersion, originVersions);
  }

  public EditVersions withAbandonedVersion(long version) {
    return new EditVersions(editVersion, transferVersion, version, originVersions);
  }

  public WireWriter write(WireWriter output) {
    return originVersions.write(
        output
            .writeVarLong(editVersion)
            .writeVarLong(transferVersion)
            .writeVarLong(abandonedVersion));
  }

  public static EditVersions read(WireReader input) {
    return new EditVersions(
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        PartitionVersions.read(input));
  }
}
