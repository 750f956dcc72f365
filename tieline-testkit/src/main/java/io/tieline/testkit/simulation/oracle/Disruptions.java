package io.tieline.testkit.simulation.oracle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the injected faults exempt, and until when. Safety checks ignore this class; it only tells
 * the checks of availability and freshness when they apply.
 */
public final class Disruptions {
  /** The tolerance on {@code measured_ms}. */
  private static final long MAX_CLOCK_ERROR_MS = 1_000;

  /** The time after a fault in which P5 demands full recovery. */
  public static final long RECOVERY_NS = 10_000_000_000L;

  /** The time in which a new client must have its copies, and a new feed its first proof. */
  public static final long CLIENT_START_NS = 2_000_000_000L;

  /** P4's limit for flagging a view that is cut off is 2 s; the design's target is this. */
  private static final long STALE_FLAG_NS = 1_200_000_000L;

  /** The time in which writers and readers must have found an actor that has moved. */
  public static final long RELOCATION_NS = 3_000_000_000L;

  /** The time in which links must pass through a third site after a cut of one pair. */
  private static final long DETOUR_NS = 2_000_000_000L;

  private record Cut(
      Set<String> sendingSites, Set<String> receivingSites, long startNs, long endNs) {}

  private final Map<String, Long> hostExemptionsNs = new HashMap<>();
  private final Map<String, Long> siteExemptionsNs = new HashMap<>();
  private final Map<String, Long> ownerTimeLossesNs = new HashMap<>();
  private final Map<String, Long> ownerTimeDelaysNs = new HashMap<>();
  private final Set<String> directReaders = new HashSet<>();
  private final Map<String, Long> slowNodeEndTimesNs = new HashMap<>();
  private final Map<String, Long> slowEndTimesNsByNode = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final Set<String> sitesWithoutPinnedViews = new HashSet<>();
  private final Map<String, Map<String, Long>> nodeClockErrorsMs = new HashMap<>();
  private final Set<String> sitesWithSlowMedian = new HashSet<>();
  private long clockStepSumNs;
  private final Map<String, Long> ownerChangeTimesNs = new HashMap<>();
  private final Set<String> relocatedSites = new HashSet<>();
  private long crossSiteExemptionNs;
  private long pairCutEndNs = -RECOVERY_NS;

  /** Exempts a reader on {@code host} from having fresh copies. */
  public void exemptHost(String host, long untilNs) {
    hostExemptionsNs.merge(host, untilNs, Math::max);
  }

  /** Exempts {@code site} from saving readings and from keeping its views fresh. */
  public void exemptSite(String site, long untilNs) {
    siteExemptionsNs.merge(site, untilNs, Math::max);
    exemptCrossSiteLinks(untilNs);
  }

  /**
   * Call this while a partition of {@code site} is unverified. It needs every other site, so its 10
   * s of recovery start with the end of the last fault between or in any of them, or with its
   * verification if that is earlier.
   */
  public void recordUnverifiedSite(String site, long nowNs) {
    long untilNs = Math.max(crossSiteExemptionNs, pairCutEndNs + RECOVERY_NS);
    exemptSite(site, Math.min(untilNs, nowNs + RECOVERY_NS));
  }

  /** A reader can take a step of its wall clock for a sleep. */
  public void recordClockStep(long stepMs) {
    clockStepSumNs += Math.abs(stepMs) * 1_000_000;
  }

  public void recordNodeClockStep(String site, String nodeName, long stepMs) {
    Map<String, Long> errorsMs = nodeClockErrorsMs.computeIfAbsent(site, _ -> new HashMap<>());
    errorsMs.merge(nodeName, stepMs, Long::sum);
    if (errorsMs.values().stream().filter(errorMs -> errorMs < -MAX_CLOCK_ERROR_MS).count() > 1) {
      sitesWithSlowMedian.add(site);
    }
  }

  /**
   * Two slow clocks can be the median, for which a correct {@code measured_ms} is in the future.
   */
  boolean mayHaveSlowMedianClock(MeterHistory meter) {
    return meter.getSites().stream().anyMatch(sitesWithSlowMedian::contains);
  }

