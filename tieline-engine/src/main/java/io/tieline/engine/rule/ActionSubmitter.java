package io.tieline.engine.rule;

import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.DecisionProposal;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.protocol.admin.AdminException;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Submits one operator's action through {@link ActionMethods}. Create it when the action starts.
 *
 * <p>Invariants: no partition proposes the action after the result is complete. No partition gets
 * the action without its {@code operator_action} until one has applied an entry with both.
 */
final class ActionSubmitter {
  /** How long the partitions have. It covers an election, and a new connection to a far site. */
  private static final long SUBMIT_TIMEOUT_NS = 3_200_000_000L;

  /** Covers the reply to an entry that met the deadline, and the drift of an owner's clock. */
  private static final long REPLY_TIMEOUT_NS = 300_000_000;

  /** After this time without a reply, the next partition gets the event too. */
  private static final long EVENT_TIMEOUT_NS = 700_000_000;

  private static final long RETRY_DELAY_NS = 50_000_000;

  /** A reading of an owner's clock. */
  private record OwnerClock(long id, long timeNs) {}

  private final AdminClient admin;
  private final PartitionClient partitions;
  private final ActionCaller caller;
  private final Set<Integer> appliedIds = new HashSet<>();
  private final List<Decision> decisions = new ArrayList<>();
  private final CompletableFuture<Boolean> eventLogged = new CompletableFuture<>();

  /** The partitions with an attempt that has no reply, and may be logged until the deadline. */
  private final Set<Integer> unconfirmedIds = new HashSet<>();

  /** Completes when the next partition may get the event. */
  private CompletableFuture<Boolean> eventTurn = CompletableFuture.completedFuture(true);

  private long deadlineNs;
  private boolean partlyApplied;
  private String lastFailure = "no owner answered in time";
  private @Nullable IllegalArgumentException refusal;

  private byte[] entry = {};
  private byte @Nullable [] entryWithEvent;
  private String idSuffix = "";
  private boolean needsProof = true;

  ActionSubmitter(AdminClient admin, ClusterMap map, ActionCaller caller) {
    this.admin = admin;
    this.caller = caller;
    partitions = new PartitionClient(admin, () -> map);
    deadlineNs = readClockNs() + caller.timeoutNs();
  }

  /** Returns the committed decision. Its entry logs the event. */
  CompletableFuture<Decision> submitDecision(DecisionProposal proposal) {
    entry = RuleEntries.encodeOperatorDecision(proposal);
    idSuffix = proposal.formatIdSuffix();
    return submitToPartitions(List.of(proposal.partitionId()))
        .thenApply(ignored -> decisions.getFirst());
  }

  /**
   * Returns the ids of the partitions that have applied all of {@code command}. Fails unless one
   * has applied any of it.
   *
   * @param commandWithEvent see {@link RuleEntries#encodeAction}
   * @param stopsRules whether the command can cause no command. Even an owner that may have lost
   *     its majority then logs it, because that stops more rules than a refusal
   */
  CompletableFuture<Set<Integer>> submitCommand(
      List<Integer> partitionIds, byte[] command, byte[] commandWithEvent, boolean stopsRules) {
    entry = command;
    entryWithEvent = commandWithEvent;
    needsProof = !stopsRules;
    return submitToPartitions(partitionIds);
  }

  private CompletableFuture<Set<Integer>> submitToPartitions(List<Integer> partitionIds) {
    deadlineNs = Math.min(deadlineNs, readClockNs() + SUBMIT_TIMEOUT_NS);
    CompletableFuture<Boolean> timeout =
        admin.waitForDuration(Math.max(0, deadlineNs - readClockNs()) + REPLY_TIMEOUT_NS);
    CompletableFuture<Boolean> completion =
        AdminClient.runForEach(partitionIds, this::submitWithRetries)
            .thenCompose(ignored ->
                unconfirmedIds.isEmpty() ? CompletableFuture.completedFuture(true) : timeout);
    return CompletableFuture.anyOf(completion, timeout).thenApply(ignored -> getAppliedIds());
  }

