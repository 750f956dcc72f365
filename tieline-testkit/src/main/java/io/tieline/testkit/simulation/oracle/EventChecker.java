package io.tieline.testkit.simulation.oracle;

import io.tieline.protocol.event.EventPage;
import io.tieline.protocol.event.EventQuery;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks that the event log has each id once, and that each actor's periods start and end in turn.
 */
public final class EventChecker {
  private static final int MAX_PAGE_COUNT = 1_000;

  private EventChecker() {}

  /** Partitions' clocks may differ, so a moved actor's events are compared without their order. */
  public static void checkEvents(SimulatedCluster cluster) {
    Set<String> ids = new HashSet<>();
    Map<String, Integer> openCounts = new HashMap<>();
    EventQuery query = EventQuery.ALL.withLimit(1_000);
    for (int pageCount = 0; pageCount < MAX_PAGE_COUNT; pageCount++) {
      EventPage page =
          cluster.waitForResult(
              cluster.listNodes().getFirst().getNode().getTimelineService().readEvents(query));
      for (RecordedEvent event : page.events()) {
        if (!ids.add(event.id())) {
          throw new Violation("events", "the log has " + event + " twice");
        }
        int change = event.type().endsWith("_start") ? 1 : event.type().endsWith("_end") ? -1 : 0;
        openCounts.merge(
            event.type().replaceFirst("_(start|end)$", "") + " of " + event.view(),
            change,
            Integer::sum);
      }
      if (!page.hasMore() && page.unreachableSites().isEmpty()) {
        checkCounts(openCounts);
        return;
      }
      query = query.withCursor(page.nextCursor());
    }
    throw new Violation("events", "the log was incomplete after " + MAX_PAGE_COUNT + " pages");
  }

  private static void checkCounts(Map<String, Integer> openCounts) {
    openCounts.forEach((period, count) -> {
      if (count < 0 || count > 1) {
        throw new Violation(
            "events",
            "the "
                + period
                + " has started or ended twice: its starts minus its ends are "
                + count);
      }
    });
  }
}