  long getClockStepSumNs() {
    return clockStepSumNs;
  }

  public void recordOwnerChange(String site, long nowNs) {
    ownerChangeTimesNs.put(site, nowNs);
  }

  public boolean hasOwnerChangedSince(String site, long timeNs) {
    return ownerChangeTimesNs.getOrDefault(site, Long.MIN_VALUE) >= timeNs;
  }

  /**
   * From now on {@code site} may run on the nodes of another, so a cut need not separate its
   * partitions from a reader.
   */
  public void recordSiteRelocation(String site) {
    relocatedSites.add(site);
  }

  public boolean isSlowNode(String name, long nowNs) {
    return nowNs <= slowEndTimesNsByNode.getOrDefault(name, 0L);
  }

  public void recordSlowNode(String site, String name, long untilNs) {
    slowEndTimesNsByNode.merge(name, untilNs, Math::max);
    slowNodeEndTimesNs.merge(site, untilNs, Math::max);
  }

  /**
   * Returns whether a slow node may have carried {@code view} to the reader since {@code sinceNs}.
   */
  boolean hasSlowNode(ViewHistory view, String readerSite, long sinceNs) {
    boolean isLocal = view.getSites().size() == 1 && view.getSites().contains(readerSite);
    return slowNodeEndTimesNs.entrySet().stream()
        .anyMatch(entry ->
            entry.getValue() >= sinceNs && (!isLocal || entry.getKey().equals(readerSite)));
  }

  /** Exempts everything that crosses between sites, and nothing within a site. */
  public void exemptCrossSiteLinks(long untilNs) {
    crossSiteExemptionNs = Math.max(crossSiteExemptionNs, untilNs);
  }

  /**
   * Records a cut between two sites that a third one connects. Only the links between nodes take a
   * detour; writes and direct readers do not. Two such cuts can leave no path.
   */
  public void recordPairCut(long startNs, long endNs) {
    boolean overlaps = startNs <= pairCutEndNs + RECOVERY_NS;
    exemptCrossSiteLinks(startNs + DETOUR_NS);
    if (overlaps) {
      exemptCrossSiteLinks(Math.min(endNs, pairCutEndNs) + RECOVERY_NS);
    }
    pairCutEndNs = Math.max(pairCutEndNs, endNs);
  }

  /** Records that the client on {@code host} subscribes at the owners in all sites. */
  public void addDirectReader(String host) {
    directReaders.add(host);
  }

  /**
   * Records that no packet gets from {@code sendingSites} to {@code receivingSites}, by any route.
   */
  public void recordCut(
      Set<String> sendingSites, Set<String> receivingSites, long startNs, long endNs) {
    cuts.add(new Cut(sendingSites, receivingSites, startNs, endNs));
  }

  /**
   * Records that a group of {@code site} may lose its owner time until {@code untilNs}, after which
   * every meter is silent until it reports.
   */
  public void recordOwnerTimeLoss(String site, long untilNs) {
    ownerTimeLossesNs.merge(site, untilNs, Math::max);
  }

  /**
   * Records that frames within {@code site} may be late until {@code untilNs}. A new leader counts
   * from the arrival of its predecessor's last frame, so owner time can fall behind by that delay.
   */
  public void recordOwnerTimeDelay(String site, long untilNs) {
    ownerTimeDelaysNs.merge(site, untilNs, Math::max);
  }

  public long getOwnerTimeDelayEndNs(String site) {
    return ownerTimeDelaysNs.getOrDefault(site, 0L);
  }

  long getOwnerTimeDelayEndNs(MeterHistory meter) {
    return findTimeNs(ownerTimeDelaysNs, meter);
  }

  /**
   * Call this regularly. Once no fault is in effect, every site must hold the pinned views again.
   */
  public void advanceTime(long nowNs) {
    if (nowNs > crossSiteExemptionNs) {
      sitesWithoutPinnedViews.clear();
    }
  }

