package io.tieline.engine.catalog;

import io.tieline.engine.catalog.directory.NodeDirectory;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.cluster.SiteMapDelta;
import io.tieline.protocol.cluster.SiteSettings;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.Timer;
import io.tieline.runtime.control.ControlCallback;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Commits a setting again in this site's catalog when another catalog loses its change, as in a
 * takeover or a forced recovery. Otherwise the sites that had heard of the change would keep it,
 * and no other site would get it.
 */
final class SettingsRestorer {
  private static final long RETRY_INTERVAL_NS = 200_000_000;

  private final EventLoop loop;
  private final NodeDirectory directory;
  private final Supplier<@Nullable CatalogStateMachine> catalogs;
  private final Timer timer;

  /** By the key of each lost change: the last map that had it. */
  private final Map<String, ClusterMap> formerMapsByKey = new TreeMap<>();

  private @Nullable ClusterMap lastMap;

  SettingsRestorer(
      EventLoop loop, NodeDirectory directory, Supplier<@Nullable CatalogStateMachine> catalogs) {
    this.loop = loop;
    this.directory = directory;
    this.catalogs = catalogs;
    timer = loop.createTimer(this::proposeLostChanges);
    lastMap = directory.getMap();
    directory.addMapListener(this::detectLostChanges);
  }

  private void detectLostChanges() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    ClusterMap former = Objects.requireNonNullElse(lastMap, map);
    lastMap = map;
    for (SiteMap site : former.getSites()) {
      List<SiteSettings.Change> remaining =
          map.getSites().get(site.getIndex()).settings().changes();
      for (SiteSettings.Change change : site.settings().changes()) {
        if (remaining.stream()
            .noneMatch(other ->
                other.equals(change)
                    || (other.key().equals(change.key())
                        && other.revision() > change.revision()))) {
          formerMapsByKey.putIfAbsent(change.key(), former);
          timer.scheduleBy(loop.getNowNs());
        }
      }
    }
  }

  private void proposeLostChanges() {
    ClusterMap map = Objects.requireNonNull(directory.getMap());
    // Partitions take new settings only above the sum of revisions that they have applied.
    formerMapsByKey
        .entrySet()
        .removeIf(entry ->
            findNewestChange(map, entry.getKey())
                .filter(change -> change.revision() > entry.getValue().getSettingsRevision())
                .isPresent());
    if (formerMapsByKey.isEmpty()) {
      return;
    }
    timer.scheduleBy(loop.getNowNs() + RETRY_INTERVAL_NS);
    CatalogStateMachine catalog = catalogs.get();
    SiteMap site = catalog == null ? null : catalog.findLeaderSite();
    if (catalog == null || site == null) {
      return;
    }
    SiteSettings settings = site.settings();
    for (Map.Entry<String, ClusterMap> entry : formerMapsByKey.entrySet()) {
      settings =
          settings.withValues(
              Map.of(entry.getKey(), selectValue(entry.getKey(), entry.getValue(), map)),
              Math.max(entry.getValue().getSettingsRevision(), map.getHighestChangeRevision()) + 1);
    }
    catalog.proposeUpdate(
        SiteMapDelta.create(site, site.withSettings(settings).withVersion(site.version() + 1)),
        ControlCallback.of(ignored -> {}, message -> {}));
  }

  /** A change that {@code former} lacks was made after the lost one, or concurrently, and wins. */
  private static String selectValue(String key, ClusterMap former, ClusterMap map) {
    List<SiteSettings.Change> knownChanges = listChanges(former, key);
    return listChanges(map, key).reversed().stream()
        .filter(change -> !knownChanges.contains(change))
        .findFirst()
        .orElse(knownChanges.getLast())
        .value();
  }

  private static Optional<SiteSettings.Change> findNewestChange(ClusterMap map, String key) {
    return listChanges(map, key).reversed().stream().findFirst();
  }

  /** The one in effect is last. */
  private static List<SiteSettings.Change> listChanges(ClusterMap map, String key) {
    return map.getSites().stream()
        .flatMap(site -> site.settings().changes().stream())
        .filter(change -> change.key().equals(key))
        .sorted(Comparator.comparingLong(SiteSettings.Change::revision))
        .toList();
  }
}
