package io.tieline.connectors;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the topic filters that have delivered no message. A broker may grant a subscription whose
 * messages its access rules then withhold.
 */
final class IdleFilterDetector {
  private final List<String> idleFilters;
  private final long deadlineNs;

  IdleFilterDetector(List<String> filters, long deadlineNs) {
    idleFilters = new ArrayList<>(filters);
    this.deadlineNs = deadlineNs;
  }

  void recordTopic(String topic) {
    if (!idleFilters.isEmpty()) {
      idleFilters.removeIf(filter -> matchesTopic(filter, topic));
    }
  }

  /** Returns the idle filters once, at the first call after the deadline. */
  List<String> pollIdleFilters(long nowNs) {
    if (idleFilters.isEmpty() || nowNs - deadlineNs < 0) {
      return List.of();
    }
    List<String> filters = List.copyOf(idleFilters);
    idleFilters.clear();
    return filters;
  }

  private static boolean matchesTopic(String filter, String topic) {
    String[] filterLevels = filter.split("/", -1);
    String[] topicLevels = topic.split("/", -1);
    for (int index = 0; index < filterLevels.length; index++) {
      String level = filterLevels[index];
      if (level.equals("#")) {
        return true;
      }
      if (index == topicLevels.length || !(level.equals("+") || level.equals(topicLevels[index]))) {
        return false;
      }
    }
    return filterLevels.length == topicLevels.length;
  }
}
