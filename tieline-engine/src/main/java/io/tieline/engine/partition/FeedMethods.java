package io.tieline.engine.partition;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import java.util.List;

/** The owners' side of {@link FeedAdministration}. */
final class FeedMethods {
  private FeedMethods() {}

  static void registerMethods(ControlServer server, PartitionHost host) {
    server.register(
        FeedAdministration.LIST_METHOD,
        Role.VIEWER,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          PartitionOwner owner = host.findOwner(partitionId);
          if (owner == null || !owner.hasCurrentProof()) {
            reply.onFailure("not the owner");
          } else {
            reply.onSuccess(
                FeedAdministration.encodeReply(
                    host.createCoverage(partitionId), owner.listFeeds()));
          }
        });
    server.register(
        FeedAdministration.RETIRE_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          PartitionOwner owner = host.findOwner(partitionId);
          String name = request.readString();
          if (owner == null) {
            reply.onFailure("not the owner");
            return;
          }
          List<FeedSummary> retired =
              owner.listFeeds().stream().filter(feed -> feed.name().equals(name)).toList();
          boolean wasChanging = host.isChanging(partitionId);
          owner.retireFeed(
              name,
              committed -> {
                if (committed) {
                  PartitionCoverage coverage = host.createCoverage(partitionId);
                  // A source in transit returns to its feed when the change releases it.
                  if (wasChanging || host.isChanging(partitionId)) {
                    coverage.markOutdated(partitionId);
                  }
                  reply.onSuccess(FeedAdministration.encodeReply(coverage, retired));
                } else {
                  reply.onFailure("the owner could not commit the retirement");
                }
              });
        });
  }
}
