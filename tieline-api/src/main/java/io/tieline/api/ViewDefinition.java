package io.tieline.api;

import java.util.List;
import java.util.Map;

/**
 * One view and its links. A source belongs to exactly one view and shares that view's partition.
 *
 * @param site the site that owns the view and its sources
 * @param placementPath a hint, widest group first: views of one site with a longer common prefix
 *     are placed closer together
 * @param parameters constants that the view type reads, such as a rating, and then any {@link
 *     ReportIntervals}
 * @param sourceType the type of {@code sourceIds}; empty if there are none
 * @param inputs the views that this view links, in any partition and site
 * @param attributes extra JSON members of a pinned view, such as the names of related views
 */
public record ViewDefinition(
    ActorAddress address,
    String site,
    List<String> placementPath,
    List<Long> parameters,
    String sourceType,
    List<String> sourceIds,
    List<ActorAddress> inputs,
    Map<String, List<String>> attributes) {
  /**
   * The attribute that lists pinned views, each within one site, which together have exactly this
   * view's sources. A {@link Query} on this view asks their owners instead of its own.
   */
  public static final String LOCAL_VIEWS = "local_views";
}
