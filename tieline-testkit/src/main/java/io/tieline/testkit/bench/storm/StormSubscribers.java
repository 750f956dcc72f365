package io.tieline.testkit.bench.storm;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.grid.topology.Transformer;
import io.tieline.protocol.link.Freshness;
import io.tieline.protocol.link.LinkClient;
import io.tieline.protocol.link.StaleReason;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import io.tieline.runtime.Timer;
import io.tieline.testkit.bench.ClientThread;
import io.tieline.testkit.bench.storm.StormOptions.Variant;
import io.tieline.testkit.bench.storm.Timeline.Series;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Subscribers of one site that share a thread. Each has its own connections and 20 links: two
 * regions, a site's view of a region, four substations, twelve transformers and a meter.
 */
final class StormSubscribers implements AutoCloseable {
  private static final int REGION_LINK_COUNT = 2;
  private static final int SUBSTATION_LINK_COUNT = 4;
  private static final int TRANSFORMER_LINK_COUNT = 12;
  private static final long READ_INTERVAL_NS = 20_000_000;

  /** Links to views other than regions are read in one of this many intervals. */
  private static final int OTHER_READ_STRIDE = 10;

  /** A region with more than this share of its meters behind lost feeds must read stale. */
  private static final double MAX_LOST_SHARE = 0.1;

  /** The time that a view has to show the loss of a feed, or its return. */
  private static final int FLAG_DELAY_MS = 2_000;

  private final ClientThread thread;
  private final MeterModel model;
  private final Timeline timeline;
  private final ErrorLog errors;
  private final Map<String, Region> regions = new LinkedHashMap<>();
  private final List<RegionLink> regionLinks = new ArrayList<>();
  private final List<ViewSubscription> otherLinks = new ArrayList<>();
  private final Set<Integer> unseenRestoredMeters = new HashSet<>();
  private final LagHistograms lags = new LagHistograms();
  private final StaleReads staleReads = new StaleReads();
  private final Timer readTimer;
  private int readRound;
  private long nextReadMs;

  private record Region(String id, String label, long meterCount, boolean losesFeeds) {}

  private final class RegionLink {
    private final Region region;
    private final MarkerCursor cursor;
    private final ViewSubscription subscription;
    private long lastUsableMs;

    RegionLink(LinkClient client, Region region) {
      this.region = region;
      cursor = new MarkerCursor(model, region.id());
      subscription =
          client.subscribe(new ActorAddress(GridTypes.REGION, region.id()), this::recordUpdate);
    }

    private void recordUpdate(ViewSubscription updated) {
      ViewSnapshot view = updated.getSnapshot();
      // Only this reason permits a row that lacks a meter, which may be a marker meter.
      if (view == null || readFreshness(updated).reason() == StaleReason.TOPOLOGY_CHANGING) {
        return;
      }
      long nowMs = model.clock.getNowMs();
      cursor.advance(
          view.getField("min_voltage_mv"),
          nowMs,
          (meter, dueMs) -> recordLag(meter, nowMs, nowMs - dueMs));
      if (view.getField("meter_count") != region.meterCount() && !ViewChecker.isStale(view)) {
        errors.addError(
            "a region that was not stale had a wrong meter_count",
            () ->
                region.label()
                    + " had "
                    + view.getField("meter_count")
                    + " at "
                    + nowMs
                    + " ms, expected "
                    + region.meterCount());
      }
    }

    private void recordLag(int meter, long seenMs, long lagMs) {
      lags.recordLag(region.label(), seenMs, lagMs);
      timeline.recordValue(Series.LAG_MS, seenMs, Timeline.addLabel(lagMs, meter));
    }
  }

  StormSubscribers(ClientThread thread, MeterModel model, Timeline timeline, ErrorLog errors) {
    this.thread = thread;
    this.model = model;
    this.timeline = timeline;
    this.errors = errors;
    model.plan.topology.transformers().stream()
        .collect(
            Collectors.groupingBy(
                Transformer::regionId,
                TreeMap::new,
                Collectors.summingLong(member -> member.meterIds().size())))
        .forEach((id, meterCount) ->
            regions.put(
                id,
                new Region(
                    id,
                    "region/" + id + " in " + thread.getSite(),
                    meterCount,
                    model.plan.computeLostShare(id) > MAX_LOST_SHARE)));
    readTimer = thread.callWithMap(() -> thread.getLoop().createTimer(this::readLinks));
    thread.getLoop().execute(this::readLinks);
  }

