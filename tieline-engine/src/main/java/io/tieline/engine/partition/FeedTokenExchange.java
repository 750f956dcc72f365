package io.tieline.engine.partition;

import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TokenRange;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a new owner accept the feed tokens of a predecessor that still runs. An HTTP gateway would
 * otherwise lose a whole round of its feed at each change of owner. Without an answer, those tokens
 * are ignored.
 */
public final class FeedTokenExchange {
  private static final String METHOD = "partition.feed-tokens";
  private static final long CALL_TIMEOUT_NS = 1_000_000_000L;

  private final EventLoop loop;
  private final ControlClient control;
  private final Function<String, @Nullable Endpoint> endpoints;
  private final Map<Integer, TokenRange> formerRanges = new HashMap<>();

  public FeedTokenExchange(
      EventLoop loop,
      ControlServer server,
      ControlClient control,
      Function<String, @Nullable Endpoint> endpoints) {
    this.loop = loop;
    this.control = control;
    this.endpoints = endpoints;
    server.register(
        METHOD,
        Role.NODE,
        (request, reply) -> {
          TokenRange range = formerRanges.get(request.readVarInt());
          if (range == null) {
            reply.onFailure("this process has not owned the partition");
          } else {
            reply.onSuccess(range.write(new WireWriter(), loop.getNowNs()));
          }
        });
  }

  void recordFormerOwner(int partitionId, PartitionOwner owner) {
    formerRanges.put(partitionId, owner.getFeedTokenRange());
  }

  /** Asks every voter, this node included, for the tokens of its last ownership. */
  void fetchFormerRanges(Replica replica, PartitionOwner owner) {
    long requestNs = loop.getNowNs();
    for (String voter : replica.getVoters()) {
      Endpoint endpoint = endpoints.apply(voter);
      if (endpoint != null) {
        control.call(
            endpoint,
            METHOD,
            new WireWriter().writeVarLong(replica.getGroupId()),
            CALL_TIMEOUT_NS,
            ControlCallback.of(
                reply -> owner.addFeedTokenRange(TokenRange.read(reply, requestNs)),
                message -> {}));
      }
    }
  }
}
