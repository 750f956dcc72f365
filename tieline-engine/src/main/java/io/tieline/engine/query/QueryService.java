package io.tieline.engine.query;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.SiteLink;
import io.tieline.engine.partition.explain.Explanation;
import io.tieline.engine.partition.explain.PartitionQueries;
import io.tieline.engine.partition.owner.GraphWalk;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.PinnedView;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Answers queries. Each owner walks its part of the scope, asks the owners of the inputs that it
 * meets, and merges their pages into its own. A partition that does not answer only adds its site
 * to the page's unreachable sites.
 *
 * <p>A node runs one walk at a time, so any number of queries delays an event by one slice.
 * Callbacks run once, on the event loop.
 */
public final class QueryService {
  private static final String QUERY_METHOD = "partition.query";
  private static final long TIMEOUT_NS = 1_200_000_000L;
  private static final long FALLBACK_DELAY_NS = TIMEOUT_NS / 3;
  private static final int MAX_QUEUED_WALK_COUNT = 256;
  private static final int NO_SITE = -1;

  /** Where the walk of a partition starts. Ordinals are sent on the wire. */
  private enum Scope {
    PARTITION,
    ACTORS,
    /** The views that the request's actors, which are in another site, link in the partition. */
    INPUTS_OF_ACTORS
  }

  private final EventLoop loop;
  private final PartitionQueries partitions;
  private final PartitionHost host;
  private CompletableFuture<?> lastWalk = CompletableFuture.completedFuture(true);
  private int queuedWalkCount;

  public QueryService(
      EventLoop loop, ControlServer server, PartitionQueries partitions, PartitionHost host) {
    this.loop = loop;
    this.partitions = partitions;
    this.host = host;
    server.register(QUERY_METHOD, Role.NODE, this::handleRequest);
  }

  /** Runs a query on every actor of the cluster. */
  public CompletableFuture<QueryPage> queryCluster(ClusterMap map, QueryRequest request) {
    return new Execution(request, TIMEOUT_NS).askSites(map, NO_SITE, Scope.PARTITION, List.of());
  }

  /**
   * Runs a query on {@code view} and the actors below it. {@code onFailure} gets the reason why the
   * view's partition is unknown.
   */
  public void queryView(
      ClusterMap map,
      QueryRequest request,
      ActorAddress view,
      Consumer<QueryPage> onPage,
      Consumer<Explanation> onFailure) {
    Execution execution = new Execution(request, TIMEOUT_NS);
    List<PinnedView> localViews = map.listLocalViews(view);
    Consumer<QueryPage> onWalked =
        page -> {
          // An outdated map may lack one of the local views, or a pending relink.
          page.topologyChanging |=
              page.coverage.isNewerThan(map) || page.coverage.hasReplyBeforeRelink(map);
          onPage.accept(page);
        };
    if (localViews.isEmpty()) {
      partitions.findPartition(
          view, id -> execution.askViewOwner(map, id, view).thenAccept(onWalked), onFailure);
    } else {
      execution
          .waitForReplies(
              localViews.stream()
                  .map(local ->
                      execution.askOwner(
                          local.partitionId(), Scope.ACTORS, List.of(local.address())))
                  .toList())
          .thenAccept(onWalked);
    }
  }

  private void handleRequest(WireReader input, ControlCallback reply) {
    int partitionId = input.readVarInt();
    // This node must time out before its caller does, to reply with the partitions that answered.
    Execution execution = new Execution(QueryRequest.read(input), input.readVarInt() * 3L / 4);
    Scope scope = input.readEnum(Scope.values());
    List<ActorAddress> actors = input.readList(MapCodec::readAddress);
    if (host.findOwner(partitionId) == null || queuedWalkCount >= MAX_QUEUED_WALK_COUNT) {
      reply.onFailure("not the owner, or " + MAX_QUEUED_WALK_COUNT + " queries are queued");
      return;
    }
    queuedWalkCount++;
    CompletableFuture<GraphWalk> walk =
        lastWalk.thenCompose(previous -> execution.walkPartition(partitionId, scope, actors));
    lastWalk = walk.handle((completed, failure) -> queuedWalkCount--);
    walk.thenCompose(execution::askRemoteInputs)
        .whenComplete((page, failure) -> {
          if (failure == null) {
            reply.onSuccess(page.write(new WireWriter()));
          } else {
            reply.onFailure(AdminClient.unwrapFailure(failure).toString());
          }
        });
  }

  /** This node's share of one query. */
  private final class Execution {
    private final QueryRequest request;
    private final QueryPage page;
    private final long deadlineNs;

    Execution(QueryRequest request, long timeoutNs) {
      this.request = request;
      page = new QueryPage(request.limit());
      deadlineNs = loop.getNowNs() + timeoutNs;
    }

