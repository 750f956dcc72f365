package io.tieline.testkit.bench.scenario;

import static java.util.stream.Collectors.toMap;

import io.tieline.api.ActorAddress;
import io.tieline.api.ViewDefinition;
import io.tieline.devtools.emulator.NetworkState.Conditions;
import io.tieline.devtools.local.LocalNetwork;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.testkit.bench.BenchOptions;
import io.tieline.testkit.bench.Harness;
import io.tieline.testkit.bench.Measurement;
import io.tieline.testkit.bench.RegionObservers;
import io.tieline.testkit.bench.Report;
import io.tieline.testkit.bench.SubscriberGroup;
import io.tieline.testkit.bench.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Splits the sites in half under load, and heals the cut at 10 Mbit/s per pair of sites. The heal
 * is complete when, in every site, each region and substation is proven to include all that was
 * acknowledged before the heal, and each region includes the markers sent before it.
 */
final class PartitionScenario implements Scenario {
  private static final double HEAL_MBIT_S = 10;
  private static final Duration HEALTHY_DURATION = Duration.ofSeconds(3);

  @Override
  public Report run(BenchOptions options) throws IOException, InterruptedException {
    Map<String, String> settings = options.requireLocal("partition").settings();
    List<String> sites = options.shape().listSites();
    if (sites.size() < 2) {
      throw new IllegalArgumentException("partition needs at least 2 sites");
    }
    List<String> side = sites.subList(0, sites.size() / 2);
    try (Harness harness = Harness.start(options)) {
      List<ViewDefinition> views = GridGraph.build(harness.getTopology(), settings).views();
      List<ActorAddress> areas = listAreas(views);
      List<SubscriberGroup> groups = sites.stream().map(harness::createSubscriberGroup).toList();
      groups.forEach(group -> group.addSubscriber(areas, subscription -> {}));
      LocalNetwork network = harness.getLocalCluster().getNetwork();
      RegionObservers observers = harness.getObservers();
      Window window = harness.openWindow();
      window.waitUntilElapsed(HEALTHY_DURATION);

      options
          .progress()
          .accept("cutting " + side + " off for " + options.duration().toSeconds() + " s");
      observers.setSitesConnected(false);
      Stopwatch cut = new Stopwatch();
      network.split(side, sites.subList(side.size(), sites.size()));
      double staleFlagMs = cut.measureUntil(observers::areAllRegionsStale);
      window.waitUntilElapsed(HEALTHY_DURATION.plus(options.duration()));

      limitBandwidth(network, HEAL_MBIT_S);
      long allBytesBeforeHeal = network.getCrossSiteBytes();
      long bytesBeforeHeal = network.getHealedPathBytes();
      Stopwatch heal = new Stopwatch();
      network.heal();
      double healMs =
          heal.measureUntil(() ->
              observers.hasSeenMarkers(heal.getStartNs())
                  && groups.stream().allMatch(group -> group.isCurrentSince(heal.getStartNs())));
      long healBytes = network.getHealedPathBytes() - bytesBeforeHeal;
      long allBytes = network.getCrossSiteBytes() - allBytesBeforeHeal;
      observers.setSitesConnected(true);
      Thread.sleep(HEALTHY_DURATION);
      Measurement measurement = window.close(Harness.MARKER_TIMEOUT);

      limitBandwidth(network, 0);
      return harness
          .finish(measurement)
          .putNumber("stale_flag_max_ms", staleFlagMs)
          .putNumber("heal_ms", healMs)
          .putNumber("heal_bytes", healBytes)
          .putNumber("heal_all_sites_bytes", allBytes)
          .putNumber("resynced_link_count", countLinksAcrossCut(views, side))
          .addErrors(Stopwatch.describeTimeout(staleFlagMs, "the regions did not all turn stale"))
          .addErrors(Stopwatch.describeTimeout(healMs, "the copies did not all recover"));
    }
  }

  /** Returns every view above the transformers. */
  static List<ActorAddress> listAreas(List<ViewDefinition> views) {
    return views.stream()
        .map(ViewDefinition::address)
        .filter(address -> !address.type().equals(GridTypes.TRANSFORMER))
        .toList();
  }

  private static void limitBandwidth(LocalNetwork network, double mbitS)
      throws IOException, InterruptedException {
    network.changeConditions(
        conditions -> new Conditions(conditions.roundTripMs(), conditions.lossPercent(), mbitS));
  }

  private static long countLinksAcrossCut(List<ViewDefinition> views, List<String> side) {
    Map<ActorAddress, Boolean> onSide =
        views.stream().collect(toMap(ViewDefinition::address, view -> side.contains(view.site())));
    return views.stream()
        .mapToLong(view ->
            view.inputs().stream()
                .filter(input -> onSide.getOrDefault(input, false) != side.contains(view.site()))
                .count())
        .sum();
  }
}
