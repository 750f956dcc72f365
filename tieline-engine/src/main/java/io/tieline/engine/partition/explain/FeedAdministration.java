package io.tieline.engine.partition.explain;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
   * @param unreachableSites the sites with a partition whose reply is missing or outdated
   */
  public record Report(List<FeedSummary> feeds, List<String> unreachableSites) {}

  private final ControlClient client;

  public FeedAdministration(ControlClient client) {
    this.client = client;
  }

  public static WireWriter encodeReply(PartitionCoverage coverage, List<FeedSummary> feeds) {
    return coverage.write(new WireWriter()).writeList(feeds, (output, feed) -> feed.write(output));
  }

  public void listFeeds(ClusterMap map, Consumer<Report> callback) {
    sendRequests(map, LIST_METHOD, "", callback);
  }

  /** The report has the feed as it was in the partitions that have retired it, if any had it. */
  public void retireFeed(ClusterMap map, String name, Consumer<Report> callback) {
    sendRequests(map, RETIRE_METHOD, name, callback);
  }

  private void sendRequests(ClusterMap map, String method, String name, Consumer<Report> callback) {
    var _ =
        PartitionBroadcast.sendRequests(
                client,
                map,
                method,
                new WireWriter().writeString(name),
                reply -> reply.readList(FeedSummary::read))
            .thenAccept(broadcast -> {
              Map<String, FeedSummary> feeds = new TreeMap<>();
              broadcast.replies().stream()
                  .flatMap(List::stream)
                  .forEach(feed -> feeds.merge(feed.name(), feed, FeedSummary::mergeWith));
              callback.accept(
                  new Report(List.copyOf(feeds.values()), broadcast.unreachableSites()));
            });
  }
}
