package io.tieline.testkit.verification.client;

import io.tieline.testkit.verification.history.Recorder;
import io.tieline.testkit.verification.history.Workload;
import io.tieline.testkit.verification.history.Workload.GatewayKind;
import io.tieline.testkit.verification.history.Workload.Meter;
import java.util.ArrayList;
import java.util.List;

/**
 * Produces the readings of one site's meters of one {@link GatewayKind} on schedule. During an
 * outage it keeps them, and sends them as backfill afterwards.
 */
abstract class Gateway {
  record Reading(Meter meter, int sequence) {}

  final Recorder recorder;
  final String site;
  final String name;
  final boolean isFeed;
  final List<Meter> meters;
  volatile boolean offline;
  volatile boolean producing = true;

  private final List<Reading> backlog = new ArrayList<>();
  private int nextTick;

  Gateway(Recorder recorder, String site, GatewayKind kind) {
    this.recorder = recorder;
    this.site = site;
    name = kind.formatName(site);
    isFeed = kind.isFeed();
    meters =
        recorder.getWorkload().getMeters().stream()
            .filter(meter -> meter.site().equals(site) && meter.gateway() == kind)
            .toList();
  }

  /** Runs once per {@link Workload#TICK_MS}. */
  final void runTick() throws InterruptedException {
    List<Reading> current = new ArrayList<>();
    if (producing && nextTick < recorder.getMaxTickCount()) {
      for (Meter meter : meters) {
        int period = meter.getTicksPerReading();
        if (nextTick % period == meter.index() % period) {
          current.add(new Reading(meter, nextTick / period + 1));
        }
      }
    }
    nextTick++;
    if (offline) {
      backlog.addAll(current);
    } else {
      sendReadings(nextTick, current, List.copyOf(backlog));
      backlog.clear();
    }
  }

  void setOffline(boolean newOffline) {
    offline = newOffline;
  }

  /** Sends the readings, and resends each until it is acknowledged. */
  abstract void sendReadings(int tick, List<Reading> current, List<Reading> backfill)
      throws InterruptedException;
}
