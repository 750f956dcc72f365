package io.tieline.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file that adds, moves and removes some sources, and says nothing about the others. */
public interface TopologyChanges {
  /** {@code source} belongs to {@code view} afterward, or is removed if that is null. */
  record Link(ActorAddress source, @Nullable ActorAddress view) {}

  /** Returns one link for each listed source. */
  List<Link> listLinks();

  /**
   * Returns whether the file changes nothing but its links.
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
