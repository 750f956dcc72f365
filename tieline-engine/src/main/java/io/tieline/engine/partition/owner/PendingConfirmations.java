package io.tieline.engine.partition.owner;

import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * Holds each confirmation of a feed until a quorum has proven this owner's term after its arrival.
 *
 * <p>A confirmation states that certain events are acknowledged, but not by which owner. Only a
 * later proof shows that no successor had acknowledged any, so that this owner has them all.
 */
final class PendingConfirmations {
  /** Further confirmations are dropped, which only keeps a feed's proof older. */
  private static final int MAX_COUNT = 65_536;

  private record Confirmation(String key, long tokenTimeNs, long arrivalNs) {}

  private final EventLoop loop;
  private final Replica replica;
  private final Timer proofTimer;
  private final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

  PendingConfirmations(EventLoop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
    proofTimer = loop.createTimer(this::requestProof);
  }

  /** Takes over the confirmations of an owner in the same process and term. */
  void continueFrom(PendingConfirmations predecessor) {
    confirmations.addAll(predecessor.confirmations);
  }

  /** Adds a confirmation, and asks for a proof in the next round. */
  void addConfirmation(String key, long tokenTimeNs) {
    long nowNs = loop.getNowNs();
    if (confirmations.size() < MAX_COUNT) {
      confirmations.add(new Confirmation(key, tokenTimeNs, nowNs));
      long periodNs = replica.getRoundPeriodNs();
      proofTimer.scheduleBy((nowNs / periodNs + 1) * periodNs);
    }
  }

  private void requestProof() {
    if (!confirmations.isEmpty()) {
      replica.requestProof();
    }
  }

  /**
   * Removes the proven confirmations, and passes the key and token time of each to {@code
   * consumer}.
   */
  void drainProven(ObjLongConsumer<String> consumer) {
    while (!confirmations.isEmpty() && confirmations.element().arrivalNs() < replica.getProofNs()) {
      Confirmation confirmation = confirmations.remove();
      consumer.accept(confirmation.key(), confirmation.tokenTimeNs());
    }
  }

  /** Returns the keys of the waiting confirmations whose token time passes {@code timeFilter}. */
  Set<String> listKeys(LongPredicate timeFilter) {
    return confirmations.stream()
        .filter(confirmation -> timeFilter.test(confirmation.tokenTimeNs()))
        .map(Confirmation::key)
        .collect(Collectors.toSet());
  }

  void close() {
    proofTimer.cancel();
  }
}
