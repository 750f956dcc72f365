package io.tieline.protocol.link;

import io.tieline.api.ActorAddress;
import io.tieline.runtime.EventLoop;
import io.tieline.runtime.HeapShare;
import io.tieline.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of the links that a node serves. Each link is charged to its connection, and
 * each copy once for all links that share it. See journal/resource-limits.md for the sizes.
 */
final class LinkBudget {
  /** In place of a partition id, for a link that names only an address. */
  static final int ANY_PARTITION = -1;

  static final String REFUSAL =
      "the node has no memory for more subscriptions; close some, or raise its maximum heap";

  private static final int BINARY_LINK_BYTES = 64;
  private static final int ADDRESS_LINK_BYTES = 250;
  private static final int COPY_BYTES = 850;
  private static final int TRACKER_BYTES = 350;
  private static final int SMALL_CONNECTION_BYTES = 128 << 10;

  private record Key(int partitionId, ActorAddress address) {
    int getLinkBytes() {
      return partitionId == ANY_PARTITION ? ADDRESS_LINK_BYTES : BINARY_LINK_BYTES;
    }

    long getSharedBytes() {
      return COPY_BYTES
          + (partitionId == ANY_PARTITION ? TRACKER_BYTES : 0)
          + 2L * (address.type().length() + address.id().length());
    }
  }

  private final MemoryBudget memory;
  private final Map<Key, Integer> linkCounts = new HashMap<>();

  LinkBudget(EventLoop loop) {
    memory = loop.getHeapBudget().createBudget(HeapShare.LINKS, SMALL_CONNECTION_BYTES);
  }

  MemoryBudget.Account openAccount() {
    return memory.openAccount();
  }

  boolean tryAddLink(MemoryBudget.Account account, int partitionId, ActorAddress address) {
    Key key = new Key(partitionId, address);
    if (!account.tryReserveBytes(key.getLinkBytes())) {
      return false;
    }
    if (linkCounts.merge(key, 1, Integer::sum) == 1) {
      memory.addSharedBytes(key.getSharedBytes());
    }
    return true;
  }

  void removeLink(MemoryBudget.Account account, int partitionId, ActorAddress address) {
    Key key = new Key(partitionId, address);
    account.releaseBytes(key.getLinkBytes());
    if (linkCounts.computeIfPresent(key, (ignored, count) -> count == 1 ? null : count - 1)
        == null) {
      memory.addSharedBytes(-key.getSharedBytes());
    }
  }
}
