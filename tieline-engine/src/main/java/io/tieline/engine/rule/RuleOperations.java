package io.tieline.engine.rule;

import io.tieline.engine.partition.explain.PartitionCoverage;
import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.DecisionFilter;
import io.tieline.engine.rule.book.DecisionProposal;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.RestoreRequest;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RulePolicy;
import io.tieline.engine.rule.book.RuleStatus;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Executes a dispatcher's actions. Use it on the client's loop.
 *
 * <p>Each fails with {@link NoSuchElementException} if there is no such rule, and with {@link
 * IllegalArgumentException} if the rule's state does not permit the action.
 */
public record RuleOperations(AdminClient admin, ClusterMap map) {
  /** The control method for {@link RuleEvaluator#prepareDecision}, after a partition id. */
  static final String PREPARE_METHOD = "rule.prepare-decision";

  /** The arguments are a partition id, an action and a reason. */
  static final String LOG_METHOD = "rule.log-change";

  /** How long an action on all partitions waits for each. It covers an election. */
  private static final long BROADCAST_TIMEOUT_NS = 2_500_000_000L;

  /**
   * Returns the sites in which the inhibit may not be in force yet. They get it when they return.
   */
  public CompletableFuture<List<String>> inhibitRules(OperatorRequest request) {
    Inhibit inhibit =
        new Inhibit(
            admin.getLoop().getRandom().nextLong(),
            request.name(),
            request.getSingleView(),
            request.operator(),
            request.reason(),
            admin.getLoop().getWallClockMs(),
            false);
    CompletableFuture<?> check =
        request.name().isEmpty()
            ? CompletableFuture.completedFuture(true)
            : findRules(request).thenAccept(list -> checkInhibit(request, list));
    return check.thenCompose(ignored ->
        broadcastEntry(
            RuleEntries.encodePolicy(RulePolicy.createInhibits(List.of(inhibit))),
            request.encodeActionEvent("inhibit"),
            page -> page.inhibits().contains(inhibit)));
  }

  /** A rule that may be in an unreachable site can be inhibited. */
  private static void checkInhibit(OperatorRequest request, RuleList list) {
    if (list.unreachableSites().isEmpty()) {
      requireRule(request, list);
    }
    if (list.inhibits().size() >= RulePolicy.MAX_INHIBIT_COUNT) {
      throw new IllegalArgumentException(
          "there are %d inhibits, which is the limit; release some, or inhibit all rules"
              .formatted(list.inhibits().size()));
    }
  }

  /**
   * Ends the inhibits with exactly the request's name and view. Returns the sites that may keep
   * them for now.
   */
  public CompletableFuture<List<String>> releaseRules(OperatorRequest request) {
    Inhibit.Target target = new Inhibit.Target(request.name(), request.getSingleView());
    return findRules(request)
        .thenCompose(list -> {
          long nowUnixMs = admin.getLoop().getWallClockMs();
          List<Inhibit> inhibits =
              list.inhibits().stream()
                  .filter(inhibit -> inhibit.getTarget().equals(target))
                  .toList();
          if (inhibits.isEmpty()) {
            requireRule(request, list);
            throw new IllegalArgumentException(
                "no inhibit names exactly "
                    + request.describeTarget()
                    + "; 'tieline rules list' shows the inhibits");
          }
          List<Inhibit> releases =
              inhibits.stream().map(inhibit -> inhibit.createRelease(nowUnixMs)).toList();
          return broadcastEntry(
              RuleEntries.encodePolicy(RulePolicy.createInhibits(releases)),
              request.encodeActionEvent("release"),
              page -> Collections.disjoint(page.inhibits(), inhibits));
        });
  }

  /**
   * Restores each view on which a rule is not restored, within its {@code Restoration.spreadMs}.
   * Returns the sites that may not have the request, and do not get it later.
   */
  public CompletableFuture<List<String>> restoreViews(OperatorRequest request) {
    return findRules(request)
        .thenApply(list -> encodeViewRestores(request, list))
        .thenCompose(entry -> submitEntries(entry, request.encodeActionEvent("restore")))
        .thenCompose(partitionIds ->
            listUnconfirmedSites(page -> partitionIds.contains(page.partitionId())));
  }

  private byte[] encodeViewRestores(OperatorRequest request, RuleList list) {
    requireRule(request, list);
    if (Stream.concat(list.rules().stream(), list.removedRules().stream())
        .anyMatch(status -> status.reason() == RuleStatus.Reason.RESTORED_FROM_BACKUP)) {
      throw new IllegalArgumentException(
          "rule %s comes from a backup, and sends no commands until 'tieline rules apply' arms it"
              .formatted(request.name()));
    }
    return RuleEntries.encodeViewRestores(
        request.name(),
        new RestoreRequest(
            Justification.createForOperator(request.operator(), request.reason()),
            list.inhibits().stream()
                .filter(inhibit -> inhibit.view() == null)
                .map(Inhibit::id)
                .toList()),
        map.getSettings().clusterId());
  }

  /**
   * Appends an event with the name of this client's token, in the first partition of {@code site}
   * that answers.
   */
  public CompletableFuture<Boolean> logChange(String site, String action, String reason) {
    PartitionClient partitions = new PartitionClient(admin.withRetryTimeout(0), () -> map);
    CompletableFuture<Boolean> result =
        CompletableFuture.failedFuture(new AdminException("there is no partition"));
    List<PartitionInfo> candidates =
        map.getSites().stream()
            .sorted(Comparator.comparing(each -> !each.name().equals(site)))
            .flatMap(each -> each.partitions().stream().limit(2))
            .limit(3)
            .toList();
    for (PartitionInfo partition : candidates) {
      WireWriter arguments = new WireWriter().writeString(action).writeString(reason);
      result =
          result.exceptionallyCompose(failure ->
              partitions.callOwnerOnce(partition.id(), LOG_METHOD, arguments, reply -> true));
    }
    return result;
  }

