package io.tieline.testkit.simulation.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the injected faults excuse, and until when. Safety checks ignore this class; it only tells
 * the checks of availability and freshness when they apply.
 */
public final class Disruptions {
  /** The time after a fault in which P5 demands full recovery. */
  public static final long RECOVERY_NS = 10_000_000_000L;

  /** The time in which a new client must have its copies, and a new feed its first proof. */
  public static final long CLIENT_START_NS = 2_000_000_000L;

  /** P4's limit for flagging a view that is cut off is 2 s; the design's target is this. */
  private static final long STALE_FLAG_NS = 1_200_000_000L;

  /** The time in which writers and readers must have found an actor that has moved. */
  private static final long RELOCATION_NS = 3_000_000_000L;

  private record Cut(
      Set<String> sendingSites, Set<String> receivingSites, long startNs, long endNs) {}

  private final Map<String, Long> hostExcusesNs = new HashMap<>();
  private final Map<String, Long> siteExcusesNs = new HashMap<>();
  private final Map<String, Long> ownerTimeLossesNs = new HashMap<>();
  private final Map<String, Long> ownerTimeDelaysNs = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private long crossSiteExcuseNs;
  private boolean topologyChanging;
  private long topologyChangeEndNs;

  /** After a change, a meter and its writer may be in any site, so no site stands alone. */
  private boolean sitesCoupled;

  /** Excuses a reader on {@code host} from having fresh copies. */
  public void excuseHost(String host, long untilNs) {
    hostExcusesNs.merge(host, untilNs, Math::max);
  }

  /** Excuses {@code site} from saving readings and from keeping its views fresh. */
  public void excuseSite(String site, long untilNs) {
    siteExcusesNs.merge(site, untilNs, Math::max);
    excuseCrossSiteLinks(untilNs);
  }

  /** Excuses everything that crosses between sites, and nothing within a site. */
  public void excuseCrossSiteLinks(long untilNs) {
    crossSiteExcuseNs = Math.max(crossSiteExcuseNs, untilNs);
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

  /** A moving meter carries the age that it had at its export, so it loses the transfer's time. */
  long getOwnerTimeDelayEndNs(String site) {
    return topologyChanging
        ? Long.MAX_VALUE
        : Math.max(topologyChangeEndNs, findTimeNs(ownerTimeDelaysNs, site));
  }

  /** Excuses every site until {@link #endTopologyChange}. */
  public void beginTopologyChange() {
    topologyChanging = true;
    sitesCoupled = true;
  }

  public void endTopologyChange(long nowNs) {
    topologyChanging = false;
    topologyChangeEndNs = nowNs;
    excuseCrossSiteLinks(nowNs + RELOCATION_NS);
  }

  /** By design, the readings of a meter that its writer must locate again hold back no feed. */
  boolean mayHaveMovedMeters() {
    return sitesCoupled;
  }

  public boolean isTopologyChanging() {
    return topologyChanging;
  }

  public boolean isHostExcused(String host, long nowNs) {
    return nowNs <= hostExcusesNs.getOrDefault(host, 0L);
  }

  public boolean isSiteExcused(String site, long nowNs) {
    return topologyChanging
        || nowNs <= (sitesCoupled ? crossSiteExcuseNs : siteExcusesNs.getOrDefault(site, 0L));
  }

  /** Returns whether the views of {@code sites} may be stale in {@code readerSite}. */
  boolean mayBeStale(List<String> sites, String readerSite, long nowNs) {
    return sitesCoupled || (sites.size() == 1 && sites.contains(readerSite))
        ? isSiteExcused(readerSite, nowNs)
        : nowNs <= crossSiteExcuseNs;
  }

  boolean mustBeStale(List<String> sites, String readerSite, long nowNs) {
    for (Cut cut : cuts) {
      if (!sitesCoupled
          && nowNs > cut.startNs() + STALE_FLAG_NS
          && nowNs < cut.endNs()
          && cut.receivingSites().contains(readerSite)
          && sites.stream().anyMatch(cut.sendingSites()::contains)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code site} must be able to give a new reader each pinned view. */
  boolean mustHoldPinnedViews(String site, long nowNs) {
    return !sitesCoupled && !isSiteExcused(site, nowNs) && !ownerTimeLossesNs.containsKey(site);
  }

  boolean mayHaveLostOwnerTime(String site, long sinceNs) {
    return findTimeNs(ownerTimeLossesNs, site) >= sinceNs;
  }

  private long findTimeNs(Map<String, Long> timesBySite, String site) {
    return sitesCoupled
        ? timesBySite.values().stream().reduce(0L, Math::max)
        : timesBySite.getOrDefault(site, 0L);
  }
}
