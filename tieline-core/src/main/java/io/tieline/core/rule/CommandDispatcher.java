package io.tieline.core.rule;

import io.tieline.core.partition.state.ActorGraph;
import io.tieline.core.replication.Replica;
import io.tieline.core.rule.Decision.Outcome;
import io.tieline.core.rule.RuleBook.RuleState;
import io.tieline.protocol.runtime.EventLoop;
import io.tieline.protocol.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Sends committed commands until each is acknowledged, expired or superseded. A rule has one
 * attempt in flight at most.
 */
final class CommandDispatcher {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  /**
   * An owner whose last majority confirmation is older than this may be deposed, and sends nothing.
   */
  private static final long MAX_PROOF_AGE_NS = 250_000_000;

  /** A decision carries the last logged owner time, and an idle owner logs it once a second. */
  private static final long MAX_OWNER_TIME_LAG_MS = 1_100;

  private static final class Delivery {
    long sequence;
    long nextAttemptNs;
    boolean inFlight;
    boolean acknowledged;
    boolean outcomeProposed;
  }

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final RuleBook book;
  private final Supplier<WebhookSender> sender;
  private final Timer timer;
  private final Map<String, Delivery> deliveries = new HashMap<>();
  private boolean closed;

  CommandDispatcher(
      EventLoop loop,
      Replica replica,
      ActorGraph graph,
      RuleBook book,
      Supplier<WebhookSender> sender) {
    this.loop = loop;
    this.replica = replica;
    this.graph = graph;
    this.book = book;
    this.sender = sender;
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

  private void dispatchCommands() {
    deliveries.values().removeIf(delivery -> !delivery.inFlight && !isPending(delivery.sequence));
    for (RuleState state : book.getRules()) {
      if (state.rule().armed()) {
        sender.get().prepare();
      }
      Decision command = book.findDecision(state.pendingSequence());
      if (command != null) {
        dispatchCommand(
            state.rule(),
            command,
            deliveries.computeIfAbsent(state.rule().name(), name -> new Delivery()));
        timer.scheduleBy(loop.getNowNs() + RETRY_INTERVAL_NS / 4);
      }
    }
  }

  private boolean isPending(long sequence) {
    Decision command = book.findDecision(sequence);
    return command != null && command.outcome() == Outcome.PENDING;
  }

  private void dispatchCommand(Rule rule, Decision command, Delivery delivery) {
    if (delivery.inFlight || delivery.outcomeProposed) {
      return;
    }
    delivery.sequence = command.sequence();
    // Owner time still advances if this node's wall clock is behind that of the node that decided.
    boolean expired =
        loop.getWallClockMs() >= command.getExpiresUnixMs()
            || graph.getTimeMs() - command.ownerTimeMs()
                >= command.expiryMs() + MAX_OWNER_TIME_LAG_MS;
    if (delivery.acknowledged || expired) {
      delivery.outcomeProposed =
          replica.propose(
                  RuleBook.encodeDelivery(
                      command, delivery.acknowledged ? Outcome.ACKNOWLEDGED : Outcome.EXPIRED))
              >= 0;
    } else if (loop.getNowNs() >= delivery.nextAttemptNs
        && replica.getProofNs() > loop.getNowNs() - MAX_PROOF_AGE_NS) {
      delivery.inFlight = true;
      sender
          .get()
          .send(rule.webhookUrl(), command, failure -> completeAttempt(command, delivery, failure));
    }
  }

  private void completeAttempt(Decision command, Delivery delivery, String failure) {
    if (!failure.isEmpty() && delivery.nextAttemptNs == 0) {
      loop.getLog()
          .logWarning(
              "rule "
                  + command.rule()
                  + ": the webhook did not acknowledge command "
                  + command.id()
                  + ", which is retried until it expires: "
                  + failure);
    }
    delivery.inFlight = false;
    delivery.acknowledged = failure.isEmpty();
    delivery.nextAttemptNs = loop.getNowNs() + RETRY_INTERVAL_NS;
    requestDispatch();
  }
}
