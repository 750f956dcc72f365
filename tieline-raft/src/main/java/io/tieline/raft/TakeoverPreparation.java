package io.tieline.raft;

import io.tieline.raft.Message.Header;
import org.jspecify.annotations.Nullable;

/** The target's part of a {@link LeadershipTransfer}: it replays while the leader still serves. */
final class TakeoverPreparation {
  /** How long after a request the target keeps applying entries. */
  private static final long DURATION_NS = 1_000_000_000L;

  private final RaftGroup group;
  private long endNs = Long.MIN_VALUE;
  private @Nullable PeerChannel requester;
  private long requesterIncarnation;

  TakeoverPreparation(RaftGroup group) {
    this.group = group;
  }

  boolean isActive() {
    return group.context.clock.getTimeNs() < endNs;
  }

  void onRequest(PeerChannel peer, Header header) {
    endNs = group.context.clock.getTimeNs() + DURATION_NS;
    requester = peer;
    requesterIncarnation = header.incarnation();
    group.requestCycle();
  }

  void answerIfReady() {
    if (requester != null && !group.applier.needsReplay()) {
      group.respond(requester, QuorumRound.NONE, new Message.TakeoverReady(requesterIncarnation));
      requester = null;
    }
  }
}