    CompletableFuture<GraphWalk> walkPartition(
        int partitionId, Scope scope, List<ActorAddress> actors) {
      PartitionOwner owner = host.findOwner(partitionId);
      if (owner == null || !owner.hasCurrentProof() || loop.getNowNs() >= deadlineNs) {
        throw new AdminException("not a confirmed owner, or the query timed out in the queue");
      }
      GraphWalk.Visitor scan =
          request.equals(QueryRequest.VIEW_KEYS) || request.equals(QueryRequest.SPANNING_VIEW_KEYS)
              ? new ViewKeyScan(owner.getGraph().getViews(), page, new HashSet<>())
              : new QueryScan(
                  partitionId, owner.getGraph(), request, page, scope == Scope.PARTITION);
      GraphWalk walk = new GraphWalk(owner.getGraph(), scan);
      if (scope == Scope.PARTITION) {
        walk.addAllSourceViews();
      }
      for (ActorAddress actor :
          scope == Scope.INPUTS_OF_ACTORS ? listLinkedInputs(partitionId, actors) : actors) {
        if (!walk.addActor(actor, List.of())) {
          throw new AdminException("partition " + partitionId + " does not own " + actor);
        }
      }
      // The coverage alone decides whether the replies of all partitions show one topology.
      boolean scansAllPartitions = scope == Scope.PARTITION && scan instanceof QueryScan;
      recordTopology(partitionId, scansAllPartitions);
      // A move ends for a query once the feeds have confirmed the moved sources.
      page.topologyChanging |= scan instanceof QueryScan && owner.hasExpiredTransit();
      return walk.runSlices(loop, () -> host.findOwner(partitionId) == owner)
          .thenApply(complete -> {
            if (scan instanceof QueryScan queryScan) {
              queryScan.flushMatchCount();
              page.topologyChanging |= owner.hasExpiredTransit();
            } else if (scan instanceof ViewKeyScan keyScan
                && request.equals(QueryRequest.SPANNING_VIEW_KEYS)) {
              keyScan.addParents(host.listSiteLinks(partitionId));
            }
            // An edit in place can be activated between two slices.
            recordTopology(partitionId, scansAllPartitions);
            return walk;
          });
    }

    private void recordTopology(int partitionId, boolean scansAllPartitions) {
      page.topologyChanging |= !scansAllPartitions && host.isChanging(partitionId);
      page.coverage.addCoverage(host.createCoverage(partitionId));
    }

    private List<ActorAddress> listLinkedInputs(int partitionId, List<ActorAddress> parents) {
      return host.listSiteLinks(partitionId).stream()
          .filter(link -> parents.contains(link.parent()))
          .map(SiteLink::input)
          .toList();
    }

    CompletableFuture<QueryPage> askRemoteInputs(GraphWalk walk) {
      List<CompletableFuture<Boolean>> replies = new ArrayList<>();
      walk.forEachRemoteBatch((destination, actors) ->
          replies.add(askOwner(destination.partitionId(), Scope.ACTORS, actors)));
      return waitForReplies(replies);
    }

    /**
     * If the owner does not answer, the other sites still know which inputs of it they own. They
     * are asked as soon as it is late, so that both requests end at the same deadline.
     */
    CompletableFuture<QueryPage> askViewOwner(ClusterMap map, int partitionId, ActorAddress view) {
      CompletableFuture<Boolean> ownerLate = new CompletableFuture<>();
      Timer timer = loop.createTimer(() -> ownerLate.complete(true));
      timer.scheduleBy(loop.getNowNs() + FALLBACK_DELAY_NS);
      CompletableFuture<QueryPage> fallbackPage =
          ownerLate.thenCompose(ignored -> {
            Execution fallback = new Execution(request, deadlineNs - loop.getNowNs());
            fallback.page.addUnreachablePartition(partitionId);
            return fallback.askSites(
                map,
                PartitionInfo.getSiteIndex(partitionId),
                Scope.INPUTS_OF_ACTORS,
                List.of(view));
          });
      return askOwner(partitionId, Scope.ACTORS, List.of(view))
          .thenCompose(answered -> {
            timer.cancel();
            if (answered) {
              return CompletableFuture.completedFuture(page.checkCoverage(id -> false));
            }
            ownerLate.complete(true);
            return fallbackPage;
          });
    }

    CompletableFuture<QueryPage> askSites(
        ClusterMap map, int excludedSiteIndex, Scope scope, List<ActorAddress> actors) {
      return waitForReplies(
              map.getSites().stream()
                  .filter(site -> site.getIndex() != excludedSiteIndex)
                  .flatMap(site -> site.partitions().stream())
                  .map(partition -> askOwner(partition.id(), scope, actors))
                  .toList())
          .thenApply(merged ->
              merged.checkCoverage(id -> PartitionInfo.getSiteIndex(id) != excludedSiteIndex));
    }

    /** Merges the owner's reply into the page, and completes with whether there was one. */
    CompletableFuture<Boolean> askOwner(int partitionId, Scope scope, List<ActorAddress> actors) {
      long timeoutNs = Math.max(1, deadlineNs - loop.getNowNs());
      WireWriter body = request.write(new WireWriter().writeVarLong(partitionId));
      body.writeVarLong(timeoutNs).writeVarLong(scope.ordinal());
      CompletableFuture<Boolean> answered = new CompletableFuture<>();
      partitions.sendRequest(
          QUERY_METHOD,
          partitionId,
          body.writeList(actors, MapCodec::writeAddress),
          timeoutNs,
          reply -> {
            page.addReply(reply);
            answered.complete(true);
          },
          message -> {
            page.addUnreachablePartition(partitionId);
            answered.complete(false);
          });
      return answered;
    }

    CompletableFuture<QueryPage> waitForReplies(List<CompletableFuture<Boolean>> replies) {
      return AdminClient.runForEach(replies, reply -> reply)
          .thenApply(answered -> page.checkCoverage(id -> false));
    }
  }
}
