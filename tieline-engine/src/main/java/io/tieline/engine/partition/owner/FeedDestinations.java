package io.tieline.engine.partition.owner;

import io.tieline.engine.partition.change.PartitionEdit.Move;
import io.tieline.engine.partition.feed.FeedNames;
import io.tieline.engine.partition.feed.FeedTable.Feed;
import io.tieline.engine.partition.replica.ChangeState;
import io.tieline.engine.partition.state.ActorGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The partitions to which the prepared edit moves each feed's sources. A gateway that learns them
 * from the origin is connected to the destinations before its sources arrive. They are not logged;
 * a gateway that misses them finds the destinations through the map.
 */
final class FeedDestinations {
  /** How long after the activation a gateway is still told. */
  private static final long RETENTION_NS = 2_000_000_000L;

  private final Map<String, Set<Integer>> idsByFeedName = new HashMap<>();
  private long changeId;
  private long expiryNs = Long.MIN_VALUE;

  /** Returns the destinations of the sources that the instance {@code key} has or may adopt. */
  List<Integer> listDestinationIds(String key, ChangeState change, ActorGraph graph, long nowNs) {
    List<Move> departures = change.listPendingDepartures();
    if (!departures.isEmpty()) {
      if (nowNs >= expiryNs || changeId != change.getStatus().changeId()) {
        changeId = change.getStatus().changeId();
        indexDepartures(departures, graph);
      }
      expiryNs = nowNs + RETENTION_NS;
    }
    return nowNs >= expiryNs
        ? List.of()
        : FeedNames.listAdopterNames(key).stream()
            .flatMap(name -> idsByFeedName.getOrDefault(name, Set.of()).stream())
            .distinct()
            .toList();
  }

  private void indexDepartures(List<Move> departures, ActorGraph graph) {
    idsByFeedName.clear();
    for (Move move : departures) {
      Feed feed =
          move.peerId() == Move.REMOVED || !graph.isSource(move.address())
              ? null
              : graph
                  .getFeeds()
                  .findFeed(graph.getSources().getFeedId(graph.findHandle(move.address())));
      for (String name : feed == null ? List.<String>of() : feed.getOrphanNames()) {
        idsByFeedName.computeIfAbsent(name, _ -> new TreeSet<>()).add(move.peerId());
      }
    }
  }
}