  private CompletableFuture<List<String>> broadcastEntry(
      byte[] entry, byte[] event, Predicate<RulePage> confirms) {
    return submitEntries(entry, event).thenCompose(ignored -> listUnconfirmedSites(confirms));
  }

  /**
   * Returns the ids of the partitions that have applied {@code entry} in time. The first to do so
   * also gets {@code event}.
   */
  private CompletableFuture<List<Integer>> submitEntries(byte[] entry, byte[] event) {
    AtomicBoolean logged = new AtomicBoolean();
    PartitionClient partitions =
        new PartitionClient(admin.withRetryTimeout(BROADCAST_TIMEOUT_NS), () -> map);
    return AdminClient.collectResults(
        map.getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .map(PartitionInfo::id)
            .toList(),
        id -> {
          CompletableFuture<Integer> result =
              partitions
                  .submitCommand(id, entry)
                  .thenCompose(applied ->
                      logged.getAndSet(true)
                          ? CompletableFuture.completedFuture(true)
                          : partitions.submitCommand(id, event))
                  .thenApply(applied -> id);
          admin.waitForDuration(BROADCAST_TIMEOUT_NS).thenRun(() -> result.cancel(false));
          return result;
        });
  }

  /**
   * The broadcast also finds the partitions that {@link #map} lacks, to which a rule may have
   * moved.
   */
  private CompletableFuture<List<String>> listUnconfirmedSites(Predicate<RulePage> confirms) {
    return RuleLister.readPages(admin, map, RuleFilter.DEFAULT, 0)
        .thenApply(broadcast ->
            Stream.concat(
                    broadcast.unreachableSites().stream(),
                    broadcast.replies().stream()
                        .filter(confirms.negate())
                        .map(page -> map.getHomeSite(page.partitionId()).name()))
                .distinct()
                .sorted()
                .toList());
  }

  private CompletableFuture<RuleList> findRules(OperatorRequest request) {
    return new RuleAdministration(admin, map).listRules(request.createFilter(), 2);
  }

  private static void requireRule(OperatorRequest request, RuleList list) {
    boolean exists =
        request.name().isEmpty()
            || !list.rules().isEmpty()
            || !list.removedRules().isEmpty()
            || (request.getSingleView() == null
                && list.wildcards().stream()
                    .anyMatch(status -> status.rule().name().equals(request.name())));
    if (!exists && list.unreachableSites().isEmpty()) {
      throw new NoSuchElementException("there is no " + request.describeTarget());
    }
    if (!exists) {
      throw new AdminException(
          "%s is in no reachable site; the sites %s did not answer"
              .formatted(request.describeTarget(), list.unreachableSites()));
    }
  }

  /**
   * Sheds or restores one view, and returns the committed decision. The rule's owner prepares it
   * for the rule's present revision, and this client submits it, so retries give one command.
   *
   * @param sendsCommand false only records that the action was taken by other means
   */
  public CompletableFuture<Decision> decideAction(
      OperatorRequest request, Action action, boolean sendsCommand) {
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    return findRules(request)
        .thenCompose(list -> {
          requireRule(request, list);
          WireWriter arguments = new WireWriter();
          RuleStatus status = selectRule(list, request, action);
          status.rule().getKey().write(arguments).writeVarLong(action.ordinal());
          Justification.createForOperator(request.operator(), request.reason()).write(arguments);
          arguments.writeVarLong((sendsCommand ? Outcome.PENDING : Outcome.RECORDED).ordinal());
          return partitions.callOwner(
              status.partitionId(), PREPARE_METHOD, arguments, RuleOperations::readProposal);
        })
        .thenCompose(proposal ->
            partitions
                .submitCommand(proposal.partitionId(), RuleEntries.encodeOperatorDecision(proposal))
                .thenCompose(applied -> readDecision(partitions, proposal)));
  }

  private static RuleStatus selectRule(RuleList list, OperatorRequest request, Action action) {
    List<RuleStatus> matches =
        Stream.concat(list.rules().stream(), list.removedRules().stream()).toList();
    List<RuleStatus> candidates =
        action == Action.SHED
            ? list.rules()
            : matches.stream()
                .filter(status -> status.command().state() != Action.RESTORE)
                .toList();
    boolean wildcard =
        list.wildcards().stream().anyMatch(status -> status.rule().name().equals(request.name()));
    if (candidates.size() > 1
        || list.nextKey() != null
        || (wildcard && request.getSingleView() == null)) {
      throw new IllegalArgumentException(
          "rule %s %s; select one view"
              .formatted(
                  request.name(),
                  wildcard
                      ? "is a wildcard rule"
                      : "is on the views "
                          + matches.stream().map(status -> status.rule().view()).toList()));
    }
    return candidates.isEmpty() ? matches.getFirst() : candidates.getFirst();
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
    DecisionFilter filter =
        new DecisionFilter(
            proposal.rule(), proposal.evidence().view(), proposal.wallClockMs(), null, 1_000);
    return partitions.callOwner(
        proposal.partitionId(),
        RuleAdministration.AUDIT_METHOD,
        filter.write(new WireWriter()),
        reply ->
            RuleAdministration.AuditPage.read(new PartitionCoverage().addReply(reply))
                .decisions()
                .stream()
                .filter(decision -> decision.id().endsWith(proposal.formatIdSuffix()))
                .findFirst()
                .orElseThrow(() ->
                    new AdminException(
                        "the audit log lacks the decision of rule " + proposal.rule())));
  }
}
