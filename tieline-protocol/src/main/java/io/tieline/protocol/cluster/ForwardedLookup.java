package io.tieline.protocol.cluster;

import io.tieline.protocol.cluster.Directory.LocationListener;
import io.tieline.protocol.runtime.Endpoint;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Receives the answers of a client's direct look-up, and has a node repeat it for the ids that are
 * {@link Directory#UNREACHABLE}. Only the connections of nodes can take a detour.
 */
final class ForwardedLookup implements LocationListener {
  /** Covers both rounds of the node's look-up. */
  private static final long CALL_TIMEOUT_NS = 2_000_000_000L;

  private final ControlClient control;
  private final Supplier<Endpoint> nodeEndpoint;
  private final int typeIndex;
  private final List<String> ids;
  private final LocationListener listener;
  private final List<Integer> unreachableIndexes = new ArrayList<>();
  private int answerCount;

  ForwardedLookup(
      ControlClient control,
      Supplier<Endpoint> nodeEndpoint,
      int typeIndex,
      List<String> ids,
      LocationListener listener) {
    this.control = control;
    this.nodeEndpoint = nodeEndpoint;
    this.typeIndex = typeIndex;
    this.ids = List.copyOf(ids);
    this.listener = listener;
  }

  @Override
  public void onLocation(int idIndex, long location) {
    if (location == Directory.UNREACHABLE) {
      unreachableIndexes.add(idIndex);
    } else {
      listener.onLocation(idIndex, location);
    }
    answerCount++;
    if (unreachableIndexes.size() == LookupCodec.MAX_ID_COUNT
        || (answerCount == ids.size() && !unreachableIndexes.isEmpty())) {
      forwardIds(List.copyOf(unreachableIndexes));
      unreachableIndexes.clear();
    }
  }

  private void forwardIds(List<Integer> idIndexes) {
    WireWriter query =
        new WireWriter()
            .writeVarLong(typeIndex)
            .writeList(idIndexes, (output, index) -> LookupCodec.writeId(output, ids.get(index)));
    control.call(
        nodeEndpoint.get(),
        LookupCodec.LOCATE_IN_CLUSTER_METHOD,
        query,
        CALL_TIMEOUT_NS,
        ControlCallback.of(
            reply -> idIndexes.forEach(index -> listener.onLocation(index, reply.readLong())),
            message ->
                idIndexes.forEach(index -> listener.onLocation(index, Directory.UNREACHABLE))));
  }
}