  /** Records that all of the site's relays of a view may have restarted together. */
  public void recordRelayLoss(String site) {
    sitesWithoutPinnedViews.add(site);
  }

  public boolean isHostExempt(String host, long nowNs) {
    return nowNs <= hostExemptionsNs.getOrDefault(host, 0L);
  }

  public boolean isSiteExempt(String site, long nowNs) {
    return nowNs <= siteExemptionsNs.getOrDefault(site, 0L);
  }

  /** Returns whether the readings that {@code meter} sends in its site may be acknowledged late. */
  public boolean mayDelayWrites(MeterHistory meter, long nowNs) {
    return nowNs - RELOCATION_NS <= meter.getMoveEndNs()
        || mayCrossPairCut(meter.getSites(), meter.getSite(), nowNs)
        || isPathExempt(meter.getSites(), meter.getSite(), nowNs);
  }

  private boolean mayCrossPairCut(Collection<String> sites, String localSite, long nowNs) {
    return nowNs <= pairCutEndNs + RECOVERY_NS && !sites.stream().allMatch(localSite::equals);
  }

  boolean mayBeStale(ViewHistory view, String host, String readerSite, long nowNs) {
    if (isChanging(view, nowNs) || isReaderPathExempt(view.getSites(), host, readerSite, nowNs)) {
      return true;
    }
    for (MeterHistory meter : view.getMeters()) {
      if (view.isMeter() && isReaderPathExempt(meter.getSites(), host, readerSite, nowNs)) {
        return true;
      }
      for (MeterHistory peer : meter.getFeedDependencies()) {
        if (isPathExempt(peer.getSites(), readerSite, nowNs)
            || mayCrossPairCut(peer.getSites(), peer.getSite(), nowNs)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isChanging(ViewHistory view, long nowNs) {
    return nowNs - RELOCATION_NS <= view.getChangeEndNs();
  }

  /**
   * Returns whether a fault may cut a reader in {@code localSite} off from any of {@code sites}.
   */
  public boolean isPathExempt(Collection<String> sites, String localSite, long nowNs) {
    return sites.size() == 1 && sites.contains(localSite)
        ? isSiteExempt(localSite, nowNs)
        : nowNs <= crossSiteExemptionNs;
  }

  /** Like {@link #isPathExempt}, for the reader on {@code host}, which may take no detour. */
  public boolean isReaderPathExempt(
      Collection<String> sites, String host, String localSite, long nowNs) {
    return isPathExempt(sites, localSite, nowNs)
        || (directReaders.contains(host) && mayCrossPairCut(sites, localSite, nowNs));
  }

  boolean mustBeStale(ViewHistory view, String readerSite, long nowNs) {
    for (Cut cut : cuts) {
      if (!relocatedSites.contains(readerSite)
          && view.getChangeEndNs() < nowNs - STALE_FLAG_NS
          && nowNs > cut.startNs() + STALE_FLAG_NS
          && nowNs < cut.endNs()
          && cut.receivingSites().contains(readerSite)
          && view.getSites().stream()
              .filter(site -> !relocatedSites.contains(site))
              .anyMatch(cut.sendingSites()::contains)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code site} must be able to give a new reader a version of {@code view}. */
  boolean mustHoldCopy(ViewHistory view, String site, long nowNs) {
    return view.isPinned() && !isSiteExempt(site, nowNs) && !sitesWithoutPinnedViews.contains(site);
  }

  public boolean mayHaveLostOwnerTime(String site, long sinceNs) {
    return ownerTimeLossesNs.getOrDefault(site, 0L) >= sinceNs;
  }

  boolean mayHaveLostOwnerTime(MeterHistory meter, long sinceNs) {
    return findTimeNs(ownerTimeLossesNs, meter) >= sinceNs;
  }

  private static long findTimeNs(Map<String, Long> timesBySite, MeterHistory meter) {
    long timeNs = 0;
    for (String site : meter.getSites()) {
      timeNs = Math.max(timeNs, timesBySite.getOrDefault(site, 0L));
    }
    return timeNs;
  }
}
