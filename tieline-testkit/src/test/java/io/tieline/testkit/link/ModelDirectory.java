package io.tieline.testkit.link;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.Directory;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.runtime.SimulatedLoop;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers look-ups from the model after a delay, and has no guess about owners. */
final class ModelDirectory implements Directory {
  private final LinkTestCluster cluster;
  private final SimulatedLoop loop;

  ModelDirectory(LinkTestCluster cluster, SimulatedLoop loop) {
    this.cluster = cluster;
    this.loop = loop;
  }

  @Override
  public ClusterMap getMap() {
    return cluster.getMap();
  }

  @Override
  public void addMapListener(Runnable listener) {
    cluster.mapListeners.add(() -> loop.execute(listener));
  }

  @Override
  public void locate(int typeIndex, List<String> ids, LocationListener listener) {
    String type = getMap().getSettings().schemas().get(typeIndex).name();
    Runnable answer =
        () -> {
          for (int index = 0; index < ids.size(); index++) {
            int partitionId = cluster.getActor(new ActorAddress(type, ids.get(index))).partitionId;
            listener.onLocation(
                index, partitionId < 0 ? UNKNOWN : Directory.createLocation(partitionId, 0));
          }
        };
    cluster.world.schedule(5 * LinkTestCluster.MS, () -> loop.execute(answer));
  }

  @Override
  public void listIds(
      int typeIndex, String afterId, int limit, Consumer<@Nullable List<String>> callback) {
    throw new UnsupportedOperationException("links do not list ids");
  }

  @Override
  public @Nullable NodeInfo findOwner(int partitionId) {
    return null;
  }

  @Override
  public void reportNotOwner(int partitionId, String nodeName, String ownerHint) {}
}
