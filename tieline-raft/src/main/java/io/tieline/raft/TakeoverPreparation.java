package io.tieline.raft;

import io.tieline.raft.Message.Header;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The target's part of a {@link LeadershipTransfer}: it replays while the leader still serves. */
final class TakeoverPreparation {
  /** How long after a request the target keeps applying entries. */
  private static final long DURATION_NS = 1_000_000_000L;

  private final RaftGroup group;

  /** Connections between followers are rarely used, so one may have died unnoticed. */
  private final Set<String> reachableVoters = new HashSet<>();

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
    long nowNs = group.context.clock.getTimeNs();
    if (!isActive()) {
      reachableVoters.clear();
    }
    reachableVoters.addAll(List.of(group.context.nodeName, peer.getName()));
    for (String name : group.getVoters()) {
      if (!reachableVoters.contains(name)) {
        group.send(group.context.network.getChannel(name), new Message.Probe(nowNs, false));
      }
    }
    endNs = nowNs + DURATION_NS;
    requester = peer;
    group.applier.getStateMachine().prepareTakeover();
    requesterIncarnation = header.incarnation();
    group.requestCycle();
  }

  void onProbeResponse(PeerChannel peer) {
    if (isActive() && reachableVoters.add(peer.getName())) {
      group.requestCycle();
    }
  }

  void answerIfReady() {
    if (requester != null
        && JoinBarrier.isMajority(reachableVoters.size(), group.getVoters().size())
        && !group.applier.needsReplay()) {
      group.respond(requester, QuorumRound.NONE, new Message.TakeoverReady(requesterIncarnation));
      requester = null;
    }
  }
}
