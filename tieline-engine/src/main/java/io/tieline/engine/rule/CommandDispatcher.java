package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.engine.rule.book.Rule;
import io.tieline.engine.rule.book.RuleBook;
import io.tieline.engine.rule.book.RuleEntries;
import io.tieline.engine.rule.book.RuleKey;
import io.tieline.engine.rule.book.RuleState;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Sends committed commands until each is confirmed, expired or superseded.
 *
 * <p>An unanswered attempt stays open while further ones start, so a slow receiver's answer counts
 * and a lost connection delays nothing. Each open attempt lengthens the wait for the next one.
 *
 * <p>A webhook has at most {@link #MAX_OPEN_COUNT} open attempts. Further ones wait here, and not
 * in the sender, so none starts after its command's expiry, an inhibit or a change of owner.
 */
final class CommandDispatcher {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  static final int MAX_OPEN_COUNT = 64;

  /** Per second. The audit log has every failure. */
  private static final int MAX_WARNING_COUNT = 10;

  /** The commands that one task handles. */
  private static final int TASK_COMMAND_COUNT = 128;

  /** How long each open attempt delays the next one. */
  private static final long ANSWER_WAIT_NS = 1_200_000_000;

  /**
   * An owner whose last majority confirmation is older than this may be deposed, and sends nothing.
   */
  private static final long MAX_PROOF_AGE_NS = 250_000_000;

  /** A receiver cannot suspend a rule for longer than this with one response. */
  private static final long MAX_RETRY_AFTER_MS = 60_000;

  /** The attempts of one command. */
  private static final class Attempts {
    final long sequence;

    /** The highest result among those that have ended. */
    Delivery result;

    int openCount;
    long lastStartNs;
    long nextStartNs = Long.MIN_VALUE;
    boolean warned;
    boolean resultProposed;

    Attempts(long sequence, Delivery result) {
      this.sequence = sequence;
      this.result = result;
    }

    Delivery getDelivery() {
      return openCount > 0 ? result.mergeWith(Delivery.NOT_CONFIRMED) : result;
    }
  }

  /** What outlasts the commands of one rule. */
  private static final class Receiver {

    /** Null once the rule is gone. */
    @Nullable RuleState state;

    Attempts attempts;

    /** Those of the last restore that this owner has sent, or has reported for another owner. */
    @Nullable Attempts restoreAttempts;

    /** Whether it is in one of the queues. */
    boolean queued;

    /** The end of the delay that the receiver at {@link #retryAfterUrl} asked for. */
    long retryAfterNs = Long.MIN_VALUE;

    String retryAfterUrl = "";

    Receiver(long inheritedSequence) {

      attempts = new Attempts(inheritedSequence, Delivery.NOT_CONFIRMED);
    }
  }

  /** The open attempts of one URL, and the rules that wait to start one. */
  private static final class Webhook {
    final ArrayDeque<Receiver> waitingReceivers = new ArrayDeque<>();
    int openCount;
  }

  private final EventLoop loop;
  private final RuleBook book;
  private final Timer timer;
  private final Map<RuleKey, Receiver> receivers = new HashMap<>();
  private final Map<String, Webhook> webhooks = new LinkedHashMap<>();

  /**
   * Those whose commands are to be handled now, and those that are polled at {@link #nextPollNs}.
   */
  private final ArrayDeque<Receiver> dueReceivers = new ArrayDeque<>();

  private final SequencedSet<Receiver> polledReceivers = new LinkedHashSet<>();
  private long nextPollNs = Long.MIN_VALUE;
  private long nextWarningResetNs = Long.MIN_VALUE;
  private int warningCount;
  private RuleContext context;
  private CommandGate gate;
  private boolean closed;

  CommandDispatcher(RuleContext context, RuleBook book, CommandGate gate) {
    this.gate = gate;
    this.context = context;
    this.book = book;
    loop = context.loop();
    timer = loop.createTimer(this::dispatchCommands);
  }

  /** Continues with the owner that follows an activation in this process. */
  void reopen(RuleContext newContext, CommandGate newGate) {
    gate = newGate;
    context = newContext;
    closed = false;
    requestDispatch();
  }

  /**
   * Call this after the state of {@code key} has changed or was removed.
   *
   * @param inherited whether another owner may have sent a pending command that is new to this one
   */
  void onRuleChanged(RuleKey key, boolean inherited) {
    RuleState state = book.rules.get(key);
    receivers.computeIfPresent(
        key,
        (_, receiver) -> {
          receiver.state = state;
          return state == null ? null : receiver;
        });
    if (state == null) {
      return;
    }
    if (isSending(state)) {
      context.sender().get().prepareWebhook(state.getCommandRule());
      if (state.pendingSequence != 0 || state.supersededRestoreSequence != 0) {
        Receiver receiver =
            receivers.computeIfAbsent(
                key, _ -> new Receiver(inherited ? state.pendingSequence : 0));
        receiver.state = state;
        enqueueReceiver(receiver);
      }
    }
  }

  private boolean isSending(RuleState state) {
    return state.getCommandRule().armed() && !state.isSuspended(context.getClusterId());
  }

  private void enqueueReceiver(Receiver receiver) {
    if (!receiver.queued) {
      receiver.queued = true;
      dueReceivers.add(receiver);
    }
    requestDispatch();
  }

  private void requestDispatch() {
    if (!closed) {
      timer.scheduleBy(loop.getNowNs());
    }
  }

  void close() {
    closed = true;
    timer.cancel();
  }

  /** Returns what is known so far about the pending command of {@code state}. */
  Delivery getDelivery(RuleState state) {
    Receiver receiver = receivers.get(state.getKey());
    return receiver != null && receiver.attempts.sequence == state.pendingSequence
        ? receiver.attempts.getDelivery()
        : Delivery.NOT_CONFIRMED;
  }

  private void dispatchCommands() {
    if (loop.getNowNs() >= nextPollNs) {
      nextPollNs = loop.getNowNs() + RETRY_INTERVAL_NS / 4;
      while (!polledReceivers.isEmpty()) {
        enqueueReceiver(polledReceivers.removeFirst());
      }
    }
    int remaining = TASK_COMMAND_COUNT;
    for (Webhook webhook : List.copyOf(webhooks.values())) {
      remaining = serveWebhook(webhook, remaining);
    }
    for (; remaining > 0 && !dueReceivers.isEmpty(); remaining--) {
      handleReceiver(dueReceivers.remove());
    }
    webhooks
        .values()
        .removeIf(webhook -> webhook.openCount == 0 && webhook.waitingReceivers.isEmpty());
    timer.cancel();
    if (remaining == 0) {
      timer.scheduleBy(loop.getNowNs() + 1);
    } else if (!polledReceivers.isEmpty() || !webhooks.isEmpty()) {
      timer.scheduleBy(nextPollNs);
    }
  }

  /** Handles up to {@code count} waiting commands, and returns the rest of that number. */
  private int serveWebhook(Webhook webhook, int count) {
    int remaining = count;
    // The first command that still has to wait ends the loop, and those after it expire later.
    while (remaining > 0
        && !webhook.waitingReceivers.isEmpty()
        && handleReceiver(webhook.waitingReceivers.getFirst())) {
      webhook.waitingReceivers.removeFirst();
      remaining--;
    }
    return remaining;
  }

  /** Returns false if {@code receiver} stays the first that waits for its webhook. */
  private boolean handleReceiver(Receiver receiver) {
    RuleState state = receiver.state;
    if (state != null && state.supersededRestoreSequence != 0) {
      reportSupersededRestore(state, receiver);
    }
    Decision command = state == null ? null : book.findPendingCommand(state);
    if (state != null && command != null && isSending(state)) {
      Rule rule = state.getCommandRule();
      if (isAttemptDue(state, command, receiver)) {
        Webhook webhook = webhooks.computeIfAbsent(rule.webhookUrl(), _ -> new Webhook());
        if (webhook.openCount >= MAX_OPEN_COUNT) {
          if (!webhook.waitingReceivers.isEmpty()
              && webhook.waitingReceivers.getFirst() == receiver) {
            return false;
          }
          webhook.waitingReceivers.add(receiver);
          return true;
        }
        startAttempt(rule, command, receiver, webhook);
      }
      polledReceivers.add(receiver);
    }
    receiver.queued = false;
    return true;
  }

  /** Proposes the result of {@link RuleState#supersededRestoreSequence} once no attempt is open. */
  private void reportSupersededRestore(RuleState state, Receiver receiver) {
    long sequence = state.supersededRestoreSequence;
    Attempts attempts = receiver.restoreAttempts;
    if (attempts == null || attempts.sequence != sequence) {
      attempts = new Attempts(sequence, Delivery.NOT_CONFIRMED);
      receiver.restoreAttempts = attempts;
    }
    if (attempts.openCount == 0 && !attempts.resultProposed && !state.moving) {
      byte[] entry = RuleEntries.encodeDelivery(state.getKey(), sequence, attempts.result);
      attempts.resultProposed = context.replica().propose(entry) >= 0;
    }
  }

  /** Also proposes the result of a command that is confirmed or has expired. */
  private boolean isAttemptDue(RuleState state, Decision command, Receiver receiver) {
    Replica replica = context.replica();
    if (receiver.attempts.sequence != command.sequence()) {
      Attempts former = receiver.attempts;
      receiver.attempts = new Attempts(command.sequence(), Delivery.NOT_DELIVERED);
      if (former.openCount > 0) {
        // A receiver that answers in time gets a rule's commands in order.
        receiver.attempts.nextStartNs = former.lastStartNs + ANSWER_WAIT_NS;
      }
    }
    Attempts attempts = receiver.attempts;
    if (attempts.resultProposed) {
      return false;
    }
    if (attempts.result == Delivery.CONFIRMED
        || hasExpired(command, attempts.openCount > 0 ? WebhookSender.LATE_ANSWER_MS : 0)) {
      logFailure(command, attempts, "no answer");
      attempts.resultProposed =
          replica.propose(RuleEntries.encodeDelivery(command, attempts.getDelivery())) >= 0;
      return false;
    }
    return !hasExpired(command, 0)
        && gate.permitsAttempt(state, command)
        && loop.getNowNs() >= attempts.nextStartNs
        && (loop.getNowNs() >= receiver.retryAfterNs
            || !receiver.retryAfterUrl.equals(state.getCommandRule().webhookUrl()))
        && replica.getProofNs() > loop.getNowNs() - MAX_PROOF_AGE_NS;
  }

  /** Returns whether {@code command} expired at least {@code durationMs} ago. */
  private boolean hasExpired(Decision command, long durationMs) {
    ActorGraph graph = context.owner().getGraph();
    // Owner time still advances if the wall clocks step back.
    return context.replica().getMedianWallClockMs() >= command.getExpiresUnixMs() + durationMs
        || graph.getTimeMs() - command.getValidityStartMs(graph)
            >= command.expiryMs() + RuleState.MAX_OWNER_TIME_LAG_MS + durationMs;
  }

  private void startAttempt(Rule rule, Decision command, Receiver receiver, Webhook webhook) {
    webhook.openCount++;
    Attempts attempts = receiver.attempts;
    if (command.action() == Action.RESTORE) {
      receiver.restoreAttempts = attempts;
    }
    attempts.openCount++;
    attempts.lastStartNs = loop.getNowNs();
    attempts.nextStartNs = attempts.lastStartNs + attempts.openCount * ANSWER_WAIT_NS;
    WebhookSender.Callback callback =
        (delivery, failure, retryAfterMs) -> {
          if (retryAfterMs > 0) {
            receiver.retryAfterUrl = rule.webhookUrl();
            receiver.retryAfterNs =
                loop.getNowNs() + Math.min(retryAfterMs, MAX_RETRY_AFTER_MS) * 1_000_000;
          }
          webhook.openCount--;
          attempts.openCount--;
          attempts.result = attempts.result.mergeWith(delivery);
          attempts.nextStartNs =
              Math.max(
                  loop.getNowNs() + RETRY_INTERVAL_NS,
                  attempts.lastStartNs + attempts.openCount * ANSWER_WAIT_NS);
          logFailure(command, attempts, failure);
          if (delivery == Delivery.CONFIRMED
              && command.action() == Action.RESTORE
              && !attempts.resultProposed
              && !closed) {
            // It ends the earlier sheds even if a later one has superseded it.
            attempts.resultProposed =
                context.replica().propose(RuleEntries.encodeDelivery(command, delivery)) >= 0;
          }
          enqueueReceiver(receiver);
          if (!closed) {
            // Under load, the timer would leave the connection idle for a turn of the loop.
            serveWebhook(webhook, 1);
          }
        };
    context.sender().get().send(rule, command, callback);
  }

  /** Logs the first failure of a command that is not confirmed. */
  private void logFailure(Decision command, Attempts attempts, String failure) {
    if (attempts.result != Delivery.CONFIRMED && !attempts.warned) {
      attempts.warned = true;
      if (loop.getNowNs() >= nextWarningResetNs) {
        nextWarningResetNs = loop.getNowNs() + 1_000_000_000;
        warningCount = 0;
      }
      if (++warningCount > MAX_WARNING_COUNT) {
        return;
      }
      loop.getLog()
          .logWarning(
              "rule "
                  + command.rule()
                  + ": the webhook did not acknowledge command "
                  + command.id()
                  + ", which is retried until it expires: "
                  + failure);
    }
  }
}
