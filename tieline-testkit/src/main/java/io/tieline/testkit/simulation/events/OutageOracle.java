package io.tieline.testkit.simulation.events;

import io.tieline.engine.timeline.Report;
import io.tieline.protocol.event.RecordedEvent;
import io.tieline.testkit.simulation.oracle.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the event log and the reports with the meters' true outages, all of which have ended.
 */
record OutageOracle(OutageGrid grid, List<OutageMeter> meters) {
  /** A silence is dated by the owner time, whose steps differ a little from the wall clock's. */
  private static final long TOLERANCE_MS = 100;

  void checkRecord() {
    Map<String, List<RecordedEvent>> eventsByActor = new TreeMap<>();
    for (RecordedEvent event : grid.listEvents("", "outage_start", "outage_end")) {
      eventsByActor.computeIfAbsent(event.view(), _ -> new ArrayList<>()).add(event);
    }
    eventsByActor.values().forEach(OutageOracle::checkOrder);
    Map<String, List<OutageMeter>> metersByView = new TreeMap<>(Map.of("", meters));
    Map<String, Long> knownTimesMs = new HashMap<>();
    for (OutageMeter meter : meters) {
      List<RecordedEvent> events = eventsByActor.getOrDefault("meter/" + meter.id, List.of());
      checkTimes(meter, events);
      knownTimesMs.put(
          meter.id,
          events.stream()
              .mapToLong(event -> getValue(event, "duration_ms") - getValue(event, "unknown_ms"))
              .sum());
      (meter.isRemoved() ? meter.lastAncestors : grid.listAncestors(meter.id))
          .forEach(view -> metersByView.computeIfAbsent(view, _ -> new ArrayList<>()).add(meter));
    }
    // A view without meters does not exist.
    metersByView.values().removeIf(below -> below.stream().allMatch(OutageMeter::isRemoved));
    metersByView.forEach((view, below) -> checkReport(view, below, knownTimesMs));
  }

  private static long getValue(RecordedEvent event, String name) {
    return (Long) event.value().getOrDefault(name, 0L);
  }

  private static void checkOrder(List<RecordedEvent> events) {
    for (int index = 0; index < events.size(); index++) {
      RecordedEvent event = events.get(index);
      if (event.type().equals("outage_start") != (index % 2 == 0)
          || (index > 0 && event.unixMs() < events.get(index - 1).unixMs())) {
        throw new Violation(
            "UNORDERED_EVENTS",
            event + " follows " + (index == 0 ? "no event" : events.get(index - 1)));
      }
    }
    if (events.size() % 2 == 1) {
      throw new Violation("UNORDERED_EVENTS", events.getLast() + " has no end");
    }
  }

  private static void checkTimes(OutageMeter meter, List<RecordedEvent> events) {
    List<Long> loggedMs = events.stream().map(RecordedEvent::unixMs).toList();
    String message =
        "the outages of the %s meter %s start and end at %s, but the log has %s"
            .formatted(meter.kind, meter.id, meter.changeTimesMs, loggedMs);
    if (loggedMs.size() != meter.changeTimesMs.size()) {
      throw new Violation(
          loggedMs.size() < meter.changeTimesMs.size() ? "MISSING_OUTAGE" : "FALSE_OUTAGE",
          message);
    }
    for (int index = 0; index < loggedMs.size(); index++) {
      if (Math.abs(loggedMs.get(index) - meter.changeTimesMs.get(index)) > TOLERANCE_MS) {
        throw new Violation("WRONG_EVENT_TIME", message);
      }
    }
  }

  private void checkReport(String view, List<OutageMeter> below, Map<String, Long> knownTimesMs) {
    Report report = grid.computeReport(view);
    List<Long> actual =
        List.of(
            report.sourceCount,
            report.sustainedCount + report.momentaryCount + report.unclassifiedCount,
            report.sustainedMs);
    List<Long> expected =
        List.of(
            below.stream().filter(meter -> !meter.isRemoved()).count(),
            below.stream().mapToLong(meter -> meter.changeTimesMs.size() / 2).sum(),
            below.stream().mapToLong(meter -> knownTimesMs.getOrDefault(meter.id, 0L)).sum());
    if (!actual.equals(expected)) {
      throw new Violation(
          "WRONG_REPORT",
          "the meters, interruptions and known ms below '%s' are %s, but the report has %s"
              .formatted(view, expected, actual));
    }
  }
}
