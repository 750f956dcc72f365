package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends committed commands until each is confirmed, expired or superseded.
 *
 * <p>An unanswered attempt stays open while further ones start, so a slow receiver's answer counts
 * and a lost connection delays nothing. Each open attempt lengthens the wait for the next one.
 */
final class CommandDispatcher {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  /** How long each open attempt delays the next one. */
  private static final long ANSWER_WAIT_NS = 1_200_000_000;

  /**
   * An owner whose last majority confirmation is older than this may be deposed, and sends nothing.
   */
  private static final long MAX_PROOF_AGE_NS = 250_000_000;

  /** A decision carries the last logged owner time, and an idle owner logs it once a second. */
  private static final long MAX_OWNER_TIME_LAG_MS = 1_100;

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
    Attempts attempts;

    /** The end of the delay that the receiver at {@link #retryAfterUrl} asked for. */
    long retryAfterNs = Long.MIN_VALUE;

    String retryAfterUrl = "";

    Receiver(RuleState state) {
      // Another owner may have sent a command that is pending already.
      attempts = new Attempts(state.pendingSequence, Delivery.NOT_CONFIRMED);
    }
  }

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final RuleBook book;
  private final RuleContext context;
  private final Timer timer;
  private Map<RuleKey, Receiver> receivers = new HashMap<>();
  private boolean closed;

  /** {@code predecessor} sent the commands in this process until an activation. */
  CommandDispatcher(RuleContext context, RuleBook book, @Nullable CommandDispatcher predecessor) {
    if (predecessor != null) {
      receivers = predecessor.receivers;
    }
    this.context = context;
    this.book = book;
    loop = context.loop();
    replica = context.replica();
    graph = context.owner().getGraph();
    timer = loop.createTimer(this::dispatchCommands);
  }

  void requestDispatch() {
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
    Map<RuleKey, Receiver> previous = receivers;
    receivers = new HashMap<>();
    for (RuleState state : book.getRules()) {
      Rule rule = state.getCommandRule();
      if (!rule.armed() || state.isSuspended(context.getClusterId())) {
        continue;
      }
      context.sender().get().prepareWebhook(rule);
      Receiver receiver = previous.computeIfAbsent(state.getKey(), key -> new Receiver(state));
      receivers.put(state.getKey(), receiver);
      Decision command = book.findPendingCommand(state);
      if (command != null) {
        dispatchCommand(rule, command, receiver);
        timer.scheduleBy(loop.getNowNs() + RETRY_INTERVAL_NS / 4);
      }
    }
  }

  private void dispatchCommand(Rule rule, Decision command, Receiver receiver) {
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
      return;
    }
    if (attempts.result == Delivery.CONFIRMED
        || hasExpired(command, attempts.openCount > 0 ? WebhookSender.LATE_ANSWER_MS : 0)) {
      logFailure(command, attempts, "no answer");
      attempts.resultProposed =
          replica.propose(RuleEntries.encodeDelivery(command, attempts.getDelivery())) >= 0;
    } else if (!hasExpired(command, 0)
        && loop.getNowNs() >= attempts.nextStartNs
        && (loop.getNowNs() >= receiver.retryAfterNs
            || !receiver.retryAfterUrl.equals(rule.webhookUrl()))
        && replica.getProofNs() > loop.getNowNs() - MAX_PROOF_AGE_NS) {
      startAttempt(rule, command, receiver);
    }
  }

  /** Returns whether {@code command} expired at least {@code durationMs} ago. */
  private boolean hasExpired(Decision command, long durationMs) {
    // Owner time still advances if the wall clocks step back.
    return replica.getMedianWallClockMs() >= command.getExpiresUnixMs() + durationMs
        || graph.getTimeMs() - command.getValidityStartMs(graph)
            >= command.expiryMs() + MAX_OWNER_TIME_LAG_MS + durationMs;
  }

  private void startAttempt(Rule rule, Decision command, Receiver receiver) {
    Attempts attempts = receiver.attempts;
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
          attempts.openCount--;
          attempts.result = attempts.result.mergeWith(delivery);
          attempts.nextStartNs =
              Math.max(
                  loop.getNowNs() + RETRY_INTERVAL_NS,
                  attempts.lastStartNs + attempts.openCount * ANSWER_WAIT_NS);
          logFailure(command, attempts, failure);
          requestDispatch();
        };
    context.sender().get().send(rule, command, callback);
  }

  /** Logs the first failure of a command that is not confirmed. */
  private void logFailure(Decision command, Attempts attempts, String failure) {
    if (attempts.result != Delivery.CONFIRMED && !attempts.warned) {
      attempts.warned = true;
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
