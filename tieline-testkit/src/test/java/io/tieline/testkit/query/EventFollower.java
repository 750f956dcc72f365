package io.tieline.testkit.query;

import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Follows the event log, and asks another node of its site for each page. */
final class EventFollower {
  private static final long POLL_INTERVAL_NS = 150_000_000;

  final List<RecordedEvent> events = new ArrayList<>();
  final Set<String> unreachableSites = new TreeSet<>();
  int gapCount;

  private final SimulatedCluster cluster;
  private final String site;
  private EventQuery query;
  private int requestCount;

  /** The nodes of {@code site} must keep running. */
  EventFollower(SimulatedCluster cluster, String site, EventQuery query) {
    this.cluster = cluster;
    this.site = site;
    this.query = query;
    requestPage();
  }

  private void requestPage() {
    List<SimulatedNode> nodes = cluster.listNodes(site);
    nodes
        .get(requestCount++ % nodes.size())
        .getNode()
        .getTimelineService()
        .readEvents(query)
        .whenComplete((page, failure) -> {
          if (failure == null) {
            addPage(page);
          }
          cluster
              .getWorld()
              .schedule(
                  failure == null && page.hasMore() ? 1 : POLL_INTERVAL_NS, this::requestPage);
        });
  }

  private void addPage(EventPage page) {
    events.addAll(page.events());
    unreachableSites.addAll(page.unreachableSites());
    gapCount += page.gap() ? 1 : 0;
    query = query.withCursor(page.nextCursor());
  }

  /**
   * Reads the pages of {@code query} from the first node of {@code site}, until one is the last.
   */
  static List<RecordedEvent> readAll(SimulatedCluster cluster, String site, EventQuery query) {
    List<RecordedEvent> events = new ArrayList<>();
    for (EventQuery next = query; ; ) {
      EventPage page =
          cluster.waitForResult(
              cluster.listNodes(site).getFirst().getNode().getTimelineService().readEvents(next));
      events.addAll(page.events());
      if (!page.hasMore()) {
        return events;
      }
      next = next.withCursor(page.nextCursor());
    }
  }
}
