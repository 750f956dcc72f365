package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the owners of groups for an {@link AdminClient} and the clients derived from it.
 *
 * <p>A node that is paused or has lost power closes no connection, so only a timeout would end a
 * request to it. While a request is pending, its node is therefore polled. While that poll has no
 * reply, so are the group's other replicas, and the request ends once one of them is the owner.
 */
final class OwnerTracker {
  /** Exceeds a round trip between sites, and is shorter than an election. */
  private static final long POLL_INTERVAL_NS = 150_000_000;

  private record Poll(long startNs, CompletableFuture<NodeStatus> status) {}

  /** {@code epoch} is that of the site in the map with which the search started. */
  private record Search(long epoch, CompletableFuture<NodeInfo> owner) {}

  private final EventLoop loop;
  private final Function<Endpoint, CompletableFuture<NodeStatus>> statusReader;
  private final Map<Endpoint, Poll> lastPolls = new HashMap<>();
  private final Map<Integer, Search> searchesByGroup = new HashMap<>();

  /** By site: the node whose catalog answered last. */
  final Map<String, NodeInfo> catalogLeaders = new HashMap<>();

  OwnerTracker(EventLoop loop, Function<Endpoint, CompletableFuture<NodeStatus>> statusReader) {
    this.loop = loop;
    this.statusReader = statusReader;
  }

  /**
   * Sends {@code request} to the last known owner, or else to the result of {@code finder}.
   * Concurrent calls share one search, and a failed request discards its result.
   */
  <T> CompletableFuture<T> callOwner(
      SiteMap site,
      PartitionInfo group,
      Supplier<CompletableFuture<NodeInfo>> finder,
      Function<NodeInfo, CompletableFuture<T>> request) {
    long epoch = site.epoch().number();
    Search known = searchesByGroup.get(group.id());
    Search search =
        known != null && known.epoch() == epoch ? known : new Search(epoch, finder.get());
    searchesByGroup.put(group.id(), search);
    Consumer<NodeInfo> recordSuccessor =
        successor ->
            searchesByGroup.replace(
                group.id(),
                search,
                new Search(epoch, CompletableFuture.completedFuture(successor)));
    return search
        .owner()
        .thenCompose(
            owner -> watchRequest(site, group, owner, request.apply(owner), recordSuccessor))
        .whenComplete((result, failure) -> {
          if (failure != null) {
            searchesByGroup.remove(group.id(), search);
          }
        });
  }

  /**
   * Returns the result of {@code request}, which was sent to {@code target}. If another replica is
   * the owner before that, {@code successorListener} gets it, and the result fails as at a timeout.
   */
  <T> CompletableFuture<T> watchRequest(
      SiteMap site,
      PartitionInfo group,
      NodeInfo target,
      CompletableFuture<T> request,
      Consumer<NodeInfo> successorListener) {
    CompletableFuture<T> result = request.copy();
    Consumer<NodeInfo> abandonRequest =
        successor -> {
          if (!result.isDone()) {
            successorListener.accept(successor);
            result.completeExceptionally(
                new AdminException(
                    "the owner of group %d is %s, not %s"
                        .formatted(group.id(), successor.name(), target.name())));
          }
        };
    // A node that answers fails the request itself if it is deposed, so a slow one costs one poll.
    AtomicReference<CompletableFuture<?>> lastPoll = new AtomicReference<>();
    repeatUntilDone(
        result,
        () -> {
          CompletableFuture<?> poll = lastPoll.get();
          if (poll == null || (poll.isDone() && !poll.isCompletedExceptionally())) {
            lastPoll.set(pollStatus(target, loop.getNowNs() - POLL_INTERVAL_NS / 2));
          } else {
            pollReplicas(site, group, target.name(), abandonRequest);
          }
        });
    return result;
  }

  /** Fails with the replicas' reasons once each has denied that it is the owner, or timed out. */
  CompletableFuture<NodeInfo> askReplicas(SiteMap site, PartitionInfo group) {
    CompletableFuture<NodeInfo> result = new CompletableFuture<>();
    List<String> reasons = new ArrayList<>();
    for (NodeInfo node : listReplicas(site, group)) {
      pollStatus(node, loop.getNowNs())
          .whenComplete((status, failure) -> {
            ReplicaStatus replica =
                failure == null ? status.findCurrentReplica(site, group.id()) : null;
            if (replica != null && replica.owner()) {
              result.complete(node);
            }
            reasons.add(
                node.name()
                    + ": "
                    + (failure != null
                        ? failure.getMessage()
                        : replica == null ? "no replica" : replica.waitReason()));
            if (reasons.size() == group.replicas().size()) {
              result.completeExceptionally(
                  new AdminException("group " + group.id() + " has no owner " + reasons));
            }
          });
    }
    return result;
  }

  /** Returns the result of {@code search}, or a replica that becomes the owner before it ends. */
  CompletableFuture<NodeInfo> pollDuringSearch(
      SiteMap site, PartitionInfo group, CompletableFuture<NodeInfo> search) {
    CompletableFuture<NodeInfo> result = search.copy();
    repeatUntilDone(result, () -> pollReplicas(site, group, "", result::complete));
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void repeatUntilDone(CompletableFuture<?> pending, Runnable task) {
    Timer timer =
        loop.createTimer(() -> {
          repeatUntilDone(pending, task);
          task.run();
        });
    timer.scheduleBy(loop.getNowNs() + POLL_INTERVAL_NS);
    pending.whenComplete((result, failure) -> timer.cancel());
  }

  /** Gives {@code ownerListener} each replica but {@code skippedName} that is the owner. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void pollReplicas(
      SiteMap site, PartitionInfo group, String skippedName, Consumer<NodeInfo> ownerListener) {
    for (NodeInfo node : listReplicas(site, group)) {
      if (!node.name().equals(skippedName)) {
        pollStatus(node, loop.getNowNs() - POLL_INTERVAL_NS / 2)
            .thenAccept(status -> {
              ReplicaStatus replica = status.findCurrentReplica(site, group.id());
              if (replica != null && replica.owner()) {
                ownerListener.accept(node);
              }
            });
      }
    }
  }

  /** The groups of a node share a request that was sent at or after {@code minStartNs}. */
  private CompletableFuture<NodeStatus> pollStatus(NodeInfo node, long minStartNs) {
    Poll poll = lastPolls.get(node.endpoint());
    if (poll == null || poll.startNs() < minStartNs) {
      poll = new Poll(loop.getNowNs(), statusReader.apply(node.endpoint()));
      lastPolls.put(node.endpoint(), poll);
    }
    return poll.status();
  }

  private static List<NodeInfo> listReplicas(SiteMap site, PartitionInfo group) {
    return group.replicas().stream()
        .map(name -> site.nodes().get(site.findNodeIndex(name)))
        .toList();
  }
}
