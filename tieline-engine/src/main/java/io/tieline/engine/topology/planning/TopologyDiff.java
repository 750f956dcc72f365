package io.tieline.engine.topology.planning;

import io.tieline.api.ActorAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a plan changes, for the operator. Its size does not grow with the change. */
public final class TopologyDiff {
  private static final int MAX_EXAMPLE_COUNT = 10;
  private static final int CONFIRMATION_PERCENT = 5;

  /** What happens to an actor. */
  public enum Kind {
    ADDED,
    REMOVED,
    /** A source gets another view or partition, or a view another partition. */
    MOVED,
    /** A view gets other parameters or links other views. */
    CHANGED
  }

  /** The actors of one type to which the same happens, with descriptions of the first few. */
  public record Group(String type, Kind kind, long count, List<String> examples) {}

  private final Map<String, Group> groups = new TreeMap<>();
  private long sourceCount;
  private long removedSourceCount;
  private boolean preliminary;

  public TopologyDiff() {}

  public List<Group> listGroups() {
    return List.copyOf(groups.values());
  }

  /** Returns the number of sources before the change. */
  public long getSourceCount() {
    return sourceCount;
  }

  public long getRemovedSourceCount() {
    return removedSourceCount;
  }

  /**
   * Returns whether an operator must confirm the removals. A whole file removes a source by
   * omitting it, as a truncated file does too, so each of its removals counts. A list of changes
   * names its removals, and may have them for up to 5% of the sources.
   */
  public boolean needsConfirmation(boolean listsChanges) {
    return 100 * removedSourceCount > (listsChanges ? CONFIRMATION_PERCENT * sourceCount : 0);
  }

  /** Returns whether the plan only repairs a rollback, so that the target needs another plan. */
  public boolean isPreliminary() {
    return preliminary;
  }

  void markPreliminary() {
    preliminary = true;
  }

  void setSourceCounts(long totalCount, long removedCount) {
    sourceCount = totalCount;
    removedSourceCount = removedCount;
  }

  void addActor(ActorAddress address, Kind kind, String detail) {
    String key = address.type() + " " + kind;
    Group group = groups.getOrDefault(key, new Group(address.type(), kind, 0, new ArrayList<>()));
    if (group.count() < MAX_EXAMPLE_COUNT) {
      group.examples().add(address.id() + " " + detail);
    }
    groups.put(key, new Group(group.type(), kind, group.count() + 1, group.examples()));
  }
}
