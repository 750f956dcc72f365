package io.tieline.protocol.admin;

import io.tieline.protocol.cluster.MapCodec;
import io.tieline.protocol.cluster.MapVersions;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node says about itself.
 *
 * @param node the node's own configuration, which the map may contradict
 * @param featureLevel the highest feature level that the node's release supports
 * @param siteLoaded whether the node knows that {@code cluster init} has finished with its site
 * @param readinessProblem why the node is not ready; empty if it is
 * @param slow whether it has lost ownership for being slow, and should not get any yet
 * @param stalling whether its event loop has recently had no core for long enough to lose ownership
 * @param busyNs the time in which its event loop has had work
 * @param cpuNs the part of {@code busyNs} in which the loop had a core
 * @param confirmationWaits the sites whose partitions this process must not own yet
 */
public record NodeStatus(
    NodeInfo node,
    String application,
    String applicationVersion,
    long featureLevel,
    MapVersions mapVersions,
    boolean siteLoaded,
    String readinessProblem,
    boolean slow,
    boolean stalling,
    long busyNs,
    long cpuNs,
    List<ReplicaStatus> replicas,
    List<DeposedStatus> deposedHistories,
    List<ConfirmationWait> confirmationWaits,
    long maxHeapBytes) {
  public static NodeStatus read(WireReader input) {
    return new NodeStatus(
        MapCodec.readNode(input).withRack(input.readString()).withHost(input.readString()),
        input.readString(),
        input.readString(),
        input.readVarLong(),
        MapVersions.read(input),
        input.readBoolean(),
        input.readString(),
        input.readBoolean(),
        input.readBoolean(),
        input.readVarLong(),
        input.readVarLong(),
        input.readList(ReplicaStatus::read),
        input.readList(DeposedStatus::read),
        input.readList(ConfirmationWait::read),
        input.readVarLong());
  }

  public WireWriter write(WireWriter output) {
    return mapVersions
        .write(
            MapCodec.writeNode(output, node)
                .writeString(node.rack())
                .writeString(node.host())
                .writeString(application)
                .writeString(applicationVersion)
                .writeVarLong(featureLevel))
        .writeBoolean(siteLoaded)
        .writeString(readinessProblem)
        .writeBoolean(slow)
        .writeBoolean(stalling)
        .writeVarLong(busyNs)
        .writeVarLong(cpuNs)
        .writeList(replicas, (writer, replica) -> replica.write(writer))
        .writeList(deposedHistories, (writer, history) -> history.write(writer))
        .writeList(confirmationWaits, (writer, wait) -> wait.write(writer))
        .writeVarLong(maxHeapBytes);
  }

  /** Returns whether the node is ready, or only waits for the confirmation of its site. */
  public boolean acceptsReplicas() {
    return readinessProblem.isEmpty()
        || confirmationWaits.stream()
            .anyMatch(wait -> wait.describeWait().equals(readinessProblem));
  }

  /** Throws {@link IllegalArgumentException} unless this is the node and application expected. */
  public void checkIdentity(NodeInfo expected, String expectedApplication) {
    if (!node.name().equals(expected.name()) || !node.site().equals(expected.site())) {
      throw new IllegalArgumentException(
          "expected node "
              + expected.name()
              + " of site "
              + expected.site()
              + " at "
              + expected.endpoint()
              + ", but found "
              + node.name()
              + " of site "
              + node.site()
              + "; check advertised_address");
    }
    if (!application.equals(expectedApplication)) {
      throw new IllegalArgumentException(
          "node "
              + node.name()
              + " runs the application '"
              + application
              + "', not '"
              + expectedApplication
              + "'");
    }
  }

  /** Like {@link #findReplica}, but null for a replica from before the epoch of {@code site}. */
  public @Nullable ReplicaStatus findCurrentReplica(SiteMap site, int groupId) {
    ReplicaStatus replica = findReplica(groupId);
    return replica == null || replica.epoch() < site.epoch().number() ? null : replica;
  }

  public @Nullable ReplicaStatus findReplica(int groupId) {
    return replicas.stream()
        .filter(replica -> replica.groupId() == groupId)
        .findFirst()
        .orElse(null);
  }
}