  private Set<Integer> getAppliedIds() {
    if (!appliedIds.isEmpty() || partlyApplied) {
      return Set.copyOf(appliedIds);
    }
    if (!unconfirmedIds.isEmpty()) {
      throw ActionFailure.createUnknown(lastFailure);
    }
    throw refusal == null ? ActionFailure.createRefused(lastFailure) : refusal;
  }

  private long readClockNs() {
    return ActionMethods.readClockNs(admin.getLoop());
  }

  private boolean hasEnded() {
    return readClockNs() >= deadlineNs || caller.hasDisconnected().getAsBoolean();
  }

  private CompletableFuture<Boolean> submitWithRetries(int partitionId) {
    if (hasEnded()) {
      return CompletableFuture.completedFuture(false);
    }
    return partitions
        .callOwnerOnce(
            partitionId,
            ActionMethods.CLOCK_METHOD,
            new WireWriter().writeBoolean(needsProof),
            reply -> new OwnerClock(reply.readLong(), reply.readLong()))
        .thenCompose(clock -> submitInTurn(partitionId, clock.id(), clock.timeNs() - readClockNs()))
        .exceptionallyCompose(failure -> {
          Throwable cause = AdminClient.unwrapFailure(failure);
          lastFailure = "partition " + partitionId + ": " + cause.getMessage();
          if (cause instanceof IllegalArgumentException exception) {
            refusal = exception;
            return CompletableFuture.completedFuture(false);
          }
          return admin
              .waitForDuration(RETRY_DELAY_NS)
              .thenCompose(ignored -> submitWithRetries(partitionId));
        });
  }

  /** {@code offsetNs} is at most the lead of the owner's clock over this one. */
  private CompletableFuture<Boolean> submitInTurn(int partitionId, long clockId, long offsetNs) {
    if (entryWithEvent == null || eventLogged.isDone()) {
      return submitEntry(partitionId, clockId, offsetNs);
    }
    CompletableFuture<Boolean> turn = eventTurn;
    CompletableFuture<Boolean> nextTurn = new CompletableFuture<>();
    eventTurn = nextTurn;
    return CompletableFuture.anyOf(turn, eventLogged)
        .thenCompose(ignored -> {
          admin.waitForDuration(EVENT_TIMEOUT_NS).thenRun(() -> nextTurn.complete(true));
          return submitEntry(partitionId, clockId, offsetNs)
              .whenComplete((applied, failure) -> {
                if (failure != null) {
                  nextTurn.complete(true);
                }
              });
        });
  }

  private CompletableFuture<Boolean> submitEntry(int partitionId, long clockId, long offsetNs) {
    if (hasEnded()) {
      return CompletableFuture.completedFuture(false);
    }
    boolean isFirstAttempt = unconfirmedIds.add(partitionId);
    WireWriter arguments =
        new WireWriter()
            .writeLong(clockId)
            .writeLong(deadlineNs + offsetNs)
            .writeBytes(entryWithEvent == null || eventLogged.isDone() ? entry : entryWithEvent)
            .writeString(idSuffix);
    return partitions
        .callOwnerOnce(
            partitionId,
            ActionMethods.SUBMIT_METHOD,
            arguments,
            reply -> readReply(partitionId, isFirstAttempt, reply))
        .whenComplete((applied, failure) -> {
          if (failure != null
              && AdminClient.unwrapFailure(failure) instanceof IllegalArgumentException exception) {
            // A restore of all views is applied to those that are not moving.
            partlyApplied |=
                entryWithEvent != null
                    && String.valueOf(exception.getMessage()).endsWith(RuleBook.MOVING_MESSAGE);
            if (isFirstAttempt) {
              unconfirmedIds.remove(partitionId);
            }
          }
          if (failure == null || partlyApplied) {
            eventLogged.complete(true);
          }
        });
  }

  /** A refusal says nothing about an earlier attempt that had no reply. */
  private boolean readReply(int partitionId, boolean isFirstAttempt, WireReader reply) {
    String problem = reply.readString();
    if (isFirstAttempt || problem.isEmpty()) {
      unconfirmedIds.remove(partitionId);
    }
    if (!problem.isEmpty()) {
      throw new AdminException(problem);
    }
    decisions.addAll(reply.readList(Decision::read));
    appliedIds.add(partitionId);
    return true;
  }
}
