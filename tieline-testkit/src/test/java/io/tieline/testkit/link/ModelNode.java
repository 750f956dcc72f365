package io.tieline.testkit.link;

import io.tieline.engine.relay.LinkService;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.link.OwnedTables;
import io.tieline.protocol.link.RowTable;
import io.tieline.runtime.Peer;
import io.tieline.runtime.Role;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One process with the production link service and modelled partitions. */
final class ModelNode implements OwnedTables {
  final SimulatedLoop loop;
  final LinkService links;
  final Map<Integer, ModelTable> tables = new LinkedHashMap<>();

  final Map<Integer, String> ownerHints = new LinkedHashMap<>();
  private final List<IntConsumer> listeners = new ArrayList<>();

  ModelNode(LinkTestCluster cluster, NodeInfo info) {
    loop = cluster.world.startProcess(info.name(), new Peer(info.name(), info.site(), Role.NODE));
    links = new LinkService(loop, info, new ModelDirectory(cluster, loop), this);
    links.start();
  }

  void setTable(int partitionId, @Nullable ModelTable table) {
    loop.execute(() -> {
      tables.compute(partitionId, (key, previous) -> table);
      listeners.forEach(listener -> listener.accept(partitionId));
    });
  }

  @Override
  public @Nullable RowTable findOwnedTable(int partitionId) {
    return tables.get(partitionId);
  }

  @Override
  public String getOwnerHint(int partitionId) {
    return ownerHints.getOrDefault(partitionId, "");
  }

  @Override
  public void addOwnershipListener(IntConsumer listener) {
    listeners.add(listener);
  }
}
