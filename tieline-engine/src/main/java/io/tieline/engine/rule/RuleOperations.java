package io.tieline.engine.rule;

import io.tieline.engine.rule.RuleAdministration.RuleList;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Decision.Justification;
import io.tieline.engine.rule.book.Decision.Outcome;
import io.tieline.engine.rule.book.DecisionProposal;
import io.tieline.engine.rule.book.Inhibit;
import io.tieline.engine.rule.book.OperatorAction;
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
import java.util.Comparator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Executes a dispatcher's actions. Use it on the client's loop.
 *
 * <p>Each fails without effect with {@link NoSuchElementException} if there is no such rule, and
 * with {@link IllegalArgumentException} if the rule's state does not permit the action. It fails
 * with {@link ActionFailure} if no partition has confirmed it.
 */
public record RuleOperations(AdminClient admin, ClusterMap map, ActionCaller caller) {
  /** The control method for {@link RuleEvaluator#prepareDecision}, after a partition id. */
  static final String PREPARE_METHOD = "rule.prepare-decision";

  /** The arguments are a partition id, an action and a reason. */
  static final String LOG_METHOD = "rule.log-change";

  /** How long a listing is repeated while it lacks the action's target. It covers an election. */
  private static final long LISTING_TIMEOUT_NS = 2_000_000_000L;

  private static final long LISTING_RETRY_DELAY_NS = 50_000_000;

  /**
   * The result of a release.
   *
   * @param remainingInhibits those with the same name and view that the release did not end
   * @param unreachableSites the sites that may keep the released inhibits for now
   */
  public record Release(
      List<Long> inhibitIds, List<Inhibit> remainingInhibits, List<String> unreachableSites) {}

  public RuleOperations(AdminClient admin, ClusterMap map) {
    this(admin, map, ActionCaller.DEFAULT);
  }

  /** Like {@link #inhibitRules(OperatorRequest, long)}, with a random id. */
  public CompletableFuture<List<String>> inhibitRules(OperatorRequest request) {
    return inhibitRules(request, admin.getLoop().getRandom().nextLong());
  }