  /** Adds the subscriber {@code index} of this site. */
  void addSubscriber(int index) {
    thread
        .getLoop()
        .execute(() -> {
          LinkClient client = thread.createLinkClient();
          List<Region> choices = List.copyOf(regions.values());
          for (int link = 0; link < Math.min(REGION_LINK_COUNT, choices.size()); link++) {
            regionLinks.add(
                new RegionLink(
                    client, choices.get((REGION_LINK_COUNT * index + link) % choices.size())));
          }
          for (ActorAddress address :
              drawAddresses(
                  new SplittableRandom(
                      Objects.hash(model.plan.shape.seed(), index + thread.getSite())))) {
            otherLinks.add(client.subscribe(address, _ -> {}));
          }
        });
  }

  private List<ActorAddress> drawAddresses(RandomGenerator random) {
    StormPlan plan = model.plan;
    IntSupplier transformers = () -> random.nextInt(plan.getTransformerCount());
    String regionId = plan.getTransformer(transformers.getAsInt()).regionId();
    List<ActorAddress> addresses = new ArrayList<>();
    addresses.add(
        random.nextBoolean()
            ? GridGraph.createLocalRegionAddress(regionId, thread.getSite())
            : GridGraph.createGlobalRegionAddress(regionId, thread.getSite()));
    addresses.add(
        new ActorAddress(
            GridTypes.METER, plan.getMeterId(random.nextInt(plan.shape.meterCount()))));
    for (int link = 0; link < SUBSTATION_LINK_COUNT; link++) {
      addresses.add(
          new ActorAddress(
              GridTypes.SUBSTATION, plan.getTransformer(transformers.getAsInt()).substationId()));
    }
    for (int link = 0; link < TRANSFORMER_LINK_COUNT; link++) {
      addresses.add(plan.getAddress(transformers.getAsInt()));
    }
    return addresses;
  }

  /**
   * Adds a subscriber that awaits each restored marker meter's first reading at its transformer.
   */
  void addRestorationSubscriber() {
    thread
        .getLoop()
        .execute(() -> {
          LinkClient client = thread.createLinkClient();
          model.plan.markersByRegion.values().stream()
              .flatMap(List::stream)
              .filter(meter -> model.isDark(meter, 0))
              .forEach(meter -> {
                unseenRestoredMeters.add(meter);
                client.subscribe(
                    model.plan.getAddress(model.plan.findTransformer(meter)),
                    updated -> recordRestoration(meter, updated.getSnapshot()));
              });
        });
  }

  private void recordRestoration(int meter, @Nullable ViewSnapshot view) {
    int cycle = model.getRestorationCycle(meter);
    long voltageMv = view == null ? 0 : view.getField("min_voltage_mv");
    if (voltageMv >= model.getMarkerVoltageMv(meter, cycle)
        && voltageMv < MeterModel.MIN_ORDINARY_VOLTAGE_MV
        && unseenRestoredMeters.remove(meter)) {
      long nowMs = model.clock.getNowMs();
      timeline.recordValue(
          Series.RESTORATION_LAG_MS,
          nowMs,
          Timeline.addLabel(nowMs - model.getTimeMs(meter, cycle), meter));
    }
  }

