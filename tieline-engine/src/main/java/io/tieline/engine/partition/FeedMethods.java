package io.tieline.engine.partition;

import io.tieline.engine.partition.explain.FeedAdministration;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The owners' side of {@link FeedAdministration}. */
final class FeedMethods {
  private FeedMethods() {}

  static void registerMethods(ControlServer server, IntFunction<@Nullable PartitionOwner> owners) {
    server.register(
        FeedAdministration.LIST_METHOD,
        Role.VIEWER,
        (request, reply) -> {
          PartitionOwner owner = owners.apply(request.readVarInt());
          if (owner == null || !owner.hasCurrentProof()) {
            reply.onFailure("not the owner");
          } else {
            reply.onSuccess(FeedAdministration.encodeReply(owner.listFeeds()));
          }
        });
    server.register(
        FeedAdministration.RETIRE_METHOD,
        Role.ADMIN,
        (request, reply) -> {
          PartitionOwner owner = owners.apply(request.readVarInt());
          String name = request.readString();
          if (owner == null) {
            reply.onFailure("not the owner");
            return;
          }
          List<FeedSummary> retired =
              owner.listFeeds().stream().filter(feed -> feed.name().equals(name)).toList();
          owner.retireFeed(
              name,
              committed -> {
                if (committed) {
                  reply.onSuccess(FeedAdministration.encodeReply(retired));
                } else {
                  reply.onFailure("the owner could not commit the retirement");
                }
              });
        });
  }
}
