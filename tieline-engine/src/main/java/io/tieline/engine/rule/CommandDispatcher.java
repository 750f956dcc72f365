package io.tieline.engine.rule;

import io.tieline.engine.partition.state.ActorGraph;
import io.tieline.engine.rule.Decision.Outcome;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

  /** A receiver cannot suspend a rule for longer than this with one response. */
  private static final long MAX_RETRY_AFTER_MS = 60_000;

  private static final class Delivery {
    long sequence;
    long nextAttemptNs = Long.MIN_VALUE;

    /** The end of the delay that the receiver asked for, which also applies to the next command. */
    long retryAfterNs = Long.MIN_VALUE;

    String retryAfterUrl = "";
    boolean warned;
    boolean inFlight;
    boolean acknowledged;
    boolean outcomeProposed;
  }

  private final EventLoop loop;
  private final Replica replica;
  private final ActorGraph graph;
  private final RuleBook book;
  private final RuleContext context;
  private final Supplier<WebhookSender> sender;
  private final Timer timer;
  private Map<String, Delivery> deliveries = new HashMap<>();
  private boolean closed;

  /** {@code predecessor} sent the commands in this process until an activation. */
  CommandDispatcher(RuleContext context, RuleBook book, @Nullable CommandDispatcher predecessor) {
    if (predecessor != null) {
      deliveries = predecessor.deliveries;
    }
    this.context = context;
    this.book = book;
    loop = context.loop();
    replica = context.replica();
    graph = context.owner().getGraph();
    sender = context.sender();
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
    Map<String, Delivery> previous = deliveries;
    deliveries = new HashMap<>();
    for (RuleState state : book.getRules()) {
      if (!state.rule.armed() || state.isSuspended(context.getClusterId())) {
        continue;
      }
      sender.get().prepareWebhook(state.rule);
      Delivery delivery = previous.computeIfAbsent(state.rule.name(), name -> new Delivery());
      deliveries.put(state.rule.name(), delivery);
      Decision command = book.findPendingCommand(state);
      if (command != null) {
        dispatchCommand(state.rule, command, delivery);
        timer.scheduleBy(loop.getNowNs() + RETRY_INTERVAL_NS / 4);
      }
    }
  }

  private void dispatchCommand(Rule rule, Decision command, Delivery delivery) {
    if (!delivery.inFlight && delivery.sequence != command.sequence()) {
      delivery.sequence = command.sequence();
      delivery.nextAttemptNs = Long.MIN_VALUE;
      delivery.acknowledged = false;
      delivery.outcomeProposed = false;
      delivery.warned = false;
    }
    if (delivery.inFlight || delivery.outcomeProposed) {
      return;
    }
    // Owner time still advances if the wall clocks step back.
    boolean expired =
        replica.getMedianWallClockMs() >= command.getExpiresUnixMs()
            || graph.getTimeMs() - command.getValidityStartMs(graph)
                >= command.expiryMs() + MAX_OWNER_TIME_LAG_MS;
    if (delivery.acknowledged || expired) {
      delivery.outcomeProposed =
          replica.propose(
                  RuleEntries.encodeDelivery(
                      command, delivery.acknowledged ? Outcome.ACKNOWLEDGED : Outcome.EXPIRED))
              >= 0;
    } else if (loop.getNowNs() >= delivery.nextAttemptNs
        && (loop.getNowNs() >= delivery.retryAfterNs
            || !delivery.retryAfterUrl.equals(rule.webhookUrl()))
        && replica.getProofNs() > loop.getNowNs() - MAX_PROOF_AGE_NS) {
      delivery.inFlight = true;
      sender
          .get()
          .send(
              rule,
              command,
              (failure, retryAfterMs) -> {
                delivery.retryAfterUrl = rule.webhookUrl();
                delivery.retryAfterNs =
                    loop.getNowNs() + Math.clamp(retryAfterMs, 0, MAX_RETRY_AFTER_MS) * 1_000_000;
                completeAttempt(command, delivery, failure);
              });
    }
  }

  private void completeAttempt(Decision command, Delivery delivery, String failure) {
    if (!failure.isEmpty() && !delivery.warned) {
      delivery.warned = true;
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
