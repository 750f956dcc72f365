package io.tieline.engine.topology.commit;

import io.tieline.engine.partition.PartitionHost;
import io.tieline.engine.partition.change.ChangeSchedule.Transfer;
import io.tieline.engine.partition.change.ChangeStatus;
import io.tieline.engine.partition.change.ChangeStatus.Phase;
import io.tieline.engine.partition.owner.ClockReading;
import io.tieline.engine.partition.owner.PartitionOwner;
import io.tieline.engine.partition.owner.TransitAge;
import io.tieline.engine.partition.replica.PartitionState;
import io.tieline.engine.topology.client.PartitionClient;
import io.tieline.protocol.link.ClockDrift;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives the new owner of moving sources their feed proofs, so that a quick move leaves their views
 * fresh. The coordinator requests the export and a token of the new owner together. It adds the
 * token's round trip to the exported ages, which then hold for the time of the token.
 *
 * <p>The same two replies relate the owner times of both partitions.
 */
public final class ProofTransfer {
  /** Request: a partition id, the change. Reply: a feed token, a clock reading. */
  private static final String TOKEN_METHOD = "topology.token";

  /** Request: a partition id, the change, the origin's id, the token, the ages. */
  private static final String AGES_METHOD = "topology.feed-ages";

  private static final long NS_PER_MS = 1_000_000;
  private static final long WALL_CLOCK_TOLERANCE_MS = 50;

  private record Token(long value, @Nullable ClockReading clocks, long roundTripNs) {}

  private final EventLoop loop;
  private final long startNs;

  private final PartitionClient partitions;
  private final ChangeStatus change;
  private final Transfer transfer;
  private final CompletableFuture<Token> token;

  /** Call this before the export is requested. */
  ProofTransfer(
      EventLoop loop, PartitionClient partitions, ChangeStatus change, Transfer transfer) {
    this.partitions = partitions;
    this.change = change;
    this.transfer = transfer;
    this.loop = loop;
    startNs = loop.getNowNs();
    token =
        partitions.callOwnerOnce(
            transfer.destinationId(),
            TOKEN_METHOD,
            change.write(new WireWriter()),
            reply ->
                new Token(
                    reply.hasRemaining() ? reply.readLong() : 0,
                    reply.hasRemaining() ? ClockReading.read(reply) : null,
                    ClockDrift.getUpperBound(loop.getNowNs() - startNs)));
  }

  /**
   * Reads the end of an export's reply, and returns the new owner's time to which the ages of its
   * states refer; empty if that owner expects no import.
   *
   * <p>Each clock was read during its round trip. The wall clocks give the time between the two
   * readings if they agree with that. Otherwise both directions count as equally slow.
   */
  CompletableFuture<OptionalLong> convertExportTime(WireReader reply) {
    ClockReading origin = ClockReading.read(reply);
    long stateAgeMs = origin.ownerTimeMs() - reply.readVarLong();
    long waitedMs = reply.readVarLong() / NS_PER_MS;
    long maxLeadMs = (loop.getNowNs() - startNs) / NS_PER_MS;
    return token.thenApply(received -> {
      ClockReading destination = received.clocks();
      if (destination == null) {
        return OptionalLong.empty();
      }
      long minLeadMs = waitedMs - received.roundTripNs() / NS_PER_MS;
      long leadMs = origin.wallClockMs() - destination.wallClockMs();
      if (leadMs < minLeadMs - WALL_CLOCK_TOLERANCE_MS
          || leadMs > maxLeadMs + WALL_CLOCK_TOLERANCE_MS) {
        leadMs = (minLeadMs + maxLeadMs) / 2;
      }
      leadMs = Math.max(minLeadMs, Math.min(leadMs, maxLeadMs));
      return OptionalLong.of(destination.ownerTimeMs() + leadMs - stateAgeMs);
    });
  }

  CompletableFuture<Boolean> sendAges(List<TransitAge> ages) {
    return token.thenCompose(received ->
        partitions.callOwnerOnce(
            transfer.destinationId(),
            AGES_METHOD,
            change
                .write(new WireWriter())
                .writeVarLong(transfer.originId())
                .writeLong(received.value())
                .writeList(
                    ages,
                    (output, age) ->
                        TransitAge.write(output, age.addDelay(received.roundTripNs()))),
            reply -> true));
  }

  public static void registerMethods(ControlServer server, PartitionHost host) {
    registerMethod(
        server,
        host,
        TOKEN_METHOD,
        (owner, request) ->
            owner.readClocks().write(new WireWriter().writeLong(owner.createFeedToken(""))));
    registerMethod(
        server,
        host,
        AGES_METHOD,
        (owner, request) -> {
          owner.importTransitAges(
              request.readVarInt(), request.readLong(), request.readList(TransitAge::read));
          return new WireWriter(0);
        });
  }

  /** Once the partition has all imports of the request's change, the reply is empty. */
  private static void registerMethod(
      ControlServer server,
      PartitionHost host,
      String method,
      BiFunction<PartitionOwner, WireReader, WireWriter> handler) {
    server.register(
        method,
        Role.ADMIN,
        (request, reply) -> {
          int partitionId = request.readVarInt();
          PartitionState state = host.findOwnedState(partitionId);
          PartitionOwner owner = host.findOwner(partitionId);
          if (state == null || owner == null) {
            reply.onFailure("this node does not own partition " + partitionId);
            return;
          }
          ChangeStatus status = state.getChange().getStatus();
          boolean importing =
              status.isSameChange(ChangeStatus.read(request))
                  && status.phase() != Phase.LOCKED
                  && status.phase().isBefore(Phase.SEALED);
          reply.onSuccess(importing ? handler.apply(owner, request) : new WireWriter(0));
        });
  }
}
