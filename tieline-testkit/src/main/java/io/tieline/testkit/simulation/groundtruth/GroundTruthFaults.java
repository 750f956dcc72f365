package io.tieline.testkit.simulation.groundtruth;

import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.cluster.SimulatedCluster;
import io.tieline.testkit.simulation.fault.SiteFaults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults that make acknowledged values differ from those at the meters. */
public final class GroundTruthFaults {
  private enum Kind {
    GATEWAY_STOP,
    GATEWAY_LAG,
    SLOW_GATEWAY,
    GATEWAY_RESEND,
    GATEWAY_TAKEOVER,
    FEED_RETIREMENT,
    DARK_METERS,
    LAST_GASPS,
    SPIKE,
    TWO_SPIKES,
    NO_DATA_VALUE,
    IDENTITY_FAULT,
    WRONG_NODE_CLOCK,
    QUORUM_LOSS,
    DEPOSED_OWNER,
    SITE_ROLLBACK,
    VIEW_MOVE
  }

  private static final long NS_PER_MS = 1_000_000;
  private static final long SLOW_INTERVAL_NS = 2_000 * NS_PER_MS;

  private static final long MAX_SPIKE_W = 100_000;

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final GroundTruthWorkload workload;
  private final SiteFaults siteFaults;
  private final long endNs;
  private int faultCount;

  /** Schedules faults of a few random kinds. Those of the cluster end within {@code phaseNs}. */
  public GroundTruthFaults(
      SimulatedCluster cluster,
      GroundTruthWorkload workload,
      SiteFaults siteFaults,
      long phaseNs,
      boolean rollsBackCommands) {
    this.cluster = cluster;
    this.workload = workload;
    this.siteFaults = siteFaults;
    world = cluster.getWorld();
    random = world.getRandom().split();
    endNs = world.getTimeNs() + phaseNs;
    List<Kind> allKinds = new ArrayList<>(List.of(Kind.values()));
    // Rollbacks and operator commands are combined only with rollsBackCommands.
    allKinds.removeAll(
        random.nextBoolean()
            ? List.of(Kind.SITE_ROLLBACK)
            : List.of(Kind.VIEW_MOVE, Kind.FEED_RETIREMENT));
    Collections.shuffle(allKinds, random);
    List<Kind> kinds =
        rollsBackCommands
            ? List.of(Kind.SITE_ROLLBACK, Kind.VIEW_MOVE, Kind.FEED_RETIREMENT)
            : allKinds.subList(0, random.nextInt(1, 7));
    for (int count = random.nextInt(2, 12); count > 0; count--) {
      Kind kind = pickElement(kinds);
      world.schedule(random.nextLong(phaseNs), () -> injectFault(kind));
    }
  }

  public int getFaultCount() {
    return faultCount;
  }

