package io.tieline.testkit.simulation.oracle;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.runtime.disk.FileOperations;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.cluster.SimulatedNode;
import io.tieline.testkit.simulation.cluster.SimulatedSalvage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Checks that the disks of a site that lost power restore every reading that it acknowledged. */
public final class SalvageChecker {
  private static final String MAP_FILE_NAME = "cluster-map";

  private final SimulatedCluster cluster;
  private final List<MeterHistory> meters;
  private final List<SimulatedNode> formerNodes;

  /** By index in {@link #meters}. */
  private final List<BitSet> acknowledgedNumbers = new ArrayList<>();

  /** Create it at the moment at which {@code formerNodes} stop. */
  public SalvageChecker(
      SimulatedCluster cluster, List<MeterHistory> meters, List<SimulatedNode> formerNodes) {
    this.cluster = cluster;
    this.meters = meters;
    this.formerNodes = formerNodes;
    for (MeterHistory meter : meters) {
      acknowledgedNumbers.add(new BitSet());
      meter
          .listDurableNumbers(cluster.getWorld().getTimeNs())
          .forEach(acknowledgedNumbers.getLast()::set);
    }
  }

  /** Call it after the takeover and the last fault, and before any gateway replays its readings. */
  public void salvageAndCheck(String operatorSite) {
    long nowNs = cluster.getWorld().getTimeNs();
    for (int index = 0; index < meters.size(); index++) {
      MeterHistory meter = meters.get(index);
      meter.listDurableNumbers(nowNs).forEach(acknowledgedNumbers.get(index)::clear);
      meter.listUnacknowledgedAt(nowNs).forEach(meter::markAsRepeated);
    }
    SimulatedSalvage salvage = new SimulatedSalvage(cluster, operatorSite);
    for (SimulatedNode node : formerNodes) {
      // A node that was still being added has no map, and therefore no replica.
      if (node.getDisk().getFiles().getFileLength(MAP_FILE_NAME) < 0) {
        continue;
      }
      boolean hasCorruptMap = NodeDirectory.readStoredMap(node.getDisk().getFiles()) == null;
      if (hasCorruptMap) {
        copyMapFile(operatorSite, node);
      }
      SalvageReport report = salvage.salvageDirectory(node.getDisk(), SalvageOptions.DEFAULT);
      if (hasCorruptMap) {
        node.getDisk().getFiles().deleteFile(MAP_FILE_NAME);
      }
      cluster.getWorld().writeLog("fault", "salvaged " + node + ": " + report);
      if (!report.rejectedCounts().isEmpty()) {
        throw new Violation("SALVAGE_REJECTED", "the directory of " + node + " gave " + report);
      }
    }
    ReadBackChecker.readMeters(
        cluster,
        meters.stream().map(MeterHistory::getId).toList(),
        (index, page) -> {
          BitSet missingNumbers = acknowledgedNumbers.get(index);
          page.readings()
              .forEach(reading -> missingNumbers.clear(meters.get(index).findNumber(reading)));
          if (!missingNumbers.isEmpty()) {
            throw new Violation(
                "NOT_SALVAGED",
                meters.get(index).getId() + " lacks the acknowledged readings " + missingNumbers);
          }
        });
  }

  /** Follows the advice with which a salvage refuses a directory whose map is corrupt. */
  private void copyMapFile(String site, SimulatedNode target) {
    byte[] content =
        cluster.listNodes(site).stream()
            .map(node -> node.getDisk().getFiles())
            .filter(files -> NodeDirectory.readStoredMap(files) != null)
            .map(files -> Objects.requireNonNull(files.readFile(MAP_FILE_NAME)))
            .findFirst()
            .orElseThrow();
    FileOperations files = target.getDisk().getFiles();
    files.deleteFile(MAP_FILE_NAME);
    files.writeFile(MAP_FILE_NAME, 0, content, 0, content.length);
  }
}
