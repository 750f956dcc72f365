package io.tieline.engine.partition;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TokenRange;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a new owner accept the feed tokens of its predecessor. An HTTP gateway would otherwise lose
 * a whole round of its feed at each change of owner, and the partition's views have no proof until
 * every feed has confirmed.
 *
 * <p>The predecessor may be dead, so each follower regularly relates its clock to the owner's
 * tokens. A new owner also asks every voter, in case the last change of owner was too recent for
 * that. Other tokens are ignored.
 */
public final class FeedTokenExchange {
  private static final String METHOD = "partition.feed-tokens";
  private static final long CALL_TIMEOUT_NS = 1_000_000_000L;

  /** The drift of the clocks makes a token at the end of this interval 10 ms older. */
  private static final long REFRESH_INTERVAL_NS = 5_000_000_000L;

  /** {@code sleptNs} is this machine's total before the request. */
  private record LeaderRange(TokenRange range, long sleptNs) {}

  private final EventLoop loop;
  private final PartitionHost host;
  private final ControlClient control;
  private final Function<String, @Nullable Endpoint> endpoints;
  private final Timer refreshTimer;
  private final Map<Integer, TokenRange> formerRanges = new HashMap<>();
  private final Map<Integer, LeaderRange> leaderRanges = new HashMap<>();

  public FeedTokenExchange(
      EventLoop loop,
      PartitionHost host,
      ControlServer server,
      ControlClient control,
      Function<String, @Nullable Endpoint> endpoints) {
    this.loop = loop;
    this.host = host;
    this.control = control;
    this.endpoints = endpoints;
    refreshTimer = loop.createTimer(this::refreshLeaderRanges);
    refreshTimer.scheduleBy(loop.getNowNs() + REFRESH_INTERVAL_NS);
    server.register(
        METHOD,
        Role.NODE,
        (request, reply) -> {
          TokenRange range = findRange(request.readVarInt(), request.readBoolean());
          if (range == null) {
            reply.onFailure("this process has no such ownership of the partition");
          } else {
            reply.onSuccess(range.write(new WireWriter(), loop.getNowNs()));
          }
        });
  }

  private @Nullable TokenRange findRange(int partitionId, boolean present) {
    if (!present) {
      return formerRanges.get(partitionId);
    }
    PartitionOwner owner = host.findOwner(partitionId);
    return owner == null ? null : owner.getFeedTokenRange().extendBy(3 * REFRESH_INTERVAL_NS);
  }

  void recordFormerOwner(int partitionId, PartitionOwner owner) {
    formerRanges.put(partitionId, owner.getFeedTokenRange());
  }

  private void refreshLeaderRanges() {
    refreshTimer.scheduleBy(loop.getNowNs() + REFRESH_INTERVAL_NS);
    leaderRanges.keySet().retainAll(host.listPartitionIds());
    long sleptNs = getSleptNs();
    for (Replica replica : host.listReplicas()) {
      if (!replica.isLeader() && !replica.getLeaderName().isEmpty()) {
        int partitionId = replica.getGroupId();
        fetchRange(
            replica.getLeaderName(),
            partitionId,
            true,
            range -> leaderRanges.put(partitionId, new LeaderRange(range, sleptNs)));
      }
    }
  }

  /** Gives {@code owner} the last leader's range, and asks every voter, this node included. */
  void fetchFormerRanges(Replica replica, PartitionOwner owner) {
    LeaderRange leader = leaderRanges.remove(replica.getGroupId());
    // After a sleep that this node's clock has missed, the tokens would seem too recent.
    if (leader != null && leader.sleptNs() == getSleptNs()) {
      owner.addFeedTokenRange(leader.range());
    }
    for (String voter : replica.getVoters()) {
      fetchRange(voter, replica.getGroupId(), false, owner::addFeedTokenRange);
    }
  }

  private void fetchRange(
      String nodeName, int partitionId, boolean present, Consumer<TokenRange> callback) {
    Endpoint endpoint = endpoints.apply(nodeName);
    long requestNs = loop.getNowNs();
    if (endpoint != null) {
      control.call(
          endpoint,
          METHOD,
          new WireWriter().writeVarLong(partitionId).writeBoolean(present),
          CALL_TIMEOUT_NS,
          ControlCallback.of(
              reply -> callback.accept(TokenRange.read(reply, requestNs)), message -> {}));
    }
  }

  private long getSleptNs() {
    return loop.getSleepDetector().getSleptNs(loop.getNowNs(), loop.getWallClockMs());
  }
}