  private void injectFault(Kind kind) {
    long durationNs = (long) (300 * NS_PER_MS * Math.pow(80, Math.sqrt(random.nextDouble())));
    long clusterDurationNs = Math.min(durationNs, endNs - world.getTimeNs());
    Gateway gateway = pickElement(workload.getGateways());
    MeterDevice device = pickElement(workload.listDevices());
    String site = gateway.getSite();
    switch (kind) {
      case GATEWAY_STOP -> stopGateway(gateway, durationNs);
      case GATEWAY_LAG -> {
        if (!gateway.isInterrupted()) {
          long delayNs = random.nextLong(200, 12_000) * NS_PER_MS;
          logFault(kind + " of " + gateway + " by " + delayNs / NS_PER_MS + " ms", durationNs / 2);
          gateway.lagFor(delayNs, durationNs / 2);
        }
      }
      case SLOW_GATEWAY -> {
        for (long delayNs = 0; delayNs < durationNs; delayNs += SLOW_INTERVAL_NS) {
          world.schedule(
              delayNs,
              () -> stopGateway(gateway, SLOW_INTERVAL_NS * 3 / 4, Gateway.Recovery.REPLAY));
        }
      }
      case GATEWAY_RESEND -> {
        boolean backfill = gateway.isInterrupted() || random.nextBoolean();
        logFault(kind + " of " + gateway + (backfill ? " as backfill" : ""), durationNs);
        listDevices(gateway)
            .forEach(member -> member.resendReadings(world.getTimeNs() - durationNs, backfill));
      }
      case GATEWAY_TAKEOVER -> takeOverGateway(gateway, durationNs);
      case FEED_RETIREMENT -> {
        stopGateway(gateway, durationNs);
        world.schedule(random.nextLong(durationNs), () -> gateway.retireFeed(cluster));
      }
      case DARK_METERS, LAST_GASPS -> {
        List<MeterDevice> devices = workload.listDevices();
        int firstIndex = random.nextInt(devices.size());
        int count = random.nextInt(1, random.nextInt(4) == 0 ? devices.size() : 6);
        logFault(
            kind + " of " + count + " meters from " + devices.get(firstIndex).getTruth().getId(),
            durationNs);
        for (int index = firstIndex; index < firstIndex + count; index++) {
          devices.get(index % devices.size()).goDark(durationNs, kind == Kind.LAST_GASPS);
        }
      }
      case SPIKE -> {
        int choice = random.nextInt(3);
        logFault(
            kind + " of " + device.getTruth().getId() + ", then dark",
            choice == 0 ? durationNs : 0);
        device.reportSpike(
            random.nextLong(MAX_SPIKE_W / 5, MAX_SPIKE_W) * (random.nextInt(3) == 0 ? -1 : 1));
        if (choice == 0) {
          device.goDark(durationNs, false);
        } else if (choice == 1) {
          world.schedule(250 * NS_PER_MS, () -> stopGateway(device.getGateway(), durationNs));
        }
      }
      case TWO_SPIKES -> {
        MeterDevice other = pickElement(workload.listDevices());
        logFault(
            kind
                + " of "
                + device.getTruth().getId()
                + " and "
                + other.getTruth().getId()
                + ", both then dark",
            durationNs);
        device.reportSpike(MAX_SPIKE_W);
        device.goDark(durationNs, false);
        world.schedule(
            random.nextLong(6_000) * NS_PER_MS,
            () -> {
              other.reportSpike(MAX_SPIKE_W);
              other.goDark(durationNs, false);
            });
      }
      case NO_DATA_VALUE -> {
        logFault(kind + " of " + device.getTruth().getId(), durationNs);
        device.reportNoDataFor(durationNs);
      }
      case IDENTITY_FAULT -> {
        faultCount++;
        for (int count = random.nextInt(1, 3); count > 0; count--) {
          MeterDevice.IdentityFault fault =
              pickElement(List.of(MeterDevice.IdentityFault.values()));
          world.schedule(random.nextLong(durationNs), () -> device.scheduleIdentityFault(fault));
        }
      }
      case WRONG_NODE_CLOCK -> {
        long errorMs = random.nextLong(100_000, 250_000) * (random.nextBoolean() ? 1 : -1);
        if (workload.recordClockError(site, errorMs)) {
          siteFaults.setClockError(pickElement(cluster.listNodes(site)), errorMs);
        }
      }
      case QUORUM_LOSS -> siteFaults.isolateNodes(site, clusterDurationNs);
      case DEPOSED_OWNER -> siteFaults.deposeOwner(site, clusterDurationNs);
      case SITE_ROLLBACK -> {
        long imageNs = world.getTimeNs();
        siteFaults.rollBackSite(
            site, clusterDurationNs, () -> workload.recordRollback(site, imageNs));
      }
      case VIEW_MOVE -> {
        ViewTruth view = pickElement(workload.listAggregates());
        siteFaults.moveView(view.getSite(), view.getAddress());
      }
    }
  }

  /** Stops a gateway. Some time later its meters report through another one of the site. */
  private void takeOverGateway(Gateway gateway, long durationNs) {
    Gateway successor =
        pickElement(
            workload.getGateways().stream()
                .filter(other -> other.getSite().equals(gateway.getSite()))
                .toList());
    stopGateway(gateway, durationNs);
    world.schedule(
        random.nextLong(durationNs),
        () -> {
          world.writeLog("fault", successor + " takes the meters of " + gateway);
          listDevices(gateway).forEach(device -> device.setGateway(successor));
        });
  }

  private void stopGateway(Gateway gateway, long durationNs) {
    stopGateway(gateway, durationNs, pickElement(List.of(Gateway.Recovery.values())));
  }

  private void stopGateway(Gateway gateway, long durationNs, Gateway.Recovery recovery) {
    if (!gateway.isInterrupted()) {
      logFault(Kind.GATEWAY_STOP + " of " + gateway + " with " + recovery, durationNs);
      gateway.stopFor(durationNs, recovery);
    }
  }

  private List<MeterDevice> listDevices(Gateway gateway) {
    return workload.listDevices().stream()
        .filter(device -> device.getGateway() == gateway)
        .toList();
  }

  private void logFault(String description, long durationNs) {
    faultCount++;
    world.writeLog("fault", description + " for " + durationNs / NS_PER_MS + " ms");
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
