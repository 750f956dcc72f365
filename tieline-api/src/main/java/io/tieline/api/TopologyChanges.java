package io.tieline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that adds, moves and removes some sources, and says nothing about the others. */
public interface TopologyChanges {
  /** {@code source} belongs to {@code view} afterward, or is removed if that is null. */
  record Link(ActorAddress source, @Nullable ActorAddress view) {}

  /**
   * The views of {@code type} divide the views with sources into groups. Which views are above a
   * member of a group depends only on the member, the group, and the sites of the group's members.
   *
   * @param namedIds the groups that the file names
   */
  record Grouping(String type, List<String> namedIds) {}

  /**
   * Returns null, or a grouping that lets {@link #applyTo} first get a sample: the named views,
   * their groups and the named ones, another member of each from each site, and the views above all
   * those. If the result adds or removes a view, or relinks such a member, the call is repeated.
   */
  default @Nullable Grouping getGrouping() {
    return null;
  }

  /** Returns one link for each listed source. */
  List<Link> listLinks();

  /**
   * Returns whether the file changes nothing but its links. A source keeps its report interval.
   *
   * @param graph has every view that a link names and the reachable views above those, each with
   *     only some of its sources and inputs
   */
  boolean keepsViews(Graph graph);

  /**
   * Returns the whole topology after the changes. It is called if they add, change or empty a view.
   *
   * @param current may first list only one source of each view that no link names. If the result
   *     changes such a view's parameters or sources, the call is repeated with every source
   * @throws IllegalArgumentException if the changes do not fit {@code current}
   */
  Graph applyTo(Graph current);
}
