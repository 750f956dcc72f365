package io.tieline.engine.rule;

import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleEdit;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RulePolicy;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.StagedEdit;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One attempt to {@linkplain StagedEdit stage} a rule file in every partition, commit it, and read
 * the end state back.
 *
 * <p>A partition removes only the rules that are named to it. If it removed all but the listed
 * ones, a rule that arrived there after its view was located would lose its state.
 */
final class RuleFileCommitter {
  /** {@code page} is the partition's last page. */
  private record Listing(RulePage page, List<String> obsoleteNames) {}

  private final PartitionClient partitions;
  private final Map<Integer, List<Rule>> rulesByPartition;
  private final Set<RuleKey> expectedKeys;
  private final Function<PartitionCoverage, CompletableFuture<?>> coverageCheck;

  /**
   * @param rulesByPartition has every partition, and no wildcard rule
   * @param coverageCheck fails unless the replies cover all partitions
   */
  RuleFileCommitter(
      PartitionClient partitions,
      Map<Integer, List<Rule>> rulesByPartition,
      Function<PartitionCoverage, CompletableFuture<?>> coverageCheck) {
    this.partitions = partitions;
    this.rulesByPartition = rulesByPartition;
    this.coverageCheck = coverageCheck;
    expectedKeys =
        rulesByPartition.values().stream()
            .flatMap(List::stream)
            .map(Rule::getKey)
            .collect(Collectors.toSet());
  }

  /** Returns the successor of {@code policy} that commits the file. No rule changes before that. */
  CompletableFuture<RulePolicy> stageFile(RulePolicy policy) {
    return listPartitions()
        .thenCompose(listings -> {
          RulePolicy successor = policy.createSuccessorOf(findHighestRevision(listings));
          long clusterId = partitions.getMap().getSettings().clusterId();
          return AdminClient.runForEach(
                  listings,
                  listing -> {
                    int id = listing.page().partitionId();
                    List<Rule> rules = rulesByPartition.getOrDefault(id, List.of());
                    return partitions.submitCommand(
                        id,
                        new RuleEdit(rules, listing.obsoleteNames(), clusterId, successor)
                            .encodeStagingEntry());
                  })
              .thenApply(ignored -> successor);
        });
  }

  /** A committed file must not be displaced from a partition that has yet to apply it. */
  private static long findHighestRevision(List<Listing> listings) {
    List<RulePage> pages = listings.stream().map(Listing::page).toList();
    long committedRevision = pages.stream().mapToLong(RulePage::policyRevision).max().orElse(0);
    if (committedRevision > 0
        && pages.stream().anyMatch(page -> page.stagedRevision() == committedRevision)) {
      throw new AdminException(StagedEdit.OVERTAKEN_MESSAGE);
    }
    return pages.stream().mapToLong(RulePage::stagedRevision).reduce(committedRevision, Math::max);
  }

  /** Succeeds only if every partition has the file's rules, and no others. */
  CompletableFuture<Void> commitFile(RulePolicy policy) {
    byte[] entry = RuleEntries.encodePolicy(policy);
    return AdminClient.runForEach(
            List.copyOf(rulesByPartition.keySet()), id -> partitions.submitCommand(id, entry))
        .thenCompose(ignored -> listPartitions())
        .thenAccept(listings -> listings.forEach(listing -> checkEndState(listing, policy)));
  }

  private static void checkEndState(Listing listing, RulePolicy policy) {
    RulePage page = listing.page();
    if (!listing.obsoleteNames().isEmpty()) {
      throw new AdminException(
          "rule " + listing.obsoleteNames().getFirst() + " was moved or added during its removal");
    }
    if (page.policyRevision() != policy.revision || page.completedRevision() != policy.revision) {
      throw new AdminException(
          "a topology change or another rule file has changed the rules of partition "
              + page.partitionId());
    }
  }

  private CompletableFuture<List<Listing>> listPartitions() {
    PartitionCoverage coverage = new PartitionCoverage();
    return AdminClient.runForEach(
            List.copyOf(rulesByPartition.keySet()),
            id -> listPartition(id, coverage, RuleFilter.DEFAULT))
        .thenCompose(listings -> coverageCheck.apply(coverage).thenApply(ignored -> listings));
  }

  private CompletableFuture<Listing> listPartition(
      int partitionId, PartitionCoverage coverage, RuleFilter filter) {
    return partitions
        .callOwner(
            partitionId,
            RuleAdministration.LIST_METHOD,
            filter.write(new WireWriter()).writeVarLong(RulePage.MAX_STATUS_COUNT),
            reply -> RulePage.read(coverage.addReply(reply)))
        .thenCompose(page -> {
          CompletableFuture<Listing> rest =
              page.truncated()
                  ? listPartition(partitionId, coverage, filter.continueAfter(page.getLastKey()))
                  : CompletableFuture.completedFuture(new Listing(page, List.of()));
          Stream<String> names =
              page.statuses().stream()
                  .filter(status -> !status.command().removed())
                  .map(RuleStatus::rule)
                  .filter(rule -> !expectedKeys.contains(rule.getKey()))
                  .map(Rule::name);
          return rest.thenApply(later ->
              new Listing(
                  later.page(), Stream.concat(names, later.obsoleteNames().stream()).toList()));
        });
  }
}
