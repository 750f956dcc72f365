package io.tieline.testkit.simulation.cluster;

import io.tieline.engine.salvage.ClusterSalvage;
import io.tieline.engine.salvage.DirectorySalvage;
import io.tieline.engine.salvage.SalvageOptions;
import io.tieline.engine.salvage.SalvageOutcome;
import io.tieline.engine.salvage.SalvageReport;
import io.tieline.engine.salvage.SalvageTarget;
import io.tieline.grid.GridApplication;
import io.tieline.protocol.admin.AdminClient;
import io.tieline.runtime.control.ControlClient;
import io.tieline.testkit.runtime.SimulatedDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs {@code cluster salvage} as an operator in {@code site}, and waits for its result. */
public record SimulatedSalvage(SimulatedCluster cluster, String site) {
  private static final long MAP_TIMEOUT_NS = 10_000_000_000L;

  /** Salvages the deposed histories of the running nodes. */
  public SalvageReport salvageHistories(SalvageOptions options) {
    ClusterSalvage salvage =
        new ClusterSalvage(cluster.createAdminClient(site), options, outcome -> {});
    return SalvageOutcome.sumReports(
        cluster.waitForResult(salvage.salvageHistories(cluster.getNewestMap(site))).outcomes());
  }

  /** Salvages the directory of a stopped node of the grid application. */
  public SalvageReport salvageDirectory(SimulatedDisk disk, SalvageOptions options) {
    return SalvageOutcome.sumReports(
        cluster.waitForResult(startDirectorySalvage(cluster.addClient(site), disk, options)));
  }

  /** Starts {@link #salvageDirectory} in the process {@code client}. */
  public CompletableFuture<List<SalvageOutcome>> startDirectorySalvage(
      SimulatedClient client, SimulatedDisk disk, SalvageOptions options) {
    cluster.waitUntil(
        "the operator has a map", MAP_TIMEOUT_NS, () -> client.getDirectory().getMap() != null);
    AdminClient admin =
        new AdminClient(
            client.getLoop(),
            new ControlClient(client.getLoop()),
            AdminClient.DEFAULT_RETRY_TIMEOUT_NS);
    SalvageTarget target = new SalvageTarget(admin, client.getDirectory(), new GridApplication());
    return new DirectorySalvage(
            target, disk.getFiles(), disk.getSegmentBytes(), options, outcome -> {})
        .salvageDirectory();
  }
}
