package io.tieline.engine.rule;

import io.tieline.api.ActorAddress;
import io.tieline.engine.partition.explain.PartitionBroadcast;
import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.topology.PartitionClient;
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
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Replaces a cluster's rules, and reads their statuses and the audit log. Use it on the client's
 * loop.
 */
public final class RuleAdministration {
  /**
   * The control method that reads a partition's audit log at its owner: a partition id, then a
   * limit.
   */
  public static final String AUDIT_METHOD = "rule.audit";

  /** The control method that lists the statuses of a partition's rules at its owner. */
  public static final String LIST_METHOD = "rule.list";

  /**
   * The rules by name. Those of {@code unreachableSites} may be missing.
   *
   * @param removedRules those that were removed before their shed was restored
   */
  public record RuleList(
      List<RuleStatus> rules, List<RuleStatus> removedRules, List<String> unreachableSites) {}

  /** The newest decisions first. Those of {@code unreachableSites} may be missing. */
  public record Audit(int ruleCount, List<Decision> decisions, List<String> unreachableSites) {
    static Audit read(WireReader reply) {
      return new Audit(reply.readVarInt(), reply.readList(Decision::read), List.of());
    }
  }

  private final AdminClient admin;
  private ClusterMap map;

  public RuleAdministration(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
  }

  /**
   * Checks every rule's view, and then edits the rules of each partition. Idempotent. It starts
   * again if a view moves meanwhile; any other refusal ends it immediately.
   */
  public CompletableFuture<?> replaceRules(List<Rule> rules) {
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    return admin.retryStep(
        "apply the rules",
        attempt ->
            locateViews(rules)
                .thenCompose(partitionIds -> editPartitions(partitions, rules, partitionIds))
                .exceptionallyCompose(failure -> {
                  String message = String.valueOf(AdminClient.unwrapFailure(failure).getMessage());
                  return CompletableFuture.failedFuture(
                      message.endsWith(RuleBook.MOVING_MESSAGE)
                          ? new AdminException(message)
                          : failure);
                }));
  }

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
    ActorAddress view = rule.view();
    int typeIndex = map.getSettings().findTypeIndex(view.type());
    List<String> fields =
        typeIndex < 0 ? List.of() : map.getSettings().schemas().get(typeIndex).fields();
    if (!fields.contains(rule.field())) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "rule "
                  + rule.name()
                  + ": "
                  + (typeIndex < 0
                      ? "there is no type " + view.type()
                      : "type "
                          + view.type()
                          + " has no field "
                          + rule.field()
                          + "; its fields are "
                          + fields)));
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

  /**
   * A partition removes only the rules that are named to it. If it removed all but the listed ones,
   * a rule that arrived there after its view was located would lose its state.
   */
  private CompletableFuture<Void> editPartitions(
      PartitionClient partitions, List<Rule> rules, List<Integer> partitionIds) {
    Map<Integer, List<Rule>> rulesByPartition = new TreeMap<>();
    listPartitions().forEach(partition -> rulesByPartition.put(partition.id(), new ArrayList<>()));
    for (int index = 0; index < rules.size(); index++) {
      List<Rule> partitionRules = rulesByPartition.get(partitionIds.get(index));
      if (partitionRules == null) {
        throw new AdminException("the map lacks partition " + partitionIds.get(index));
      }
      partitionRules.add(rules.get(index));
    }
    Set<RuleKey> expected = rules.stream().map(Rule::getKey).collect(Collectors.toSet());
    PartitionCoverage coverage = new PartitionCoverage();
    return AdminClient.runForEach(
            List.copyOf(rulesByPartition.entrySet()),
            entry ->
                listObsoleteNames(partitions, entry.getKey(), expected, new PartitionCoverage())
                    .thenCompose(names ->
                        partitions.submitCommand(
                            entry.getKey(),
                            new RuleEdit(entry.getValue(), names, map.getSettings().clusterId())
                                .encodeEntry())))
        .thenCompose(results ->
            AdminClient.runForEach(
                List.copyOf(rulesByPartition.keySet()),
                id -> listObsoleteNames(partitions, id, expected, coverage)))
        .thenCompose(names -> requireCoverage(coverage).thenApply(ignored -> names))
        .thenAccept(names ->
            names.stream()
                .flatMap(List::stream)
                .findFirst()
                .ifPresent(name -> {
                  throw new AdminException(
                      "rule " + name + " was moved or added during its removal");
                }));
  }

  private static CompletableFuture<List<String>> listObsoleteNames(
      PartitionClient partitions,
      int partitionId,
      Set<RuleKey> expected,
      PartitionCoverage coverage) {
    return partitions.callOwner(
        partitionId,
        LIST_METHOD,
        new WireWriter(0),
        reply ->
            coverage.addReply(reply).readList(RuleStatus::read).stream()
                .filter(status -> !status.command().removed())
                .map(RuleStatus::rule)
                .filter(rule -> !expected.contains(rule.getKey()))
                .map(Rule::name)
                .toList());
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
   * after a partly applied replacement, and each is listed.
   */
  public CompletableFuture<RuleList> listRules() {
    return PartitionBroadcast.sendRequests(
            admin.getControlClient(),
            map,
            LIST_METHOD,
            new WireWriter(0),
            reply -> reply.readList(RuleStatus::read))
        .thenApply(broadcast -> {
          Map<RuleKey, RuleStatus> statuses = new TreeMap<>();
          broadcast.replies().stream()
              .flatMap(List::stream)
              .forEach(status ->
                  statuses.merge(
                      status.rule().getKey(),
                      status,
                      (first, second) ->
                          first.reason() == RuleStatus.Reason.VIEW_MOVING ? second : first));
          Map<Boolean, List<RuleStatus>> byRemoval =
              statuses.values().stream()
                  .collect(Collectors.partitioningBy(status -> status.command().removed()));
          return new RuleList(
              byRemoval.getOrDefault(false, List.of()),
              byRemoval.getOrDefault(true, List.of()),
              broadcast.unreachableSites());
        });
  }

  /** Asks each partition's owner once. A command that moved while pending is listed once. */
  public CompletableFuture<Audit> readAudit(int limit) {
    Set<String> ids = new HashSet<>();
    return PartitionBroadcast.sendRequests(
            admin.getControlClient(),
            map,
            AUDIT_METHOD,
            new WireWriter().writeVarLong(limit),
            Audit::read)
        .thenApply(broadcast ->
            new Audit(
                broadcast.replies().stream().mapToInt(Audit::ruleCount).sum(),
                broadcast.replies().stream()
                    .flatMap(part -> part.decisions().stream())
                    .filter(decision -> ids.add(decision.id()))
                    .sorted(Comparator.comparingLong(Decision::decidedUnixMs).reversed())
                    .limit(limit)
                    .toList(),
                broadcast.unreachableSites()));
  }

  private List<PartitionInfo> listPartitions() {
    return map.getSites().stream().flatMap(site -> site.partitions().stream()).toList();
  }
}
