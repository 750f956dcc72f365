package io.tieline.testkit.upgrade;

import static io.tieline.testkit.upgrade.BlockingClient.SECOND_NS;
import static java.util.Objects.requireNonNull;

import io.tieline.engine.standby.operation.Backup;
import io.tieline.protocol.cluster.NodeInfo;
import io.tieline.testkit.runtime.SimulatedDisk;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The directories that an earlier release wrote: one for each node, and optionally a backup. */
final class ReleaseArchive implements Backup.Storage {
  private final Map<String, Map<String, byte[]>> images = new TreeMap<>();

  ReleaseArchive(InputStream input) throws IOException {
    try (ZipInputStream archive = new ZipInputStream(input)) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        String[] path = entry.getName().split("/", 2);
        images
            .computeIfAbsent(path[0], name -> new TreeMap<>())
            .put(path[1], archive.readAllBytes());
      }
    }
  }

  /**
   * Adds three nodes to each of {@code sites}, and starts them on their directories and addresses.
   */
  void startNodes(SimulatedCluster cluster, String... sites) {
    for (String site : sites) {
      cluster.addNodes(site, 3);
    }
    cluster.listNodes().forEach(SimulatedNode::kill);
    SimulatedNode first = cluster.listNodes().getFirst();
    first
        .getDisk()
        .restoreImage(
            Map.of(
                "cluster-map",
                requireNonNull(requireNonNull(images.get(first.getName())).get("cluster-map"))));
    first.start();
    cluster.waitUntil(
        "a node has read the addresses in its map",
        SECOND_NS,
        () -> first.getNode().getDirectory().getMap() != null);
    first.kill();
    for (NodeInfo info : cluster.getNewestMap(sites[0]).listNodes()) {
      SimulatedNode node = cluster.getNode(info.name());
      cluster.getWorld().addAlias(info.endpoint(), info.name());
      node.setInfo(info);
      node.getDisk().restoreImage(requireNonNull(images.get(info.name())));
      node.start();
    }
  }

  /** Returns a disk with the directory of {@code nodeName}, as that release left it. */
  SimulatedDisk createDisk(SimulatedWorld world, String nodeName) {
    SimulatedDisk disk = new SimulatedDisk(world);
    disk.restoreImage(requireNonNull(images.get(nodeName)));
    return disk;
  }

  @Override
  public byte[] readFile(String name) {
    return requireNonNull(requireNonNull(images.get("backup")).get(name), name);
  }

  @Override
  public byte[] readChunk(String name, int offset, int length) {
    return Arrays.copyOfRange(readFile(name), offset, offset + length);
  }

  @Override
  public void writeChunk(String name, int offset, byte[] bytes, boolean last) {
    throw new UnsupportedOperationException("the archive is read-only");
  }
}