  /**
   * Returns the sites in which the inhibit may not be in force yet. A partition has committed it,
   * so they get it when they return.
   */
  public CompletableFuture<List<String>> inhibitRules(OperatorRequest request, long inhibitId) {
    ActionSubmitter submitter = createSubmitter();
    Inhibit inhibit =
        new Inhibit(
            inhibitId,
            request.name(),
            request.getSingleView(),
            request.operator(),
            request.reason(),
            admin.getLoop().getWallClockMs(),
            false);
    CompletableFuture<?> check =
        request.name().isEmpty()
            ? CompletableFuture.completedFuture(true)
            : findRules(request, list -> true).thenAccept(list -> checkInhibit(request, list));
    byte[] command = RuleEntries.encodePolicy(RulePolicy.createInhibits(List.of(inhibit)));
    return check
        .thenCompose(ignored -> submitToAll(submitter, request.createAction("inhibit"), command))
        .thenCompose(
            ignored -> listUnconfirmedSites(page -> hasAnyInhibit(page, List.of(inhibitId))));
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

  private static boolean hasAnyInhibit(RulePage page, List<Long> inhibitIds) {
    return page.inhibits().stream().anyMatch(inhibit -> inhibitIds.contains(inhibit.id()));
  }

  /** Returns the unreachable sites of a {@link #releaseInhibits} without ids. */
  public CompletableFuture<List<String>> releaseRules(OperatorRequest request) {
    return releaseInhibits(request, List.of()).thenApply(Release::unreachableSites);
  }

  /** Ends the inhibits that {@link InhibitSelection} selects, and no other. */
  public CompletableFuture<Release> releaseInhibits(
      OperatorRequest request, List<Long> inhibitIds) {
    ActionSubmitter submitter = createSubmitter();
    InhibitSelection selection = new InhibitSelection(request, inhibitIds);
    return findRules(request, list -> !selection.listCandidates(list).isEmpty())
        .thenCompose(list -> {
          if (list.unreachableSites().isEmpty() && selection.listMatches(list).isEmpty()) {
            requireRule(request, list);
          }
          List<Long> releasedIds = selection.selectIds(list);
          long nowUnixMs = admin.getLoop().getWallClockMs();
          List<Inhibit> releases =
              releasedIds.stream()
                  .map(id ->
                      new Inhibit(
                          id, request.name(), request.getSingleView(), "", "", nowUnixMs, true))
                  .toList();
          List<Inhibit> remainingInhibits =
              selection.listMatches(list).stream()
                  .filter(inhibit -> !releasedIds.contains(inhibit.id()))
                  .toList();
          byte[] command = RuleEntries.encodePolicy(RulePolicy.createInhibits(releases));
          return submitToAll(submitter, request.createAction("release"), command)
              .thenCompose(
                  ignored -> listUnconfirmedSites(page -> !hasAnyInhibit(page, releasedIds)))
              .thenApply(sites -> new Release(releasedIds, remainingInhibits, sites));
        });
  }

  /**
   * Restores each view on which a rule is not restored, within its {@code Restoration.spreadMs}.
   * Returns the sites that may not have the request, and do not get it later.
   */
  public CompletableFuture<List<String>> restoreViews(OperatorRequest request) {
    ActionSubmitter submitter = createSubmitter();
    return findRules(request, list -> hasRule(request, list))
        .thenApply(list -> encodeViewRestores(request, list))
        .thenCompose(command -> submitToAll(submitter, request.createAction("restore"), command))
        .thenCompose(partitionIds ->
            listUnconfirmedSites(page -> partitionIds.contains(page.partitionId())));
  }

  /**
   * Attests that the partitions lack no inhibit and no shed, whatever their disks may have lost.
   * Returns the sites that may not have the confirmation, and do not get it later.
   */
  public CompletableFuture<List<String>> confirmRules(OperatorRequest request) {
    return submitToAll(
            createSubmitter(),
            request.createAction("confirm"),
            RuleEntries.encodeConfirmation(true))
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

  private ActionSubmitter createSubmitter() {
    return new ActionSubmitter(admin, map, caller);
  }

  private CompletableFuture<Set<Integer>> submitToAll(
      ActionSubmitter submitter, OperatorAction action, byte[] command) {
    return submitter.submitCommand(
        map.getSites().stream()
            .flatMap(site -> site.partitions().stream())
            .map(PartitionInfo::id)
            .toList(),
        command,
        RuleEntries.encodeAction(action, command),
        action.action().equals("inhibit"));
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

  /** Lists again while a site is unreachable and the list fails {@code suffices}. */
  private CompletableFuture<RuleList> findRules(
      OperatorRequest request, Predicate<RuleList> suffices) {
    return findRules(request, suffices, admin.getLoop().getNowNs() + LISTING_TIMEOUT_NS);
  }

  private CompletableFuture<RuleList> findRules(
      OperatorRequest request, Predicate<RuleList> suffices, long deadlineNs) {
    return new RuleAdministration(admin, map)
        .listRules(request.createFilter(), 2)
        .thenCompose(list ->
            list.unreachableSites().isEmpty()
                    || suffices.test(list)
                    || admin.getLoop().getNowNs() >= deadlineNs
                ? CompletableFuture.completedFuture(list)
                : admin
                    .waitForDuration(LISTING_RETRY_DELAY_NS)
                    .thenCompose(ignored -> findRules(request, suffices, deadlineNs)));
  }

  private static boolean hasRule(OperatorRequest request, RuleList list) {
    return request.name().isEmpty()
        || !list.rules().isEmpty()
        || !list.removedRules().isEmpty()
        || (request.getSingleView() == null
            && list.wildcards().stream()
                .anyMatch(status -> status.rule().name().equals(request.name())));
  }

  private static void requireRule(OperatorRequest request, RuleList list) {
    if (!hasRule(request, list)) {
      throw list.unreachableSites().isEmpty()
          ? new NoSuchElementException("there is no " + request.describeTarget())
          : ActionFailure.createRefused(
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
    ActionSubmitter submitter = createSubmitter();
    PartitionClient partitions = new PartitionClient(admin, () -> map);
    return findRules(request, list -> hasRule(request, list))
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
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                AdminClient.unwrapFailure(failure) instanceof AdminException exception
                    ? ActionFailure.createRefused(String.valueOf(exception.getMessage()))
                    : failure))
        .thenCompose(submitter::submitDecision);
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
}
