package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.api.PercentField;
import io.tieline.engine.partition.explain.PartitionBroadcast;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.DecisionFilter;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEditor;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RulePolicy;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.rule.book.StagedEdit;
import io.tieline.engine.rule.book.ViewSet;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a cluster's rules, and reads their statuses and the audit log. Use it on the client's
 * loop.
 */
public final class RuleAdministration {
  /**
   * The control method that reads a partition's audit log at its owner: a partition id, then a
   * {@link DecisionFilter}.
   */
  public static final String AUDIT_METHOD = "rule.audit";

  /** The control method that lists the statuses of a partition's rules at its owner. */
  public static final String LIST_METHOD = "rule.list";

  /** Ends the message of a {@link #replaceRules} that has had no effect. */
  public static final String NO_CHANGE_SUFFIX = "; no rule was changed";

  private static final String UNKNOWN_RESULT_SUFFIX =
      "; the result is unknown: the file may be committed, and then reaches each site when it returns. Apply it again to make sure";

  /**
   * The rules by name. Those of {@code unreachableSites} may be missing.
   *
   * @param removedRules those that were removed before their shed was restored
   * @param inhibits those that are in force in any partition, oldest first
   * @param nextKey where the next page starts; null if there is none
   */
  public record RuleList(
      List<RuleStatus> rules,
      List<RuleStatus> removedRules,
      List<WildcardStatus> wildcards,
      List<Inhibit> inhibits,
      @Nullable RuleKey nextKey,
      List<String> unreachableSites) {}

  /** The newest decisions first. Those of {@code unreachableSites} may be missing. */
  public record Audit(
      int ruleCount, List<Decision> decisions, boolean truncated, List<String> unreachableSites) {}

  /** One partition's part of an {@link Audit}. */
  record AuditPage(int ruleCount, int wildcardCount, List<Decision> decisions) {
    static AuditPage read(WireReader reply) {
      return new AuditPage(reply.readVarInt(), reply.readVarInt(), reply.readList(Decision::read));
    }
  }

  private final AdminClient admin;
  private ClusterMap map;

  public RuleAdministration(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
  }

  /**
   * Replaces all rules, or none: see {@link StagedEdit}. Idempotent. It starts again if a view
   * moves meanwhile; any other refusal ends it immediately. A failure's message says whether the
   * file may be committed.
   */
  public CompletableFuture<?> replaceRules(List<Rule> allRules) {
    List<Rule> rules = allRules.stream().filter(rule -> !rule.isWildcard()).toList();
    List<Rule> wildcards = allRules.stream().filter(Rule::isWildcard).toList();
    List<Rule> scopes = wildcards.stream().filter(rule -> rule.below() != null).toList();
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    AtomicBoolean mayBeCommitted = new AtomicBoolean();
    return admin
        .retryStep(
            "apply the rules",
            attempt ->
                locateViews(Stream.concat(rules.stream(), scopes.stream()).toList())
                    .thenCompose(partitionIds ->
                        createPolicy(
                                partitions,
                                wildcards,
                                scopes,
                                partitionIds.subList(rules.size(), partitionIds.size()))
                            .thenCompose(policy ->
                                editPartitions(
                                    partitions,
                                    groupRules(rules, partitionIds),
                                    policy,
                                    mayBeCommitted)))
                    .exceptionallyCompose(RuleAdministration::allowRetry))
        .exceptionallyCompose(failure -> describeResult(failure, mayBeCommitted.get()));
  }

  private static CompletableFuture<Void> allowRetry(Throwable failure) {
    String message = String.valueOf(AdminClient.unwrapFailure(failure).getMessage());
    return CompletableFuture.failedFuture(
        message.endsWith(RuleBook.MOVING_MESSAGE) || message.endsWith(StagedEdit.OVERTAKEN_MESSAGE)
            ? new AdminException(message)
            : failure);
  }

  private static CompletableFuture<Void> describeResult(Throwable wrapped, boolean mayBeCommitted) {
    Throwable failure = AdminClient.unwrapFailure(wrapped);
    String message =
        failure.getMessage() + (mayBeCommitted ? UNKNOWN_RESULT_SUFFIX : NO_CHANGE_SUFFIX);
    return CompletableFuture.failedFuture(
        switch (failure) {
          case IllegalArgumentException _ when !mayBeCommitted ->
              new IllegalArgumentException(message);
          case IllegalArgumentException _, AdminException _ -> new AdminException(message);
          default -> wrapped;
        });
  }

