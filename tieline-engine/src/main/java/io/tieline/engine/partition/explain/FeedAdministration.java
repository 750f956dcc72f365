package io.tieline.engine.partition.explain;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Lists and retires feeds, by asking the owner of every partition. Callbacks run once on the event
 * loop, after at most one request timeout.
 */
public final class FeedAdministration {
  /** The control method for a partition id, whose reply is that of {@link #encodeReply}. */
  public static final String LIST_METHOD = "partition.list-feeds";

  /** The control method for a partition id and a name. It replies with the feed as it was. */
  public static final String RETIRE_METHOD = "partition.retire-feed";

  /**
   * The feeds of the partitions that answered, by name.
   *
   * @param unreachableSites the sites with a partition that did not answer
   */
  public record Report(List<FeedSummary> feeds, List<String> unreachableSites) {}

  private final PartitionQueries queries;

  public FeedAdministration(Directory directory, ControlClient client) {
    queries = new PartitionQueries(directory, client);
  }

  public static WireWriter encodeReply(List<FeedSummary> feeds) {
    return new WireWriter().writeList(feeds, (output, feed) -> feed.write(output));
  }

  public void listFeeds(ClusterMap map, Consumer<Report> callback) {
    new Broadcast(callback).sendRequests(map, LIST_METHOD, "");
  }

  /** The report has the feed as it was in the partitions that have retired it, if any had it. */
  public void retireFeed(ClusterMap map, String name, Consumer<Report> callback) {
    new Broadcast(callback).sendRequests(map, RETIRE_METHOD, name);
  }

  private final class Broadcast {
    private final Consumer<Report> callback;
    private final Map<String, FeedSummary> feeds = new TreeMap<>();
    private final Set<String> unreachableSites = new TreeSet<>();

    /** The unanswered requests, plus one until all are sent. */
    private int pendingCount = 1;

    Broadcast(Consumer<Report> callback) {
      this.callback = callback;
    }

    void sendRequests(ClusterMap map, String method, String name) {
      for (SiteMap site : map.getSites()) {
        for (PartitionInfo partition : site.partitions()) {
          pendingCount++;
          queries.sendRequest(
              method,
              partition.id(),
              new WireWriter().writeVarLong(partition.id()).writeString(name),
              reply -> {
                for (FeedSummary feed : reply.readList(FeedSummary::read)) {
                  feeds.merge(feed.name(), feed, FeedSummary::mergeWith);
                }
                completeRequest();
              },
              message -> {
                unreachableSites.add(site.name());
                completeRequest();
              });
        }
      }
      completeRequest();
    }

    private void completeRequest() {
      if (--pendingCount == 0) {
        callback.accept(new Report(List.copyOf(feeds.values()), List.copyOf(unreachableSites)));
      }
    }
  }
}