  private void readLinks() {
    long nowMs = model.clock.getNowMs();
    long lossEndMs = model.plan.schedule.getBacklogStartMs();
    boolean expectsLoss =
        model.plan.options.variant() == Variant.LOST_GATEWAYS
            && nowMs >= 0
            && nowMs < lossEndMs + FLAG_DELAY_MS;
    long readCount = regionLinks.size();
    long unflaggedLagMs = 0;
    for (RegionLink link : regionLinks) {
      StaleReason reason = readFreshness(link.subscription).reason();
      if (reason == null && !link.cursor.isFinished()) {
        unflaggedLagMs = Math.max(unflaggedLagMs, nowMs - link.cursor.getNextDueMs());
      }
      if (reason == null
          && link.region.losesFeeds()
          && nowMs >= FLAG_DELAY_MS
          && nowMs < lossEndMs) {
        errors.addError(
            "a region behind lost gateways was not stale",
            () -> link.region.label() + " at " + nowMs + " ms");
      }
      if (recordStaleRead(GridTypes.REGION, reason, expectsLoss, nowMs)) {
        timeline.recordValue(
            Series.STALE_DURATION_MS, nowMs, nowMs - Math.max(0, link.lastUsableMs));
      } else {
        link.lastUsableMs = nowMs;
      }
    }
    for (int index = readRound++ % OTHER_READ_STRIDE;
        index < otherLinks.size();
        index += OTHER_READ_STRIDE) {
      readCount++;
      recordStaleRead(
          otherLinks.get(index).getAddress().type(),
          readFreshness(otherLinks.get(index)).reason(),
          expectsLoss,
          nowMs);
    }
    timeline.recordValue(Series.READS, nowMs, readCount);
    timeline.recordValue(Series.UNFLAGGED_LAG_MS, nowMs, unflaggedLagMs);
    timeline.recordValue(Series.GENERATOR_DELAY_MS, nowMs, nowMs - nextReadMs);
    nextReadMs = nowMs + READ_INTERVAL_NS / 1_000_000;
    readTimer.scheduleBy(thread.getLoop().getNowNs() + READ_INTERVAL_NS);
  }

  /** Returns whether a read with {@code reason} counts as stale. */
  private boolean recordStaleRead(
      String viewType, @Nullable StaleReason reason, boolean expectsLoss, long nowMs) {
    if (reason == null || (expectsLoss && reason == StaleReason.FEED_BEHIND)) {
      return false;
    }
    timeline.recordValue(
        viewType.equals(GridTypes.REGION) ? Series.STALE_REGION_READS : Series.STALE_OTHER_READS,
        nowMs,
        1);
    long loadMs = nowMs - model.clock.getLoadStartMs();
    timeline.recordValue(Series.NOT_CURRENT_MS, nowMs, loadMs);
    if (viewType.equals(GridTypes.REGION) && loadMs >= 0 && loadMs / 1_000 < Long.SIZE - 1) {
      timeline.recordValue(Series.STALE_REGION_SECONDS, nowMs, 1L << (loadMs / 1_000));
    }
    staleReads.recordRead(viewType, reason, nowMs);
    return true;
  }

  private Freshness readFreshness(ViewSubscription subscription) {
    ViewSnapshot view = subscription.getSnapshot();
    return view == null
        ? Freshness.NO_COPY
        : view.getFreshness(thread.getLoop().getNowNs(), System.currentTimeMillis());
  }

  Map<Integer, Map<String, Long>> exportStaleReads() {
    return thread.callWithMap(staleReads::exportCounts);
  }

  boolean hasSeenMarkers() {
    return thread.callWithMap(() ->
        unseenRestoredMeters.isEmpty()
            && regionLinks.stream().allMatch(link -> link.cursor.isFinished()));
  }

  /** Records the markers that were not seen as infinitely late, and returns all lags. */
  Map<String, Map<Integer, byte[]>> takeLags() {
    return thread.callWithMap(() -> {
      long nowMs = model.clock.getNowMs();
      regionLinks.forEach(link ->
          link.cursor.skipRemainingMarkers(
              (meter, _) -> link.recordLag(meter, nowMs, LagHistograms.NEVER_SEEN_MS)));
      unseenRestoredMeters.forEach(meter ->
          timeline.recordValue(
              Series.RESTORATION_LAG_MS,
              nowMs,
              Timeline.addLabel(LagHistograms.NEVER_SEEN_MS, meter)));
      return lags.exportHistograms();
    });
  }

  @Override
  public void close() {
    thread.close();
  }
}
