package io.tieline.core.rule;

import io.tieline.api.ActorAddress;
import io.tieline.core.partition.PartitionHost;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.RemoteDirectory;
import io.tieline.protocol.control.ControlClient;
import io.tieline.protocol.wire.WireWriter;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Replaces a cluster's rules and reads its audit log. Use it on the client's loop. */
public final class RuleAdministration {
  /**
   * The control method that reads a partition's audit log at its owner: a partition id, then a
   * limit.
   */
  public static final String AUDIT_METHOD = "rule.audit";

  /** The newest decisions first. Those of {@code unreachableSites} may be missing. */
  public record Audit(int ruleCount, List<Decision> decisions, List<String> unreachableSites) {}

  private final AdminClient admin;
  private final ClusterMap map;

  public RuleAdministration(AdminClient admin, ClusterMap map) {
    this.admin = admin;
    this.map = map;
  }

  /** Checks every rule's view, and then replaces the rules of each partition. Idempotent. */
  public CompletableFuture<?> replaceRules(List<Rule> rules) {
    RemoteDirectory directory =
        new RemoteDirectory(
            admin.getLoop(),
            new ControlClient(admin.getLoop()),
            map.listNodes().stream().map(NodeInfo::endpoint).toList());
    return AdminClient.runForEach(rules, rule -> locateView(rule, directory))
        .whenComplete((ids, failure) -> directory.close())
        .thenCompose(partitionIds ->
            AdminClient.runForEach(
                listPartitions(),
                partition ->
                    submitRules(
                        partition,
                        IntStream.range(0, rules.size())
                            .filter(index -> partitionIds.get(index) == partition.id())
                            .mapToObj(rules::get)
                            .toList())));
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

  private CompletableFuture<Boolean> submitRules(PartitionInfo partition, List<Rule> rules) {
    WireWriter request =
        new WireWriter().writeVarLong(partition.id()).writeBytes(RuleBook.encodeRules(rules));
    return admin.retryStep(
        "replace the rules of partition "
            + partition.id()
            + " in site "
            + map.getHomeSite(partition.id()).name(),
        attempt ->
            admin
                .findOwner(map, partition)
                .thenCompose(
                    owner -> admin.call(owner.endpoint(), PartitionHost.SUBMIT_METHOD, request)));
  }

  /** Asks each partition's owner once. */
  public CompletableFuture<Audit> readAudit(int limit) {
    return AdminClient.runForEach(listPartitions(), partition -> readAudit(partition, limit))
        .thenApply(parts ->
            new Audit(
                parts.stream().mapToInt(Audit::ruleCount).sum(),
                parts.stream()
                    .flatMap(part -> part.decisions().stream())
                    .sorted(Comparator.comparingLong(Decision::decidedUnixMs).reversed())
                    .limit(limit)
                    .toList(),
                parts.stream()
                    .flatMap(part -> part.unreachableSites().stream())
                    .distinct()
                    .toList()));
  }

  private CompletableFuture<Audit> readAudit(PartitionInfo partition, int limit) {
    WireWriter request = new WireWriter().writeVarLong(partition.id()).writeVarLong(limit);
    return admin
        .findOwner(map, partition)
        .thenCompose(owner ->
            admin.call(
                owner.endpoint(),
                AUDIT_METHOD,
                request,
                reply -> new Audit(reply.readVarInt(), reply.readList(Decision::read), List.of())))
        .exceptionally(
            failure -> new Audit(0, List.of(), List.of(map.getHomeSite(partition.id()).name())));
  }

  private List<PartitionInfo> listPartitions() {
    return map.getSites().stream().flatMap(site -> site.partitions().stream()).toList();
  }
}
