package io.tieline.testkit.bench;

import io.tieline.api.ActorAddress;
import io.tieline.devtools.load.MarkerPlan;
import io.tieline.devtools.load.ViewChecker;
import io.tieline.devtools.process.Polling;
import io.tieline.grid.actors.GridTypes;
import io.tieline.grid.topology.GridGraph;
import io.tieline.protocol.link.ViewSnapshot;
import io.tieline.protocol.link.ViewSubscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** The subscribers whose lag and staleness a benchmark reports. Each links every region. */
public final class RegionObservers implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 10;

  /** Bounds the sampler's CPU: with more links than this, it skips intervals in proportion. */
  private static final int MAX_READS_PER_INTERVAL = 64;

  private static final long MIN_REPORTED_LAG_NS = 160_000_000;
  private static final int MAX_INTERVALS_PER_SAMPLE = 5;

  private final List<String> regionIds;
  private final MarkerPlan markers;
  private final long startNs;

  /** By {@code region/R1 in site-a}. */
  private final Map<String, LagRecorder> recorders = new TreeMap<>();

  private final Map<ViewSubscription, LagRecorder.Cursor> regions = new ConcurrentHashMap<>();
  private final List<ViewSubscription> localRegions = new CopyOnWriteArrayList<>();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicLong staleReadCount = new AtomicLong();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("staleness-sampler").daemon().factory());
  private final AtomicLong maxUnflaggedLagNs = new AtomicLong();
  private final Consumer<String> progress;
  private volatile boolean sitesConnected = true;
  private volatile boolean windowOpen;
  private String staleExtent = "no";
  private long intervalCount;
  private long recentMaxLagNs;
  private long lagReportSecond;

  RegionObservers(
      List<String> regionIds, MarkerPlan markers, long startNs, Consumer<String> progress) {
    this.progress = progress;
    this.regionIds = regionIds;
    this.markers = markers;
    this.startNs = startNs;
    sampler.scheduleAtFixedRate(
        this::sampleStaleness, 0, SAMPLE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * Adds {@code count} subscribers to {@code group}. The first also links its site's local and
   * global views.
   */
  void addSubscribers(SubscriberGroup group, int count) {
    for (int index = 0; index < count; index++) {
      Map<ActorAddress, LagRecorder.Cursor> cursors = new HashMap<>();
      List<ActorAddress> addresses = new ArrayList<>();
      for (String regionId : regionIds) {
        addresses.add(new ActorAddress(GridTypes.REGION, regionId));
        cursors.put(addresses.getLast(), addCursor(regionId, group.getSite()));
        if (index == 0) {
          addresses.add(GridGraph.createLocalRegionAddress(regionId, group.getSite()));
          ActorAddress global = GridGraph.createGlobalRegionAddress(regionId, group.getSite());
          addresses.add(global);
          cursors.put(global, addCursor(global, regionId, group.getSite()));
        }
      }
      for (ViewSubscription subscription :
          group.addSubscriber(addresses, updated -> recordView(updated, cursors))) {
        LagRecorder.Cursor cursor = cursors.get(subscription.getAddress());
        if (cursor == null) {
          localRegions.add(subscription);
        } else if (subscription.getAddress().type().equals(GridTypes.REGION)) {
          regions.put(subscription, cursor);
        }
      }
    }
  }

  /** Adds a subscriber that reports its own views of a region. Call it outside a window. */
  public LagRecorder.Cursor addCursor(String regionId, String location) {
    return addCursor(new ActorAddress(GridTypes.REGION, regionId), regionId, location);
  }

  private LagRecorder.Cursor addCursor(ActorAddress view, String regionId, String location) {
    return recorders
        .computeIfAbsent(
            view + " in " + location,
            key -> new LagRecorder(markers.createSchedule(regionId, startNs)))
        .addCursor();
  }

  private static void recordView(
      ViewSubscription subscription, Map<ActorAddress, LagRecorder.Cursor> cursors) {
    LagRecorder.Cursor cursor = cursors.get(subscription.getAddress());
    ViewSnapshot view = subscription.getSnapshot();
    if (cursor != null && view != null) {
      cursor.recordView(
          view.getField("min_voltage_mv"), view.getField("silent_meter_count"), System.nanoTime());
    }
  }

  private void sampleStaleness() {
    if (intervalCount++
            % Math.clamp(regions.size() / MAX_READS_PER_INTERVAL, 1, MAX_INTERVALS_PER_SAMPLE)
        != 0) {
      return;
    }
    reportHighLag();
    int staleRegionCount = 0;
    for (Map.Entry<ViewSubscription, LagRecorder.Cursor> region : regions.entrySet()) {
      long nowNs = System.nanoTime();
      ViewSnapshot view = region.getKey().getSnapshot();
      long lagNs =
          view == null ? 0 : region.getValue().getLagNs(view.getField("min_voltage_mv"), nowNs);
      recentMaxLagNs = Math.max(recentMaxLagNs, lagNs);
      if (ViewChecker.isStale(view)) {
        staleRegionCount++;
      } else {
        maxUnflaggedLagNs.accumulateAndGet(lagNs, Math::max);
      }
    }
    long staleLocalCount =
        localRegions.stream().filter(view -> ViewChecker.isStale(view.getSnapshot())).count();
    boolean countsRegions = sitesConnected;
    readCount.addAndGet(localRegions.size() + (countsRegions ? regions.size() : 0));
    staleReadCount.addAndGet(staleLocalCount + (countsRegions ? staleRegionCount : 0));
    String newExtent =
        staleRegionCount == 0 ? "no" : staleRegionCount == regions.size() ? "all" : "some";
    if (!newExtent.equals(staleExtent) && windowOpen) {
      progress.accept(
          newExtent + " regions are stale at Unix time " + System.currentTimeMillis() + " ms");
    }
    staleExtent = newExtent;
  }

  /**
   * Logs each second with a high lag, so that faults from outside can be matched with their effect.
   */
  private void reportHighLag() {
    long second = System.currentTimeMillis() / 1_000;
    if (second != lagReportSecond) {
      if (windowOpen && recentMaxLagNs >= MIN_REPORTED_LAG_NS) {
        progress.accept(
            "a lag of " + recentMaxLagNs / 1_000_000 + " ms in Unix second " + lagReportSecond);
      }
      lagReportSecond = second;
      recentMaxLagNs = 0;
    }
  }

  /** While sites are cut off from each other, a stale region is right and is not counted. */
  public void setSitesConnected(boolean connected) {
    sitesConnected = connected;
  }

  public boolean areAllRegionsStale() {
    return regions.keySet().stream()
        .allMatch(subscription -> ViewChecker.isStale(subscription.getSnapshot()));
  }

  /** Returns whether every subscriber has seen the markers that were due by {@code timeNs}. */
  public boolean hasSeenMarkers(long timeNs) {
    return recorders.values().stream().allMatch(recorder -> recorder.hasSeenMarkers(timeNs));
  }

  /** Returns each subscriber's link to each region. */
  public List<ViewSubscription> listRegionSubscriptions() {
    return List.copyOf(regions.keySet());
  }

  /**
   * Returns the worst p99 lag of the markers that are due in the next {@code duration}. These
   * observers must have no open {@link Window}.
   */
  public double measureLagP99Ms(Duration duration, Duration markerTimeout)
      throws InterruptedException {
    openWindow(System.nanoTime());
    Thread.sleep(duration);
    long endNs = System.nanoTime();
    closeWindow(endNs);
    Polling.waitUntil(() -> hasSeenMarkers(endNs), markerTimeout);
    return Measurement.findWorstLagMs(takeLags(), GridTypes.REGION, 99);
  }

  void openWindow(long windowStartNs) {
    windowOpen = true;
    maxUnflaggedLagNs.set(0);
    recorders.values().forEach(recorder -> recorder.openWindow(windowStartNs));
  }

  void closeWindow(long windowEndNs) {
    windowOpen = false;
    recorders.values().forEach(recorder -> recorder.closeWindow(windowEndNs));
  }

  Map<String, Histogram> takeLags() {
    Map<String, Histogram> lags = new TreeMap<>();
    recorders.forEach((name, recorder) -> lags.put(name, recorder.takeLags()));
    return lags;
  }

  /** Returns the highest lag in the window of a region that did not read as stale. */
  double getMaxUnflaggedLagMs() {
    return maxUnflaggedLagNs.get() / 1e6;
  }

  public long getReadCount() {
    return readCount.get();
  }

  public long getStaleReadCount() {
    return staleReadCount.get();
  }

  @Override
  public void close() {
    sampler.shutdownNow();
  }
}
