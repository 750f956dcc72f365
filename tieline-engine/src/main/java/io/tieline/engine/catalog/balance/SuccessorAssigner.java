package io.tieline.engine.catalog.balance;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.raft.Replica;
import io.tieline.raft.ReplicationHost;
import io.tieline.runtime.Role;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.control.ControlServer;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells each owner the {@link SuccessorPlanner}'s choices, in every round. They are only advice: an
 * owner without one chooses by itself, and no safety depends on them.
 */
final class SuccessorAssigner {
  /** Request: pairs of a partition id and a node name, to the end. Reply: empty. */
  private static final String METHOD = "group.set-successors";

  private static final long CALL_TIMEOUT_NS = 900_000_000;

  private final NodeDirectory directory;
  private final ControlClient control;
  private final ReplicationHost replication;
  private Map<Integer, String> successors = Map.of();

  SuccessorAssigner(
      NodeDirectory directory,
      ControlServer server,
      ControlClient control,
      ReplicationHost replication) {
    this.directory = directory;
    this.control = control;
    this.replication = replication;
    server.register(METHOD, Role.NODE, this::handleRequest);
  }

  void assignSuccessors(SiteMap site, SiteObserver observer) {
    successors = SuccessorPlanner.planSuccessors(site, observer, successors);
    Map<String, WireWriter> requestsByOwner = new TreeMap<>();
    successors.forEach((partitionId, successor) -> {
      SiteObserver.Owner owner = observer.findOwner(partitionId);
      if (owner != null) {
        requestsByOwner
            .computeIfAbsent(owner.nodeName(), _ -> new WireWriter())
            .writeVarLong(partitionId)
            .writeString(successor);
      }
    });
    requestsByOwner.forEach((owner, request) -> {
      Endpoint endpoint = directory.findEndpoint(owner);
      if (endpoint != null) {
        control.call(
            endpoint, METHOD, request, CALL_TIMEOUT_NS, ControlCallback.of(_ -> {}, _ -> {}));
      }
    });
  }

  private void handleRequest(WireReader request, ControlCallback reply) {
    while (request.hasRemaining()) {
      Replica replica = replication.findReplica(request.readVarInt());
      String successor = request.readString();
      if (replica != null && replica.isLeader()) {
        replica.setSuccessor(successor);
      }
    }
    reply.onSuccess(new WireWriter(0));
  }
}
