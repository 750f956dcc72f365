package io.tieline.engine.relay;

import io.tieline.api.ActorAddress;
import io.tieline.protocol.cluster.ClusterMap;
import io.tieline.protocol.cluster.PartitionInfo;
import io.tieline.protocol.cluster.SiteMap;
import io.tieline.protocol.link.Copy;
import io.tieline.protocol.link.LinkCache;
import io.tieline.protocol.link.RelayLayout;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** Keeps links open to the pinned views that this node holds for its site. */
final class PinnedCopies {
  private record Pin(int partitionId, ActorAddress address) {}

  private final LinkCache cache;
  private final String nodeName;
  private final Map<Pin, Copy> copies = new LinkedHashMap<>();

  PinnedCopies(LinkCache cache, String nodeName) {
    this.cache = cache;
    this.nodeName = nodeName;
  }

  /** Passes the copy and the partition id of each pinned view that this node holds. */
  void forEachCopy(ObjIntConsumer<Copy> consumer) {
    copies.forEach((pin, copy) -> consumer.accept(copy, pin.partitionId()));
  }

  /** Opens and closes links to match {@code map}. */
  void updatePins(ClusterMap map, SiteMap ownSite) {
    Set<Pin> required = new LinkedHashSet<>();
    int holderCount = RelayLayout.countPinnedViewHolders(ownSite);
    for (SiteMap site : map.getSites()) {
      for (PartitionInfo partition : site.partitions()) {
        int relayIndex = RelayLayout.listRelays(map, partition, ownSite).indexOf(nodeName);
        boolean holder = relayIndex >= 0 && relayIndex < holderCount;
        // A former holder keeps what its successor cannot get from the owner at present.
        boolean cutOff = cache.getPath(partition.id()).isEmpty();
        if (!holder && (!cutOff || copies.isEmpty())) {
          continue;
        }
        for (ActorAddress address : cache.listPinnedViews(partition.id())) {
          Pin pin = new Pin(partition.id(), address);
          if (holder || (cutOff && copies.containsKey(pin))) {
            required.add(pin);
          }
        }
      }
    }
    for (Pin pin : required) {
      copies.computeIfAbsent(pin, key -> cache.pinCopy(key.partitionId(), key.address()));
    }
    copies
        .entrySet()
        .removeIf(entry -> {
          boolean obsolete = !required.contains(entry.getKey());
          if (obsolete) {
            cache.unpinCopy(entry.getValue());
          }
          return obsolete;
        });
  }
}