  /**
   * Returns a policy whose revision is this client's time. {@code partitionIds} own the {@link
   * Rule#below} of each of {@code scopes}.
   */
  private CompletableFuture<RulePolicy> createPolicy(
      PartitionClient partitions,
      List<Rule> wildcards,
      List<Rule> scopes,
      List<Integer> partitionIds) {
    wildcards.forEach(this::checkWildcard);
    long revision = admin.getLoop().getWallClockMs();
    Map<String, ViewSet> viewSets = new HashMap<>();
    return AdminClient.runForEach(
            IntStream.range(0, scopes.size()).boxed().toList(),
            index ->
                ViewLister.listViews(
                        partitions, partitionIds.get(index), scopes.get(index), revision)
                    .thenAccept(result -> {
                      if (!result.complete()) {
                        throw new AdminException(
                            "a partition below " + scopes.get(index).below() + " did not answer");
                      }
                      viewSets.put(RulePolicy.formatViewSetKey(scopes.get(index)), result.views());
                    }))
        .thenApply(ignored -> {
          RulePolicy policy =
              new RulePolicy(
                  revision, map.getSettings().clusterId(), wildcards, viewSets, List.of());
          if (wildcards.size() > RulePolicy.MAX_WILDCARD_COUNT || !policy.isWithinSizeLimit()) {
            throw new IllegalArgumentException(
                "a cluster takes %d wildcard rules, which with 8 bytes for each view below another must fit into 1 MiB"
                    .formatted(RulePolicy.MAX_WILDCARD_COUNT));
          }
          return policy;
        });
  }

  private void checkWildcard(Rule rule) {
    int typeIndex = findTypeIndex(rule, rule.view());
    if (map.getSettings().schemas().get(typeIndex).events() != null) {
      throw new IllegalArgumentException(
          "rule %s: %s is a type of sources, and a wildcard needs a type of views"
              .formatted(rule.name(), rule.view().type()));
    }
    if (rule.below() != null && findTypeIndex(rule, rule.below()) <= typeIndex) {
      throw new IllegalArgumentException(
          "rule %s: no %s can be below %s"
              .formatted(rule.name(), rule.view().type(), rule.below()));
    }
  }

  private int findTypeIndex(Rule rule, ActorAddress view) {
    int typeIndex = map.getSettings().findTypeIndex(view.type());
    if (typeIndex < 0) {
      throw new IllegalArgumentException(
          "rule " + rule.name() + ": there is no type " + view.type());
    }
    return typeIndex;
  }

  /** Returns the partition id of each rule's view, or of its {@link Rule#below}. */
  private CompletableFuture<List<Integer>> locateViews(List<Rule> rules) {
    RemoteDirectory directory =
        new RemoteDirectory(
            admin.getLoop(),
            new ControlClient(admin.getLoop()),
            map.listNodes().stream().map(NodeInfo::endpoint).toList());
    return AdminClient.runForEach(rules, rule -> locateView(rule, directory))
        .whenComplete((ids, failure) -> {
          ClusterMap newerMap = directory.getMap();
          if (ids != null
              && newerMap != null
              && ids.stream().anyMatch(id -> map.findPartition(id) == null)) {
            map = newerMap;
          }
          directory.close();
        });
  }

