package io.tieline.protocol.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of the times since which look-ups wait, by the sites that lack their ids. Consecutive
 * look-ups mostly have equal values, and then need no access to the maps.
 */
final class WaitingTimes {
  /** The look-ups with equal values. */
  static final class Group {
    private final long absentSites;
    private final long timeNs;
    private int count;

    private Group(long absentSites, long timeNs) {
      this.absentSites = absentSites;
      this.timeNs = timeNs;
    }
  }

  /** By absent sites and time: the groups that are not empty. */
  private final Map<Long, TreeMap<Long, Group>> groups = new HashMap<>();

  private @Nullable Group lastGroup;

  /** Returns the argument for {@link #removeTime}. */
  Group addTime(long absentSites, long timeNs) {
    Group group = lastGroup;
    if (group == null
        || group.count == 0
        || group.absentSites != absentSites
        || group.timeNs != timeNs) {
      group = getGroups(absentSites).computeIfAbsent(timeNs, key -> new Group(absentSites, timeNs));
      lastGroup = group;
    }
    group.count++;
    return group;
  }

  void removeTime(Group group) {
    if (--group.count == 0) {
      getGroups(group.absentSites).remove(group.timeNs);
    }
  }

  /** Returns the lowest time whose absent sites lack {@code siteBit}, or {@link Long#MAX_VALUE}. */
  long findOldestNs(long siteBit) {
    long oldestNs = Long.MAX_VALUE;
    for (Map.Entry<Long, TreeMap<Long, Group>> times : groups.entrySet()) {
      if ((times.getKey() & siteBit) == 0 && !times.getValue().isEmpty()) {
        oldestNs = Math.min(oldestNs, times.getValue().firstKey());
      }
    }
    return oldestNs;
  }

  private TreeMap<Long, Group> getGroups(long absentSites) {
    return groups.computeIfAbsent(absentSites, key -> new TreeMap<>());
  }
}
