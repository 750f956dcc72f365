package io.tieline.engine.rule;

import io.tieline.engine.partition.explain.PartitionBroadcast;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.RuleStatus.Reason;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Merges the {@link RulePage}s of all partitions into one {@link RuleList}. */
final class RuleLister {
  private final AdminClient admin;
  private final ClusterMap map;
  private final int limit;
  private final TreeMap<RuleKey, RuleStatus> statuses = new TreeMap<>();
  private final Map<String, WildcardStatus> wildcards = new TreeMap<>();
  private final Map<Long, Inhibit> inhibits = new TreeMap<>();
  private final Set<String> unreachableSites = new TreeSet<>();

  RuleLister(AdminClient admin, ClusterMap map, int limit) {
    this.admin = admin;
    this.map = map;
    this.limit = limit;
  }

  static CompletableFuture<PartitionBroadcast<RulePage>> readPages(
      AdminClient admin, ClusterMap map, RuleFilter filter, int limit) {
    return PartitionBroadcast.sendRequests(
        admin.getControlClient(),
        map,
        RuleAdministration.LIST_METHOD,
        filter.write(new WireWriter()).writeVarLong(limit),
        RulePage::read);
  }

  /** Call this once. */
  CompletableFuture<RuleList> listRules(RuleFilter filter) {
    return readPages(admin, map, filter, limit)
        .thenCompose(broadcast -> {
          unreachableSites.addAll(broadcast.unreachableSites());
          wildcards.clear();
          broadcast.replies().forEach(this::addPage);
          // The list is complete only up to the end of the shortest truncated page.
          RuleKey endKey =
              broadcast.replies().stream()
                  .filter(RulePage::truncated)
                  .map(RulePage::getLastKey)
                  .min(Comparator.naturalOrder())
                  .orElse(null);
          if (endKey != null) {
            statuses.tailMap(endKey, false).clear();
          }
          // Each further round would wait for an unreachable site again.
          return endKey != null
                  && statuses.size() < limit
                  && (unreachableSites.isEmpty() || limit == Integer.MAX_VALUE)
              ? listRules(filter.continueAfter(endKey))
              : CompletableFuture.completedFuture(createList(endKey != null));
        });
  }

  private void addPage(RulePage page) {
    for (RuleStatus status : page.statuses()) {
      statuses.merge(
          status.rule().getKey(),
          status,
          (first, second) -> first.reason() == Reason.VIEW_MOVING ? second : first);
    }
    page.wildcards()
        .forEach(
            status -> wildcards.merge(status.rule().name(), status, WildcardStatus::addCounts));
    page.inhibits().forEach(inhibit -> inhibits.put(inhibit.id(), inhibit));
  }

  private RuleList createList(boolean truncated) {
    List<RuleStatus> listed = statuses.values().stream().limit(limit).toList();
    return new RuleList(
        listed.stream().filter(status -> !status.command().removed()).toList(),
        listed.stream().filter(status -> status.command().removed()).toList(),
        List.copyOf(wildcards.values()),
        inhibits.values().stream().sorted(Comparator.comparingLong(Inhibit::unixMs)).toList(),
        truncated || statuses.size() > limit ? listed.getLast().rule().getKey() : null,
        List.copyOf(unreachableSites));
  }
}
