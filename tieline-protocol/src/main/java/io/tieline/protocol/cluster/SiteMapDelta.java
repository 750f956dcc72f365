package io.tieline.protocol.cluster;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.wire.WireReader;
import io.tieline.runtime.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two versions of a site's map. It is both the catalog's log command and the
 * unit of distribution.
 *
 * @param baseVersion the version that it applies to; 0 if {@code changes} is a whole map
 * @param changes the new map, with only the added and changed nodes, partitions, pinned views and
 *     settings
 * @param keepsSummary whether the summary is that of the base, and {@code changes} has an empty one
 */
public record SiteMapDelta(
    long baseVersion,
    SiteMap changes,
    boolean keepsSummary,
    List<String> removedNodes,
    List<Integer> removedPartitions,
    List<ActorAddress> removedViews) {

  /** Returns the delta from {@code base} to {@code target}; the whole map if there is no base. */
  public static SiteMapDelta create(@Nullable SiteMap base, SiteMap target) {
    if (base == null) {
      return new SiteMapDelta(0, target, false, List.of(), List.of(), List.of());
    }
    boolean keepsSummary = base.summary().equals(target.summary());
    SiteMap changes =
        target
            .withPartitions(
                listChanged(base.partitions(), target.partitions(), PartitionInfo::id),
                listChanged(base.pinnedViews(), target.pinnedViews(), PinnedView::address))
            .withSummary(keepsSummary ? SiteSummary.EMPTY : target.summary())
            .withSettings(
                new SiteSettings(
                    target.settings().featureLevel(),
                    listChanged(
                        base.settings().changes(),
                        target.settings().changes(),
                        SiteSettings.Change::key)))
            .withNodes(
                listChanged(base.nodes(), target.nodes(), NodeInfo::name), target.drainingNodes());
    return new SiteMapDelta(
        base.version(),
        changes,
        keepsSummary,
        listRemoved(base.nodes(), target.nodes(), NodeInfo::name),
        listRemoved(base.partitions(), target.partitions(), PartitionInfo::id),
        listRemoved(base.pinnedViews(), target.pinnedViews(), PinnedView::address));
  }

  public static SiteMapDelta read(WireReader input) {
    return new SiteMapDelta(
        input.readVarLong(),
        MapCodec.readSite(input),
        input.readBoolean(),
        input.readList(WireReader::readString),
        input.readList(WireReader::readVarInt),
        input.readList(MapCodec::readAddress));
  }

  public WireWriter write(WireWriter output) {
    return MapCodec.writeSite(output.writeVarLong(baseVersion), changes)
        .writeBoolean(keepsSummary)
        .writeList(removedNodes, WireWriter::writeString)
        .writeList(removedPartitions, (writer, id) -> writer.writeVarLong(id))
        .writeList(removedViews, MapCodec::writeAddress);
  }

  /** Returns the new map, or null if this delta is not newer than {@code base} or needs another. */
  public @Nullable SiteMap applyTo(@Nullable SiteMap base) {
    if (base != null && !changes.isNewerThan(base)) {
      return null;
    }
    if (baseVersion == 0) {
      return changes;
    }
    if (base == null || base.version() != baseVersion) {
      return null;
    }
    return changes
        .withSummary(keepsSummary ? base.summary() : changes.summary())
        .withSettings(
            new SiteSettings(
                changes.settings().featureLevel(),
                merge(
                    base.settings().changes(),
                    changes.settings().changes(),
                    List.of(),
                    SiteSettings.Change::key)))
        .withNodes(
            merge(base.nodes(), changes.nodes(), removedNodes, NodeInfo::name),
            changes.drainingNodes())
        .withPartitions(
            merge(base.partitions(), changes.partitions(), removedPartitions, PartitionInfo::id),
            merge(base.pinnedViews(), changes.pinnedViews(), removedViews, PinnedView::address));
  }

  private static <K, T> List<T> listChanged(List<T> base, List<T> target, Function<T, K> key) {
    if (base.equals(target)) {
      return List.of();
    }
    Map<K, T> baseByKey = indexByKey(base, key);
    return target.stream().filter(item -> !item.equals(baseByKey.get(key.apply(item)))).toList();
  }

  private static <K, T> List<K> listRemoved(List<T> base, List<T> target, Function<T, K> key) {
    if (base.equals(target)) {
      return List.of();
    }
    Map<K, T> targetByKey = indexByKey(target, key);
    return base.stream().map(key).filter(baseKey -> !targetByKey.containsKey(baseKey)).toList();
  }

  private static <K, T> List<T> merge(
      List<T> base, List<T> changed, List<K> removed, Function<T, K> key) {
    if (changed.isEmpty() && removed.isEmpty()) {
      return base;
    }
    Map<K, T> merged = indexByKey(base, key);
    removed.forEach(merged::remove);
    merged.putAll(indexByKey(changed, key));
    return List.copyOf(merged.values());
  }

  private static <K, T> Map<K, T> indexByKey(List<T> items, Function<T, K> key) {
    Map<K, T> itemsByKey = new LinkedHashMap<>();
    items.forEach(item -> itemsByKey.put(key.apply(item), item));
    return itemsByKey;
  }
}
