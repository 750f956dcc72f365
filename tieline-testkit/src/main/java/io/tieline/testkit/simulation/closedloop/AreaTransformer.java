package io.tieline.testkit.simulation.closedloop;

import io.tieline.api.ActorAddress;
import io.tieline.testkit.runtime.SimulatedWorld;
import io.tieline.testkit.simulation.closedloop.SwitchedMeter.Reaction;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Three meters behind one {@link Breaker}. Only the high demand of all three exceeds {@link
 * #SHED_ABOVE_W}, and it takes a low one to get below {@link #RESTORE_BELOW_W}.
 */
final class AreaTransformer {
  static final long HIGH_DEMAND_W = 1_000;
  static final long LOW_DEMAND_W = 100;
  static final long SHED_ABOVE_W = 2_900;
  static final long RESTORE_BELOW_W = 2_500;

  final ActorAddress view;
  final Breaker breaker;
  final List<SwitchedMeter> meters;

  /** 0 for meters that report with each request. */
  final int reportIntervalS;

  String site;
  String region;

  /** The shed lowers the first {@code switchedCount} meters. */
  AreaTransformer(
      SimulatedWorld world,
      String id,
      String site,
      String region,
      Reaction reaction,
      int switchedCount,
      int reportIntervalS) {
    view = new ActorAddress("transformer", id);
    breaker = new Breaker(world);
    this.site = site;
    this.region = region;
    this.reportIntervalS = reportIntervalS;
    meters =
        IntStream.range(0, 3)
            .mapToObj(index ->
                new SwitchedMeter(
                    id + "-" + index, index < switchedCount ? reaction : Reaction.NONE, 0))
            .toList();
  }

  /** Returns whether it stays overloaded after a shed. */
  boolean ignoresShed() {
    return meters.getFirst().reaction == Reaction.NONE;
  }
}
