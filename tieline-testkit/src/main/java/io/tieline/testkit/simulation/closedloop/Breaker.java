package io.tieline.testkit.simulation.closedloop;

import io.tieline.engine.rule.WebhookSender;
import io.tieline.engine.rule.book.Action;
import io.tieline.engine.rule.book.Decision;
import io.tieline.engine.rule.book.Delivery;
import io.tieline.testkit.runtime.SimulatedLoop;
import io.tieline.testkit.runtime.SimulatedWorld;
import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A receiver that follows docs/rules.md, behind a webhook that can be slow, fail or hang. */
final class Breaker {
  /** How the webhook treats an attempt. */
  enum Behavior {
    ANSWERS,
    /** It executes the command, and answers after more than a second. */
    ANSWERS_LATE,
    /** It executes the command, and never answers. */
    HANGS,
    REJECTS,
    REFUSES_CONNECTIONS
  }

  private static final long NS_PER_MS = 1_000_000;

  Behavior behavior = Behavior.ANSWERS;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Set<String> receivedIds = new HashSet<>();
  private long highestSequence;
  private boolean open;
  private long switchNs;

  Breaker(SimulatedWorld world) {
    this.world = world;
    random = world.getRandom().split();
  }

  boolean isOpen() {
    return open;
  }

  boolean isOpenSince(long timeNs) {
    return open && switchNs <= timeNs;
  }

  /** Returns whether an attempt of {@code command} was neither refused nor rejected. */
  boolean hasReceived(Decision command) {
    return receivedIds.contains(command.id());
  }

  /** Returns whether this attempt has executed {@code command}. */
  boolean handleAttempt(SimulatedLoop sender, Decision command, WebhookSender.Callback callback) {
    Delivery delivery =
        switch (behavior) {
          case ANSWERS, ANSWERS_LATE -> Delivery.CONFIRMED;
          case HANGS -> Delivery.NOT_CONFIRMED;
          case REJECTS -> Delivery.REJECTED;
          case REFUSES_CONNECTIONS -> Delivery.NOT_DELIVERED;
        };
    boolean executed =
        (delivery == Delivery.CONFIRMED || delivery == Delivery.NOT_CONFIRMED)
            && executeCommand(command);
    long delayMs =
        switch (behavior) {
          case HANGS -> command.expiryMs() + WebhookSender.LATE_ANSWER_MS;
          case ANSWERS_LATE -> random.nextLong(1_100, 2_500);
          default -> random.nextLong(50);
        };
    sender
        .createTimer(() ->
            callback.completeAttempt(
                delivery, delivery == Delivery.CONFIRMED ? "" : delivery.name(), 0))
        .scheduleBy(sender.getNowNs() + delayMs * NS_PER_MS);
    return executed;
  }

  private boolean executeCommand(Decision command) {
    if (!receivedIds.add(command.id()) || command.sequence() <= highestSequence) {
      return false;
    }
    highestSequence = command.sequence();
    if (open != (command.action() == Action.SHED)) {
      open = !open;
      switchNs = world.getTimeNs();
      world.writeLog("breaker", open ? "opens" : "closes");
    }
    return true;
  }
}
