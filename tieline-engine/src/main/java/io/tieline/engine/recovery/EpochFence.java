package io.tieline.engine.recovery;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.admin.AdminMethods;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.RelayLayout;
import io.tieline.raft.storage.AtomicFile;
import io.tieline.runtime.EpochCheck;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.ServedSite;
import io.tieline.runtime.control.ControlCallback;
import io.tieline.runtime.control.ControlClient;
import io.tieline.runtime.disk.Disk;
import io.tieline.runtime.disk.StorageException;
import io.tieline.runtime.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node that was declared lost with its site, and keeps it from starting again. Its data
 * stay as they are.
 */
public final class EpochFence implements EpochCheck {
  private static final String FILE_NAME = "site-taken-over";
  private static final int FILE_VERSION = 1;
  private static final long REPORT_TIMEOUT_NS = 1_000_000_000;

  private final EventLoop loop;
  private final String siteName;
  private final NodeDirectory directory;
  private final AtomicFile marker;
  private Consumer<StorageException> stopHandler =
      failure -> {
        throw failure;
      };
  private @Nullable ServiceRecorder recorder;
  private boolean refused;

  /** Throws {@link StorageException} if the node has been stopped before. */
  public EpochFence(EventLoop loop, Disk disk, NodeDirectory directory) {
    this.loop = loop;
    this.directory = directory;
    siteName = directory.getSelf().site();
    marker = new AtomicFile(loop, disk, FILE_NAME, FILE_VERSION);
    if (disk.getBlockingOperations().listFiles().contains(FILE_NAME)) {
      throw createFailure();
    }
    directory.setMapFilter(this::admitMap);
    loop.setEpochCheck(this);
  }

  /** Sets what ends the process once this node learns that its site has been taken over. */
  public void setStopHandler(Consumer<StorageException> handler) {
    stopHandler = handler;
  }

  void setServiceRecorder(ServiceRecorder recorder) {
    this.recorder = recorder;
  }

  /** Returns whether the node may adopt {@code map}, and otherwise stops it. */
  private boolean admitMap(ClusterMap map) {
    if (!directory.isObsolete() && isObsoleteIn(map, siteName, getOwnEpoch())) {
      if (listServedSites().isEmpty()) {
        onOwnEpochRefused();
      } else {
        reportAndStop(Objects.requireNonNull(map.findSite(siteName)));
      }
    }
    return !directory.isObsolete();
  }

  /** The handshake of a new connection carries the served sites, and its refusal stops the node. */
  private void reportAndStop(SiteMap successor) {
    directory.markObsolete();
    ControlClient control = new ControlClient(loop);
    for (NodeInfo node : RelayLayout.selectNodes(successor, 0)) {
      control.call(
          node.endpoint(),
          AdminMethods.GET_STATUS,
          new WireWriter(0),
          REPORT_TIMEOUT_NS,
          ControlCallback.of(reply -> {}, message -> {}));
    }
    loop.createTimer(this::onOwnEpochRefused).scheduleBy(loop.getNowNs() + REPORT_TIMEOUT_NS);
  }

  @Override
  public List<ServedSite> listServedSites() {
    return recorder == null ? List.of() : recorder.listServedSites();
  }

  @Override
  public void onObsoletePeer(List<ServedSite> servedSites) {
    if (recorder != null) {
      servedSites.forEach(recorder::reportFormerService);
    }
  }

  @Override
  public long getOwnEpoch() {
    ClusterMap map = directory.getStoredMap();
    SiteMap site = map == null ? null : map.findSite(siteName);
    return site == null ? UNKNOWN_EPOCH : site.epoch().number();
  }

  @Override
  public boolean isObsolete(String site, long epoch) {
    ClusterMap map = directory.getStoredMap();
    return map != null && isObsoleteIn(map, site, epoch);
  }

  private static boolean isObsoleteIn(ClusterMap map, String siteName, long epoch) {
    SiteMap site = map.findSite(siteName);
    return site != null && epoch < site.epoch().minNodeEpoch();
  }

  @Override
  public void onOwnEpochRefused() {
    if (!refused) {
      refused = true;
      directory.markObsolete();
      marker.write(new WireWriter(0), () -> stopHandler.accept(createFailure()));
    }
  }

  private StorageException createFailure() {
    return new StorageException(
        "site "
            + siteName
            + " has been taken over, so this node's data are obsolete (see the file "
            + FILE_NAME
            + "). To use the machine again, move its data directory aside for 'tieline cluster salvage --data-directory', start it and run 'tieline cluster add-node'");
  }
}
