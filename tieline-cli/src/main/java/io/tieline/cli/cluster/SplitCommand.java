package io.tieline.cli.cluster;

import io.tieline.admin.AdminSession;
import io.tieline.engine.topology.PartitionSplitter;
import io.tieline.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Splits partitions, so that a site can use more nodes than it was created with. */
@Command(
    name = "split",
    description = "Split one partition, or a site's busiest ones until each node can own one.")
final class SplitCommand extends ClusterSubcommand {
  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "The site that needs more partitions.")
  @Nullable String site;

  @Option(names = "--partition", paramLabel = "ID", description = "The one partition to split.")
  @Nullable Integer partitionId;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "The number of parts of --partition. Default: 2.")
  @Nullable Integer partCount;

  @Override
  ClusterMap execute(AdminSession session) throws IOException, InterruptedException {
    if ((site == null) == (partitionId == null) || (site != null && partCount != null)) {
      throw new IllegalArgumentException(
          "give either --site, or --partition and optionally --parts");
    }
    ClusterMap map = session.fetchMap(connection.getUrls());
    return map.withSite(
        session.runOperation(admin -> {
          PartitionSplitter splitter = new PartitionSplitter(admin, map, this::printProgress);
          return partitionId == null
              ? splitter.splitSite(Objects.requireNonNull(site))
              : splitter.splitPartition(partitionId, partCount == null ? 2 : partCount);
        }));
  }
}
