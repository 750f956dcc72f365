package io.tieline.engine.catalog;

import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.MapCopy;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EpochCheck;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.StorageException;
import io.tieline.runtime.wire.WireWriter;
import java.util.function.Consumer;

/**
 * Stops a node that was declared lost with its site, and keeps it from starting again. Its data
 * stay as they are.
 */
final class EpochFence implements EpochCheck {
  private static final String FILE_NAME = "site-taken-over";
  private static final int FILE_VERSION = 1;

  private final String siteName;
  private final MapCopy copy;
  private final AtomicFile marker;
  private Consumer<StorageException> stopHandler =
      failure -> {
        throw failure;
      };
  private boolean stopping;

  /** Throws {@link StorageException} if the node has been stopped before. */
  EpochFence(EventLoop loop, Disk disk, String siteName, MapCopy copy) {
    this.siteName = siteName;
    this.copy = copy;
    marker = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    if (marker.read() != null) {
      throw createFailure();
    }
  }

  void setStopHandler(Consumer<StorageException> handler) {
    stopHandler = handler;
  }

  boolean isStopping() {
    return stopping;
  }

  /** Returns whether the node may adopt {@code map}, and otherwise stops it. */
  boolean admitMap(ClusterMap map) {
    if (isObsoleteIn(map, siteName, getOwnEpoch())) {
      onOwnEpochRefused();
    }
    return !stopping;
  }

  @Override
  public long getOwnEpoch() {
    ClusterMap map = copy.getMap();
    SiteMap site = map == null ? null : map.findSite(siteName);
    return site == null ? UNKNOWN_EPOCH : site.epoch().number();
  }

  @Override
  public boolean isObsolete(String site, long epoch) {
    ClusterMap map = copy.getMap();
    return map != null && isObsoleteIn(map, site, epoch);
  }

  private static boolean isObsoleteIn(ClusterMap map, String siteName, long epoch) {
    SiteMap site = map.findSite(siteName);
    return site != null && epoch < site.epoch().minNodeEpoch();
  }

  @Override
  public void onOwnEpochRefused() {
    if (!stopping) {
      stopping = true;
      marker.write(new WireWriter(0), () -> stopHandler.accept(createFailure()));
    }
  }

  private StorageException createFailure() {
    return new StorageException(
        "site "
            + siteName
            + " has been taken over, so this node's data are obsolete (see the file "
            + FILE_NAME
            + "). To use the machine again, start it with an empty data directory and run 'tieline cluster add-node'");
  }
}
