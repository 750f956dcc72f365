package io.tieline.engine.rule;

import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.rule.Decision.Justification;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.topology.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Executes a {@link RestoreRequest}. The rule's owner prepares the decision for the rule's present
 * revision, and the client submits it, so retries give one command. Use it on the client's loop.
 */
public record RuleRestorer(AdminClient admin, ClusterMap map) {
  /** The control method for {@link RuleEvaluator#prepareRestore}, after a partition id. */
  public static final String PREPARE_METHOD = "rule.prepare-restore";

  /**
   * Returns the committed decision. It fails with {@link NoSuchElementException} if there is no
   * such rule, and with {@link IllegalArgumentException} if the rule's state permits no restore.
   */
  public CompletableFuture<Decision> restoreRule(RestoreRequest request) {
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    return new RuleAdministration(admin, map)
        .listRules()
        .thenApply(list -> selectRule(list, request))
        .thenCompose(status -> {
          WireWriter arguments = status.rule().getKey().write(new WireWriter());
          Justification.createForOperator(request.operator(), request.reason()).write(arguments);
          arguments.writeVarLong(
              (request.sendsCommand() ? Outcome.PENDING : Outcome.RECORDED).ordinal());
          return partitions.callOwner(
              status.partitionId(), PREPARE_METHOD, arguments, RuleRestorer::readProposal);
        })
        .thenCompose(proposal ->
            partitions
                .submitCommand(proposal.partitionId(), RuleEntries.encodeOperatorDecision(proposal))
                .thenCompose(applied -> readDecision(partitions, proposal)));
  }

  private static RuleStatus selectRule(RuleList list, RestoreRequest request) {
    List<RuleStatus> matches =
        Stream.concat(list.rules().stream(), list.removedRules().stream())
            .filter(status -> status.rule().name().equals(request.name()))
            .filter(status -> request.view() == null || status.rule().view().equals(request.view()))
            .toList();
    List<RuleStatus> unrestored =
        matches.stream().filter(status -> status.command().state() != Action.RESTORE).toList();
    String description =
        "rule " + request.name() + (request.view() == null ? "" : " on " + request.view());
    if (matches.isEmpty() && list.unreachableSites().isEmpty()) {
      throw new NoSuchElementException("there is no " + description);
    }
    if (matches.isEmpty()) {
      throw new AdminException(
          description
              + " is in no reachable site; the sites "
              + list.unreachableSites()
              + " did not answer");
    }
    if (unrestored.size() > 1) {
      throw new IllegalArgumentException(
          description
              + " is not restored on the views "
              + unrestored.stream().map(status -> status.rule().view()).toList()
              + "; select one");
    }
    return unrestored.isEmpty() ? matches.getFirst() : unrestored.getFirst();
  }

  private static DecisionProposal readProposal(WireReader reply) {
    String refusal = reply.readString();
    if (!refusal.isEmpty()) {
      throw new IllegalArgumentException(refusal);
    }
    return DecisionProposal.read(reply);
  }

  private static CompletableFuture<Decision> readDecision(
      PartitionClient partitions, DecisionProposal proposal) {
    return partitions.callOwner(
        proposal.partitionId(),
        RuleAdministration.AUDIT_METHOD,
        new WireWriter().writeVarLong(AuditLog.MAX_DECISION_COUNT),
        reply ->
            RuleAdministration.Audit.read(new PartitionCoverage().addReply(reply))
                .decisions()
                .stream()
                .filter(decision -> decision.id().endsWith(proposal.formatIdSuffix()))
                .findFirst()
                .orElseThrow(() ->
                    new AdminException(
                        "the audit log lacks the restore of rule " + proposal.rule())));
  }
}
