package io.tieline.engine.catalog.placement;

import io.tieline.api.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts one site's views into partitions of about equal weight. The views are sorted by placement
 * path, and each cut moves within a tolerance to where the neighbors' paths share the shortest
 * prefix, so that a small group stays whole and a large one spans consecutive partitions.
 */
final class ViewPartitioner {
  private static final double CUT_TOLERANCE = 0.08;
  private static final double SIZE_TOLERANCE = 1.2;

  /** Keeps a few sources too many from adding a partition for every owner. */
  private static final double MEAN_SIZE_TOLERANCE = 1.1;

  private final List<ViewDefinition> views;

  /** Element {@code i} is the weight of the first {@code i} views. */
  private final long[] cumulativeWeights;

  ViewPartitioner(List<ViewDefinition> siteViews) {
    views = siteViews.stream().sorted(ViewPartitioner::comparePaths).toList();
    cumulativeWeights = new long[views.size() + 1];
    for (int index = 0; index < views.size(); index++) {
      cumulativeWeights[index + 1] = cumulativeWeights[index] + estimateWeight(views.get(index));
    }
  }

  /**
   * Returns the partitions, in path order. Their number is a multiple of {@code nodeCount} or less.
   */
  List<List<ViewDefinition>> createPartitions(int nodeCount, PlacementLimits limits) {
    long sourceCount = countSources(views);
    long count =
        Math.max(
            (long) Math.ceil(sourceCount / (limits.maxSourceCount() * MEAN_SIZE_TOLERANCE)),
            Math.clamp((sourceCount + views.size()) / limits.minSourceCount(), 1, nodeCount));
    while (true) {
      count =
          Math.min(
              views.size(),
              count <= nodeCount ? count : Math.ceilDiv(count, nodeCount) * nodeCount);
      List<List<ViewDefinition>> partitions = cutViews((int) count);
      if (count == views.size()
          || partitions.stream().noneMatch(partition -> isOversized(partition, limits))) {
        return partitions;
      }
      count++;
    }
  }

  /** Returns whether the partition is too large even without its largest view. */
  private static boolean isOversized(List<ViewDefinition> partition, PlacementLimits limits) {
    int largestCount = partition.stream().mapToInt(view -> view.sourceIds().size()).max().orElse(0);
    return countSources(partition) - largestCount > limits.maxSourceCount() * SIZE_TOLERANCE;
  }

  /** Returns {@code count} partitions in path order; there must be at least that many views. */
  List<List<ViewDefinition>> cutViews(int count) {
    List<List<ViewDefinition>> partitions = new ArrayList<>();
    int start = 0;
    for (int remaining = count; remaining > 0; remaining--) {
      int end = remaining == 1 ? views.size() : findCut(start, remaining);
      partitions.add(views.subList(start, end));
      start = end;
    }
    return partitions;
  }

  private int findCut(int start, int remainingCount) {
    double share =
        (double) (cumulativeWeights[views.size()] - cumulativeWeights[start]) / remainingCount;
    int bestCut = start + 1;
    double bestCost = Double.MAX_VALUE;
    for (int cut = start + 1; cut <= views.size() - remainingCount + 1; cut++) {
      double error = (cumulativeWeights[cut] - cumulativeWeights[start]) / share - 1;
      // Inside the tolerance the shortest prefix wins, then the smallest error.
      double cost =
          Math.abs(error)
              + (Math.abs(error) <= CUT_TOLERANCE
                  ? countCommonElements(views.get(cut - 1), views.get(cut))
                  : Short.MAX_VALUE);
      if (cost < bestCost) {
        bestCost = cost;
        bestCut = cut;
      }
      if (error > CUT_TOLERANCE) {
        break;
      }
    }
    return bestCut;
  }

  private static long estimateWeight(ViewDefinition view) {
    return 1L + view.sourceIds().size();
  }

  static long countSources(List<ViewDefinition> views) {
    return views.stream().mapToLong(view -> view.sourceIds().size()).sum();
  }

  private static int comparePaths(ViewDefinition first, ViewDefinition second) {
    List<String> firstPath = first.placementPath();
    List<String> secondPath = second.placementPath();
    int commonCount = countCommonElements(first, second);
    return commonCount < Math.min(firstPath.size(), secondPath.size())
        ? firstPath.get(commonCount).compareTo(secondPath.get(commonCount))
        : Integer.compare(firstPath.size(), secondPath.size());
  }

  private static int countCommonElements(ViewDefinition first, ViewDefinition second) {
    int limit = Math.min(first.placementPath().size(), second.placementPath().size());
    int count = 0;
    while (count < limit
        && first.placementPath().get(count).equals(second.placementPath().get(count))) {
      count++;
    }
    return count;
  }
}