  private CompletableFuture<Integer> locateView(Rule rule, Directory directory) {
    ActorAddress view = rule.below() == null ? rule.view() : rule.below();
    int typeIndex = map.getSettings().findTypeIndex(view.type());
    List<String> fields =
        typeIndex < 0 ? List.of() : map.getSettings().schemas().get(typeIndex).fields();
    // Only the partitions know the percent fields.
    if (typeIndex < 0
        || (!rule.isWildcard()
            && !fields.contains(rule.field())
            && !rule.field().endsWith(PercentField.SUFFIX))) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              typeIndex < 0
                  ? "rule " + rule.name() + ": there is no type " + view.type()
                  : RuleEditor.describeMissingField(rule, fields)));
    }
    return admin
        .retryStep(
            "find view " + view,
            attempt -> {
              CompletableFuture<Long> result = new CompletableFuture<>();
              directory.locate(
                  typeIndex,
                  List.of(view.id()),
                  (index, location) -> {
                    if (location == Directory.UNREACHABLE) {
                      result.completeExceptionally(new AdminException("a site did not answer"));
                    } else {
                      result.complete(location);
                    }
                  });
              return result;
            })
        .thenApply(location -> {
          if (location == Directory.UNKNOWN) {
            throw new IllegalArgumentException(
                "rule " + rule.name() + ": there is no view " + view);
          }
          return Directory.getPartitionId(location);
        });
  }

  private Map<Integer, List<Rule>> groupRules(List<Rule> rules, List<Integer> partitionIds) {
    Map<Integer, List<Rule>> rulesByPartition = new TreeMap<>();
    listPartitions().forEach(partition -> rulesByPartition.put(partition.id(), new ArrayList<>()));
    for (int index = 0; index < rules.size(); index++) {
      List<Rule> partitionRules = rulesByPartition.get(partitionIds.get(index));
      if (partitionRules == null) {
        throw new AdminException("the map lacks partition " + partitionIds.get(index));
      }
      partitionRules.add(rules.get(index));
    }
    return rulesByPartition;
  }

  private CompletableFuture<Void> editPartitions(
      PartitionClient partitions,
      Map<Integer, List<Rule>> rulesByPartition,
      RulePolicy policy,
      AtomicBoolean mayBeCommitted) {
    return admin.runInScope(scoped -> {
      RuleFileCommitter committer =
          new RuleFileCommitter(
              partitions.withAdmin(scoped), rulesByPartition, this::requireCoverage);
      return committer
          .stageFile(policy)
          .thenCompose(successor -> {
            mayBeCommitted.set(true);
            return committer.commitFile(successor);
          });
    });
  }

  /** Unless all partitions are covered, updates {@link #map} for the next attempt and fails. */
  private CompletableFuture<?> requireCoverage(PartitionCoverage coverage) {
    List<Integer> uncoveredIds = coverage.listUncoveredPartitions(id -> true);
    List<SiteMap> sites = uncoveredIds.stream().map(map::getHomeSite).distinct().toList();
    return AdminClient.runForEach(
            sites, known -> admin.readSite(known).thenApply(site -> map = map.withSite(site)))
        .thenAccept(ignored -> {
          if (!uncoveredIds.isEmpty()) {
            throw new AdminException(
                "a topology change may have moved rules to or from the partitions "
                    + uncoveredIds
                    + " of the sites "
                    + sites.stream().map(SiteMap::name).toList());
          }
        });
  }

  /**
   * Asks each partition's owner once. A moving rule is listed once. Other rules share a name only
   * while a committed file spreads, and each is listed.
   */
  public CompletableFuture<RuleList> listRules() {
    return listRules(RuleFilter.DEFAULT, Integer.MAX_VALUE);
  }

  /** Returns at most {@code limit} states, and possibly fewer while a site is unreachable. */
  public CompletableFuture<RuleList> listRules(RuleFilter filter, int limit) {
    return new RuleLister(admin, map, limit).listRules(filter);
  }

  public CompletableFuture<Audit> readAudit(int limit) {
    return readAudit(DecisionFilter.selectNewest(limit));
  }

  /** Asks each partition's owner once. A command that moved while pending is listed once. */
  public CompletableFuture<Audit> readAudit(DecisionFilter filter) {
    DecisionFilter extended = filter.withLimit(filter.limit() + 1);
    return PartitionBroadcast.sendRequests(
            admin.getControlClient(),
            map,
            AUDIT_METHOD,
            extended.write(new WireWriter()),
            AuditPage::read)
        .thenApply(broadcast -> {
          List<AuditPage> pages = broadcast.replies();
          List<Decision> decisions =
              extended.selectDecisions(
                  pages.stream().flatMap(page -> page.decisions().stream()).toList());
          return new Audit(
              pages.stream().mapToInt(AuditPage::ruleCount).sum()
                  + pages.stream().mapToInt(AuditPage::wildcardCount).max().orElse(0),
              decisions.subList(0, Math.min(decisions.size(), filter.limit())),
              decisions.size() > filter.limit(),
              broadcast.unreachableSites());
        });
  }

  private List<PartitionInfo> listPartitions() {
    return map.getSites().stream().flatMap(site -> site.partitions().stream()).toList();
  }
}
