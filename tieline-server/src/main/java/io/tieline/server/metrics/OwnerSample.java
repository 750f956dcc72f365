package io.tieline.server.metrics;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.explain.FeedSummary;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.partition.state.ViewNode;
import io.tieline.engine.rule.RuleEvaluator;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.RowLayout;
import io.tieline.protocol.link.RowTable;
import io.tieline.protocol.link.ViewStatus;
import io.tieline.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The feeds, pinned views and rules of the partitions that a node owns, at one moment. */
final class OwnerSample {
  /** Bounds the series that gateways can create with their names. */
  private static final int MAX_NAMED_FEED_COUNT = 20;

  final Set<String> lostFeeds = new HashSet<>();
  final Map<String, Double> viewCountsByStatus = createCounts(ViewStatus.values());
  final Map<String, Double> ruleCountsByPhase = createCounts(RuleStatus.Phase.values());
  long sourceCount;
  long unreachableSourceCount;
  long maxFeedAgeMs;
  long inhibitCount;
  long awaitingRestoreCount;
  long lastCommandExpiryUnixMs;

  private final Map<String, Double> lagSecondsByFeed = new HashMap<>();

  /** Call it on {@code loop}. */
  OwnerSample(EventLoop loop, PartitionHost host) {
    for (int partitionId : host.listPartitionIds()) {
      PartitionOwner owner = host.findOwner(partitionId);
      RuleEvaluator rules = host.findRuleEvaluator(partitionId);
      if (owner != null && rules != null) {
        sourceCount += owner.getGraph().getSourceCount();
        addFeeds(owner);
        addViews(loop, owner);
        addRules(rules);
        lastCommandExpiryUnixMs = Math.max(lastCommandExpiryUnixMs, rules.getLastExpiryUnixMs());
      }
    }
  }

  /** Returns the lag in seconds of the feeds that are furthest behind. */
  Map<String, Double> listLaggingFeeds() {
    return lagSecondsByFeed.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MAX_NAMED_FEED_COUNT)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private void addRules(RuleEvaluator rules) {
    int[] counts = rules.countPhases();
    for (RuleStatus.Phase phase : RuleStatus.Phase.values()) {
      ruleCountsByPhase.merge(
          phase.name().toLowerCase(Locale.ROOT), (double) counts[phase.ordinal()], Double::sum);
    }
    awaitingRestoreCount += rules.countAwaitedRestores();
    inhibitCount = Math.max(inhibitCount, rules.countInhibits());
  }

  private void addFeeds(PartitionOwner owner) {
    for (FeedSummary feed : owner.listFeeds()) {
      unreachableSourceCount += feed.unreachableCount();
      maxFeedAgeMs = Math.max(maxFeedAgeMs, feed.ageMs());
      if (feed.state() == FeedSummary.State.LOST) {
        lostFeeds.add(feed.name());
      }
      if (feed.ageMs() > owner.getGraph().getSettings().staleAfterMs()) {
        lagSecondsByFeed.merge(feed.name(), feed.ageMs() / 1e3, Math::max);
      }
    }
  }

  private void addViews(EventLoop loop, PartitionOwner owner) {
    ActorGraph graph = owner.getGraph();
    RowTable table = owner.getTable();
    long[] row = new long[RowLayout.MAX_LENGTH];
    for (int view = 0; view < graph.getViews().getCount(); view++) {
      ViewNode node = graph.getViews().getNode(view);
      if (!node.isRemote() && graph.getSettings().schemas().get(node.typeIndex()).pinned()) {
        int slot = table.acquire(node.address());
        table.readRow(slot, row);
        Freshness freshness =
            Freshness.compute(
                row,
                table.getProof(table.getProofGroup(slot)),
                loop.getNowNs(),
                loop.getWallClockMs(),
                graph.getSettings().staleAfterMs());
        table.release(slot);
        incrementCount(viewCountsByStatus, freshness.status());
      }
    }
  }

  private static Map<String, Double> createCounts(Enum<?>[] constants) {
    Map<String, Double> counts = new HashMap<>();
    for (Enum<?> constant : constants) {
      counts.put(constant.name().toLowerCase(Locale.ROOT), 0.0);
    }
    return counts;
  }

  private static void incrementCount(Map<String, Double> counts, Enum<?> constant) {
    counts.merge(constant.name().toLowerCase(Locale.ROOT), 1.0, Double::sum);
  }
}
